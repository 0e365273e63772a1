package cache_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// linkWithSeq7 starts an origin and a link that lists seq 7 of the camera.
func linkWithSeq7(t *testing.T) (*rig.Rig, rig.Link) {
	t.Helper()
	r := rig.New(t, 1, func(v *venue.Venue) { v.Origins = v.Origins[:1] })
	r.Start("o0", origin.Run)
	l := r.StartLink(0, nil)
	rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), live, 7, r.Rungs(7, 0)))
	waitListed(t, l, "main", 7)
	return r, l
}

func TestAWorkerHearsOfEveryPartAndWaitsForNoOther(t *testing.T) {
	t.Parallel()
	r, l := linkWithSeq7(t)

	view, ref := l.View(1), l.Ref("main", 7, 1)
	if _, fetched := view.Parts(0, ref); fetched {
		t.Fatal("nobody has asked for the segment")
	}
	view.Fetch(0, ref)
	before, fetched := view.Parts(0, ref)
	if !fetched {
		t.Fatal("it does not know of its own fetch")
	}
	wantSegment(t, r, l, ref)
	if grown := view.Advance(0); len(before) < media.Parts && !slices.Contains(grown, ref) {
		t.Errorf("it had %d parts, and was told of no more", len(before))
	}

	ask := func() bool {
		parts, _ := view.Parts(0, ref)
		view.Statement(ref.ID())
		view.Dissent(ref.ID())
		return len(parts) == media.Parts && view.Feed("main").Take == ref.Take && view.Knows(ref.ID()) && view.Weight(ref.ID(), ref.Seq) > 0
	}
	ask()
	for range l.Feeds() { // which holds the cache's lock
		answered := make(chan bool, 1)
		go func() { answered <- ask() }()
		select {
		case right := <-answered:
			if !right {
				t.Error("its answers are out of date")
			}
		case <-time.After(10 * time.Second):
			t.Error("it waits for the lock")
		}
	}
}

func TestNewsOfAFeedRenewsItsAnswersAtTheNextTick(t *testing.T) {
	t.Parallel()
	r, l := linkWithSeq7(t)
	view, id := l.View(1), l.Ref("main", 7, 1).ID()
	view.Advance(0) // and its clock then stands still
	before := view.Statement(id)
	rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), live, 8, r.Rungs(8, 0)))
	waitListed(t, l, "main", 8)
	for began := time.Now(); slices.Equal(view.Statement(id), before); time.Sleep(time.Millisecond) {
		if view.Advance(0); time.Since(began) > 10*time.Second {
			t.Fatal("it keeps the old statement")
		}
	}
}
