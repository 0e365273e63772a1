package cache_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var live = ingest.Feed{Name: "main~000000000001", Title: "Main"}

func waitListed(t testing.TB, l rig.Link, feed string, seq int) (found media.Entry) {
	t.Helper()
	rig.Eventually(t, func() error {
		for _, found = range l.Listing(feed).Entries {
			if found.Seq == seq {
				return nil
			}
		}
		return fmt.Errorf("%s does not list %s/%d", l.Node.Name, feed, seq)
	})
	return found
}

var faults = map[string]func(r *rig.Rig, victim string){
	"killed": (*rig.Rig).Stop,
	"frozen": func(r *rig.Rig, victim string) { r.Gates[victim].Shut() },
}

func wantSegment(t testing.TB, r *rig.Rig, l rig.Link, ref media.Ref) {
	t.Helper()
	video, err := l.Video(t.Context(), ref)
	if err != nil || !bytes.Equal(video, r.Rungs(ref.Seq, 0)[ref.Rung]) {
		t.Errorf("%s did not get the bytes of %v: %v", l.Node.Name, ref, err)
	}
}

func TestNewsIsPushedAndSegmentsAreFetchedOnce(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.Origins = v.Origins[:1] })
	r.Start("o0", origin.Run)
	news := make(chan string, 100)
	l := r.StartLink(0, func(feed string) { news <- feed })
	rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), live, 7, r.Rungs(7, 0)))
	for len(l.Listing(<-news).Entries) == 0 {
	}
	if d, _ := l.Describe("main"); d.Title != "Main" || d.Kind != media.Live || len(maps.Collect(l.Feeds())) != 1 {
		t.Errorf("described as %+v, among %+v", d, maps.Collect(l.Feeds()))
	}
	top := media.Ref{Feed: "main", Take: 1, Seq: 7, Rung: 2}
	if l.Holds(top) {
		t.Error("it fetched a rung that nobody wants")
	}
	var phones sync.WaitGroup
	for range 50 {
		phones.Go(func() { wantSegment(t, r, l, top) })
	}
	phones.Wait()
	if got, want := rig.Metric(t, l.Node, "kestrel_cache_fetched_bytes_total", ""), len(r.Rungs(7, 0)[2]); got != want {
		t.Errorf("fetched %d bytes, want %d", got, want)
	}
	for _, ref := range []media.Ref{{Feed: "main", Take: 1, Seq: 6}, {Feed: "main", Take: 1, Seq: 10}, {Feed: "other", Take: 1}, {Feed: "main", Take: 1, Seq: 7, Rung: 3}} {
		if _, err := l.Video(t.Context(), ref); !errors.Is(err, rig.ErrMissing) {
			t.Errorf("%v: got %v", ref, err)
		}
	}
}

func TestACameraIsProvisionalUntilItsFinalSeqHasBegun(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.Origins = v.Origins[:1] })
	r.Start("o0", origin.Run)
	l, encoder, camera := r.StartLink(0, nil), r.Client(node.EncoderFolder), live
	camera.Dates, camera.FinalAt = media.Dates{{Filmed: 1e12}}, 2
	for seq, want := range []int{2, 2, 0, 0} {
		rig.Must(t, encoder.Put(t.Context(), camera, seq, r.Rungs(seq, 0)))
		waitListed(t, l, "main", seq)
		if got := maps.Collect(l.Feeds())["main"].FinalAt; got != want {
			t.Errorf("with seq %d its FinalAt is %d, want %d", seq, got, want)
		}
	}
}

func TestNothingThatARetiredKeySignedStaysHeld(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.Start("o0", origin.Run)
	l, start := r.StartLink(0, nil), media.Ref{Feed: "goal", Take: 1}
	rig.Must(t, r.Client(node.EncoderFolder, "o0").Put(t.Context(), ingest.Feed{Name: "goal~000000000001", Length: 1}, 0, r.Rungs(0, 0)))
	waitListed(t, l, "goal", 0)
	wantSegment(t, r, l, start)

	r.Stop("o0")
	rig.Must(t, errors.Join(trust.RotateRoots(r.Dir(node.AuthorityFolder)), trust.DropOldRoots(r.Dir(node.AuthorityFolder))))
	authority, err := node.Init(r.Venue, r.Dir(""))
	rig.Must(t, errors.Join(err, l.Node.Keys.Reload()))
	r.Start("o0", origin.Run)
	rig.Eventually(t, func() error {
		parts, err := l.Await(t.Context(), start, 1)
		if err == nil {
			_, err = media.OpenHeader(parts[0].Signed, authority.ManifestKeys())
		}
		return err
	})
}

func TestAgeCountsFromPublishingNotFromHearing(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 2, nil)
	r.Start("o0", origin.Run)
	early := r.StartLink(0, nil)
	encoder := r.Client(node.EncoderFolder, "o0")
	rig.Must(t, encoder.Put(t.Context(), live, 0, r.Rungs(0, 0)))
	published := time.Now()
	waitListed(t, early, "main", 0)
	time.Sleep(500 * time.Millisecond)

	// The late link hears of it only from an origin that has itself copied it late.
	r.Start("o1", origin.Run)
	rig.Eventually(t, func() error {
		if all, _ := r.Client(node.EncoderFolder, "o1").Feeds(t.Context()); len(all) == 0 || len(all[0].Seqs) == 0 {
			return errors.New("o1 has not copied it")
		}
		return nil
	})
	r.Stop("o0")
	late := r.StartLink(1, nil)
	rig.Eventually(t, func() error {
		least := time.Since(published) - 250*time.Millisecond
		if age := waitListed(t, late, "main", 0).Age; age < least {
			return fmt.Errorf("its age is %v, want at least %v", age, least)
		}
		return nil
	})
}

// Each fault is met by the very next fetch, while the link still takes the node for healthy.
func TestLosingAnOriginOrAParentLosesNoSegment(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"o0", "o1", "L1"} {
		for fault, strike := range faults {
			t.Run(victim+" "+fault, func(t *testing.T) {
				t.Parallel()
				r := rig.New(t, 2, nil)
				r.StartOrigins()
				l, encoder := r.StartLink(0, nil), r.Client(node.EncoderFolder)
				r.StartLink(1, nil)
				rig.Eventually(t, l.Connected)
				strike(r, victim)
				for seq := range 8 { // every stripe
					rig.Must(t, encoder.Put(t.Context(), live, seq, r.Rungs(seq, 0)))
					waitListed(t, l, "main", seq)
					for rung := range plan.Rung(3) {
						wantSegment(t, r, l, media.Ref{Feed: "main", Take: 1, Seq: seq, Rung: rung})
					}
				}
			})
		}
	}
}

func TestAnOriginThatComesBackEmptyTakesNoFeedAway(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	l := r.StartLink(0, nil)
	rig.Eventually(t, l.Connected)
	rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), ingest.Feed{Name: "goal~000000000001", Length: 1}, 0, r.Rungs(0, 0)))
	waitListed(t, l, "goal", 0)
	r.Stop("o0")
	r.Wipe("o0")
	r.Start("o0", origin.Run)
	rig.Eventually(t, l.Connected)
	wantSegment(t, r, l, media.Ref{Feed: "goal", Take: 1, Rung: 2})

	_, err := r.Client(node.OperatorFolder).Withdraw(t.Context(), "goal")
	rig.Must(t, err)
	rig.Eventually(t, func() error {
		if l.Listing("goal").Kind != 0 || l.Holds(media.Ref{Feed: "goal", Take: 1, Rung: 2}) {
			return errors.New("the link still has the withdrawn replay")
		}
		return nil
	})
}
