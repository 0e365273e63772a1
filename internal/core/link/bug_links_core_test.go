package link_test

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// A player of index.m3u8 has one variant, so a refusal ends its viewing. The link picks its rung, and must pick one that it serves.
func TestBugAnOverloadedLinkLeadsAStockPlayerToTheLowestRung(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "H11") {
		return
	}
	b := newBench(t)
	b.govern(8, 2)
	for id := range plan.ViewerID(7) {
		b.open(id).ask(0, 2, 0).ask(1, 2, 0)
	}
	for began := b.now; !b.Batch(b.now).Status.LowestOnly; {
		if b.crawl(100*ms, func() {}); b.now > began+10*time.Second {
			t.Fatal("the link never came to serve only the lowest rung")
		}
	}
	// The plan in force was made before the controller could hear of that.
	path := b.OpenStock(b.now, 7, "a ticket", &ear{bench: b})
	rung, err := b.Download(b.now, path, link.Download{Ref: media.Ref{Feed: "main", Take: take, Seq: 3}, Count: media.Parts, Led: true})
	if err != nil || rung != 0 {
		t.Errorf("the player's next segment is at rung %d, with the error: %v", rung, err)
	}
}

// Most replays end inside a segment, whose last parts then have no bytes. Each piece of those still costs a signed header on the wire.
func TestBugPartsWithNoBytesEarnATicketNoMoreOfTheWire(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "S3") {
		return
	}
	const fans, hostile, span = 20, 20, 30 * time.Second
	// run returns the video that the fans got, and all that went on the wire to one more ticket, which wishes for the same again and again.
	run := func(wished proto.Wish) (video, wire int) {
		goal := relaytest.Replay(take, length)
		goal.Short = map[int]int{length - 1: 1}
		origin := relaytest.NewOrigin(ladder, goal)
		l := link.New(0, link.Config{Ladder: ladder, Store: origin.Relay}, settings(benchKbps))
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
				_ = l.Control(now, &proto.Table{ID: plan.ID{Epoch: 1, Slot: uint64(1 + now/plan.Slot)}, Born: now, Grants: grantsOf(fans+1, 0)})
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
				l.Polled(now, p, meter.Reading{})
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

// A camera has stopped, so its next part never comes. One ticket keeps a connection waiting for it, and opens and closes others.
func TestBugAClosedPathIsLetGoWhileOthersAwaitItsSegment(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "H12") {
		return
	}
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

// "A link with no fresh plan begins no segment above the lowest rung" (docs/protocol.md). This one waits in the queue as the plan expires.
func TestBugAQueuedSegmentIsNotBegunAboveTheLowestRungOnceThePlanHasExpired(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "D14") {
		return
	}
	b := newBench(t)
	b.govern(1, 1)
	e := b.open(0).ask(1, 0, 0).ask(2, 0, 0).ask(3, 1, 0)
	e.manual = true // so its socket fills
	b.wait(200 * ms)
	e.wants.Wishes = e.wants.Wishes[2:]
	e.subscribe()
	b.grants = nil
	b.wait(plan.GrantLife + time.Second)
	if slices.ContainsFunc(e.pieces, func(p piece) bool { return p.Ref.Rung > 0 }) || b.State(b.now).Fresh {
		t.Fatal("the segment was begun while there was a plan")
	}
	e.manual, e.unacked, e.video = false, 0, 0
	if b.wait(time.Second); e.video > 0 {
		t.Errorf("over a second after its plan had expired, the link began a segment at rung 1 and sent %d bytes of it", e.video)
	}
}
