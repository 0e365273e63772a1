package link_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
)

// crawl runs the link with every tick lasting 100 ms.
func (b *bench) crawl(d time.Duration, each func()) {
	for end := b.now + d; b.now < end; each() {
		b.now += 100 * ms
		b.tick()
		b.Took(100 * ms)
	}
}

// runDry has it crawl while eight fans ask for more than it can send. They then leave.
func (b *bench) runDry(d time.Duration) {
	b.t.Helper()
	var ears []*ear
	for id := range plan.ViewerID(8) {
		ears = append(ears, b.open(id).ask(0, 0, 0).ask(1, 0, 0))
	}
	if b.crawl(d, func() {}); !b.Batch(b.now).Status.LowestOnly {
		b.t.Fatal("it has not given way")
	}
	for _, e := range ears {
		e.leave()
	}
}

func (b *bench) recovers() {
	b.t.Helper()
	b.Took(0)
	b.wait(5 * time.Second)
	if s := b.Batch(b.now).Status; b.State(b.now).Overloaded || s.LowestOnly || s.BookableKbps < benchKbps*9/10 {
		b.t.Errorf("5 s later it offers %+v, and is %+v", s, b.State(b.now))
	}
}

// A lower offer would lower the floors of promise 5 too.
func TestAnOverloadedLinkShedsBitrateByItsCeilingAndRecovers(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(8, 2)
	e := b.open(0)
	e.subscribe()
	b.crawl(plan.SegmentTime, func() {})
	if s := b.Batch(b.now).Status; e.status().Ceiling != 0 || !e.status().Planned || s.BookableKbps < benchKbps*9/10 || !b.State(b.now).Overloaded {
		t.Errorf("it says %+v, and offers %+v", e.status(), s)
	}
	rung, err := b.player(7, &ear{bench: b}).Download(b.now, stock.Download{Ref: media.Ref{Feed: "main", Take: take, Seq: 3}, Count: media.Parts, Led: true})
	if err != nil || rung != 0 {
		t.Errorf("a stock player's next segment is at rung %d, with the error: %v", rung, err)
	}
	if b.recovers(); e.status().Ceiling < proto.CeilingAt(2) || e.status().Overloaded {
		t.Errorf("afterwards it says %+v", e.status())
	}
}

func TestALinkThatItsMachineWakesLateGivesUpNoRung(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(8, 2)
	for ; b.now < time.Minute; b.tick() {
		b.Took(ms)
		if b.now += b.NextTick() + 30*ms; b.State(b.now).Ceiling < proto.CeilingAt(2) || b.Batch(b.now).Status.BookableKbps < benchKbps*9/10 {
			t.Fatalf("at %v it is %+v", b.now, b.State(b.now))
		}
	}
}

func TestAnOverloadedLinkWhoseViewersRunDryServesOnlyTheLowestRung(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(8, 2)
	for id := range plan.ViewerID(7) {
		b.open(id).ask(0, 2, 0).ask(1, 2, 0)
	}
	e := b.open(7)
	e.subscribe()
	b.crawl(2*time.Second, func() {})
	if s := b.Batch(b.now).Status; !s.LowestOnly || s.BookableKbps < 8*ladder[0] || !b.State(b.now).Overloaded {
		t.Errorf("it offers %+v", s)
	}
	if b.crawl(time.Second, func() {}); e.status().Planned {
		t.Errorf("it says %+v", e.status())
	}
	b.recovers()
}

func TestAnOverloadedLinkWritesToAPathSeldomAndYetInTime(t *testing.T) {
	t.Parallel()
	b := newBench(t, relaytest.Live(take, 0, 0))
	b.govern(8, 0)
	b.crawl(4*time.Second-b.now, func() {})
	e := b.open(0)
	b.crawl(100*ms, func() {})
	for seq := 2; seq < 4; seq++ { // a part is filmed five times a second
		e.ask(seq, 0, time.Duration(seq)*plan.SegmentTime+liveDelay-b.now)
	}
	writes, last := 0, b.now
	b.crawl(2*plan.SegmentTime, func() {
		if e.heardAt != last {
			writes, last = writes+1, e.heardAt
		}
		if b.now > last+proto.MainQuiet {
			t.Fatalf("the path has been silent since %v, at %v", last, b.now)
		}
	})
	if writes > 8 || len(e.pieces) < 16 {
		t.Errorf("%d pieces came in %d writes", len(e.pieces), writes)
	}
	for _, p := range e.pieces {
		if plays := time.Duration(p.Position())*media.PartTime + liveDelay; p.at > plays-proto.NeededWithin {
			t.Errorf("a part that plays at %v came at %v", plays, p.at)
		}
	}
	tap := b.open(1).ask(3, 0, 0)
	if b.crawl(100*ms, func() {}); tap.video == 0 {
		t.Error("a tap had to wait")
	}
}

func TestAnOverloadedLinkKeepsFreshOnlyTheGrantsThatAreMostlyItsOwn(t *testing.T) {
	t.Parallel()
	const span = 20 * time.Second
	b := newBench(t)
	b.govern(2, 1)
	b.grants[1].Split = []plan.Share{{Kbps: 400}, {Link: 1, Kbps: 1000}}
	main, minor := b.open(0), b.open(1)
	main.subscribe()
	minor.subscribe()
	b.crawl(2*time.Second, func() {})
	before := len(minor.statuses)
	b.crawl(span, func() {
		if b.now >= main.status().Granted.Born+plan.GrantLife || b.now > minor.heardAt+minor.status().Silence(0).Most+proto.MostQuiet {
			t.Fatalf("at %v it last wrote to them at %v and %v", b.now, main.heardAt, minor.heardAt)
		}
	})
	if writes := len(minor.statuses) - before; writes > int(span/proto.RestingQuiet) {
		t.Errorf("it wrote %d times to a phone whose grant is mostly elsewhere", writes)
	}
}

// Statuses would take the time that the video needs, and a phone that was not told to expect silence would dial.
func TestALinkWhoseFansRunDryWritesNextToNothingButVideo(t *testing.T) {
	t.Parallel()
	const fans, span = 30, 8 * time.Second
	b := newBench(t)
	b.govern(fans+1, 0)
	for id := range plan.ViewerID(fans) {
		b.open(id).ask(0, 0, 0).ask(1, 0, 0).ask(2, 0, 0)
	}
	e := b.open(fans)
	e.subscribe()
	b.crawl(2*time.Second, func() {})
	before := len(e.statuses)
	b.crawl(span, func() {
		if b.now > e.heardAt+e.status().Silence(0).Most+proto.MostQuiet {
			t.Fatalf("it has been silent since %v, at %v, and said %+v", e.heardAt, b.now, e.status())
		}
	})
	if writes := len(e.statuses) - before; writes > int(span/proto.RestingQuiet) {
		t.Errorf("it wrote %d statuses to a phone that is owed nothing", writes)
	}
}

func TestALinkThatCannotSendTheLowestRungOffersWhatItCan(t *testing.T) {
	t.Parallel()
	const viewers = 20
	b := newBench(t)
	b.govern(viewers, 0)
	var ears []*ear
	for id := range plan.ViewerID(viewers) {
		ears = append(ears, b.open(id))
	}
	const seconds = 10
	for seq := range seconds / 2 {
		for _, e := range ears {
			e.wants.Wishes = nil
			e.ask(seq, 0, 0)
		}
		b.crawl(plan.SegmentTime, func() {})
	}
	if offered, sent := b.Batch(b.now).Status.BookableKbps, plan.RateOf(videoOf(ears), seconds*time.Second); offered > sent || offered < sent/2 {
		t.Errorf("it offers %d kbit/s, and sent %d", offered, sent)
	}

	b.grants[0] = plan.Grant{Waiting: true}
	b.crawl(2*plan.SegmentTime, func() {})
	before := ears[0].video
	ears[0].ask(seconds, 0, 0)
	if b.crawl(2*plan.SegmentTime, func() {}); ears[0].video > before || !ears[0].status().Granted.Grant.Waiting {
		t.Errorf("a fan who waits got %d bytes, and was told %+v", ears[0].video-before, ears[0].status())
	}
	b.recovers()
}

// An overloaded link's time goes on writes. One to a fan who waits takes as long as one to a fan who plays, so turning fans away frees
// time only if they are seldom written to.
func TestAFanWhoWaitsCostsAnOverloadedLinkLittle(t *testing.T) {
	t.Parallel()
	const span = 12 * time.Second
	b := newBench(t)
	b.govern(8, 0)
	b.grants[0] = plan.Grant{Waiting: true}
	b.crawl(4*time.Second, func() {})
	e := b.open(0)
	e.subscribe()
	writes, last := 0, b.now
	b.crawl(span, func() {
		if e.heardAt > last {
			writes, last = writes+1, e.heardAt
		}
	})
	if !e.status().Granted.Grant.Waiting || !b.State(b.now).Overloaded {
		t.Fatal("the fan is not waiting at an overloaded link")
	}
	if most := int(span / plan.SegmentTime); writes > most {
		t.Errorf("a fan who waits was written to %d times in %v, and once a segment would be %d", writes, span, most)
	}
}

func TestAFanWhoWaitsIsNotLetInByAPlanThatIsLate(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(8, 0)
	b.grants[0] = plan.Grant{Waiting: true}
	b.crawl(4*time.Second, func() {})
	e := b.open(0).ask(0, 0, 0)
	b.grants = nil
	if b.crawl(2*plan.GrantLife, func() {}); e.video > 0 || !e.status().Resting {
		t.Errorf("with no plan it got %d bytes, and was told %+v", e.video, e.status())
	}
	b.govern(8, 0)
	if b.crawl(100*ms, func() {}); e.video > 0 || e.status().Resting {
		t.Errorf("with a place it got %d bytes that it wished for long ago, and was told %+v", e.video, e.status())
	}
}

// A standby replaces a leader whose plans do not reach the links.
func TestALinkThatCouldNotReadItsPlansDoesNotBlameTheLeader(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*bench){
		"overloaded": func(b *bench) { b.crawl(4*time.Second, func() {}) },
		"stopped":    func(b *bench) { b.now += time.Second },
	} {
		b := newBench(t)
		b.govern(8, 0)
		b.grants = nil
		if fault(b); b.Batch(b.now).Starved {
			t.Errorf("a link that is %s says that plans are overdue", name)
		}
		b.Took(0)
		if b.wait(3 * time.Second); !b.Batch(b.now).Starved {
			t.Errorf("a link that is no longer %s does not say that plans are overdue", name)
		}
	}
}

// A machine that keeps up can run each tick some milliseconds late.
func TestALinkThatTurnedFansAwayRecoversOnABusyMachine(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(3, 0)
	b.grants[0] = plan.Grant{Waiting: true}
	tickFor := func(span, late, took time.Duration) {
		for end := b.now + span; b.now < end; b.Took(took) {
			b.now += b.NextTick() + late
			b.tick()
		}
	}
	if tickFor(4*time.Second, 600*ms, 600*ms); b.Batch(b.now).Status.BookableKbps > ladder[0] {
		t.Errorf("though each tick takes over a slot, it offers %+v", b.Batch(b.now).Status)
	}
	for end := b.now + 5*time.Second; b.now < end; tickFor(plan.Slot/2, 4*ms, 2*ms) {
		if b.Batch(b.now).Status.BookableKbps >= 3*ladder[0] {
			b.grants = grantsOf(3, 0)
		}
	}
	if s := b.Batch(b.now).Status; s.LowestOnly || s.BookableKbps < benchKbps*9/10 {
		t.Errorf("5 s later it offers %+v", s)
	}
}

func TestFansWhoWaitAreNotAllWrittenToInOneTick(t *testing.T) {
	t.Parallel()
	const fans = 40
	b := newBench(t)
	b.govern(fans, 0)
	for i := range b.grants {
		b.grants[i] = plan.Grant{Viewer: plan.ViewerID(i), Waiting: true}
	}
	b.crawl(4*time.Second, func() {})
	var ears []*ear
	for id := range plan.ViewerID(fans) {
		ears = append(ears, b.open(id).ask(0, 0, 0))
	}
	b.crawl(100*ms, func() {})
	b.crawl(3*proto.RestingQuiet, func() {
		writes := 0
		for _, e := range ears {
			if e.heardAt == b.now {
				writes++
			} else if b.now > e.heardAt+proto.RestingQuiet {
				t.Fatalf("a path has been silent for %v", b.now-e.heardAt)
			}
		}
		if writes > fans/10 {
			t.Fatalf("one tick wrote to %d of them", writes)
		}
	})
}

// With no plan a link can turn nobody away, so its overload may never end by itself.
func TestAnOverloadedLinkThatIsCutFromTheLeaderSaysSo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		runs   func(*bench)
		within time.Duration
	}{
		"slightly late": {func(b *bench) { b.now += b.NextTick() + 10*ms; b.tick() }, 1500 * ms},
		"crawling":      {func(b *bench) { b.crawl(100*ms, func() {}) }, 5 * time.Second},
		"stuttering":    {func(b *bench) { b.now += 300 * ms; b.wait(400 * ms) }, 1500 * ms},
	} {
		b := newBench(t)
		b.govern(8, 0)
		b.crawl(2*time.Second, func() {})
		b.govern(8, 0)
		b.grants = nil
		cut := b.now
		for b.now < cut+time.Minute && !b.Batch(b.now).Starved {
			c.runs(b)
		}
		if b.now > cut+c.within {
			t.Errorf("a link that is %s says after %v that plans are overdue", name, b.now-cut)
		}
	}
}

func TestALinkThatIsUsuallyBusyRecoversFromAnOverload(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{10, 30, 45} {
		recoversToBusy(t, 100*ms, percent, 5*time.Second)
	}
	recoversToBusy(t, 600*ms, 10, 5*time.Second)
	recoversToBusy(t, 600*ms, 30, 5*time.Second)
	recoversToBusy(t, 600*ms, 45, 12*time.Second)
}

func TestALinkThatIsUsuallyNearlyFullLetsAllInWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	recoversToBusy(t, 600*ms, 45, 5*time.Second)
}

// recoversToBusy overloads a link with long ticks. Those of over half a slot have it cut its places too. Afterwards, the lowest rung for all
// takes some percent of its time.
func recoversToBusy(t *testing.T, tick time.Duration, percent int, within time.Duration) {
	const fans = 12
	b := newBench(t)
	b.govern(fans, 0)
	b.grants[0] = plan.Grant{Waiting: true}
	var ears []*ear
	for id := range plan.ViewerID(fans) {
		ears = append(ears, b.open(id).ask(90, 0, 0).ask(91, 0, 0))
	}
	for end := b.now + 3*time.Second; b.now < end; b.Took(tick) {
		b.now += tick
		b.tick()
	}
	if !b.Batch(b.now).Status.LowestOnly {
		t.Fatal("it has not given way")
	}
	for part := range media.Position(within / media.PartTime) {
		placed := min(fans, int(b.Batch(b.now).Status.BookableKbps/ladder[0]))
		b.grants = grantsOf(fans, 0)
		for id, e := range ears {
			if id >= placed {
				b.grants[id] = plan.Grant{Viewer: plan.ViewerID(id), Waiting: true}
				continue
			}
			e.wants.Wishes = []proto.Wish{{Seq: part.Seq(), Plays: b.now + time.Second - time.Duration(part.Index())*media.PartTime}}
			e.wants.Wishes[0].Slices[part.Index()] = media.AllSlices
			e.subscribe()
		}
		for next := b.now + media.PartTime; b.now < next; b.tick() {
			b.Took(b.NextTick() * time.Duration(percent*placed) / (100 * fans))
			b.now += b.NextTick()
		}
	}
	if s := b.Batch(b.now).Status; s.LowestOnly || s.BookableKbps < fans*ladder[0] {
		t.Errorf("%v after ticks of %v, and busy for %d%% of its time, it offers %+v", within, tick, percent, s)
	}
}

// A player that is neither sent video nor refused cannot know to try a neighbour.
func TestAStockPlayerThatWaitsIsToldSoThoughThePlanIsLate(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(8, 0)
	b.grants[0] = plan.Grant{Waiting: true}
	e := &ear{bench: b}
	player := b.player(0, e)
	b.crawl(4*time.Second, func() {})
	b.grants = nil
	b.crawl(2*plan.GrantLife, func() {})
	_, err := player.Download(b.now, stock.Download{Ref: media.Ref{Feed: "main", Take: take}, Count: media.Parts})
	if b.crawl(plan.SegmentTime, func() {}); e.closed || !errors.Is(err, stock.ErrWaiting) {
		t.Errorf("it was answered with %v, and got %d bytes in 2 s", err, e.video)
	}
}

// Another controller is to lead before the grants expire, and none has a reason to until the links say that plans are overdue.
func TestACrawlingLinkTellsOfALostLeaderBeforeItsGrantsExpire(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(8, 0)
	b.crawl(2*time.Second, func() {})
	b.govern(8, 0)
	b.grants = nil
	b.Batch(b.now)
	starved := false
	b.crawl(plan.GrantLife-plan.Slot/2, func() {
		if b.now >= b.Session.BatchDue() {
			starved = b.Batch(b.now).Starved
		} else { // a standby's answer is read a tick later
			_ = b.Control(b.now, &proto.Heard{})
		}
	})
	if !starved {
		t.Errorf("it has had no plan for %v, and does not say so", plan.GrantLife-plan.Slot/2)
	}
}

// The machine always wakes the link 10 ms late. That alone is no overload, and the link has all the processor time that it wants.
func TestALinkThatIsAlwaysWokenALittleLateRecoversFromAnOverload(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	asUsual := func(when string) {
		for end := b.now + 5*time.Second; b.now < end; b.tick() {
			b.Took(0)
			b.now += b.NextTick() + 10*ms
		}
		if s := b.Batch(b.now).Status; s.LowestOnly || s.BookableKbps < benchKbps*9/10 {
			t.Errorf("%s it offers %+v", when, s)
		}
	}
	b.govern(8, 0)
	asUsual("before the overload")
	b.runDry(3 * time.Second)
	asUsual("5 s after the overload")
}

// Others keep its core busy, so that it is on time while it is thrifty, and would be overloaded again as soon as it was not.
func TestABusyLinkStaysThrifty(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(8, 0)
	for b.crawl(time.Second, func() {}); b.now < 3*time.Minute; b.tick() {
		b.Took(8 * ms)
		if b.now += b.NextTick(); !b.Thrifty() {
			t.Fatalf("it tried its usual pace at %v", b.now)
		}
	}
	if b.recovers(); b.Thrifty() {
		t.Error("it is thrifty with time to spare")
	}
}

// After a silence of the links the leader waits before it plans, and a standby must not take that for its fault.
func TestAnAnswerDoesNotMakeALinkThatWasStoppedBlameTheLeader(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(8, 0)
	b.grants = nil
	b.now += 2 * time.Second
	b.Batch(b.now)
	_ = b.Control(b.now, &proto.Heard{})
	if b.wait(plan.Slot); b.Batch(b.now).Starved {
		t.Error("it says that plans are overdue")
	}
}

// A round of statuses is then all that a tick does, and lasts so long that the next is due at once. The link's batches would come too late.
func TestALinkWithVeryLongTicksWritesToIdlePathsSeldom(t *testing.T) {
	t.Parallel()
	const fans, span, tick = 40, 12 * time.Second, 600 * ms
	b := newBench(t)
	b.govern(fans, 0)
	var ears []*ear
	for id := range plan.ViewerID(fans) {
		ears = append(ears, b.open(id))
		ears[id].subscribe()
	}
	writes, start := 0, b.now+4*tick
	for ; b.now < start+span; b.Took(tick) {
		b.now += tick
		b.tick()
		for _, e := range ears {
			if e.heardAt == b.now && b.now > start {
				writes++
			} else if silence := b.now - e.heardAt; silence >= proto.OverloadedHangUp || silence >= proto.HangUpAfter && !e.status().Overloaded {
				t.Fatalf("a phone hangs up after %v", silence)
			}
		}
	}
	if most := fans * int(span/plan.SegmentTime); writes > most {
		t.Errorf("it made %d writes in %v, and one a segment for each would be %d", writes, span, most)
	}
	b.recovers()
	for _, e := range ears {
		if b.now > e.heardAt+proto.MostQuiet {
			t.Fatalf("afterwards a path has been silent for %v", b.now-e.heardAt)
		}
	}
}

func TestALinkRecoversWithinFiveSecondsFromEachOfSeveralOverloads(t *testing.T) {
	t.Parallel()
	recoversEachTime(t, 4*ms, 10*time.Second)
}

func TestALateMachineRecoversWithinFiveSecondsFromOverloadsThatFollowEachTryAtOnce(t *testing.T) {
	t.Parallel()
	recoversEachTime(t, 10*ms, 2*time.Second)
}

func TestALateMachineRecoversWithinFiveSecondsFromEachOfSeveralOverloads(t *testing.T) {
	t.Parallel()
	recoversEachTime(t, 10*ms, 10*time.Second)
}

// recoversEachTime overloads a link four times, with some time of full service before each. Its machine always wakes it so late.
func recoversEachTime(t *testing.T, late, between time.Duration) {
	b := newBench(t)
	b.govern(8, 0)
	runUntil := func(done func() bool) {
		for ; !done(); b.tick() {
			b.Took(0)
			b.now += b.NextTick() + late
		}
	}
	for n := range 4 {
		from := b.now + between
		runUntil(func() bool { return b.now >= from })
		b.runDry(3 * time.Second)
		ended := b.now
		runUntil(func() bool {
			s := b.Batch(b.now).Status
			return !s.LowestOnly && s.BookableKbps >= benchKbps*9/10 && b.State(b.now).Ceiling > 0 || b.now > ended+2*time.Minute
		})
		if b.now > ended+5*time.Second {
			t.Errorf("it offers all of its wire %v after overload %d", b.now-ended, n+1)
		}
	}
}

// Answers must not make a link say more than one that runs on time would. Each plan is read a tick after the answers to the batch before it.
func TestAnswersDoNotMakeACrawlingLinkBlameALeaderWhosePlansCome(t *testing.T) {
	t.Parallel()
	for tick := 50 * ms; tick <= 700*ms; tick += 50 * ms {
		b := newBench(t)
		b.govern(8, 0)
		for range 40 {
			due := b.now >= b.Session.BatchDue()
			if due && b.Batch(b.now).Starved {
				t.Fatalf("with ticks of %v it says that plans are overdue", tick)
			}
			b.now += tick
			_ = b.Control(b.now, &proto.Heard{})
			b.tick()
			b.Took(tick)
		}
	}
}
