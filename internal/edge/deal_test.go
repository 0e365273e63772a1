package edge

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	coreedge "github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestPhonesGetTheirBytesWhileTheirLinkChangesWorker(t *testing.T) {
	t.Parallel()
	h := newHallOf(t, 3)
	var phones sync.WaitGroup
	for viewer := range 5 {
		phones.Go(func() {
			ws, _, err := dialer(proto.Subprotocols(h.hello(viewer), tap(1))).Dial(h.url, nil)
			if err != nil {
				t.Error(err)
				return
			}
			defer ws.Close()
			if video, err := readVideo(ws, segmentBytes); !bytes.Equal(video, benchBytes[:segmentBytes]) {
				t.Errorf("phone %d has %d bytes: %v", viewer, len(video), err)
			}
		})
	}
	done := make(chan struct{})
	go func() { phones.Wait(); close(done) }()
	for {
		select {
		case <-done:
			return
		case <-time.After(10 * time.Millisecond):
			from := h.worker.Load()
			h.move(from, h.workers[(from.index+1)%3], []plan.LinkID{h.link.id})
		}
	}
}

func TestAWorkerRestsUntilItIsGivenALink(t *testing.T) {
	n := benchNode(t)
	synctest.Test(t, func(t *testing.T) {
		l := newOwnLinkOf(n, time.Now(), &oneSegment{}, 2)
		e := l.edge
		go e.run(t.Context())
		time.Sleep(10*plan.Slot + time.Millisecond)
		second, ticked := e.workers[1], make(chan time.Duration, 1)
		if !second.resting.Load() || second.thrifty.Load() {
			t.Error("a worker with no links does not rest, or takes its rest for lateness")
		}
		e.move(e.workers[0], second, []plan.LinkID{l.id})
		synctest.Wait()
		posted := e.now()
		l.post(func(now time.Duration) { ticked <- now })
		if waited := <-ticked - posted; waited > 4*time.Millisecond || second.resting.Load() {
			t.Errorf("an event for its link waited %v", waited)
		}
		time.Sleep(2 * plan.SegmentTime)
		if l.worker.Load() != e.workers[0] || !second.resting.Load() {
			t.Error("a link with nothing to do keeps a second worker awake")
		}
		t.Cleanup(func() { time.Sleep(2 * plan.Slot) }) // the workers end with their slot
	})
}

func TestAWorkerThatIsHeldUpKeepsNoOtherFromAPlan(t *testing.T) {
	e := newEdge(benchNode(t), time.Now(), &oneSegment{}, 2)
	l, _ := e.ownLink()
	e.move(e.workers[0], e.workers[1], []plan.LinkID{l.id})
	e.workers[0].mu.Lock()
	id := plan.ID{Epoch: 1, Slot: 1}
	var obeying sync.WaitGroup
	obeying.Go(func() { e.Obey(&proto.Orders{ID: id, Born: e.now(), Tables: []proto.Table{{Link: l.id}}}) })
	for began := time.Now(); l.state().Accepted != id; time.Sleep(time.Millisecond) {
		if time.Since(began) > forEver {
			t.Error("the second worker waits for the first")
			break
		}
	}
	e.workers[0].mu.Unlock()
	obeying.Wait()
	var b proto.Batch
	if e.Report(&b, coreedge.Rosters{}); len(b.Links) != 1 {
		t.Errorf("the batch has %d links", len(b.Links))
	}
}

func TestALinkThatChangesWorkerDuringAReloadGetsItsNewRate(t *testing.T) {
	dir := t.TempDir()
	n := benchNodeIn(t, dir)
	lower := *n.Venue()
	lower.Links = []venue.Link{{Name: "L0", Kbps: 5000, Public: "localhost:4"}}
	if _, err := node.Init(&lower, dir); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		l := newOwnLinkOf(n, time.Now(), &oneSegment{}, 2)
		if err := n.Reload(); err != nil {
			t.Fatal(err)
		}
		from, to := l.workers[0], l.workers[1]
		to.settle() // its tick has come first
		l.move(from, to, []plan.LinkID{l.id})
		from.settle()
		for range 3 {
			time.Sleep(plan.Slot)
			to.tick()
		}
		if declared := l.state().DeclaredKbps; declared > 5000 {
			t.Errorf("it declares %d kbit/s", declared)
		}
	})
}
