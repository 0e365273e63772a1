package solo

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const tick = 4 * time.Millisecond

func off(r *Rate, truth plan.Kbps) float64 {
	return math.Abs(math.Log(float64(r.Kbps()) / float64(truth)))
}

// serve gives each turn of a radio to any phone, and has the polls see it up to a quarter too long or too short.
func serve(l *Learner, rates []Rate, truths []plan.Kbps, used float64, duration time.Duration, random *rand.Rand) {
	for i := range rates {
		l.Guess(0, &rates[i])
	}
	for now := tick; now < duration; now += tick {
		i := random.IntN(len(rates))
		bytes := truths[i].Bytes(time.Duration(float64(tick) * used * (0.75 + random.Float64()/2)))
		l.Arrived(&rates[i], rates[i].Kbps().Time(bytes), true)
		l.Tick(now, plan.AllAir, used == 1)
	}
}

func TestAFullRadioShowsEachPhonesRate(t *testing.T) {
	for seed := range uint64(20) {
		random, truths := rand.New(rand.NewPCG(seed, 0)), make([]plan.Kbps, 40)
		for i := range truths {
			truths[i] = plan.Kbps(15_000 * math.Exp(3*random.Float64()))
		}
		rates, sum := make([]Rate, len(truths)), 0.0
		serve(&Learner{}, rates, truths, 1, 10*time.Second, random)
		for i := range rates {
			sum += off(&rates[i], truths[i])
		}
		if mean := sum / float64(len(rates)); mean > 0.15 {
			t.Errorf("seed %d: the rates are off by %.2f on average", seed, mean)
		}
	}
}

func TestARadioThatNeverFillsShowsThatTheGuessIsLow(t *testing.T) {
	var l Learner
	rates, newcomer := make([]Rate, 2), &Rate{}
	serve(&l, rates, []plan.Kbps{500_000, 500_000}, 0.5, 5*time.Second, rand.New(rand.NewPCG(1, 0)))
	if l.Guess(0, newcomer); rates[0].Kbps() < 250_000 || rates[0].Kbps() > 500_000 || newcomer.Kbps() < 200_000 {
		t.Errorf("a phone is taken to get %d, and a newcomer %d", rates[0].Kbps(), newcomer.Kbps())
	}
}

func TestAnAccessPointsWordIsSmoothedUntilThePhoneMoves(t *testing.T) {
	r, random := &Rate{}, rand.New(rand.NewPCG(1, 0))
	for second := range time.Duration(30) {
		if r.Tell(second*time.Second, plan.Kbps(50_000*math.Exp(0.1*random.NormFloat64()))); second > 10 && off(r, 50_000) > 0.1 {
			t.Errorf("at %d s it is %d", second, r.Kbps())
		}
	}
	if r.Tell(30*time.Second, 15_000); off(r, 15_000) > 0.1 {
		t.Errorf("after a fall it is %d", r.Kbps())
	}
}

func TestOtherTrafficDoesNotOutvoteASteadyAccessPoint(t *testing.T) {
	r, l := &Rate{}, &Learner{tickedAt: 30 * time.Second}
	for i, told := range []plan.Kbps{100_000, 110_000, 95_000, 105_000} {
		r.Tell(time.Duration(i)*10*time.Second, told)
	}
	for now := 30*time.Second + tick; now < 40*time.Second; now += tick { // it gets half of the time that the radio seems to have
		l.Arrived(r, r.Kbps().Time(plan.Kbps(100_000).Bytes(tick/2)), true)
		l.Tick(now, plan.AllAir, true)
	}
	if off(r, 100_000) > 0.15 {
		t.Errorf("it is taken to get %d", r.Kbps())
	}
}

func TestAnOldWordDoesNotHoldARateUp(t *testing.T) {
	r, l := &Rate{}, &Learner{tickedAt: 30 * time.Second}
	r.Tell(0, 100_000)
	for now := 30*time.Second + tick; now < 40*time.Second; now += tick { // the fan has walked away since
		l.Arrived(r, r.Kbps().Time(plan.Kbps(12_000).Bytes(tick)), true)
		l.Tick(now, plan.AllAir, true)
	}
	if off(r, 12_000) > 0.15 {
		t.Errorf("it is taken to get %d", r.Kbps())
	}
}

// An access point's first report has shown no wobble yet, and a run of other traffic took a third off it.
func TestOtherTrafficDoesNotOutvoteAFirstWord(t *testing.T) {
	r, l := &Rate{}, &Learner{}
	r.Tell(0, 100_000)
	for now := tick; now < 10*time.Second; now += tick {
		l.Arrived(r, r.Kbps().Time(plan.Kbps(100_000).Bytes(tick/2)), true)
		l.Tick(now, plan.AllAir, true)
	}
	if off(r, 100_000) > 0.2 {
		t.Errorf("it is taken to get %d", r.Kbps())
	}
}

// Two phones have equal turns, and so have some bursts of other traffic. One has just faded, and its queue stands.
func TestAFadeShowsWithinASecondEvenAfterAFreshWord(t *testing.T) {
	for _, sharers := range []time.Duration{2, 8} {
		faded, sound, l := &Rate{}, &Rate{}, &Learner{}
		faded.Tell(0, 100_000)
		sound.Tell(0, 100_000)
		for now := tick; now < time.Second; now += tick {
			faded.Queued(now, true)
			l.Arrived(faded, faded.Kbps().Time(plan.Kbps(12_000).Bytes(tick/sharers)), false)
			l.Arrived(sound, sound.Kbps().Time(plan.Kbps(100_000).Bytes(tick/sharers)), true)
			l.Tick(now, plan.AllAir, false)
		}
		if off(faded, 12_000) > 0.1 || off(sound, 100_000) > 0.1 {
			t.Errorf("among %d they are taken to get %d and %d", sharers, faded.Kbps(), sound.Kbps())
		}
	}
}

func TestAReportOfAFadeThatIsOverChangesNothing(t *testing.T) {
	for after, want := range map[time.Duration]plan.Kbps{time.Second / 2: 90_000, 3 * time.Second: 12_000} {
		var r Rate
		r.Tell(time.Second, 90_000)
		r.Carried(60_000)
		if r.Tell(time.Second+after, 12_000); r.Kbps() > want*3/2 || r.Kbps() < want*2/3 {
			t.Errorf("%v after its bytes proved 60 Mbit/s, a report of 12 leaves it at %d kbit/s", after, r.Kbps())
		}
	}
}
