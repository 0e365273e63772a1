package store

import (
	"context"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// The store meets its records again in the controllers' copies and in backups, which may be of any age, and of another fork of its history.
// register.Join is the one rule for them all.

// news is the records that a store lacks. arrive.go has the history's.
func (c carried) news(stored map[string]register.Record) map[string]register.Record {
	news := map[string]register.Record{}
	for key, r := range c.Records {
		if key != historyKey && register.Join(key, stored[key], r) != stored[key] {
			news[key] = r
		}
	}
	return news
}

func (c carried) exceeds(stored map[string]register.Record) bool { return len(c.news(stored)) > 0 }

// Restore joins a backup's records with the store's.
func (s *Store) Restore(ctx context.Context, backup map[string]register.Record) error {
	open := whileOpen{records{s}}
	stored, err := open.Records(ctx)
	for key, r := range (carried{Records: backup}).news(stored) {
		if err == nil {
			_, err = open.Change(ctx, key, func(has register.Record) register.Record { return register.Join(key, has, r) })
		}
	}
	return err
}
