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

// No link lies in these tests.

// The origins come back with nothing, so the links forget the take. The encoder is the last to return, perhaps with its clock set back.
func TestALiveViewingOutlastsOriginsThatHaveForgottenItsTake(t *testing.T) {
	t.Parallel()
	for _, order := range []uint64{0, 1} {
		for _, cue := range []phone.Cue{{Live: true}, {Take: 9, At: opens - 10*time.Second}} {
			old, next := live(9, 0, opens+5*time.Second), live(4, opens+25*time.Second, 0)
			next.Order = order
			h := newHall(t, 2, old, next)
			h.run(time.Second)
			h.seek(cue)
			h.run(5 * time.Second)
			for _, n := range h.links {
				n.origin.Takes = h.takes[1:]
				n.origin.Relay.Sweep("origin", nil)
			}
			if h.run(next.From + 3*time.Second - h.now); h.status().Ended || h.last().Ref.Take != 4 {
				t.Errorf("from %+v, with the order %d: ended is %v, after %s", cue, order, h.status().Ended, h.story())
			}
		}
	}
}

func TestAViewingOfAWithdrawnCameraGoesOnWithItsNextTake(t *testing.T) {
	t.Parallel()
	for name, want := range map[string][]media.Take{"main": {9, 4}, media.ID{Feed: "main", Take: 9}.String(): {9}} {
		h := newHall(t, 2, live(9, 0, opens+5*time.Second), live(4, opens+15*time.Second, 0))
		h.tap(name)
		h.run(5 * time.Second)
		h.takes[0].Withdrawn = true
		if h.run(13 * time.Second); !slices.Equal(h.takesPlayed(), want) || h.status().Ended != (len(want) == 1) {
			t.Errorf("%s: ended is %v, after %s", name, h.status().Ended, h.story())
		}
	}
}

func TestTheNameComesBackToAnEarlierEncoderWhenALaterOneStops(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(9, 0, 0), live(4, opens+5*time.Second, opens+15*time.Second))
	h.tap("main")
	if h.run(40 * time.Second); !slices.Equal(h.takesPlayed(), []media.Take{9, 4, 9}) || h.longestStall() > media.OffAir+plan.SegmentTime {
		t.Error(h.story())
	}
}

func TestARewoundViewingSkipsOnlyWhatTheOriginsHaveLost(t *testing.T) {
	t.Parallel()
	take := live(1, 0, 0)
	take.Lost = []int{23, 24, 25, 27}
	h := watching(t, take)
	h.seek(phone.Cue{Take: 1, At: 21 * plan.SegmentTime})
	h.run(11 * time.Second)
	var seqs []int
	for _, p := range h.segments() {
		seqs = append(seqs, p.Ref.Seq)
	}
	if len(seqs) < 5 || !slices.Equal(seqs[:5], []int{21, 22, 26, 28, 29}) || h.longestStall() > 200*ms {
		t.Error(h.story())
	}
	h.seek(phone.Cue{Take: 1, At: 24*plan.SegmentTime + time.Second})
	if h.run(time.Second); h.startedIn() > 200*ms || h.played[0].Ref.Seq != 26 {
		t.Errorf("a seek into the gap had %s", h.story())
	}
}

// An encoder that numbers its segments by the time of day begins a take at a high seq.
func TestANewTakeIsPlayedFromItsFirstSegment(t *testing.T) {
	t.Parallel()
	const first, begins = 40, opens + 7*time.Second
	next := live(4, begins-first*plan.SegmentTime, 0)
	next.Order = uint64(2 * time.Hour)
	for seq := range first {
		next.Lost = append(next.Lost, seq)
	}
	h := newHall(t, 2, live(9, 0, begins-time.Second))
	h.tap("main")
	h.run(begins + media.PartTime - h.now)
	h.takes = append(h.takes, next)
	for _, n := range h.links {
		n.origin.Takes = h.takes
	}
	h.run(5 * time.Second)
	if i := slices.IndexFunc(h.played, func(p phone.Part) bool { return p.Ref.Take == 4 }); i < 0 || h.played[i].Ref.Seq != first || h.longestStall() > 0 {
		t.Error(h.story())
	}
}

// It wakes to what had come before, plays that, and so never finds itself with nothing to play.
func TestAPhoneThatWakesToOldPiecesReturnsToTheCamera(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		h := watching(t, live(1, 0, 0))
		h.run(8*time.Second + phase*media.PartTime)
		h.stopped = true
		h.run(12 * time.Second)
		h.stopped = false
		if h.run(9 * time.Second); h.behind(h.last()) > liveDelay+2*plan.SegmentTime {
			t.Errorf("at phase %d it is %v behind, after %s", phase, h.behind(h.last()), h.story())
		}
	}
}

func TestAViewingThatBeganWithALiveSeekReturnsToTheCameraLikeAnyOther(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		h := watching(t, live(1, 0, 0))
		h.seek(phone.Cue{Take: 1, At: h.now - liveDelay, Live: true})
		h.run(8*time.Second + phase*media.PartTime)
		h.stopped = true
		h.run(10 * time.Second)
		h.stopped = false
		if h.run(9 * time.Second); h.behind(h.last()) > liveDelay+2*plan.SegmentTime {
			t.Errorf("at phase %d it is %v behind, after %s", phase, h.behind(h.last()), h.story())
		}
	}
}

// An encoder has given two origins different bytes for one segment, and each link has them from another.
func TestAPhoneNeverJoinsThePartsOfTwoContents(t *testing.T) {
	t.Parallel()
	for _, take := range []*relaytest.Take{replay(1, 6), live(1, opens-3*time.Second, 0)} {
		h := newHall(t, 2, take)
		h.links[1].lie = alters(func(_ *hall, m *proto.Piece) {
			if header := headerOf(m); header.Ref.Seq == 3 && header.Index > 0 {
				other := take.Refilmed(ladder, 3, header.Ref.Rung)[header.Index]
				from, to := m.Slices.Span(other.Bytes)
				m.Signed, m.Video = other.Signed, other.Video[from:to]
			}
		})
		h.cuts = true
		h.run(time.Second)
		h.tap("main")
		if h.run(14 * time.Second); h.last().Ref.Seq < 5 {
			t.Error(h.story())
		}
	}
}

// On full links it could never catch up. The phone is stopped for just long enough to be over a segment too far back.
func TestAViewingThatCannotCatchUpReturnsToTheCamera(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		h := watching(t, live(1, 0, 0))
		h.move(300, 300)
		h.run(8*time.Second + phase*media.PartTime)
		h.stopped = true
		h.run(6400 * ms)
		h.stopped = false
		if h.run(4 * time.Second); h.behind(h.last()) > liveDelay+time.Second+plan.SegmentTime+media.PartTime {
			t.Errorf("at phase %d it is %v behind, after %s", phase, h.behind(h.last()), h.story())
		}
	}
}

// forget has the links lose a take, as when the origins come back without it.
func (h *hall) forget(links ...*node) {
	for _, n := range links {
		n.origin.Takes = nil
		n.origin.Relay.Sweep("origin", nil)
	}
}

// expire tells the links that the replay, which is take 1, has expired.
func (h *hall) expire(links ...*node) {
	expired := media.Description{Feed: "main", Take: 1, Kind: media.Replay, Removal: media.Expired}
	expired.Proof = relaytest.Sign(&media.Statement{ID: expired.ID(), Kind: media.Replay, Removal: media.Expired, AsOf: relaytest.AsOf(h.now)})
	for _, n := range links {
		n.origin.Takes, n.origin.Expired = nil, []media.ID{expired.ID()}
		n.origin.Relay.Describe(h.now, "origin", expired)
	}
}

func TestAReplayThatHasExpiredEnds(t *testing.T) {
	t.Parallel()
	h := watching(t, replay(1, 30))
	h.expire(h.links...)
	if h.run(h.status().Buffer + plan.SegmentTime + plan.Slot); !h.status().Ended {
		t.Error(h.story())
	}
}

// Nothing signed says that it is gone, and it may be on an origin that is away. So the viewing does not end, but the fan is told.
func TestAFanIsToldOfAReplayThatEveryLinkHasLost(t *testing.T) {
	t.Parallel()
	h := watching(t, replay(1, 30))
	want := func(after time.Duration, missing bool) {
		t.Helper()
		if h.run(after); h.status().Missing != missing || h.status().Ended {
			t.Fatalf("it says %+v, after %s", h.status(), h.story())
		}
	}
	h.forget(h.links[0])
	h.links[1].dead = true
	want(20*time.Second, false)
	h.start(h.links[1])
	want(5*time.Second, false) // a link that has just started knows nothing either
	want(5*time.Second, true)
	h.start(h.links[1], h.takes...)
	want(time.Second, false)
	if h.run(time.Minute); len(h.segments()) != 30 {
		t.Error(h.story())
	}
}

// A tap starts up to a segment too far back, and whole segments put the signed front nearly another ahead.
func TestAnUntroubledLiveViewingSkipsNothing(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{proto.LeastLiveDelay, time.Second, liveDelay, proto.MostBuffer} {
		for phase := range time.Duration(20) {
			take := live(1, 0, 0)
			take.Whole = phase%2 == 0
			h := newHall(t, 2, take)
			h.liveDelay = delay
			for _, n := range h.links {
				h.start(n, take)
			}
			h.run(time.Second + phase*100*ms)
			h.tap("main")
			if h.run(8 * time.Second); int(h.last().Position()-h.played[0].Position()) != len(h.played)-1 {
				t.Errorf("with a delay of %v, at phase %d: %s", delay, phase, h.story())
			}
		}
	}
}

// Its path carries its bitrate and little more, so it never has enough in hand to play faster.
func TestAViewingOnAFullPathSettlesAtItsAimAfterAStall(t *testing.T) {
	for phase := range time.Duration(10) {
		h := newHall(t, 1, live(1, 0, 0))
		h.grant = plan.Grant{Split: []plan.Share{{Kbps: ladder[0]}}}
		h.tap("main")
		h.run(20*time.Second + phase*media.PartTime)
		h.links[0].kbps, h.links[0].paused = 90, true
		h.run(3800 * ms)
		h.links[0].paused = false
		if h.run(22 * time.Second); h.behind(h.last()) > liveDelay+time.Second {
			t.Errorf("at phase %d it is %v behind, after %s", phase, h.behind(h.last()), h.story())
		}
	}
}

// It has hardly stalled, but a tap can begin two seconds too far back.
func TestAViewingOnAFullPathSettlesAtItsAimAfterATap(t *testing.T) {
	for phase := range time.Duration(10) {
		take := live(1, 0, 0)
		h := newHall(t, 1, take)
		h.liveDelay, h.grant = 1500*ms, plan.Grant{Split: []plan.Share{{Kbps: ladder[0]}}}
		h.start(h.links[0], take)
		h.run(time.Second + phase*media.PartTime)
		h.links[0].kbps = 90
		h.tap("main")
		if h.run(22 * time.Second); h.behind(h.last()) > h.liveDelay+time.Second {
			t.Errorf("at phase %d it is %v behind, after %s", phase, h.behind(h.last()), h.story())
		}
	}
}

// Picture that no stall has earned is a wait, and waits within 2 s of picture add up.
func TestReturningToTheAimIsNoWaitOfASecond(t *testing.T) {
	for phase := range time.Duration(10) {
		take := live(1, 0, 0)
		h := newHall(t, 1, take)
		h.liveDelay, h.grant = 1500*ms, plan.Grant{Split: []plan.Share{{Kbps: ladder[0]}}}
		h.start(h.links[0], take)
		h.run(time.Second + phase*media.PartTime)
		h.links[0].kbps, h.links[0].paused = 90, true
		h.tap("main")
		h.run(400 * ms) // a slow start is no stall
		h.links[0].paused = false
		h.run(30 * time.Second)
		for i, p := range h.played[media.Parts:] {
			before := h.played[i]
			if leftOut := (before.Position() + media.Parts).Until(p.Position()); leftOut > time.Second+h.longestStall() {
				t.Fatalf("at phase %d it leaves out %v, in %s", phase, leftOut, h.story())
			}
		}
	}
}
