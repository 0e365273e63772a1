package segstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// evening drives a store as the cache does, with fetches that take no time.
type evening struct {
	*Store
	now     time.Time
	fetched map[media.Ref]int
}

var zeros = make([]byte, 3_000_000)

func newEvening() *evening {
	return &evening{New(plan.Ladder{800, 1400, 2400, 4000, 7000, 12000}, 80<<20), time.Unix(1e9, 0), map[media.Ref]int{}}
}

func (e *evening) fetch() {
	for _, want := range e.Fetches() {
		e.fetched[want.Ref]++
		e.Fetched(e.now, want.Ref, &media.Whole{Manifest: media.Manifest{Ref: want.Ref}, Bytes: zeros[:want.Bytes]})
	}
}

func (e *evening) publish(feed string, kind media.Kind, seq int) {
	a := media.Announcement{ID: media.ID{Feed: feed, Take: 1}, Seq: seq, Born: e.now, Digests: make([]media.Digest, len(e.ladder))}
	for _, kbps := range e.ladder {
		a.Sizes = append(a.Sizes, kbps.Bytes(plan.SegmentTime))
	}
	e.Describe(e.now, "o0", media.Description{Feed: feed, Take: 1, Kind: kind})
	e.Announce(e.now, a)
	e.fetch()
}

// ask is a phone's request. It tells whether the segment was here.
func (e *evening) ask(ref media.Ref) bool {
	hit := e.Use(e.now, ref, true) != nil
	e.Fetch(ref)
	e.fetch()
	return hit
}

func (e *evening) wait(d time.Duration) {
	for end := e.now.Add(d); e.now.Before(end); {
		e.now = e.now.Add(TidyEvery)
		e.Tidy(e.now)
		e.fetch()
	}
}

func TestOnlyWhatIsWatchedIsFetchedAheadAndOnlyOnce(t *testing.T) {
	e := newEvening()
	for seq := range 30 {
		e.publish("main", media.Live, seq)
		e.publish("bench", media.Live, seq)
		if seq < 10 && !e.ask(media.Ref{Feed: "main", Take: 1, Seq: seq, Rung: 4}) && seq > 0 {
			t.Errorf("seq %d of the rung that is being watched was not ready", seq)
		}
		e.wait(plan.SegmentTime)
	}
	for ref, times := range e.fetched {
		if watched := ref.Feed == "main" && ref.Rung == 4 && ref.Seq <= 10; times > 1 || ref.Rung >= startRungs && !watched {
			t.Errorf("%v was fetched %d times", ref, times)
		}
	}
	if len(e.items) != 2*2*startRungs {
		t.Errorf("with nobody watching it holds %d segments", len(e.items))
	}
}

func TestATapOnANewReplayFindsItsStartAndThenEachNextSegment(t *testing.T) {
	e := newEvening()
	e.publish("main", media.Live, 0)
	e.ask(media.Ref{Feed: "main", Take: 1, Rung: 3})
	for seq := range 8 {
		e.publish("goal", media.Replay, seq)
	}
	e.wait(plan.Slot)
	for _, ref := range []media.Ref{{Rung: 0}, {Rung: 1}, {Rung: 3}, {Seq: 1, Rung: 3}, {Seq: 2, Rung: 3}, {Seq: 3, Rung: 3}} {
		if ref.Feed, ref.Take = "goal", 1; !e.ask(ref) {
			t.Errorf("%v was not ready", ref)
		}
	}
	if e.fetched[media.Ref{Feed: "goal", Take: 1, Rung: 5}] > 0 {
		t.Error("it fetched a rung that nobody plays")
	}
}

func TestAHundredFeedsAndGreedyPhonesStayInBoundsAndLeaveTheStartsReady(t *testing.T) {
	e := newEvening()
	for seq := range 6 {
		for feed := range 100 {
			e.publish(fmt.Sprint("cam", feed), media.Live, seq)
			if e.ask(media.Ref{Feed: fmt.Sprint("cam", feed), Take: 1, Seq: seq, Rung: 5}); e.bytes > e.MaxBytes {
				t.Fatalf("it holds %d bytes", e.bytes)
			}
		}
		e.wait(plan.SegmentTime)
	}
	for feed := range 100 {
		if ref := (media.Ref{Feed: fmt.Sprint("cam", feed), Take: 1, Seq: 5}); e.items[ref] == nil {
			t.Errorf("%v is not ready", ref)
		}
	}
	e.publish("goal", media.Replay, 0)
	if !e.ask(media.Ref{Feed: "goal", Take: 1}) {
		t.Error("a new replay's start is not ready")
	}
}
