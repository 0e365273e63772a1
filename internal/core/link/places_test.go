package link_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// arrive has a phone that reaches only this link tap the replay, and report.
func (b *bench) arrive(id plan.ViewerID, phase plan.Phase) *ear {
	e := b.open(id).tap("main", 0)
	e.report(phase)
	return e
}

func (e *ear) report(phase plan.Phase) {
	_ = e.bench.Receive(e.bench.now, e.path, &proto.Report{Stamp: e.bench.now, Report: plan.Report{Phase: phase, Paths: []plan.Path{{}}}})
}

func (e *ear) waits() bool { return e.statuses[len(e.statuses)-1].Granted.Grant.Waiting }

func TestAWatcherWhoHasTriedAnotherEdgeIsAsSeniorOnItsReturn(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	first := b.arrive(0, plan.Starting)
	b.wait(3 * time.Second)
	var last *ear
	for id := range plan.ViewerID(2 * benchKbps / ladder[0]) {
		last = b.arrive(1+id, plan.Starting)
	}
	first.report(plan.Playing)
	b.wait(time.Second)
	first.leave()
	b.wait(12 * time.Second)
	first = b.arrive(0, plan.Playing)
	if b.wait(4 * time.Second); first.waits() || !last.waits() {
		t.Errorf("the first waits: %v, and the last: %v", first.waits(), last.waits())
	}
}

func TestTheOldProcessOfAVenuesOnlyEdgeServesAFifthOfTheLink(t *testing.T) {
	t.Parallel()
	b, alone := newBench(t), settings(benchKbps)
	alone.Shared, alone.Edges = true, 1
	b.Set(alone)
	b.Link.Link.Follow(b.now, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Born: b.now, Dismissed: true})
	var ears []*ear
	for id := range plan.ViewerID(20) {
		ears = append(ears, b.arrive(id, plan.Playing))
	}
	b.tapFor(20*time.Second, ears)
	if sent := plan.RateOf(videoOf(ears), 20*time.Second); sent < benchKbps/7 || sent > benchKbps/4 {
		t.Errorf("it sends %v of %v", sent, benchKbps)
	}
}

// follow has a phone come from another edge, in the middle of the replay.
func (b *bench) follow(id plan.ViewerID, phase plan.Phase) *ear {
	e := b.open(id)
	e.wants.Viewing, e.wants.Feed, e.wants.Take = 1, "main", take
	e.subscribe()
	e.report(phase)
	return e
}

// The watcher had also tapped here once, before it found its sender.
func TestThoseWhoWaitedAtAnotherEdgeYieldToAWatcherWhoFollowsLate(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	watcher := b.arrive(0, plan.Starting)
	b.wait(time.Second)
	watcher.leave()
	b.wait(8 * time.Second)
	for id := range plan.ViewerID(2 * benchKbps / ladder[0]) {
		b.follow(1+id, plan.Starting)
	}
	b.wait(8 * time.Second)
	watchers := []*ear{b.follow(1000, plan.Playing), b.follow(1001, plan.Playing), b.follow(1002, plan.Playing), b.follow(0, plan.Playing)}
	if b.wait(4 * time.Second); slices.ContainsFunc(watchers, (*ear).waits) {
		t.Error("one waits")
	}
}

// besideSilentEdge is a link of which another edge served so many fans, until a second ago.
func besideSilentEdge(t *testing.T, fans plan.ViewerID) *bench {
	b := oneOfThree(t)
	b.wait(10 * time.Second)
	b.Claims.Post(b.now, 1, loan.Listed, loan.Claims{b.ID: {Asks: true, LowestKbps: plan.Kbps(fans) * ladder[0]}})
	b.wait(time.Second)
	return b
}

func TestASilentEdgesPlacesAreKeptForItsFansForAWhile(t *testing.T) {
	t.Parallel()
	b := besideSilentEdge(t, plan.ViewerID(benchKbps/ladder[0]))
	waited := b.follow(0, plan.Starting)
	if b.wait(3 * time.Second); !waited.waits() {
		t.Error("a fan who waited there gets a place before the watchers have followed")
	}
	watcher := b.follow(1, plan.Playing)
	if b.wait(time.Second); watcher.waits() {
		t.Error("a watcher waits")
	}
	if b.wait(2 * time.Second); waited.waits() {
		t.Error("places are still kept for fans who have not come")
	}
}

func TestASilentEdgesFansWhoHaveFollowedCountOnce(t *testing.T) {
	t.Parallel()
	fans := plan.ViewerID(benchKbps * 2 / 3 / ladder[0])
	b := besideSilentEdge(t, fans)
	for id := range fans {
		b.follow(id, plan.Playing)
	}
	newcomer := b.arrive(fans, plan.Starting)
	if b.wait(time.Second); newcomer.waits() {
		t.Error("a newcomer waits on a link with room")
	}
}

// An edge's workers do not wait for each other, so the old link may tick before the new one has the path.
func TestALinkWritesNoMoreToAPhoneThatRoamsAsItTaps(t *testing.T) {
	t.Parallel()
	from, to := newBench(t), newBench(t)
	places := int(benchKbps / ladder[0])
	from.govern(places, 0)
	from.grants = append(from.grants, plan.Grant{Viewer: 999, Waiting: true})
	for id := range plan.ViewerID(places) {
		from.arrive(id, plan.Playing)
	}
	from.wait(time.Second)
	to.wait(from.now)
	stays, roams := from.open(1000), from.open(1001)
	from.wait(link.TickEvery)
	stays.tap("main", 0)
	roams.tap("main", 0)
	from.Release(roams.path)
	released := from.now
	if from.wait(link.TickEvery); stays.heardAt == released || !stays.waits() || roams.heardAt > released {
		t.Errorf("after %v, the phone that stays is written to at %v, and the other at %v", released, stays.heardAt, roams.heardAt)
	}
	roams.bench = to
	to.Adopt(to.now, roams.path)
	if to.wait(time.Second); roams.video == 0 {
		t.Error("its new link sends it no video")
	}
}
