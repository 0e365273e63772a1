package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// These are about two origins that hold different seqs of a camera.

// hearsReturningOrigin gives a link the statement of an origin that lacks some seqs, and is so many ahead of the link's own. Its window
// is a number of seqs, as a real origin's is.
func (h *hall) hearsReturningOrigin(n *node, take *relaytest.Take, ahead int, lacks func(seq int) bool) {
	s := media.ReadStatement(take.Statement(take.End(h.now) + media.Position(ahead*media.Parts)))
	var held []int
	for seq := s.Front - 1; seq >= 0 && len(held) < relaytest.WindowSeqs; seq-- {
		if !lacks(seq) {
			held = slices.Insert(held, 0, seq)
		}
	}
	s.Hold(held)
	n.origin.Relay.Describe(h.now, "returning", take.Description())
	n.origin.Relay.State(n.origin.Relay.Take(take.ID), relaytest.Sign(s))
}

func TestASeekIsNotMovedByTheStatementOfAReturningOrigin(t *testing.T) {
	t.Parallel()
	for name, lacks := range map[string]func(int) bool{
		"it was cut off":   func(seq int) bool { return 26 <= seq && seq < 29 },
		"it has restarted": func(seq int) bool { return seq < 29 },
	} {
		for ahead := range 2 {
			for hearing := 1; hearing <= 2; hearing++ {
				take := live(rightTake, 0, 0)
				h := newHall(t, 2, take)
				h.links[1].delay = 60 * ms
				h.run(1100 * ms)
				for _, n := range h.links[:hearing] {
					h.hearsReturningOrigin(n, take, ahead, lacks)
				}
				cue := phone.Cue{Take: rightTake, At: 27*plan.SegmentTime + time.Second}
				h.seek(cue)
				for _, stopped := range []bool{true, false} { // the footage takes a moment to come from its origin
					h.links[0].origin.Stopped, h.links[1].origin.Stopped = stopped, stopped
					h.run(150 * ms)
				}
				h.run(3 * time.Second)
				if shown, _ := h.firstShown(); shown != cue.At || h.longestStall() > 200*ms {
					t.Errorf("%s, is %d ahead, and %d links hear it: %s", name, ahead, hearing, h.story())
				}
			}
		}
	}
}

func TestASeekIsNotMovedByALinkThatHearsOnlyTheOriginWithTheGap(t *testing.T) {
	t.Parallel()
	whole, gapped := live(rightTake, 0, 0), live(rightTake, 0, 0)
	gapped.Lost = []int{26, 27, 28}
	h := newHall(t, 2, whole)
	h.start(h.links[0], gapped)
	h.links[1].delay = 60 * ms
	h.run(time.Second)
	cue := phone.Cue{Take: rightTake, At: 27 * plan.SegmentTime}
	h.seek(cue)
	h.run(3 * time.Second)
	if shown, _ := h.firstShown(); shown != cue.At {
		t.Error(h.story())
	}
}

// The origin that had the footage has gone, and only its statement is left.
func TestASeekWaitsOnlyASecondForFootageThatAnOriginOnceHeld(t *testing.T) {
	t.Parallel()
	take := live(rightTake, 0, 0)
	h := newHall(t, 2, take)
	h.run(time.Second)
	take.Lost = []int{26, 27, 28}
	h.run(2 * time.Second)
	h.seek(phone.Cue{Take: rightTake, At: 26 * plan.SegmentTime})
	if h.run(3 * time.Second); h.startedIn() > 1200*ms || h.played[0].Ref.Seq != 29 {
		t.Error(h.story())
	}
}

// The returning origin's window reached further back while it had a gap. That footage has since left both origins.
func TestSlowMotionAtTheWindowsEdgeWaitsForNoFootageThatHasLeft(t *testing.T) {
	t.Parallel()
	take := live(rightTake, 0, 0)
	h := newHall(t, 2, take)
	h.run(1100 * ms)
	for _, n := range h.links {
		h.hearsReturningOrigin(n, take, 0, func(seq int) bool { return 26 <= seq && seq < 29 })
	}
	h.seek(phone.Cue{Take: rightTake, At: 17 * plan.SegmentTime, Speed: plan.QuarterSpeed})
	for range 150 {
		h.run(media.PartTime)
		for len(take.Lost) < take.End(h.now).Seq()-relaytest.WindowSeqs { // so that the origin refuses them
			take.Lost = append(take.Lost, len(take.Lost))
		}
	}
	if h.longestStall() > 300*ms {
		t.Error(h.story())
	}
}

// The origin that had the footage has gone since it said so.
func TestARewoundViewingStallsUnderASecondForFootageThatAnOriginOnceHeld(t *testing.T) {
	t.Parallel()
	take := live(rightTake, 0, 0)
	h := newHall(t, 2, take)
	h.run(time.Second)
	h.seek(phone.Cue{Take: rightTake, At: 21 * plan.SegmentTime})
	h.run(100 * ms)
	take.Lost = []int{27, 28}
	if h.run(16 * time.Second); h.longestStall() > 700*ms || h.last().Ref.Seq < 29 {
		t.Error(h.story())
	}
}

// Both origins restart and lose their windows, under a fan at half speed. Each of its paths alone could carry the lowest rung.
func TestSlowMotionStallsUnderASecondWhenTheOriginsLoseTheirWindows(t *testing.T) {
	t.Parallel()
	for _, kbps := range []plan.Kbps{80, 70, 60, 50} {
		take := live(rightTake, 0, 0)
		h := newHall(t, 2, take)
		h.move(kbps, kbps)
		h.run(time.Second)
		h.seek(phone.Cue{Take: rightTake, At: 22 * plan.SegmentTime, Speed: plan.HalfSpeed})
		h.run(11 * time.Second)
		for seq := range take.End(h.now).Seq() {
			take.Lost = append(take.Lost, seq)
		}
		if h.run(25 * time.Second); h.longestStall() > time.Second {
			t.Errorf("on paths of %d kbit/s it stalled for %v", kbps, h.longestStall())
		}
	}
}

// seekIntoAYoungWindow seeks to the oldest seq of an origin that has begun lately. The other is a seq ahead, and lacks some.
func seekIntoAYoungWindow(t *testing.T, lacks func(seq int) bool) {
	take := live(rightTake, 0, 0)
	for seq := range 26 {
		take.Lost = append(take.Lost, seq)
	}
	h := newHall(t, 2, take)
	h.run(1100 * ms)
	h.hearsReturningOrigin(h.links[0], take, 1, lacks)
	cue := phone.Cue{Take: rightTake, At: 26*plan.SegmentTime + time.Second}
	h.seek(cue)
	for _, stopped := range []bool{true, false} {
		h.links[0].origin.Stopped, h.links[1].origin.Stopped = stopped, stopped
		h.run(150 * ms)
	}
	h.run(3 * time.Second)
	if shown, _ := h.firstShown(); shown != cue.At {
		t.Error(h.story())
	}
}

func TestASeekFindsFootageThatOnlyARestartedOriginHolds(t *testing.T) {
	t.Parallel()
	seekIntoAYoungWindow(t, func(seq int) bool { return 26 <= seq && seq < 29 })
}

// Each origin has a link of its own, and neither has seq 23.
func TestASeekPlaysAllThatEitherOfTwoOriginsWithGapsHolds(t *testing.T) {
	t.Parallel()
	for far := range 2 {
		h := newHall(t, 2, live(rightTake, 0, 0))
		for i, lost := range [][]int{{22, 23, 26}, {23, 24, 27}} {
			take := live(rightTake, 0, 0)
			take.Lost = lost
			h.start(h.links[i], take)
		}
		h.links[far].delay = 60 * ms
		h.run(time.Second)
		h.seek(phone.Cue{Take: rightTake, At: 22 * plan.SegmentTime})
		if h.run(12 * time.Second); h.played[0].Ref.Seq != 22 || leftOut(h.played) != plan.SegmentTime || h.longestStall() > 200*ms {
			t.Error(h.story())
		}
	}
}

// The window has shrunk since the statement that the liar shows with each status.
func TestAnOldStatementDelaysOnlyASeekToFootageThatHasGone(t *testing.T) {
	t.Parallel()
	old := live(rightTake, 0, 0).Statement(media.PositionOf(29, 1))
	for seq, most := range map[time.Duration]time.Duration{20: 1200 * ms, 26: 100 * ms} {
		take := live(rightTake, 0, 0)
		for lost := range 24 {
			take.Lost = append(take.Lost, lost)
		}
		h := newHall(t, 2, take)
		h.links[1].lie = says(func(m *proto.Status) { m.Statements = [][]byte{old} })
		h.run(time.Second)
		h.seek(phone.Cue{Take: rightTake, At: seq * plan.SegmentTime})
		h.run(8 * time.Second)
		if h.startedIn() > most || h.longestStall() > 0 || h.opened > len(h.played)+2*media.Parts {
			t.Errorf("it checks %d signatures, after %s", h.opened, h.story())
		}
	}
}

// Neither origin's window is full, so what they hold does not show how long a window is.
func TestASeekFindsTheOldestFootageOfTwoYoungWindows(t *testing.T) {
	t.Parallel()
	seekIntoAYoungWindow(t, func(seq int) bool { return seq < 29 })
}
