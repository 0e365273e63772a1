package audience

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// totals are a viewing's running times in ms: on each rung, then all its waiting, and then the start-up that is part of that.
type totals [plan.MaxRungs + 2]int32

const waited, startUp = plan.MaxRungs, plan.MaxRungs + 1

func totalsOf(told plan.Viewing) (t totals) {
	bounded := func(ms int) int32 { return int32(min(max(0, ms), math.MaxInt32)) }
	for rung, ms := range told.PlayedMs[:min(len(told.PlayedMs), plan.MaxRungs)] {
		t[rung] = bounded(ms)
	}
	t[waited], t[startUp] = bounded(told.WaitedMs), bounded(told.StartMs)
	return t
}

// ms is all the playing and waiting.
func (t totals) ms() (sum int64) {
	for _, ms := range t[:startUp] {
		sum += int64(ms)
	}
	return sum
}

func (t totals) playedMs() int64 { return t.ms() - int64(t[waited]) }

func (t totals) max(other totals) totals {
	for i := range t {
		t[i] = max(t[i], other[i])
	}
	return t
}

func (t totals) minus(other totals) totals {
	for i := range t {
		t[i] -= other[i]
	}
	return t
}

// share is a part of each.
func (t totals) share(part, whole int64) totals {
	for i := range t {
		if part < whole {
			t[i] = int32(float64(t[i]) * float64(part) / float64(whole))
		}
	}
	return t
}

// mark is a fact: a viewing had reached some totals by some time. Between two marks they grow evenly.
type mark struct {
	AtMs   int64
	Totals totals
	Ended  bool
	Links  []plan.LinkID // are sorted, and never changed
	// Round is the one in which the Ledger got it.
	Round int64
}

func (m *mark) adds(before *mark) bool {
	return m.Totals.max(before.Totals) != before.Totals || m.Ended && !before.Ended
}

// note takes in a mark, and tells whether that is news. Of marks with equal totals the earliest stands.
func (v *viewing) note(m mark) bool {
	i := len(v.Marks)
	for i > 0 && v.Marks[i-1].AtMs > m.AtMs {
		i--
	}
	before := v.before(i)
	if isFirst := before.AtMs == 0 && !before.Ended; !isFirst && !m.adds(&before) {
		return false
	}
	m.Totals, m.Ended = m.Totals.max(before.Totals), m.Ended || before.Ended
	for i < len(v.Marks) && !v.Marks[i].adds(&m) {
		v.Marks = slices.Delete(v.Marks, i, i+1)
	}
	for j := range v.Marks[i:] {
		later := &v.Marks[i+j]
		later.Totals, later.Ended = later.Totals.max(m.Totals), later.Ended || m.Ended
	}
	v.Marks = slices.Insert(v.Marks, i, m)
	if v.thin(i) {
		return false
	}
	v.thin(i + 1)
	v.thin(i - 1)
	return true
}

// before is the mark before one of its Marks. Its time is 0 if there has been none.
func (v *viewing) before(i int) mark {
	if i > 0 {
		return v.Marks[i-1]
	}
	return v.folded()
}

// thin drops a mark that makes no difference to any period, and tells whether it did. The first stays, and so does the first picture's.
func (v *viewing) thin(i int) bool {
	if i < 0 || i+1 >= len(v.Marks) {
		return false
	}
	before, m, next := v.before(i), &v.Marks[i], &v.Marks[i+1]
	if before.AtMs == 0 || before.Totals.playedMs() == 0 && next.Totals.playedMs() > 0 || !slices.Equal(m.Links, next.Links) {
		return false
	}
	within := firstPeriod.Milliseconds()
	if gain := next.Totals.minus(before.Totals); int64(slices.Max(gain[:startUp])) == gain.ms() { // it has done only one thing
		within = time.Minute.Milliseconds()
	}
	if m.AtMs/within != next.AtMs/within {
		return false
	}
	v.Marks = slices.Delete(v.Marks, i, i+1)
	return true
}
