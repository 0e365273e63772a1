package decode

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	routeJitter = 30 * time.Millisecond
	bunchTime   = 300 * time.Millisecond
	mostOff     = 130 * time.Millisecond
)

// restamped is a minute of one camera. drift is how much longer or shorter its last 50 s have become, and off is the furthest
// that any stamp is from its picture's time.
type restamped struct {
	route      string
	rate       int
	drift, off time.Duration
}

// restampAll wants every camera's stamps to rise, and after its first 10 s no picture to be squeezed or stretched.
func restampAll(t *testing.T, readAhead bool) (all []restamped) {
	const counted = time.Second / 25
	random := rand.New(rand.NewPCG(1, 1))
	for route, arrives := range map[string]func(time.Duration) time.Duration{
		"jitter":  func(at time.Duration) time.Duration { return at + time.Duration(random.Int64N(int64(routeJitter))) },
		"bunches": func(at time.Duration) time.Duration { return at.Truncate(bunchTime) + bunchTime },
		"a stall": func(at time.Duration) time.Duration { return max(at, min(at/(20*time.Second), 1)*23*time.Second) },
		"a store": func(at time.Duration) time.Duration { return max(at, 3*time.Second) },
	} {
		for _, rate := range []time.Duration{1, 10, 25, 30, 60} {
			var r restamper
			var arrivals []time.Time
			for i := range 60 * rate {
				arrivals = append(arrivals, time.Unix(0, 0).Add(arrives(i*time.Second/rate)))
			}
			for read := 2 * trialTime; readAhead && r.first.rate == 0 && read <= cadenceLimit; read += trialTime {
				r.first = cadenceAfter(read, arrivals[:1+slices.IndexFunc(arrivals, arrivals[0].Add(read).Before)], counted)
			}
			var last, length, off time.Duration
			for i := range 60 * rate {
				filmed, each := i*time.Second/rate, time.Second/rate
				stamp := r.next(i*counted, arrivals[i])
				step, settled := stamp-last, i >= 10*rate
				if i > 0 && step <= 0 || settled && (step-each).Abs() > each/10 {
					t.Fatalf("%s at %d a second: picture %d lasts %v", route, rate, i, step)
				}
				if last, off = stamp, max(off, (stamp-filmed).Abs()); settled {
					length += step
				}
			}
			all = append(all, restamped{route, int(rate), (length - 50*time.Second).Abs(), off})
		}
	}
	return all
}

// Where ffmpeg fetches the camera itself, its bytes cannot be read ahead.
func TestCountedPicturesKeepToTheClock(t *testing.T) {
	for _, c := range restampAll(t, false) {
		mayDrift := c.route == "bunches" && c.rate == 1
		exact := c.rate == 25 || c.route == "a stall" || c.route == "jitter" && (c.rate == 10 || c.rate == 30)
		if c.drift > mostOff && !mayDrift || c.drift > mostOff+bunchTime || c.off > mostOff && exact {
			t.Errorf("%s at %d a second: it drifts by %v, and is up to %v off", c.route, c.rate, c.drift, c.off)
		}
	}
}

// What was stored before the first picture came has no time to go by.
func TestCountedPicturesKeepToTheClockFromTheFirst(t *testing.T) {
	for _, c := range restampAll(t, true) {
		if c.drift > mostOff || c.route == "jitter" && c.off > mostOff || c.route == "bunches" && c.off > mostOff+bunchTime {
			t.Errorf("%s at %d a second: it drifts by %v, and is up to %v off", c.route, c.rate, c.drift, c.off)
		}
	}
}

func TestARateNearTheCountedOneIsFollowed(t *testing.T) {
	const counted, minute = time.Second / 25, 60 * 25
	for _, each := range []time.Duration{counted * 99 / 100, counted * 101 / 100} {
		var r restamper
		var stamps []time.Duration
		for i := range time.Duration(2*minute + 1) {
			stamps = append(stamps, r.next(i*counted, time.Unix(0, 0).Add(i*each)))
		}
		if drift := stamps[2*minute] - stamps[minute] - minute*each; drift.Abs() > time.Millisecond {
			t.Errorf("with one each %v, its second minute drifts by %v", each, drift)
		}
	}
}
