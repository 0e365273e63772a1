package link_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/edgetest"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// These are the limits of docs/protocol.md, for a grant of the lowest rung.
const (
	entitledKbps  plan.Kbps = 1400
	entitledBurst int       = 700_000
)

func TestOneTicketOnManyPhonesGetsOneShare(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(20, 0)
	var honest, liars []*ear
	for id := range plan.ViewerID(19) {
		honest = append(honest, b.open(id+1))
	}
	for range 10 {
		liars = append(liars, b.open(0))
	}
	const span = 40 * time.Second
	for second := range int(span / time.Second) { // everyone asks for more than the wire has
		for _, e := range honest {
			e.ask(second%8, 0, 3*time.Second)
		}
		for _, e := range liars {
			e.ask(second%5, 3, -time.Hour)
		}
		b.wait(time.Second)
	}
	lied, sent := videoOf(liars), videoOf(honest)
	if most := entitledKbps.Bytes(span) + entitledBurst; lied > most {
		t.Errorf("the shared ticket got %d bytes, and is entitled to %d", lied, most)
	}
	if wire := plan.Kbps(benchKbps).Bytes(span); sent+lied > wire*96/100 || sent+lied < wire*92/100 {
		t.Errorf("%d bytes were sent on a wire that carries %d", sent+lied, wire)
	}
}

// With three connections at once it is no single phone, so it gets none of the idle capacity.
func TestATicketOnManyPhonesGetsOnlyItsEntitlementOfAnIdleLink(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 0)
	row := []*ear{b.open(0), b.open(0), b.open(0)}
	const span = 30 * time.Second
	for second := range int(span / time.Second) {
		for _, e := range row {
			e.ask(second%5, 1, 0)
		}
		b.wait(time.Second)
	}
	if most := entitledKbps.Bytes(span) + entitledBurst; videoOf(row) > most || videoOf(row) < most*9/10 {
		t.Errorf("the phones got %d bytes, and are entitled to %d", videoOf(row), most)
	}
}

// An honest fan's deadlines are as far off as can be, and it would take the whole wire.
func TestAFalseDeadlineWinsOnlyTheEntitlement(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.Set(settings(8000))
	b.govern(2, 0)
	b.grants[1] = plan.Grant{Viewer: 1, Rung: 4, Split: []plan.Share{{Kbps: ladder[4]}}}
	b.wait(plan.Slot)
	liar, honest := b.open(0), b.open(1)
	const span = 30 * time.Second
	for second := range int(span / time.Second) {
		liar.ask(second%5, 3, -time.Hour)
		honest.ask(second%5, 4, time.Hour)
		b.wait(time.Second)
	}
	if most := entitledKbps.Bytes(span) + entitledBurst; liar.video > most || liar.video < most*9/10 {
		t.Errorf("the liar got %d bytes, and is entitled to %d", liar.video, most)
	}
}

func TestFalseDeadlinesDoNotHoldUpATap(t *testing.T) {
	t.Parallel()
	for _, due := range []time.Duration{-time.Hour, 400 * ms} {
		b := newBench(t)
		b.govern(2, 2)
		for id := range plan.ViewerID(4) {
			liar := b.open(id / 2)
			liar.wants.PartTime = 0 // so every part has that deadline
			liar.ask(1, 2, due).ask(2, 2, due)
		}
		b.wait(500 * ms)
		tapped, tap := b.now, b.open(99).tap("main", 0)
		if b.wait(plan.SegmentTime); tap.wait(tapped) > 400*ms {
			t.Errorf("behind deadlines of %v the tap waited %v", due, tap.wait(tapped))
		}
	}
}

func TestPhonesThatNeverReadDoNotMakeALinkLookBusy(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(5, 2)
	for id := range plan.ViewerID(5) {
		b.open(id).ask(1, 2, -time.Hour).ask(2, 0, -time.Hour).ask(3, 2, 2*time.Second).deaf = true
	}
	b.wait(time.Second)
	e := b.open(99)
	b.wait(ms)
	if offered := b.Batch(b.now).Status.BookableKbps; e.status().Slack != proto.MostBuffer || e.status().Ceiling != proto.NoCeiling || offered < benchKbps*9/10 {
		t.Errorf("an idle link offers %d kbit/s, and says %+v", offered, e.status())
	}
}

func TestAWishDoesNotHoldItsSegmentForever(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(30, 0)
	for id := range 30 { // none reads anything
		b.open(plan.ViewerID(id)).ask(id%4, 1, time.Hour).manual = true
	}
	if b.wait(time.Second); b.origin.Relay.Bytes() != 4*bytesOf(1) {
		t.Fatalf("the link holds %d bytes", b.origin.Relay.Bytes())
	}
	if b.wait(proto.GiveUpAfter + proto.MostBuffer); b.origin.Relay.Bytes() > 0 || b.State(b.now).Paths > 0 {
		t.Errorf("it still holds %d bytes, for %d paths", b.origin.Relay.Bytes(), b.State(b.now).Paths)
	}
}

func TestAFloodEndsItsPathAndReachesTheControllerAsOneReport(t *testing.T) {
	t.Parallel()
	for name, frame := range map[string][]proto.Message{"reports": {&proto.Report{Report: plan.Report{Viewer: 7}}}, "subscriptions": {&proto.Subscription{}}, "pings": nil} {
		b := newBench(t)
		e := b.open(1)
		err := e.say(&proto.Report{})
		for range 300 {
			err = errors.Join(err, e.say(frame...))
		}
		b.wait(ms)
		if reports := b.Batch(b.now).Reports; !errors.Is(err, link.ErrFlood) || !e.closed || len(reports) != 1 || reports[0].Viewer != 1 {
			t.Errorf("a flood of %s ends in %v, and passes on %v", name, err, reports)
		}
	}
}

func TestReconnectingEarnsNoMessages(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	var taken []int
	for range 10 {
		e, n := b.open(1), 0
		for ; !errors.Is(e.say(&proto.Report{}), link.ErrFlood); n++ {
		}
		taken = append(taken, n)
		b.wait(time.Second)
	}
	for _, n := range taken[1:] {
		if n > 20 {
			t.Fatalf("connections a second apart had %v reports taken", taken)
		}
	}
}

func TestAViewerKeepsOnlyItsNewestPaths(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	other, oldest := b.open(2), b.open(1)
	for range 100 {
		b.open(1)
	}
	if b.wait(ms); b.State(b.now).Paths != plan.MaxPaths+1 || !oldest.closed || other.closed {
		t.Errorf("it has %d paths", b.State(b.now).Paths)
	}
}

// fetchedBytes is the length of all that the link has asked its origin for.
func (b *bench) fetchedBytes() (bytes int) {
	for _, r := range b.origin.Requests {
		bytes += bytesOf(r.Ref.Rung)
	}
	return bytes
}

// One phone walks through a replay, on new connections, and takes nothing. It can play one segment of its rung in these 2 s.
func TestOneViewerHasOnlySoMuchFetched(t *testing.T) {
	t.Parallel()
	for _, rung := range []plan.Rung{0, 1, 2, 5} {
		b := newBench(t)
		b.govern(1, 1)
		for connection := range 10 {
			e := b.open(0)
			for i := range 10 {
				e.ask(10*connection+i, rung, time.Second).deaf = true
			}
			b.wait(200 * ms)
			e.leave()
		}
		if most := 16 * bytesOf(1); len(b.origin.Requests) == 0 || b.fetchedBytes() > most {
			t.Errorf("100 wishes at rung %d had %d segments fetched, of %d bytes, and %d are allowed", rung, len(b.origin.Requests), b.fetchedBytes(), most)
		}
	}
}

// Twenty tickets each ask for their own segment of the top rung, every second. Fetches within their grants must go on.
func TestRungsAboveTheGrantShareOneSmallBudgetOfFetches(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(20, 1)
	b.origin.Stopped = true
	for id := range 20 {
		b.open(plan.ViewerID(id)).ask(id, ladder.Top(), time.Second).ask(id, 1, time.Second)
	}
	b.wait(ms)
	byRung := map[plan.Rung]int{}
	for _, r := range b.origin.Requests {
		byRung[r.Ref.Rung]++
	}
	if byRung[1] != 20 || byRung[ladder.Top()] > 8 {
		t.Errorf("%d fetches were within grants, and %d above", byRung[1], byRung[ladder.Top()])
	}
}

func TestNothingIsFetchedThatCannotExist(t *testing.T) {
	t.Parallel()
	b := newBench(t, relaytest.Live(take, -time.Minute, 0))
	b.govern(4, 1)
	b.open(0).ask(40, 0, 0)
	b.open(1).ask(29, ladder.Top()+1, 0)
	b.open(2).tap("gone", 0)
	lost := b.open(3)
	lost.wants.Take = take + 1
	lost.ask(29, 0, 0)
	if b.wait(time.Second); len(b.origin.Requests) > 0 || !lost.status().Lacks {
		t.Errorf("it fetched %v, and says %+v", b.origin.Requests, lost.status())
	}
}

// fetch takes one segment on a connection of its own, and tells whether it came in time.
func (b *bench) fetch(id plan.ViewerID, rung plan.Rung, within time.Duration) bool {
	e := b.open(id).ask(1, rung, 0)
	defer e.leave()
	for until := b.now + within; e.video < bytesOf(rung) && b.now < until; {
		b.wait(10 * ms)
	}
	return e.video == bytesOf(rung)
}

// The link is idle, and the ticket never has two connections at once. At this rung the entitlement alone carries 1.75
// players, and the wire eleven.
func TestARowThatTakesTurnsOnOneTicketGetsOneShare(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 0)
	const turns = 60
	got := 0
	for until := b.now + turns*plan.SegmentTime; b.now < until; {
		if b.fetch(0, 0, plan.SegmentTime) {
			got++
		}
	}
	if most := turns*7/4 + 20; got > most || got < turns {
		t.Errorf("the ticket got %d segments while one screen plays %d", got, turns)
	}
}

func TestRestingUntilForgottenEarnsNoIdleCapacity(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 0)
	got, began := 0, b.now
	for range 10 {
		for b.fetch(0, 0, 200*ms) && got < 1000 {
			got++
		}
		b.wait(6 * time.Second) // which pays back the entitlement
	}
	if played := int((b.now - began) / plan.SegmentTime); got > played*7/4+24 {
		t.Errorf("the ticket got %d segments while one screen plays %d", got, played)
	}
}

// The player has a grant of the lowest rung, and takes segments five times as long, which need 0.44 s of the wire.
func TestOnePlayerAboveItsGrantIsNeverHeldBackOnAnIdleLink(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 0)
	for i := range 60 {
		next := b.now + plan.SegmentTime
		if !b.fetch(0, 3, 600*ms) {
			t.Fatalf("segment %d was held back", i)
		}
		if i >= 20 { // until then it probes every rung, and fills its buffer
			b.wait(next - b.now)
		}
	}
}

func TestAFanWhoMustWaitTakesNothingFromThoseWhoPlay(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(23, 0) // which fills the link
	b.grants = append(b.grants, plan.Grant{Viewer: 23, Waiting: true})
	b.wait(plan.Slot)
	playing, waiting := b.open(0).tap("main", 0), b.open(23).tap("main", 0)
	if b.wait(time.Second); playing.video != bytesOf(0) || waiting.video > 0 || !waiting.status().Granted.Grant.Waiting {
		t.Errorf("they got %d and %d bytes, and the second is told %+v", playing.video, waiting.video, waiting.status())
	}
	b.govern(24, 0)
	if b.wait(plan.Slot); waiting.video != bytesOf(0) {
		t.Errorf("once granted it got %d bytes", waiting.video)
	}
}

func TestAFanWhoWasPlayingIsNotCutOffAtOnce(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(24, 0)
	e := b.open(23)
	b.grants[23] = plan.Grant{Viewer: 23, Waiting: true}
	b.wait(time.Second)
	e.ask(1, 0, 0)
	b.wait(plan.SegmentTime)
	e.ask(2, 0, 0)
	if b.wait(time.Second); e.video != bytesOf(0) {
		t.Errorf("it got %d bytes of two segments, and is owed the first", e.video)
	}
}

func TestAPhoneCannotReportMoreWaitingThanHasPassed(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	e := b.open(1)
	_ = e.say(&proto.Report{})
	b.wait(100 * ms)
	_ = e.say(&proto.Report{Report: plan.Report{WaitedMs: 1 << 30}})
	if reports := b.Batch(b.now).Reports; reports[0].WaitedMs != 100 {
		t.Errorf("it passes on %+v", reports)
	}
}

// One phone walks through a camera's past, by its present take and by the last, and takes nothing.
func TestACamerasPastIsFetchedWithinTheSameLimit(t *testing.T) {
	t.Parallel()
	for _, asked := range []media.Take{take, 2} {
		b := newBench(t, relaytest.Live(take, -4*time.Minute, -2*time.Minute), relaytest.Live(2, -2*time.Minute, 0))
		b.govern(1, 1)
		for connection := range 10 {
			e := b.open(0)
			e.wants.Take = asked
			for i := range 5 {
				e.ask(5*connection+i, 1, time.Second).deaf = true
			}
			b.wait(200 * ms)
			e.leave()
		}
		if most := 16 * bytesOf(1); len(b.origin.Requests) == 0 || b.fetchedBytes() > most {
			t.Errorf("50 wishes of take %d had %d bytes fetched, and %d are allowed", asked, b.fetchedBytes(), most)
		}
	}
}

// Ten tickets with the top rung each keep as many segments of a replay wished for as they can, and read next to nothing. That is
// many times what the link may hold.
func TestGreedyPhonesPushOutNothingThatAFanIsWatching(t *testing.T) {
	t.Parallel()
	const mostBytes = 52 << 20
	camera, goal := relaytest.Live(take, -time.Minute, 0), &relaytest.Take{ID: media.ID{Feed: "goal", Take: 2}, Length: 40}
	b := newBench(t, camera, goal)
	b.origin.Relay = relay.New(relay.Config{Links: 1, Origins: 1, Ladder: ladder, Checker: relaytest.Checker{}, MaxBytes: mostBytes})
	b.Link = edgetest.New(0, link.Config{Ladder: ladder, Store: b.origin.Relay}, settings(300_000))
	b.govern(11, ladder.Top())
	fan, greedy := b.open(10), make([]*ear, 10)
	for id := range greedy {
		e := b.open(plan.ViewerID(id))
		e.manual, e.wants.Feed, e.wants.Take, greedy[id] = true, goal.Feed, goal.Take, e
		for i := range proto.MaxWishes {
			e.ask(proto.MaxWishes*id+i, ladder.Top(), -time.Hour)
		}
	}
	for seq := 30; seq < 40; seq++ {
		fan.ask(seq, ladder.Top(), liveDelay)
		for range 25 {
			for _, e := range greedy {
				e.unacked = max(0, e.unacked-100)
				e.subscribe()
			}
			if b.wait(80 * ms); b.origin.Relay.Bytes() > mostBytes {
				t.Fatalf("the link holds %d bytes", b.origin.Relay.Bytes())
			}
		}
	}
	b.wait(liveDelay)
	late := func(p piece) bool { return p.at > camera.FilmedAt(p.Position())+liveDelay }
	fetches := slices.DeleteFunc(b.origin.Requests, func(r relay.Request) bool { return r.Ref.Feed != camera.Feed })
	if fan.video != 10*bytesOf(ladder.Top()) || slices.ContainsFunc(fan.pieces, late) || len(fetches) != 10 {
		t.Errorf("the fan's ten segments took %d fetches, and %d bytes came (any late: %v)", len(fetches), fan.video, slices.ContainsFunc(fan.pieces, late))
	}
}

// Most replays end inside a segment, whose last parts then have no bytes. Each piece of those still costs a signed header on the wire.
func TestPartsWithNoBytesEarnATicketNoMoreOfTheWire(t *testing.T) {
	t.Parallel()
	const fans, hostile, span = 20, 20, 30 * time.Second
	// run returns the video that the fans got, and all that went on the wire to one more ticket, which wishes for the same again and again.
	run := func(wished proto.Wish) (video, wire int) {
		goal := relaytest.Replay(take, length)
		goal.Short = map[int]int{length - 1: 1}
		origin := relaytest.NewOrigin(ladder, goal)
		l := edgetest.New(0, link.Config{Ladder: ladder, Store: origin.Relay}, settings(benchKbps))
		_ = l.Control(0, &proto.Fence{Epoch: 1})
		var paths []*link.Path
		for id := range fans + 1 {
			paths = append(paths, l.Open(0, plan.ViewerID(id), &proto.Hello{}, id))
		}
		seen := make([]int, len(paths))
		subscribe := func(now time.Duration, id int, wishes ...proto.Wish) {
			m := &proto.Subscription{Stamp: now, Viewing: 1, Feed: "main", Take: take, SignalKbps: 100_000, Seen: seen[id], PartTime: media.PartTime, Wishes: wishes}
			if err := l.Receive(now, paths[id], m); err != nil {
				t.Fatalf("viewer %d: %v", id, err)
			}
		}
		for now := time.Duration(0); now < span; now += link.TickEvery {
			if now%plan.Slot == 0 {
				_ = l.Control(now, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: uint64(1 + now/plan.Slot)}, Born: now, Tables: []proto.Table{{Grants: grantsOf(fans+1, 0)}}})
			}
			for id := range fans { // each wishes for a segment 2 s before it plays
				if now%plan.SegmentTime == time.Duration(id)*100*ms {
					subscribe(now, id, wish(int(now/plan.SegmentTime), 0, now+plan.SegmentTime))
				}
			}
			if now%(80*ms) == 0 { // which is within the limit on messages
				subscribe(now, hostile, wished, wished, wished, wished)
			}
			for _, ref := range origin.Supply(now) {
				l.Grown(now, ref)
			}
			for _, p := range l.Polls(now) {
				l.Polled(now, p, pathrate.Reading{})
			}
			for _, send := range l.Advance(now).Sends {
				id := send.Path.Conn.(int)
				if id == hostile {
					wire += send.Bytes
				}
				for _, m := range send.Messages {
					if piece, ok := m.(*proto.Piece); ok {
						if seen[id] = piece.Number; id != hostile {
							video += len(piece.Video)
						}
					}
				}
			}
		}
		return video, wire
	}
	usualVideo, usualWire := run(wish(0, 0, -time.Hour))
	empty := proto.Wish{Seq: length - 1, Plays: -time.Hour}
	for index := 1; index < media.Parts; index++ {
		empty.Slices[index] = 0x5555_5555
	}
	video, wire := run(empty)
	t.Logf("beside a ticket that takes %d kbit/s of video, the fans get %d", plan.RateOf(usualWire, span), plan.RateOf(usualVideo, span))
	if most := 2 * (entitledKbps.Bytes(span) + entitledBurst); wire > most || video < usualVideo*9/10 {
		t.Errorf("a ticket that is entitled to %d kbit/s took %d of a wire of %d, and the fans got %d%% of their video",
			entitledKbps, plan.RateOf(wire, span), benchKbps, 100*video/usualVideo)
	}
}

// No link can check a phone's speed. This one has said that it plays at a quarter, so that the plan has given it two rungs more than its
// neighbour for fewer bytes. It then walks through a replay as fast as it can, on connections enough to get no idle capacity.
func TestAClaimOfSlowMotionEarnsNoMoreFetchesOrBurst(t *testing.T) {
	t.Parallel()
	run := func(rung plan.Rung, speed plan.Speed) (fetched, sent int) {
		b := newBench(t)
		b.govern(1, 0)
		b.grants[0] = plan.Grant{Rung: rung, Base: rung, Split: []plan.Share{{Kbps: speed.Of(ladder[rung])}}}
		b.wait(plan.Slot)
		row := []*ear{b.open(0), b.open(0), b.open(0)}
		for seq := range 30 {
			row[seq%3].ask(seq, rung, 0)
			b.wait(200 * ms)
		}
		return b.fetchedBytes(), videoOf(row)
	}
	usualFetched, usualSent := run(2, plan.FullSpeed)
	if fetched, sent := run(4, plan.QuarterSpeed); fetched > usualFetched || sent > usualSent || sent == 0 {
		t.Errorf("it had %d bytes fetched and %d sent, and its neighbour %d and %d", fetched, sent, usualFetched, usualSent)
	}
}
