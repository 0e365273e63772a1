package lag

import (
	"testing"
	"time"
)

const ms, never = time.Millisecond, -time.Millisecond

// quota stops a process for all but the start of every 100 ms.
func quota(runs time.Duration) func(time.Duration) time.Duration {
	return func(due time.Duration) time.Duration {
		if into := due % (100 * ms); into >= runs {
			return 100*ms - into
		}
		return 0
	}
}

func stop(lasts time.Duration) func(time.Duration) time.Duration {
	return func(due time.Duration) time.Duration { return max(0, lasts-due) }
}

func TestWhenAProcessIsTiredAndWhenItHasRested(t *testing.T) {
	const trouble = 10 * time.Second
	for _, c := range []struct {
		name string
		late func(due time.Duration) time.Duration
		// It must be tired from tiredBy until the trouble ends, and rested within 1.2 s of that.
		tiredBy time.Duration
	}{
		{"it runs 2% of the time", quota(2 * ms), 500 * ms},
		{"20%", quota(20 * ms), 700 * ms},
		{"70%", quota(70 * ms), never},
		{"a busy machine wakes it 15 ms late", func(time.Duration) time.Duration { return 15 * ms }, never},
		{"it is stopped once for 0.3 s", stop(300 * ms), never},
		{"it is paused", stop(trouble), trouble},
	} {
		var m Meter
		for now := time.Duration(0); now < 2*trouble; {
			if now += Every; now < trouble {
				now += c.late(now)
			}
			m.Woke(now)
			must, may := c.tiredBy != never && c.tiredBy <= now && now <= trouble, c.tiredBy != never && now < trouble+1200*ms
			if m.Tired() && !may || !m.Tired() && must {
				t.Errorf("%s: tired is %v at %v", c.name, m.Tired(), now)
				break
			}
		}
	}
}
