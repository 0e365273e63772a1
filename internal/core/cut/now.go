package cut

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A request with no end runs up to now. Only the encoders' clocks tell the venue's time, so now is the lead's newest picture while its
// pictures keep coming. If they have stopped, it is later by as long as they have. And they may be late, as other cameras or the clock
// can show. A clock may be wrong, so it only ever adds footage.
//
// The end is fixed at the first look, or the play would move on while the cut waits. A picture is remembered by its position, since its
// date may still move.

// stalledAfter is catalog.OffAirAfter for an encoder that is known to send each part as it is filmed.
const stalledAfter = catalog.OffAirAfter - plan.SegmentTime + media.PartTime

// end is where a play ends: at an instant, or else with a clip of the lead.
type end struct {
	instant media.Instant
	last    clip
	// counted is the lead's newest seqs, as many as the request's seconds. They are the play if last has no date.
	counted footage
	// filmed is when the newest picture of the cameras on the air ends, or zero.
	filmed media.Instant
	// ahead is by how much a clock has put the instant after that.
	ahead time.Duration
}

// bound leaves out what was filmed after the end. Where a later date steps back, the same instant comes twice.
func (e end) bound(f footage) footage {
	return filter(f, func(c clip) bool { return e.instant != 0 || c.take != e.last.take || c.seq <= e.last.seq })
}

// findNow fixes the end of a request that has none.
func (l look) findNow() end {
	takes := l.all.of(l.lead)
	t := takes.filming()
	e := end{last: t.footage().last()}
	newest, others := e.last.time().to, l.newestOnAir()
	if e.filmed = others; l.Seconds > 0 { // seqs run on across a drop of any length
		e.counted = filter(l.count(t, takes), func(c clip) bool { return !c.dated() || c.time().to > others.Add(-l.length()) })
	}
	now := l.later(newest.Add(t.Silence), others)
	switch sendsParts := t.End.Index() > 0 || others.Sub(newest) >= stalledAfter; {
	case !t.onAir() && e.last.dated():
		e.instant = max(newest.Add(t.Silence), others)
	case !t.onAir(), !e.last.dated() && l.Seconds == 0:
		e.instant = others
	case e.last.dated() && now != 0:
		e.instant, e.ahead = now, max(0, now.Sub(others))
	case e.last.dated() && sendsParts && t.Silence >= stalledAfter:
		e.instant = newest.Add(t.Silence)
	case l.Seconds > 0 && (!l.ToNow || !e.last.dated()):
		whole := filter(t.footage(), func(c clip) bool { return c.finished }).last()
		if newest.Sub(whole.time().to) < plan.SegmentTime { // or else the camera has only just returned
			e.last = whole
		}
	}
	return e
}

// later is now, if another camera's newest picture or the clock puts that well after the lead does. Otherwise it is zero. An encoder dates
// its pictures anew once they have been late for DatingTime, so any greater difference is one between clocks.
func (l look) later(byLead, byOthers media.Instant) (now media.Instant) {
	for _, witness := range []media.Instant{byOthers, l.Asked} {
		if late := witness.Sub(byLead); stalledAfter <= late && late <= l.Delay+DatingTime {
			now = max(now, witness)
		}
	}
	return now
}

// filming picks the take that has a camera's newest pictures. One that has just begun is not yet the first.
func (o Origin) filming() Take {
	best := o[0]
	for _, t := range filter(o, func(t Take) bool { return t.End > 0 }) {
		replaces := !best.onAir() || len(t.Seqs) == 0
		if best.End == 0 || replaces && t.Silence < best.Silence {
			best = t
		}
	}
	return best
}

// newestOnAir is when the newest picture of the wanted cameras that are on the air ends, or zero.
func (l look) newestOnAir() (newest media.Instant) {
	for _, t := range l.all {
		if t.onAir() && slices.Contains(l.cameras, t.Camera) {
			newest = max(newest, t.footage().last().time().to)
		}
	}
	return newest
}

func (r Request) length() time.Duration {
	return time.Duration(min(r.Seconds, media.MaxSeq)) * time.Second
}

// seqs is the request's seconds in whole segments.
func (r Request) seqs() int { return min(r.Seconds/2+r.Seconds%2, media.MaxSeq) }

// count finds a camera's finished seqs of the request's last seconds without dates, by when they reached the origins.
func (l look) count(filming Take, takes Origin) (counted footage) {
	now := min(filming.Silence, catalog.OffAirAfter) // how long ago the play ends
	earlier := filter(takes, func(t Take) bool { return t.FullName != filming.FullName })
	slices.SortStableFunc(earlier, func(a, b Take) int { return cmp.Compare(a.Silence, b.Silence) })
	for _, t := range append(Origin{filming}, earlier...) {
		seqs := l.seqs() - max(len(counted), int((t.Silence-now)/plan.SegmentTime))
		finished := filter(t.footage(), func(c clip) bool { return c.finished })
		counted = append(filter(finished, func(c clip) bool { return c.seq > finished.last().seq-seqs }), counted...)
	}
	return counted
}

// play is the interval that is asked for, by the dates as they now are. It is empty if they do not tell.
func (l look) play(e end) interval {
	to, length := e.instant, l.length()+e.ahead
	if to == 0 {
		held := filter(l.all.take(e.last.take).footage(), func(c clip) bool { return c.seq <= e.last.seq })
		if held.has(e.last) {
			held[len(held)-1].parts = e.last.parts
		}
		if l.Seconds > 0 && !held.last().dated() {
			return interval{}
		}
		to, length = held.extent().to, time.Duration(l.seqs())*plan.SegmentTime-dateSlack
	}
	return interval{cmp.Or(l.From, max(1, to.Add(-length))), to}
}
