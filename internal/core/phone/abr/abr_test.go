package abr_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/abr"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func carrying(kbps, granted plan.Kbps) abr.Rates {
	return abr.Rates{Paths: kbps, Peak: kbps, Sure: kbps, Most: kbps, Granted: granted, Burst: kbps.Bytes(abr.StartWithin)}
}

// The lower rung takes a third of the bytes, and a part is late.
func TestASegmentThatIsHalfInHandIsNotThrownAwayToSaveLess(t *testing.T) {
	for _, c := range []struct {
		parts  int // that have come
		inHand time.Duration
		want   plan.Rung
	}{{1, time.Second, 1}, {5, time.Second, 3}, {5, 0, 1}} {
		s := abr.Situation{
			Ladder: plan.Ladder{800, 1400, 2400, 4000}, Room: 1, Rates: carrying(20_000, 1400), InHand: c.inHand, Aim: 2500 * time.Millisecond,
			Lead: time.Second, Parts: media.Parts, Late: true, Pressed: true, Begun: &abr.Begun{Rung: 3},
		}
		for i := range c.parts {
			s.Begun.Have[1+i] = media.AllSlices
		}
		if rung := abr.Choose(s); rung != c.want {
			t.Errorf("with %d parts come and %v in hand, it takes rung %d", c.parts, c.inHand, rung)
		}
	}
}

func TestAPhoneWithTimeInHandThrowsNothingAway(t *testing.T) {
	for have, want := range map[media.Slices]plan.Rung{0: 1, media.AllSlices: 3} {
		s := abr.Situation{
			Ladder: plan.Ladder{800, 1400, 2400, 4000}, Room: 1, Rates: carrying(20_000, 1400), InHand: time.Second, Aim: 2500 * time.Millisecond,
			Lead: time.Second, Parts: media.Parts, Late: true, Begun: &abr.Begun{Rung: 3, Have: proto.PartSlices{1: have}},
		}
		if rung := abr.Choose(s); rung != want {
			t.Errorf("with %d slices come, it takes rung %d", have.Len(), rung)
		}
	}
}

func TestAKeyFrameInHandIsNotGivenUpJustBeforeItPlays(t *testing.T) {
	for kbps, want := range map[plan.Kbps]plan.Rung{400: 1, 250: 0} {
		s := abr.Situation{
			Ladder: plan.Ladder{200, 400}, Rates: carrying(kbps, 200), InHand: 700 * time.Millisecond, Aim: 2500 * time.Millisecond,
			Lead: 500 * time.Millisecond, Parts: media.Parts, Late: true, Pressed: true, Begun: &abr.Begun{Rung: 1, Have: proto.PartSlices{media.AllSlices}},
		}
		if rung := abr.Choose(s); rung != want {
			t.Errorf("at %d kbit/s it takes rung %d", kbps, rung)
		}
	}
}

// The paths have dipped just under the floor's rate, and the fan is far from running dry.
func TestAnOldStallDoesNotTakeAFanUnderItsFloor(t *testing.T) {
	s := abr.Situation{
		Ladder: plan.Ladder{800, 1400, 2400}, Room: 2, Floor: 1, Settled: true, Rates: carrying(1500, 2400),
		InHand: 1600 * time.Millisecond, Aim: 3500 * time.Millisecond, Extra: time.Second, Parts: media.Parts,
	}
	if rung := abr.Choose(s); rung != 1 {
		t.Errorf("it takes rung %d", rung)
	}
}

// The segment is of its nominal size, and the paths carry a third more.
func TestAHeavyKeyFrameAmongLightPartsTakesNobodyUnderTheFloor(t *testing.T) {
	s := abr.Situation{
		Ladder: plan.Ladder{800, 1650, 3150}, Weight: abr.Weight{360, -80, -80, -80, -80, -80, -80, -80, -80, -80}, Room: 2, Floor: 2, Settled: true,
		Rates: carrying(4200, 3150), InHand: 1200 * time.Millisecond, Aim: 2500 * time.Millisecond, Parts: media.Parts,
	}
	if rung := abr.Choose(s); rung != 2 {
		t.Errorf("it takes rung %d", rung)
	}
}

func TestALostPathTakesOnlyAFanWithLittleInHandUnderTheFloor(t *testing.T) {
	for inHand, want := range map[time.Duration]plan.Rung{time.Second: 0, 3 * time.Second: 2} {
		s := abr.Situation{
			Ladder: plan.Ladder{800, 1400, 4000}, Room: 2, Floor: 2, Settled: true, Rates: carrying(20_000, 4000),
			InHand: inHand, Aim: 2500 * time.Millisecond, Lead: inHand, Parts: media.Parts, Late: true, Begun: &abr.Begun{Rung: 2},
		}
		if s.Left = 800; abr.Choose(s) != want {
			t.Errorf("with %v in hand it takes rung %d", inHand, abr.Choose(s))
		}
	}
}

// The path carries half of the segment's bitrate, so that its first two parts come in time and its last does not.
func TestASegmentDoesNotBeginAgainForPartsThatAreCut(t *testing.T) {
	for parts, want := range map[int]plan.Rung{media.Parts: 0, 2: 1} {
		s := abr.Situation{
			Ladder: plan.Ladder{300, 2000}, Rates: carrying(1000, 300), InHand: time.Second, Aim: 3 * time.Second,
			Lead: time.Second, Parts: parts, Begun: &abr.Begun{Rung: 1},
		}
		if rung := abr.Choose(s); rung != want {
			t.Errorf("with %d parts, the segment has rung %d", parts, rung)
		}
	}
}

// The picture is 2.3 times as heavy as usual, and the link is full. Rung 4 would still stall the fan a little, and rung 3 fits its share.
func TestAFanWhoGoesUnderItsFloorGoesFarEnoughNotToStall(t *testing.T) {
	for inHand, want := range map[time.Duration]plan.Rung{time.Second: 5, media.PartTime: 3} {
		s := abr.Situation{
			Ladder: plan.Ladder{390, 460, 630, 700, 920, 1100, 1630}, Room: 2, Floor: 5, Settled: true, Rates: carrying(20_000, 1630),
			InHand: inHand, Aim: 2500 * time.Millisecond, Lead: inHand, Parts: media.Parts,
		}
		for i := range s.Weight {
			s.Weight[i] = 130
		}
		if rung := abr.Choose(s); rung != want {
			t.Errorf("with %v in hand it takes rung %d, not %d", inHand, rung, want)
		}
	}
}

func TestAFasterPathOrALongerBufferNeverLowersTheRung(t *testing.T) {
	ladder := plan.Ladder{800, 1400, 2400, 4000, 7000, 12000}
	at := func(kbps plan.Kbps, inHand time.Duration) plan.Rung {
		return abr.Choose(abr.Situation{
			Ladder: ladder, Room: 4, Floor: 3, Settled: true, Rates: carrying(kbps, 7000), InHand: inHand, Aim: 2500 * time.Millisecond, Parts: media.Parts,
		})
	}
	for kbps := plan.Kbps(100); kbps < 30_000; kbps += 100 {
		for inHand := 50 * time.Millisecond; inHand < 4*time.Second; inHand += 50 * time.Millisecond {
			if rung := at(kbps, inHand); rung > 4 || rung > at(kbps+100, inHand) || rung > at(kbps, inHand+50*time.Millisecond) {
				t.Fatalf("it takes rung %d at %d kbit/s with %v in hand", rung, kbps, inHand)
			}
		}
	}
}

func TestTheFirstPartsOfASegmentTellOfTheRest(t *testing.T) {
	ladder := plan.Ladder{1000}
	var scale abr.Scale
	see := func(seq, index, percent int) {
		scale.See(&media.Header{Ref: media.Ref{Seq: seq}, Index: index, Bytes: media.Usual.UsualBytes(ladder[0], index, media.AllSlices)*percent/100 + 1}, ladder)
	}
	if see(7, 0, 300); scale.Weight[5] != 0 { // this encoder's key frames are heavy
		t.Errorf("with no segment before, a key frame makes the weights %v", scale.Weight)
	}
	for index := 1; index < media.Parts; index++ {
		see(7, index, 50)
	}
	if see(8, 0, 300); scale.Weight[5] != -50 {
		t.Errorf("a key frame like the last makes the weights %v", scale.Weight)
	}
	if see(9, 0, 900); scale.Weight[5] != 50 {
		t.Errorf("one that is three times as long makes them %v", scale.Weight)
	}
}
