package link_test

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

func TestATapGoesAheadOfABusyQueueAndAStuckPhone(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(4, 3)
	var buffered []*ear
	for id := range 4 {
		buffered = append(buffered, b.open(plan.ViewerID(id)).ask(1, 3, time.Duration(id)*time.Second))
	}
	buffered[0].deaf = true
	b.wait(100 * ms)
	tapped, tap := b.now, b.open(99).tap("main", 0)         // no plan knows of it
	if b.wait(plan.SegmentTime); tap.wait(tapped) > 30*ms { // its key frame takes 15 ms of the wire
		t.Errorf("the tap waited %v", tap.wait(tapped))
	}
	if b.wait(proto.GiveUpAfter - time.Second); !buffered[0].closed {
		t.Error("the stuck phone is still connected")
	}
	if buffered[3].video != bytesOf(3) {
		t.Errorf("the last in the queue has %d bytes", buffered[3].video)
	}
}

func TestTheEarliestDeadlineGoesFirst(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(3, 2)
	late, early, between := b.open(0).ask(1, 2, 4*time.Second), b.open(1).ask(1, 2, 0), b.open(2).ask(1, 2, 2*time.Second)
	b.wait(time.Second)
	for _, pair := range [][2]*ear{{early, between}, {between, late}} {
		if last, first := pair[0].pieces[len(pair[0].pieces)-1], pair[1].pieces[0]; last.at > first.at+4*link.TickEvery {
			t.Errorf("a part went at %v, and an earlier one only at %v", first.at, last.at)
		}
	}
}

// The bench holds every slot against the budget. Plans, epochs and a falling rate all come while the link is at full stretch.
func TestNoPlanOrEpochRefillsTheBudget(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	_ = b.Control(0, &proto.Fence{Epoch: 1})
	var ears []*ear
	for id := range plan.ViewerID(8) {
		ears = append(ears, b.open(id))
	}
	for step := range 60 {
		_ = b.Control(b.now, &proto.Orders{ID: plan.ID{Epoch: plan.Epoch(1 + step), Slot: 1}, Born: b.now, Tables: []proto.Table{{Grants: grantsOf(8, 3)}}})
		ears[step%8].ask(step/8, 3, 0)
		if step == 30 {
			b.Set(settings(benchKbps / 2))
		}
		b.wait(100 * ms)
		var shares plan.Kbps
		for id := range plan.ViewerID(8) {
			shares += b.Share(b.now, id)
		}
		if declared := b.State(b.now).DeclaredKbps; shares > declared || shares < declared*9/10 {
			t.Fatalf("at %v it honours %d kbit/s of a plan of 32,000, and declares %d", b.now, shares, declared)
		}
	}
	if wire := plan.Kbps(benchKbps * 3 / 4).Bytes(b.now); videoOf(ears) > wire || videoOf(ears) < wire*85/100 {
		t.Errorf("%d bytes were sent on a wire that carries %d", videoOf(ears), wire)
	}
}

func TestWithNoPlanOnlyTheLowestRungBegins(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	e := b.open(0).ask(1, 1, 0).ask(2, 0, 0)
	if b.wait(time.Second); e.video != bytesOf(0) || e.status().Planned {
		t.Fatalf("it sent %d bytes, and says %+v", e.video, e.status())
	}
	b.govern(1, 1)
	if b.wait(time.Second); e.video != bytesOf(0)+bytesOf(1) || !e.status().Planned {
		t.Fatalf("with a plan it has sent %d bytes, and says %+v", e.video, e.status())
	}

	b.grants, e.video = nil, 0
	b.wait(plan.GrantLife)
	begun := wish(3, 1, b.now)
	begun.Slices[0] = 0
	e.wants.Wishes = []proto.Wish{begun}
	e.ask(4, 1, plan.SegmentTime)
	b.wait(time.Second)
	if last := e.pieces[len(e.pieces)-1]; last.Position() != media.PositionOf(3, media.Parts-1) || e.status().Planned || e.status().Granted.Plan.Epoch != 0 {
		t.Errorf("once the plan has expired it last sent part %d of %v, and says %+v", last.Index, last.Ref, e.status())
	}
}

func TestASubscriptionThatIsSentTwiceDoesNoHarm(t *testing.T) {
	t.Parallel()
	for name, asks := range map[string]media.Take{"a tap": 0, "a wish": take} {
		b := newBench(t, relaytest.Live(take, -time.Minute, 0))
		b.govern(1, 2)
		e := b.open(0)
		m := &proto.Subscription{Stamp: b.now, Viewing: 1, Feed: "main", Take: asks, PartTime: media.PartTime, Wishes: []proto.Wish{wish(29*int(asks), 2, b.now)}}
		for range 30 { // which is long enough for a new tap to mean another segment
			_ = e.say(m)
			b.wait(100 * ms)
		}
		if e.video != bytesOf(2) || e.pieces[0].Ref != e.pieces[len(e.pieces)-1].Ref {
			t.Errorf("%s for %d bytes brought %d", name, bytesOf(2), e.video)
		}
	}
}

func TestTheNewestSubscriptionReplacesAllOthers(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 3)
	e := b.open(0).ask(1, 3, 0).ask(2, 3, plan.SegmentTime)
	b.wait(100 * ms)
	before := len(e.pieces)
	e.wants.Wishes = nil
	e.ask(7, 1, 0)
	b.wait(time.Second)
	if before == 0 || slices.ContainsFunc(e.pieces[before:], func(p piece) bool { return p.Ref.Seq != 7 }) {
		t.Errorf("it sent %d pieces before the change, and some of the old wishes after it", before)
	}
	e.video, e.wants.Wishes = 0, nil
	e.ask(7, 1, 0) // as when the pieces have failed their check
	if b.wait(time.Second); e.video != bytesOf(1) {
		t.Errorf("a wish for pieces that the phone has seen brought %d bytes", e.video)
	}
}

func TestALinkSendsOnlyTheSlicesThatAreWishedOfIt(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	e, want := b.open(0), proto.PartSlices{0: 0x0ff0_f00f, 3: media.AllSlices, 9: 1 << 31}
	e.wants.Wishes = []proto.Wish{{Seq: 5, Slices: want}}
	e.subscribe()
	b.wait(time.Second)
	var got proto.PartSlices
	for _, p := range e.pieces {
		got[p.Index] ^= p.slices
	}
	if got != want {
		t.Errorf("it sent %x, want %x", got, want)
	}
}

// Two phones have sought the same point, in the middle of a segment, and the wire can keep up with only the faster.
func TestASubscriptionCanNameAnyPointOfATakeAtAnySpeed(t *testing.T) {
	t.Parallel()
	for name, filmed := range map[string]*relaytest.Take{"a replay": relaytest.Replay(take, length), "a camera's past": relaytest.Live(take, -160*time.Second, 0)} {
		b := newBench(t, filmed)
		b.govern(2, 5)
		seek := func(id plan.ViewerID, partTime time.Duration) *ear {
			e, w := b.open(id), wish(70, 5, b.now+300*ms-4*partTime)
			clear(w.Slices[:4])
			e.wants.PartTime, e.wants.Wishes = partTime, []proto.Wish{w}
			e.subscribe()
			return e
		}
		began, slow, fast := b.now, seek(0, 4*media.PartTime), seek(1, media.PartTime*3/4)
		b.wait(3 * time.Second)
		for _, e := range []*ear{slow, fast} {
			late := func(p piece) bool { return p.at > began+300*ms+time.Duration(p.Index-4)*e.wants.PartTime }
			if len(e.pieces) == 0 || e.pieces[0].Position() != media.PositionOf(70, 4) || e.wants.Wishes[0].Slices != (proto.PartSlices{}) || slices.ContainsFunc(e.pieces, late) {
				t.Errorf("%s at %v a part: the pieces are late, or not those from part 4 on", name, e.wants.PartTime)
			}
		}
	}
}

func TestATapIsForTheFeedsCurrentTake(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		filmed []*relaytest.Take
		behind time.Duration
		want   media.Ref
	}{
		"a replay":            {[]*relaytest.Take{relaytest.Replay(9, 8)}, 0, media.Ref{Take: 9}},
		"a camera":            {[]*relaytest.Take{relaytest.Live(9, -21*time.Second, 0)}, 0, media.Ref{Take: 9, Seq: 9}},
		"from further back":   {[]*relaytest.Take{relaytest.Live(9, -21*time.Second, 0)}, 2500 * ms, media.Ref{Take: 9, Seq: 8}},
		"a restarted camera":  {[]*relaytest.Take{relaytest.Live(9, -time.Minute, -4*time.Second), relaytest.Live(4, -3*time.Second, 0)}, 0, media.Ref{Take: 4}},
		"a take that is gone": {[]*relaytest.Take{{ID: media.ID{Feed: "main", Take: 9}, Length: 8, Withdrawn: true}}, 0, media.Ref{}},
	} {
		b := newBench(t, c.filmed...)
		b.wait(ms)
		e := b.open(0)
		e.wants.Behind = c.behind
		e.tap("main", 0)
		b.wait(3 * link.TickEvery) // nothing of it is at the link yet
		var got media.Ref
		if len(e.pieces) > 0 {
			got = media.Ref{Take: e.pieces[0].Ref.Take, Seq: e.pieces[0].Ref.Seq}
		}
		if feed := e.status().Feed; got != c.want || feed.Take != c.want.Take || feed.Start != c.want.Seq {
			t.Errorf("%s: it sent %v and says %+v, want %v", name, got, feed, c.want)
		}
	}
}

func TestALivePartIsPushedAsSoonAsItIsFilmed(t *testing.T) {
	t.Parallel()
	filmed := relaytest.Live(take, -time.Minute, 0)
	b := newBench(t, filmed)
	b.wait(ms)
	e := b.open(0).ask(30, 0, liveDelay).ask(31, 0, liveDelay+plan.SegmentTime)
	b.wait(2*plan.SegmentTime + 100*ms)
	if e.video != 2*bytesOf(0) || slices.ContainsFunc(e.pieces, func(p piece) bool { return p.at > filmed.FilmedAt(p.Position()+1)+20*ms }) {
		t.Errorf("of %d bytes %d came, or came late", 2*bytesOf(0), e.video)
	}
}

func TestAShortNameFollowsTheTakeAndAFullNameKeepsIt(t *testing.T) {
	t.Parallel()
	b := newBench(t, relaytest.Live(take, -time.Minute, time.Second), relaytest.Live(2, time.Second, 0))
	b.wait(ms)
	short, full := b.open(0).tap("main", 0), b.open(1).tap("main~000000000001", 0)
	if b.wait(2 * time.Second); short.status().Feed.Take != 2 || full.status().Feed.Take != take {
		t.Errorf("by short and by full name, phones have heard of %+v and %+v", short.status().Feed, full.status().Feed)
	}
}

func TestAWithdrawnTakeIsSentNoMore(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.open(0).ask(1, 0, 0)
	b.wait(time.Second) // so that the link holds the segment
	b.origin.Takes[0].Withdrawn = true
	b.wait(plan.Slot + 10*ms)
	e := b.open(1).ask(1, 0, 0)
	if b.wait(time.Second); e.video > 0 || !e.status().Lacks {
		t.Errorf("it sent %d bytes, and says %+v", e.video, e.status())
	}
}

func TestALinkIsNeverQuietForLongOnAWatchedPath(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.wait(ms)
	watching, lost, idle := b.open(0).ask(1, 0, 0), b.open(1).tap("gone", 0), b.open(2)
	opened := b.now
	for b.wait(ms); b.now < 5*time.Second; b.wait(ms) {
		if b.now-min(watching.heardAt, lost.heardAt) > proto.MostQuiet {
			t.Fatalf("at %v the phones last heard it at %v and %v", b.now, watching.heardAt, lost.heardAt)
		}
	}
	if len(watching.statuses) > 15 || idle.heardAt > opened+link.TickEvery {
		t.Errorf("it sent %d statuses in 10 slots, and wrote to a phone that is not watching at %v", len(watching.statuses), idle.heardAt)
	}
}

func TestAChangeOfGrantIsToldAtOnce(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(2, 1)
	kept, dropped := b.open(0).ask(1, 0, 0), b.open(1).ask(1, 0, 0)
	b.wait(time.Second)
	b.govern(1, 2)
	if b.wait(100 * ms); kept.status().Granted.Grant.Rung != 2 || dropped.status().Granted.Plan.Epoch != 0 {
		t.Errorf("one holds %+v, and one whom the plan has dropped %+v", kept.status().Granted, dropped.status().Granted)
	}
}

// The phone's clock may be 50 ppm slow, and a grant must not seem younger to it than it is.
func TestAGrantIsDatedOnThePhonesClock(t *testing.T) {
	t.Parallel()
	for stamped, margin := range map[time.Duration]time.Duration{700 * ms: 2 * ms, 10 * time.Minute: time.Second} {
		b := newBench(t)
		e := b.open(0)
		_ = e.say(&proto.Subscription{Stamp: time.Hour, Feed: "main"})
		b.now = stamped
		_ = b.Control(b.now, &proto.Fence{Epoch: 1})
		_ = b.Control(b.now, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Born: b.now - 300*ms, Tables: []proto.Table{{Grants: []plan.Grant{{Rung: 2}}}}})
		b.wait(100 * ms)
		solved := stamped - 300*ms
		if got, onPhone := e.status().Granted.Born, time.Hour+solved-solved/20_000; got > onPhone || got < onPhone-margin {
			t.Errorf("the grant is dated %v, and the phone's clock read %v at its solve", got, onPhone)
		}
	}
}

func FuzzPath(f *testing.F) {
	of := func(m proto.Subscription) []byte { return proto.Append(nil, &m) }
	whole := of(proto.Subscription{Feed: "main", Take: take, Wishes: []proto.Wish{wish(1, 0, 0), wish(1, 0, 0)}})
	f.Add(whole, of(proto.Subscription{Feed: "main", Take: take, Seen: 1 << 30, Wishes: []proto.Wish{{Seq: 1, Slices: proto.PartSlices{0xf0f0}}}}))
	f.Add(of(proto.Subscription{Feed: "gone", SignalKbps: 1, Stamp: -time.Hour}), whole)
	f.Add(of(proto.Subscription{Feed: "main", PartTime: -time.Hour, Behind: 1 << 60, Wishes: []proto.Wish{wish(media.MaxSeq, plan.MaxRungs-1, 1<<60)}}), whole)
	f.Add(of(proto.Subscription{Feed: "main", Take: take, Wishes: []proto.Wish{wish(0, plan.MaxRungs-1, 0)}}), proto.Append(nil, &proto.Report{Stamp: 1 << 60}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		b := newBench(t)
		b.govern(1, 1)
		e := b.open(0)
		for _, frame := range [][]byte{first, second} {
			var messages []proto.Message
			_ = proto.Each(frame, func(m proto.Message) error {
				messages = append(messages, m)
				return nil
			})
			_ = e.say(messages...)
			b.wait(10 * ms)
		}
		b.wait(2 * plan.Slot)
	})
}

// A camera has stopped, so its next part never comes. One ticket keeps a connection waiting for it, and opens and closes others.
func TestAClosedPathIsLetGoWhileOthersAwaitItsSegment(t *testing.T) {
	t.Parallel()
	b := newBench(t, relaytest.Live(take, -time.Minute, -10*time.Second))
	b.govern(1, 0)
	b.open(0).ask(25, 0, 0)
	var closed []weak.Pointer[ear]
	for range 600 {
		e := b.open(0).ask(25, 0, 0)
		b.wait(500 * ms)
		e.leave()
		closed = append(closed, weak.Make(e))
		b.wait(500 * ms)
	}
	runtime.GC()
	kept := 0
	for _, e := range closed {
		if e.Value() != nil {
			kept++
		}
	}
	if kept > 20 {
		t.Errorf("with %d path open, the link still holds %d of %d closed connections", b.State(b.now).Paths, kept, len(closed))
	}
	runtime.KeepAlive(b)
}
