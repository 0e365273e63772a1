package link_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
)

// player opens a stock player's connection.
func (b *bench) player(id plan.ViewerID, e *ear) *stock.Conn {
	c := stock.New(0).Open(b.now, b.Link.Link, id, e)
	e.path = c.Path
	return c
}

// A player of index.m3u8 has one variant, so a refusal ends its viewing. The link picks its rung, and must pick one that it serves.
func TestAnOverloadedLinkLeadsAStockPlayerToTheLowestRung(t *testing.T) {
	t.Parallel()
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
	rung, err := b.player(7, &ear{bench: b}).Download(b.now, stock.Download{Ref: media.Ref{Feed: "main", Take: take, Seq: 3}, Count: media.Parts, Led: true})
	if err != nil || rung != 0 {
		t.Errorf("the player's next segment is at rung %d, with the error: %v", rung, err)
	}
}

// A link with no fresh plan begins no segment above the lowest rung. This one waits in the queue as the plan expires.
func TestAQueuedSegmentIsNotBegunAboveTheLowestRungOnceThePlanHasExpired(t *testing.T) {
	t.Parallel()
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

// The plan expires after a stock player's request has been accepted, and before the segment is filmed.
func TestADownloadThatWasAcceptedOutlastsThePlan(t *testing.T) {
	t.Parallel()
	for led, want := range map[bool]plan.Rung{true: 0, false: 2} {
		for _, count := range []int{1, media.Parts} {
			b := newBench(t, relaytest.Live(take, -time.Minute, 0))
			b.govern(1, 2)
			b.grants = nil
			b.wait(plan.GrantLife - 200*ms)
			e := &ear{bench: b}
			player := b.player(0, e)
			d := stock.Download{Ref: media.Ref{Feed: "main", Take: take, Seq: 31, Rung: 2}, Count: count, Led: led}
			for ; d.First < media.Parts; d.First += count {
				if _, err := player.Download(b.now, d); err != nil {
					t.Fatalf("%+v: %v", d, err)
				}
				b.wait(time.Duration(count)*media.PartTime + 400*ms)
			}
			if e.video != bytesOf(want) || e.path.Rung() != want || slices.ContainsFunc(e.pieces, func(p piece) bool { return p.Ref.Rung != want }) {
				t.Errorf("%+v brought %d bytes, and not the segment at rung %d", d, e.video, want)
			}
		}
	}
}
