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

// randomOrders has some of three links, which come and go.
func randomOrders(random *rand.Rand, slot uint64) *Orders {
	orders := &Orders{ID: plan.ID{Epoch: 2, Slot: slot}, Born: time.Duration(slot) * plan.Slot}
	for link := range plan.LinkID(3) {
		sender := plan.Sender{Link: link, Edge: plan.EdgeID(random.IntN(5) / 4)}
		if orders.Senders = append(orders.Senders, sender); sender.Edge == 0 {
			orders.Tables = append(orders.Tables, randomTable(random, link))
		}
	}
	return orders
}

func grantsIn(m *Orders) (count int) {
	for _, t := range m.Tables {
		count += len(t.Grants)
	}
	return count
}

func randomTable(random *rand.Rand, link plan.LinkID) Table {
	part := Table{Link: link, Drain: random.IntN(2) == 0}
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
	sent, held := &Orders{}, &Orders{}
	for slot := range uint64(2000) {
		next := randomOrders(random, slot)
		before, kept := held, Append(nil, held)
		err := Each(Append(nil, next.ChangeFrom(sent)), func(m Message) (err error) {
			held, err = m.(*Change).Apply(held)
			return err
		})
		if sent = next; err != nil || !bytes.Equal(Append(nil, held), Append(nil, sent)) {
			t.Fatalf("slot %d: got %+v, %v, want %+v", slot, held, err, sent)
		}
		if !bytes.Equal(Append(nil, before), kept) {
			t.Fatalf("slot %d: the part before, which a ledger may still hold, was altered", slot)
		}
		if change := sent.ChangeFrom(held); grantsIn(&change.Orders)+len(slices.Concat(change.Gone...))+len(change.Senders) > 0 {
			t.Fatalf("slot %d: nothing changed, yet %+v", slot, change)
		}
	}
}

func TestAChangeFitsOnlyThePartBeforeIt(t *testing.T) {
	last := &Orders{ID: plan.ID{Epoch: 2, Slot: 5}, Tables: []Table{{Grants: []plan.Grant{{Viewer: 3}}}}}
	for name, change := range map[string]*Change{
		"another plan":                     {Since: plan.ID{Epoch: 2, Slot: 4}},
		"an unknown viewer":                {Since: last.ID, Orders: Orders{Tables: []Table{{}}}, Gone: [][]plan.ViewerID{{4}}},
		"a table with no list of the gone": {Since: last.ID, Orders: Orders{Tables: []Table{{}}}},
		"too many grants":                  {Since: last.ID, Orders: Orders{Tables: []Table{{Grants: make([]plan.Grant, MaxViewersPerLink)}}}, Gone: [][]plan.ViewerID{nil}},
	} {
		if _, err := change.Apply(last); !errors.Is(err, ErrMisfit) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzChange(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	last := randomOrders(random, 1)
	f.Add(Append(nil, randomOrders(random, 2).ChangeFrom(last)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		_ = Each(frame, func(m Message) error {
			if change, ok := m.(*Change); ok {
				if whole, err := change.Apply(last); err == nil && grantsIn(whole) > grantsIn(last)+grantsIn(&change.Orders) {
					t.Errorf("%+v made grants out of nothing", change)
				}
			}
			return nil
		})
	})
}

func TestAChangeHasOnlyTheSendersThatDiffer(t *testing.T) {
	last, next := &Orders{Senders: plan.Senders{{Link: 3}, {Link: 9}}}, &Orders{Senders: plan.Senders{{Link: 3}, {Link: 9, Edge: 1}}}
	change := next.ChangeFrom(last)
	if whole, err := change.Apply(last); err != nil || len(change.Senders) != 1 || whole.Senders[1] != next.Senders[1] || last.Senders[1].Edge != 0 {
		t.Errorf("%+v gives %+v, %v", change, whole, err)
	}
	if _, err := change.Apply(&Orders{Senders: last.Senders[:1]}); err == nil {
		t.Error("it changes a sender that was never told")
	}
}
