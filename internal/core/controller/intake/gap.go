package intake

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A controller that was stopped, paused or cut off has not seen who lost their links meanwhile, and takes those who left for cut
// off. So once it hears the venue again, it copies the outages of one that has had no such gap. A silence of all edges at once
// is a gap too, since it may have been the controller's own.

// gapShowsWithin is how long the others take to note the last viewer that fell silent in a gap: a report's life, and a standby's sweep.
const gapShowsWithin = reportLife + 3*plan.Slot

type gap struct {
	from, until time.Duration // when the controller last missed anything
	filled      bool          // it has copied the outages since; a new one has not
}

// NoteGap is told that the controller may just have missed what another has heard. Fans who have just fallen silent may then have hung up unseen.
func (in *Intake) NoteGap(now time.Duration) { in.noteGap(now-gapShowsWithin, now) }

func (in *Intake) noteGap(from, until time.Duration) {
	if from <= in.gap.until {
		from = min(from, in.gap.from)
	}
	in.gap = gap{from: from, until: until}
	in.markGap()
}

func (in *Intake) markGap() {
	for _, o := range in.outages {
		o.InGap = o.InGap || in.gap.from < o.Since && o.Since <= in.gap.until
	}
}

// HasGap tells whether its outages may be wrong for that.
func (in *Intake) HasGap() bool { return !in.gap.filled }

// CanFillGap tells whether another's outages would now hold all that it has missed.
func (in *Intake) CanFillGap(now time.Duration) bool {
	return in.HasGap() && now-in.gap.until > gapShowsWithin
}

// Outages is a copy for another controller. Its times count from now.
func (in *Intake) Outages(now time.Duration) (all []Outage) {
	for _, o := range in.outages {
		all = append(all, o.shifted(-now))
	}
	return all
}

func (o *Outage) shifted(by time.Duration) Outage {
	moved := *o
	moved.Since, moved.UnreachableAt, moved.Away = o.Since+by, o.UnreachableAt+by, slices.Clone(o.Away)
	return moved
}

// FillGap takes another controller's Outages in place of its own, but for those that began after the gap.
func (in *Intake) FillGap(now time.Duration, theirs []Outage) {
	if !in.CanFillGap(now) {
		return
	}
	own := slices.DeleteFunc(in.outages, func(o *Outage) bool { return o.Since <= in.gap.until })
	counted := map[plan.ViewerID]bool{}
	for _, o := range own {
		for _, a := range o.Away {
			counted[a.Viewer] = true
		}
	}
	in.outages, in.gap.filled = nil, true
	for _, o := range theirs {
		o = o.shifted(now)
		o.Away = slices.DeleteFunc(o.Away, func(a Absence) bool {
			if counted[a.Viewer] {
				o.Lost-- // or it would seem to have returned
			}
			return counted[a.Viewer]
		})
		in.outages = append(in.outages, &o)
	}
	in.outages = append(in.outages, own...)
}
