package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// A store draws a name for its history when it is first opened. That name is a record, and so moves with the others.
//
//   - A move within one history undoes nothing, even if it is repeated, late or made from an old disk.
//   - A store of another history takes a move only if it has nothing of its own. Otherwise only an operator knows which is the venue's.

const historyKey = "history"

var errUsed = errors.New("it has been used before")

// history is the store's name if the copy is from before histories had their own.
func (c carried) history() string { return cmp.Or(c.Records[historyKey].Value, c.Store) }

// apart tells whether two sets of records are known to be of different histories.
func apart(a, b map[string]register.Record) bool {
	return a[historyKey].Version > 0 && b[historyKey].Version > 0 && a[historyKey].Value != b[historyKey].Value
}

// leftBy finds the newest copy, and tells whether that is of another store. If not, any move is over.
func leftBy(copies []carried, moved func(carried) bool) (newest carried, moving bool) {
	newest = slices.MaxFunc(copies, func(a, b carried) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return newest, !slices.ContainsFunc(copies, func(c carried) bool { return c.Epoch == newest.Epoch && !moved(c) })
}

// arrive has the store carry on the history of a copy, or refuses. brought is all the copies that come from elsewhere.
func (m *Mover) arrive(ctx context.Context, from carried, brought []carried) error {
	ctx, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	stored, err := records{m.store}.Records(ctx)
	if err != nil {
		return err
	}
	named := stored[historyKey]
	if named.Value == from.history() {
		return nil
	}
	state, _ := m.store.seen()
	used := named.Value == "" && state.Head.Epoch > 0 // by a release that kept no copies, which may therefore be out of date
	for key, r := range stored {
		used = used || key != historyKey && !slices.ContainsFunc(brought, func(c carried) bool { return c.Records[key].Bare() == r.Bare() })
	}
	if used {
		return m.refuse(from)
	}
	for _, c := range brought {
		named.Version = max(named.Version, c.Records[historyKey].Version)
	}
	_, err = records{m.store}.join(ctx, historyKey, register.Record{Version: named.Version + 1, Value: from.history()})
	return err
}

func (m *Mover) refuse(from carried) error {
	afresh := "move each one's data/etcd away"
	if m.outside {
		afresh = "give them an etcd.prefix that has never been used"
	}
	return fmt.Errorf("%w, and its drains and revocations cannot be joined with this controller's, from %s. If it has the venue's current ones, "+
		"move this controller's data/%s away and restart it. To keep both sides' drains and revocations, add .restored to that file's name instead. "+
		"Otherwise stop every controller, %s, and move that file away on each that was not refused", errUsed, from.Store, carriedFile, afresh)
}

// readNamed is the store's records, once its history has a name.
func (m *Mover) readNamed(ctx context.Context) (map[string]register.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	all, err := records{m.store}.Records(ctx)
	if err == nil && all[historyKey].Version == 0 {
		all[historyKey], err = records{m.store}.join(ctx, historyKey, register.Record{Version: 1, Value: rand.Text()})
	}
	return all, err
}
