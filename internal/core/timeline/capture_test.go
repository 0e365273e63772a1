package timeline

import (
	"testing"
	"time"
)

func TestAStatedTimeIsUsedOnlyWhileItIsPlausible(t *testing.T) {
	began := time.Unix(1_800_000_000, 0)
	from := func(at, by time.Duration) func(time.Duration) time.Duration {
		return func(now time.Duration) time.Duration { return min(max(0, now-at+1), 1) * by }
	}
	none := from(0, 0)
	for name, c := range map[string]struct {
		late, wrong func(at time.Duration) time.Duration // its pictures, and its clock
		silentFrom  time.Duration
		used        span
	}{
		"always late":            {from(0, 3*s), none, time.Hour, span{0, time.Hour}},
		"ever later":             {func(at time.Duration) time.Duration { return at / 4 }, none, time.Hour, span{0, time.Hour}},
		"a long first backlog":   {func(at time.Duration) time.Duration { return max(0, 15*s-at) }, none, time.Hour, span{10 * s, time.Hour}},
		"a slow clock":           {none, from(0, -6*s), time.Hour, span{}},
		"a fast clock":           {none, from(0, 200*ms), time.Hour, span{}},
		"a fast one, then late":  {from(20*s, s), from(0, 200*ms), time.Hour, span{}},
		"a clock that is set":    {none, func(at time.Duration) time.Duration { return time.Hour - from(20*s, time.Hour)(at) }, time.Hour, span{20 * s, time.Hour}},
		"a clock that is upset":  {none, from(20*s, -time.Hour), time.Hour, span{0, 20 * s}},
		"statements that end":    {none, none, 21 * s, span{0, 80*s + ms}},
		"one that states nought": {none, none, 0, span{}},
	} {
		var capture Capture
		for at := time.Duration(0); at < 100*s; at += 40 * ms {
			var stated time.Time
			if at%(5*s) == 0 && at < c.silentFrom {
				stated = began.Add(at + c.wrong(at))
			}
			capture.Picture(at, began.Add(at+c.late(at)), stated)
			if got := capture.At(at).Filmed; got.IsZero() == c.used.has(at) || !got.IsZero() && !got.Equal(began.Add(at)) {
				t.Fatalf("%s: the picture of %v has the stated time %v", name, at, got)
			}
		}
	}
}

func TestADelayIsUnexplainedOnlyUntilTheNextStatement(t *testing.T) {
	var capture Capture
	began := time.Unix(1_800_000_000, 0)
	capture.Picture(0, began.Add(s), began)
	capture.Picture(s, began.Add(4*s), time.Time{})
	before := capture.At(s)
	capture.Picture(2*s, began.Add(5*s), began.Add(2*s))
	if after := capture.At(2 * s); before.Late != 2*s || after.Late != 0 {
		t.Errorf("it is late by %v, and then by %v", before.Late, after.Late)
	}
}
