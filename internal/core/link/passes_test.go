package link_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/edgetest"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// partedBench is a sender that hears no other edge, and has just lost the camera "live" with an origin. Ten of its fans watch a replay, and of the
// thirty who watch the camera, the last ten have places.
func partedBench(t *testing.T, planned bool) (b *bench, replay, camera []*ear) {
	live := relaytest.Live(2, -time.Minute, 0)
	live.Feed = "live"
	b = &bench{t: t, origin: relaytest.NewOrigins(2, ladder, relaytest.Replay(take, length), live), senders: plan.Senders{{Backup: 1}}}
	shared := settings(benchKbps)
	shared.Shared, shared.Edges = true, 3
	b.Link = edgetest.New(0, link.Config{Ladder: ladder, Store: b.origin.Relay}, shared)
	b.Set(shared)
	b.govern(20, 0)
	for id := range plan.ViewerID(10) {
		replay = append(replay, b.open(id).tap("main", 0))
	}
	for id := plan.ViewerID(39); id >= 10; id-- {
		camera = append(camera, b.open(id).tap("live", 0))
	}
	b.tapFor(6*time.Second, replay[:1])
	if b.origin.Apart = true; !planned {
		b.grants = nil
	}
	b.tapFor(4*time.Second, replay[:1])
	return b, replay, camera
}

// tapFor has phones tap the replay in each slot, which takes all that they can get, and keeps its start in the cache.
func (b *bench) tapFor(span time.Duration, ears []*ear) {
	for range span / plan.Slot {
		for _, e := range ears {
			e.tap("main", 0)
		}
		b.wait(plan.Slot)
	}
}

// goBeyond has those who are told that the edge is cut off leave it, and returns their standbys.
func goBeyond(ears []*ear) (standbys []*ear) {
	for _, e := range ears {
		if e.cutOff {
			e.leave()
			standbys = append(standbys, e.bench.open(e.id))
		}
	}
	return standbys
}

func TestASenderAndThePhonesThatLeaveItTakeNoMoreThanTheLink(t *testing.T) {
	t.Parallel()
	for _, planned := range []bool{true, false} {
		b, replay, camera := partedBench(t, planned)
		gone := goBeyond(camera)
		if !planned {
			for _, e := range gone {
				e.leave()
			}
		}
		before, away := videoOf(replay), ladder[0]*plan.Kbps(len(gone))
		b.tapFor(time.Minute, replay)
		sent, offered := plan.RateOf(videoOf(replay)-before, time.Minute), b.Batch(b.now).Status.BookableKbps
		if len(gone) < 10 || sent < 10*ladder[0] || away+max(sent, offered) > benchKbps {
			t.Errorf("planned %v: %d fans take %v elsewhere, and it sends %v and offers %v", planned, len(gone), away, sent, offered)
		}
	}
}

func TestOnAFullLinkOnlyFansWithPlacesGoBeyondAPartition(t *testing.T) {
	t.Parallel()
	b, _, camera := partedBench(t, true)
	waits := func(e *ear) bool { return !e.cutOff }
	if slices.ContainsFunc(camera[20:], waits) || !slices.ContainsFunc(camera, waits) {
		t.Fatal("those with places must have passes, and not all the others can")
	}
	gone, newcomer := goBeyond(camera), b.open(40)
	if b.wait(time.Second); slices.ContainsFunc(gone, waits) || newcomer.cutOff {
		t.Error("those who left must keep their passes, and a newcomer must wait")
	}
	scout := b.open(41)
	scout.wants.Viewing, scout.wants.Feed, scout.wants.Take = 0, "live", 0
	scout.subscribe()
	if b.wait(time.Second); !scout.cutOff {
		t.Error("a scout from another edge needs no pass")
	}
	for _, e := range gone {
		e.leave()
	}
	waiting := slices.DeleteFunc(camera, func(e *ear) bool { return e.cutOff })
	b.wait(time.Minute)
	if next := goBeyond(waiting); len(next) != len(gone) {
		t.Errorf("%d fans went home, and %d got their passes", len(gone), len(next))
	}
}

func TestAFanWhoStopsWatchingAndHangsUpGivesUpThePass(t *testing.T) {
	t.Parallel()
	for _, planned := range []bool{true, false} {
		b, _, camera := partedBench(t, planned)
		before := b.Batch(b.now).Status.BookableKbps
		for _, e := range camera {
			e.tap("", 0).leave()
		}
		if b.wait(2 * time.Second); b.Batch(b.now).Status.BookableKbps < before*9/10 {
			t.Errorf("planned %v: it offers %v, and offered %v", planned, b.Batch(b.now).Status.BookableKbps, before)
		}
	}
}

// offersAgain tells whether the link offers all of itself, a minute after the fans of the camera have gone in some way, while there are no plans.
func offersAgain(t *testing.T, leave func(*bench, []*ear)) bool {
	b, _, camera := partedBench(t, false)
	before := b.Batch(b.now).Status.BookableKbps
	leave(b, camera)
	for _, e := range camera {
		e.leave()
	}
	b.wait(time.Minute)
	return b.Batch(b.now).Status.BookableKbps >= before*9/10
}

func TestAPhoneThatFallsSilentGivesUpItsPass(t *testing.T) {
	t.Parallel()
	silence := func(b *bench, ears []*ear) {
		for _, e := range ears {
			e.deaf = true
		}
		b.wait(proto.GiveUpAfter)
	}
	if !offersAgain(t, silence) {
		t.Error("their places are still set aside")
	}
}

// A killed app hangs up just as one does that moves beyond a partition. So its place is set aside, but no more than that, and no
// longer than the edge must reckon with a partition.
func TestAKilledAppsPlaceIsSetAsideOnlyWhileItMayBeBeyondAPartition(t *testing.T) {
	t.Parallel()
	for name, mend := range map[string]func(*bench){
		"plans return": func(b *bench) { b.govern(10, 0) },
		"the camera returns": func(b *bench) {
			b.origin.Apart = false
			b.wait(3 * time.Second)
		},
		"the other edges are heard": func(b *bench) {
			b.Claims.Post(b.now, 1, loan.Listed, nil)
			b.Claims.Post(b.now, 2, loan.Listed, nil)
		},
	} {
		b, replay, camera := partedBench(t, false)
		whole, away := b.Batch(b.now).Status.BookableKbps, ladder[0]*plan.Kbps(len(b.Passes()))
		for _, e := range camera {
			e.leave()
		}
		b.tapFor(time.Minute, replay[:1])
		before := videoOf(replay[1:])
		b.tapFor(plan.Slot, replay[1:])
		if b.wait(plan.SegmentTime - plan.Slot); videoOf(replay[1:])-before != 9*bytesOf(0) {
			t.Errorf("%s: nine fans who stayed get %d bytes in a segment's time", name, videoOf(replay[1:])-before)
		}
		offers := func(want plan.Kbps) bool {
			got := b.Batch(b.now).Status.BookableKbps
			return max(got-want, want-got) < ladder[0]/2
		}
		if away == 0 || !offers(whole-away) {
			t.Errorf("%s: of %d kbit/s it offers %d, and %d may be in use elsewhere", name, whole, b.Batch(b.now).Status.BookableKbps, away)
		}
		mend(b)
		if b.wait(plan.Slot); !offers(whole) || len(b.Passes()) > 0 {
			t.Errorf("%s, and of %d kbit/s it offers %d", name, whole, b.Batch(b.now).Status.BookableKbps)
		}
	}
}
