package link

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// download has a stock player take one segment, and returns the deadline that it was given.
func (b *bench) download(id plan.ViewerID, rung plan.Rung, said Hints) (due time.Duration) {
	e, ref := &ear{bench: b}, media.Ref{Feed: "main", Rung: rung}
	var err error
	if e.path, err = b.Download(b.now, id, ref, said, e); err != nil {
		b.t.Fatal(err)
	}
	due = e.path.requests[0].item.Due() - b.now
	for b.work(); e.video < len(segment(ref).Bytes); {
		b.wait(100 * ms)
	}
	if e.leave(); len(e.messages) > 0 {
		b.t.Errorf("a stock player was sent %v", e.messages)
	}
	return due
}

func TestTheLinkReportsForAPlayerUntilItHasGone(t *testing.T) {
	b := newBench(t)
	b.govern(1, 2)
	b.download(0, 2, Hints{Buffer: 1500 * ms, HasBuffer: true, TopKbps: 2400, Starved: true})
	var reports []plan.Report
	for ; b.now < time.Minute; b.wait(plan.Slot) {
		reports = append(reports, b.Batch(b.now).Reports...)
	}
	want := plan.Report{Phase: plan.Playing, MaxRung: 2, Held: 2, BufferMs: 3000, WaitedMs: 500, Paths: []plan.Path{{}}}
	if len(reports) != int(reportFor/plan.Slot) || !reflect.DeepEqual(reports[0], want) || reports[1].WaitedMs != 0 || len(b.players) > 0 {
		t.Errorf("reported %+v", reports)
	}
}

func TestTheDeadlineFollowsTheBufferWhetherOrNotThePlayerTellsIt(t *testing.T) {
	b := newBench(t)
	var dues []time.Duration
	for _, said := range []Hints{{}, {}, {}, {}, {}, {Buffer: 300 * ms, HasBuffer: true}} {
		dues = append(dues, b.download(0, 0, said)) // each takes 100 ms
	}
	if got := fmt.Sprint(dues); got != "[0s 2s 3.9s 5.8s 6s 300ms]" {
		t.Errorf("the deadlines were %s", got)
	}
}

func TestWhyADownloadIsRefused(t *testing.T) {
	b := newBench(t)
	if _, err := b.Download(0, 0, media.Ref{Feed: "main", Rung: 1}, Hints{}, &ear{}); !errors.Is(err, Refusal(proto.NoPlan)) {
		t.Errorf("with no plan: %v", err)
	}
	b.govern(1, 0)
	b.grants[0].Waiting = true
	if _, err := b.Download(0, 0, media.Ref{Feed: "main"}, Hints{}, &ear{}); !errors.Is(err, ErrWaiting) || b.State(0).Paths != 0 {
		t.Errorf("while it waits: %v, and %d paths", err, b.State(0).Paths)
	}
}
