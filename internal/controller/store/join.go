package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/revoked"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// Versions order only the writes of one line. A store that is lost, put back or left behind in a move begins another. So each wish has its
// date with it, in the store, in the controllers' copies and in backups. Whenever the store meets a copy or a backup, these hold:
//
//   - For each link, edge and ticket, the later wish stands. Along a line dates rise whatever the clocks do, so an old copy changes nothing.
//   - In doubt, the drain or the revocation stands. Releases before v0.5.3 give no dates, so only one history's versions can order theirs.
//   - The store ends at no lower a version than either had. So no witness that is behind outranks it.

// RevocationsKey has a revoked.Record, in JSON.
const RevocationsKey = "revocations"

// join is what the store must have once it has met a record. forked says that the two may be of different lines. To meet it again changes nothing.
func join(key string, has, met register.Record, forked bool) register.Record {
	if has == met || met.Version == 0 {
		return has
	} else if has.Version == 0 {
		return met
	}
	next, order, dated := has, cmp.Compare(met.Version, has.Version), has.AtMs > 0 && met.AtMs > 0
	if dated && key != historyKey {
		order = cmp.Or(cmp.Compare(met.AtMs, has.AtMs), order)
	}
	if order > 0 {
		next = met
	}
	if key == RevocationsKey {
		next.Value = cmp.Or(joinRevocations(has.Value, met.Value, forked), next.Value)
	} else if strings.HasPrefix(key, drainKeys) && has.Value != met.Value && (order == 0 || forked && !dated) {
		next.Value = drained
	}
	next.Version = max(has.Version, met.Version)
	if next.Version == has.Version && next.Value != has.Value || next.Version > has.Version && next.Value != met.Value {
		next.Version, next.After = next.Version+1, ""
	}
	return next
}

// joinRevocations is empty if either is malformed.
func joinRevocations(has, met string, forked bool) string {
	var own, other revoked.Record
	if errors.Join(json.Unmarshal([]byte(has), &own), json.Unmarshal([]byte(met), &other)) != nil {
		return ""
	}
	switch joined := own.Join(other, forked, time.Now()); {
	case joined.Equal(own):
		return has
	case joined.Equal(other):
		return met
	default:
		return textOf(joined)
	}
}

func textOf(r revoked.Record) string {
	text, _ := json.Marshal(r) // it has only numbers
	return string(text)
}

// news is the records that a store lacks. A copy of another history may be another venue's, so it undoes nothing.
func (c carried) news(stored map[string]register.Record) map[string]register.Record {
	news, foreign := map[string]register.Record{}, apart(stored, c.Records)
	for key, r := range c.Records {
		if all := (revoked.Record{}); foreign && key == RevocationsKey && json.Unmarshal([]byte(r.Value), &all) == nil {
			r.Value = textOf(all.WithoutUndos())
		} else if foreign && r.Value != drained {
			continue
		}
		if key != historyKey && join(key, stored[key], r, c.forkedFrom(stored)) != stored[key] {
			news[key] = r
		}
	}
	return news
}

// forkedFrom also holds for a store from before the copy's history was named, on which an earlier release may have run since.
func (c carried) forkedFrom(stored map[string]register.Record) bool {
	return len(stored) > 0 && c.Records[historyKey].Version > 0 && c.Records[historyKey].Value != stored[historyKey].Value
}

func (c carried) exceeds(stored map[string]register.Record) bool { return len(c.news(stored)) > 0 }

// meet joins a record with the store's. The leader then gives the result to the witnesses.
func (s records) meet(ctx context.Context, key string, r register.Record, forked bool) (register.Record, error) {
	var was register.Record
	stands, err := s.change(ctx, key, func(has register.Record) register.Record { was = has; return join(key, has, r, forked) })
	if err == nil && key != historyKey && was.Version > 0 && was.Value != r.Value && (forked || stands != r) {
		slog.Warn("the store and a copy or a backup differed: each later wish stands, and in doubt a drain or a revocation, so check them", "record", key)
	}
	return stands, err
}

// Backup is a controller's copy of the records, which it saved at a Unix time.
type Backup struct {
	Records map[string]register.Record
	SavedMs int64
}

// Restore joins one of a backup's records with the store's.
func (s *Store) Restore(ctx context.Context, key string, stored map[string]register.Record, backup Backup) error {
	if key == historyKey {
		return nil
	}
	r, now, forked := backup.Records[key], time.Now(), stored[historyKey].Value != backup.Records[historyKey].Value
	switch {
	case r.AtMs > now.Add(time.Second).UnixMilli(): // a clock is wrong
		r.AtMs, forked = 0, true
	case r.AtMs > 0 && stored[key].AtMs == 0 && r.Version > stored[key].Version: // an earlier release wrote that, before the backup or in a rollback since
		forked = true
	case r.AtMs == 0 && r.Version > stored[key].Version: // it is no older than what the backup's own line had before
		r.AtMs = max(backup.SavedMs, 1)
	case r.AtMs == 0:
		r.AtMs = 1
	}
	if all := (revoked.Record{}); key == RevocationsKey && json.Unmarshal([]byte(r.Value), &all) == nil {
		r.Value, forked = textOf(all.Reissued(now)), true
	}
	stands, err := records{s}.meet(ctx, key, r, forked)
	if err == nil && s.mover != nil {
		s.mover.note(key, stands)
	}
	return err
}
