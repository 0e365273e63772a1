package proto

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func randomTable(random *rand.Rand, slot uint64) *Table {
	part := &Table{ID: plan.ID{Epoch: 2, Slot: slot}, Born: time.Duration(slot) * plan.Slot, Drain: slot%2 == 0}
	for viewer := range plan.ViewerID(6) {
		g := plan.Grant{Viewer: viewer, Rung: 2, Base: 1, Split: []plan.Share{{Link: 7, Kbps: 2400}}}
		switch random.IntN(8) {
		case 0, 1:
			continue
		case 2:
			g.Base++
		case 3:
			g.Split[0].Link++
		case 4:
			g = plan.Grant{Viewer: viewer, Waiting: true}
		}
		part.Grants = append(part.Grants, g)
	}
	return part
}

func TestChangesRebuildEveryPart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sent, held := &Table{}, &Table{}
	for slot := range uint64(2000) {
		next := randomTable(random, slot)
		before, kept := held, slices.Clone(held.Grants)
		err := Each(Append(nil, next.ChangeFrom(sent)), func(m Message) (err error) {
			held, err = m.(*Change).Apply(held)
			return err
		})
		if sent = next; err != nil || !bytes.Equal(Append(nil, held), Append(nil, sent)) {
			t.Fatalf("slot %d: got %+v, %v, want %+v", slot, held, err, sent)
		}
		if !slices.EqualFunc(before.Grants, kept, plan.Grant.Equal) {
			t.Fatalf("slot %d: the part before, which a ledger may still hold, was altered", slot)
		}
		if change := sent.ChangeFrom(held); len(change.Grants)+len(change.Gone) > 0 {
			t.Fatalf("slot %d: nothing changed, yet %+v", slot, change)
		}
	}
}

func TestAChangeFitsOnlyThePartBeforeIt(t *testing.T) {
	last := &Table{ID: plan.ID{Epoch: 2, Slot: 5}, Grants: []plan.Grant{{Viewer: 3}}}
	for name, change := range map[string]*Change{
		"another plan":      {Since: plan.ID{Epoch: 2, Slot: 4}},
		"an unknown viewer": {Since: last.ID, Gone: []plan.ViewerID{4}},
		"too many grants":   {Since: last.ID, Table: Table{Grants: make([]plan.Grant, MaxViewersPerLink)}},
	} {
		if _, err := change.Apply(last); !errors.Is(err, ErrMisfit) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzChange(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	last := randomTable(random, 1)
	f.Add(Append(nil, randomTable(random, 2).ChangeFrom(last)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		_ = Each(frame, func(m Message) error {
			if change, ok := m.(*Change); ok {
				if whole, err := change.Apply(last); err == nil && len(whole.Grants) > len(last.Grants)+len(change.Grants) {
					t.Errorf("%+v made grants out of nothing", change)
				}
			}
			return nil
		})
	})
}
