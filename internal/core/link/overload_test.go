package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// crawl runs the link with every tick lasting 100 ms.
func (b *bench) crawl(d time.Duration, each func()) {
	for end := b.now + d; b.now < end; each() {
		b.now += 100 * ms
		b.tick()
		b.Took(100 * ms)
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

func TestAnOverloadedLinkShedsBitrateAndRecovers(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(8, 2)
	b.crawl(4*time.Second, func() {})
	if offered, lowest := b.Batch(b.now).Status.BookableKbps, 8*ladder[0]; offered < lowest/2 || offered > lowest || !b.State(b.now).Overloaded {
		t.Errorf("it offers %d kbit/s", offered)
	}
	b.recovers()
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
	b := newBench(t)
	b.govern(8, 0)
	b.crawl(4*time.Second, func() {})
	e := b.open(0)
	b.crawl(100*ms, func() {})
	writes, last := 0, b.now
	for n := range 20 { // a part is wished for five times a second, 2 s before it plays
		index := n % media.Parts
		if index == 0 {
			e.wants.Wishes = append(e.wants.Wishes, proto.Wish{Seq: n / media.Parts, Plays: b.now + 2*time.Second})
		}
		e.wants.Wishes[n/media.Parts].Slices[index] = media.AllSlices
		e.subscribe()
		b.crawl(media.PartTime, func() {
			if e.heardAt != last {
				writes, last = writes+1, e.heardAt
			}
			if b.now >= last+proto.SilentAfter {
				t.Fatalf("the path has been silent since %v, at %v", last, b.now)
			}
		})
	}
	if writes > 8 || len(e.pieces) < 16 {
		t.Errorf("%d pieces came in %d writes", len(e.pieces), writes)
	}
	tap := b.open(1).ask(50, 0, 0)
	if b.crawl(100*ms, func() {}); tap.video == 0 {
		t.Error("a tap had to wait")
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
