package proto_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestTheTimingsFitTogether(t *testing.T) {
	for _, c := range []struct {
		why        string
		less, more time.Duration
	}{
		{"a quiet path that loses a packet is not taken for down", proto.MostQuiet + proto.RepairTime, proto.SilentAfter},
		{"a path is left before it is hung up on, even at the longest round trip that counts", proto.SilentAfter + 2*proto.MostQuiet, proto.HangUpAfter},
		{"a phone has dialled again before its link gives up on it", proto.HangUpAfter, proto.GiveUpAfter},
		{"the same holds of a path that rests", proto.RestingQuiet + proto.SilentAfter + 2*proto.MostQuiet, proto.OverloadedHangUp},
		{"the main path renews a grant before it expires, though a packet is lost", plan.Slot + proto.MainQuiet + proto.RepairTime, plan.GrantLife},
		{"a path that falls silent is left while its part can still be rescued", proto.SilentAfter - proto.MostQuiet + 2*proto.RepairTime, proto.NeededWithin},
		{"a path that brings some of each segment needs no other write", plan.SegmentTime, proto.MinorQuiet},
		{"a phone has dialled an idle path again before its link gives up on it", proto.MinorQuiet + proto.HangUpAfter, proto.GiveUpAfter},
		{"a phone with a full buffer is not given up on before that has run out", proto.MostBuffer, proto.GiveUpAfter},
		{"a grant is renewed before it expires, though a plan is missed and a packet lost", 2*plan.Slot + proto.MostQuiet + proto.RepairTime, plan.GrantLife},
		{"a grant outlasts the silence that shows its link to be down", plan.Slot + proto.SilentAfter, plan.GrantLife},
		{"a full buffer outlasts a hang-up and a segment", proto.HangUpAfter + plan.SegmentTime, proto.MostBuffer},
		{"one subscription reaches as far as a full buffer", proto.MostBuffer, proto.MaxWishes * plan.SegmentTime},
		{"at the least delay a part can be filmed, and then be lost once", media.PartTime + proto.RepairTime, proto.LeastLiveDelay},
		{"a viewing that starts a segment further back than the least delay still fits a buffer", proto.LeastLiveDelay + plan.SegmentTime, proto.MostBuffer},
		{"a camera is taken for silent only after it has missed several parts", 2 * media.PartTime, proto.SilentAfter},
	} {
		if c.less >= c.more {
			t.Errorf("%v must be under %v, so that %s", c.less, c.more, c.why)
		}
	}
}

func TestAViewingStartsAtASegmentThatIsFilmedAndFitsItsBuffer(t *testing.T) {
	for aim := proto.LeastLiveDelay; aim <= proto.MostBuffer; aim += 300 * time.Millisecond {
		for end := media.Position(1); end < 100; end++ {
			feed := proto.Feed{Kind: media.Live, End: media.PartNumber(end), EndAt: time.Hour}
			for _, age := range []time.Duration{-time.Hour, 0, media.PartTime / 2, time.Minute} {
				start := media.PositionOf(feed.StartAt(feed.EndAt+age, aim), 0)
				if start >= end || start.Until(end) > min(aim+plan.SegmentTime, proto.MostBuffer) {
					t.Fatalf("aiming at %v, %v after position %d was filmed, it starts at %d", aim, age, end, start)
				}
			}
		}
	}
}

func TestAClockNeverRunsAheadOfItsPeer(t *testing.T) {
	const ms = time.Millisecond
	random := rand.New(rand.NewPCG(3, 4))
	for _, speed := range []float64{0.9995, 1, 1.0005} {
		onPeer := func(t time.Duration) time.Duration { return 17*time.Minute + time.Duration(float64(t)*speed) }
		var c proto.Clock
		for now := time.Minute; now < time.Hour; now += plan.Slot {
			delay := ms
			if now > time.Minute && random.IntN(2) == 0 {
				delay = time.Duration(random.IntN(5000)) * ms
			}
			sent := c.Observe(now, onPeer(now-delay))
			if behind := onPeer(now) - c.OnPeer(now); behind < 0 || behind > 25*ms || (sent-(now-delay)).Abs() > 25*ms {
				t.Fatalf("speed %v, at %v: %v behind, and a delay of %v was taken for %v", speed, now, behind, delay, now-sent)
			}
		}
	}
}

func TestNoSleepOfAPhoneMakesAGrantSeemYounger(t *testing.T) {
	for sleep := time.Duration(0); sleep < 3*time.Second; sleep += 100 * time.Millisecond {
		var c proto.PhoneClock
		c.Observe(time.Minute, time.Hour)
		now, onPhone := time.Minute+time.Second+sleep, time.Hour+time.Second
		if c.Observe(now, onPhone); c.Reached(now) > onPhone || c.OnPeer(now) > onPhone+proto.SilentAfter {
			t.Errorf("after a sleep of %v the phone's clock is taken to be %v ahead", sleep, c.Reached(now)-onPhone)
		}
	}
}

func TestAFeedHasTheLongestPartsThatItsDelayAllows(t *testing.T) {
	const ms = time.Millisecond
	for delay, part := range map[time.Duration]time.Duration{
		proto.LeastFeedDelay: 50 * ms, 399 * ms: 50 * ms, 400 * ms: 100 * ms, 599 * ms: 100 * ms, proto.LeastLiveDelay: 200 * ms, proto.MostBuffer: 200 * ms,
	} {
		if c := proto.CadenceFor(delay); c.PartTime() != part || proto.Playable(delay, c) != delay {
			t.Errorf("a delay of %v has parts of %v, and plays at %v", delay, c.PartTime(), proto.Playable(delay, c))
		}
	}
	if got := proto.Playable(proto.LeastFeedDelay, media.Usual); got != proto.LeastLiveDelay {
		t.Errorf("an encoder that still makes the usual parts is played at %v", got)
	}
}
