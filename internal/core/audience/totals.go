package audience

import (
	"cmp"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// totals are a viewing's running times in ms: on each rung, then all its waiting, and then the start-up that is part of that.
type totals [plan.MaxRungs + 2]int32

const waited, startUp = plan.MaxRungs, plan.MaxRungs + 1

func (v *viewing) totals() (t totals) {
	copy(t[:], v.PlayedMs[:])
	t[waited], t[startUp] = v.WaitedMs, v.StartMs
	return t
}

// before is how much of it belongs to earlier events.
func (v *viewing) before() totals {
	if v.Before == nil {
		return totals{}
	}
	return *v.Before
}

// believed is its totals less what was refused.
func (v *viewing) believed() totals {
	t := v.totals()
	if v.Refused != nil {
		for i, ms := range v.Refused {
			t[i] -= ms
		}
	}
	return t
}

// set gives it totals, of which some are believed.
func (v *viewing) set(t, believed totals) {
	copy(v.PlayedMs[:], t[:])
	v.WaitedMs, v.StartMs, v.Refused = t[waited], t[startUp], nil
	for i := range t {
		v.refuse(i, int64(t[i]-believed[i]))
	}
}

func (v *viewing) refuse(i int, ms int64) {
	if ms > 0 {
		v.Refused = cmp.Or(v.Refused, new(totals))
		v.Refused[i] += int32(ms)
	}
}

// told is what its phone would say of it at some totals.
func (v *viewing) told(t totals) plan.Viewing {
	told := plan.Viewing{Feed: v.Feed, Sought: v.Sought, Ended: v.Ended, WaitedMs: int(t[waited]), StartMs: int(t[startUp])}
	for _, ms := range t[:waited] {
		told.PlayedMs = append(told.PlayedMs, int(ms))
	}
	return told
}

// ms is all the playing and waiting.
func (t totals) ms() (sum int64) {
	for _, ms := range t[:startUp] {
		sum += int64(ms)
	}
	return sum
}

func (t totals) max(other totals) totals {
	for i := range t {
		t[i] = max(t[i], other[i])
	}
	return t
}

func (t totals) min(other totals) totals {
	for i := range t {
		t[i] = min(t[i], other[i])
	}
	return t
}

// earlier estimates what they were some time ago, on their way up from others. The start-up comes first, and the rest grows evenly.
func (t totals) earlier(agoMs int64, from totals) totals {
	t = t.max(from)
	passed := max(0, t.ms()-from.ms()-agoMs)
	start := int32(min(passed, int64(t[startUp]-from[startUp]), int64(t[waited]-from[waited])))
	from[waited], from[startUp] = from[waited]+start, from[startUp]+start
	share := float64(passed-int64(start)) / float64(max(1, t.ms()-from.ms()))
	for i := range from[:startUp] {
		from[i] += int32(share * float64(t[i]-from[i]))
	}
	return from
}
