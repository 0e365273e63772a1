package uplink

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const ms = time.Millisecond

func TestBatchesFallIntoStepWithTheLeader(t *testing.T) {
	zero := time.Now()
	for phase := time.Duration(0); phase < plan.Slot; phase += 7 * ms {
		born := zero.Add(phase - time.Hour)
		next := nextBatch(zero, born)
		if gap := next.Sub(zero); gap < batchLead || gap >= plan.Slot+batchLead || next.Add(batchLead).Sub(born)%plan.Slot != 0 {
			t.Errorf("with solves at %v, the next batch is at %v", phase, gap)
		}
		if gap := nextBatch(next.Add(ms), born).Sub(next); gap != plan.Slot {
			t.Errorf("once in step, batches are %v apart", gap)
		}
	}
}

// listener writes down what a link is told.
type listener struct{ told []string }

func (*listener) Batch() (plan.Status, []plan.Report) { return plan.Status{}, nil }
func (*listener) Tickets() map[plan.ViewerID]string   { return nil }
func (l *listener) Fence(epoch plan.Epoch)            { l.told = append(l.told, fmt.Sprint("fence ", epoch)) }
func (l *listener) Drain(on bool)                     { l.told = append(l.told, fmt.Sprint("drain ", on)) }
func (l *listener) Accept(id plan.ID, born time.Time, _ []plan.Grant) error {
	l.told = append(l.told, fmt.Sprint(id, " aged ", time.Since(born)))
	return nil
}

func TestWhatALinkIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &listener{}
		u := &uplink{link: link, started: time.Now()}
		time.Sleep(time.Second)
		for _, m := range []proto.Message{
			&proto.Part{ID: plan.ID{Epoch: 2, Slot: 1}}, // before the fence
			&proto.Fence{Epoch: 3},
			&proto.Fence{Epoch: 3}, // from another controller
			&proto.Part{ID: plan.ID{Epoch: 3, Slot: 2}, Signature: "of 3.2", Born: 900 * ms, Drain: true},
			&proto.Part{ID: plan.ID{Epoch: 2, Slot: 9}, Born: time.Hour}, // the ledger's to refuse, and its wish is stale
		} {
			u.receive(m)
		}
		if want := []string{"fence 3", "3.2 aged 100ms", "drain true", "2.9 aged 0s"}; !slices.Equal(link.told, want) {
			t.Errorf("got %q, want %q", link.told, want)
		}
		if b := u.batch(); b.Starved || b.Epoch != 3 || b.Slot != 2 || b.Signature != "of 3.2" || u.join().WantsFence {
			t.Errorf("just after a plan: %+v", b)
		}
		if time.Sleep(2 * plan.Slot); !u.batch().Starved {
			t.Error("two slots without a plan is not starving")
		}
	})
}

func TestOnlyChangedTicketsAreSent(t *testing.T) {
	got := changes(map[plan.ViewerID]string{1: "stays", 2: "leaves", 3: "old"}, map[plan.ViewerID]string{1: "stays", 3: "new"})
	if want := []proto.Ticket{{Viewer: 2}, {Viewer: 3, Token: "new"}}; !slices.Equal(got.Changed, want) {
		t.Errorf("got %v, want %v", got.Changed, want)
	}
}
