package link

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestFalseDeadlinesDoNotHoldUpATap(t *testing.T) {
	for _, due := range []time.Duration{-time.Hour, 400 * time.Millisecond} {
		b := newBench(t)
		b.govern(2, 2)
		for id := range plan.ViewerID(2) {
			b.join(id, "main").ask(1, 2, due) // 0.8 s of the wire together
			b.join(id, "main").ask(1, 2, due)
		}
		b.wait(500 * time.Millisecond)
		tap := b.join(99, "main")
		tap.ask(1, 0, 0)
		if b.wait(400 * time.Millisecond); tap.video != 200_000 {
			t.Errorf("behind deadlines of %v the tap has %d bytes", due, tap.video)
		}
	}
}

func TestPhonesThatNeverReadDoNotMakeALinkLookBusy(t *testing.T) {
	b := newBench(t)
	b.govern(5, 2)
	for id := range plan.ViewerID(5) {
		e := b.join(id, "main")
		e.deaf = true
		e.ask(1, 2, -time.Hour)
		e.ask(2, 0, -time.Hour)
		e.ask(3, 2, 2*time.Second)
	}
	b.wait(time.Second)
	tick := heard[*proto.Tick](b.join(99, "main"))[0]
	if tick.Backlog != 0 || tick.Slack != schedule.MostSlack || tick.SpareKbps < benchKbps*9/10 {
		t.Errorf("an idle link says %+v", tick)
	}
}

func TestARequestDoesNotHoldItsSegmentForever(t *testing.T) {
	b := newBench(t)
	b.govern(30, 0)
	var ears []*ear
	for id := range plan.ViewerID(30) { // 12 s of the wire
		ears = append(ears, b.join(id, "main"))
		ears[id].ask(1, 1, time.Hour)
	}
	b.wait(requestLife + time.Second)
	refused := 0
	for _, e := range ears {
		refused += len(heard[*proto.Refused](e))
	}
	if left := len(b.queue.Items()); left > 0 || refused == 0 {
		t.Errorf("%d requests are left, and %d were refused", left, refused)
	}
}

func TestReconnectingEarnsNoMessages(t *testing.T) {
	b := newBench(t)
	taken := 0
	for range 10 {
		e := b.join(1, "main")
		for !errors.Is(e.say(&proto.Report{}), ErrFlood) {
			taken++
		}
		e.leave()
		b.wait(time.Second)
	}
	if most := (messageBurst + 10*messagesPerSecond) / 2; taken > most {
		t.Errorf("%d reports were taken, and %d allowed", taken, most)
	}
}

func TestRungsAboveTheGrantShareOneSmallBudgetOfFetches(t *testing.T) {
	b := newBench(t)
	b.cache.empty = true
	b.govern(20, 1)
	for id := range plan.ViewerID(20) {
		e := b.join(id, "main")
		e.ask(1, b.Ladder.Top(), time.Second)
		e.ask(2, 1, time.Second)
	}
	b.wait(time.Second)
	byStraying := map[bool]int{}
	for _, f := range b.fetches {
		byStraying[f.Stray]++
	}
	if byStraying[false] != 20 || byStraying[true] != 8 {
		t.Errorf("%d fetches were within grants, and %d above", byStraying[false], byStraying[true])
	}
}

// A segment that was fetched ahead is no miss, so the limit on misses alone would let a phone walk through a whole replay.
func TestOneViewerHasOnlySoMuchFetchedAhead(t *testing.T) {
	for _, empty := range []bool{false, true} {
		b := newBench(t)
		b.cache.empty = empty
		b.govern(1, 1)
		for range 10 {
			e := b.join(0, "main")
			for id := range 10 {
				e.ask(id, 1, time.Second)
			}
			b.wait(200 * time.Millisecond)
			e.leave()
		}
		if most := missBurst + 2*missesPerSecond; b.cache.hints < missBurst || b.cache.hints > most {
			t.Errorf("100 requests in 2 s had %d segments fetched ahead, want %d to %d", b.cache.hints, missBurst, most)
		}
	}
}

// fetch takes one segment on a connection of its own, and tells whether it came in time.
func (b *bench) fetch(id plan.ViewerID, rung plan.Rung, within time.Duration) bool {
	e := b.join(id, "main")
	defer e.leave()
	e.ask(1, rung, 0)
	whole := len(segment(media.Ref{Feed: "main", Rung: rung}).Bytes)
	for until := b.now + within; e.video < whole && b.now < until; {
		b.wait(10 * time.Millisecond)
	}
	return e.video == whole
}

// The link is idle, and the ticket never has two connections at once. At this rung the entitlement alone carries 1.75
// players, and the wire eleven.
func TestARowThatTakesTurnsOnOneTicketGetsOneShare(t *testing.T) {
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
	b := newBench(t)
	b.govern(1, 0)
	got, began := 0, b.now
	for range 10 {
		for b.fetch(0, 0, 200*time.Millisecond) && got < 1000 {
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
	b := newBench(t)
	b.govern(1, 0)
	for i := range 60 {
		next := b.now + plan.SegmentTime
		if !b.fetch(0, 2, 600*time.Millisecond) {
			t.Fatalf("segment %d was held back", i)
		}
		if i >= 20 { // until then it probes every rung, and fills its buffer
			b.wait(next - b.now)
		}
	}
}
