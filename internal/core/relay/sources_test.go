package relay

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestHowLongAParentIsWaitedFor(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ sendsEvery, parentTook, originTook, want time.Duration }{
		"short of processor time, so it runs in bursts": {100 * ms, 100 * ms, ms, 2 * leastPatience},
		"busy with other parts":                         {5 * ms, ms, ms, media.PartTime},
		"slow, as the origin is too":                    {time.Second, 30 * ms, 30 * ms, 120 * ms},
		"slow, as the origin is by far":                 {time.Second, 30 * ms, time.Second, media.PartTime},
	} {
		s, parent := New(Config{Links: 1, Origins: 1}).sources, Source{Place: 1}
		s.answered(0, Source{Origin: true}, c.originTook)
		now := time.Duration(0)
		for ; !s.late(now, media.Ref{}, parent, 0); now += ms {
			if now%c.sendsEvery == 0 {
				s.answered(now, parent, c.parentTook)
			}
		}
		if now != c.want+ms {
			t.Errorf("one that is %s is left after %v, want %v", name, now, c.want)
		}
	}
}

// An origin refuses a take of which it has not yet heard, though it is about to.
func TestAnOriginThatRefusedIsAskedAgainWhenTheOtherFails(t *testing.T) {
	r, ref := New(Config{Links: 1, Origins: 2, Ladder: plan.Ladder{800}}), media.Ref{Feed: "main", Take: 1}
	r.Describe(0, "o0", media.Description{Feed: "main", Take: 1, Kind: media.Live})
	r.Hear(0, News{ID: ref.ID(), Sizes: []int{64}})
	r.Fetch(0, ref)
	first := r.Work().Requests[0].To
	r.Refused(0, first, ref)
	r.Work()
	r.Advance(2 * leastPatience)
	if asked := r.Work().Requests; len(asked) != 1 || asked[0].To != first {
		t.Errorf("with the second origin silent, it asks %v", asked)
	}
}
