package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
)

// A phone reports through one of its links, and that link may be stolen and make reports up. Three rules keep the
// harm to the thief's own link:
//
//   - A path counts only if the link at its end lists the viewer as connected, so made-up viewers book nothing elsewhere.
//   - A viewer stays with the link that reports for it, until other links bear a rival out (see yields).
//   - A link reports for a bounded number of viewers.
const (
	// reportLife lets a phone whose link has died turn to another without losing its place in the plan.
	reportLife = 3 * time.Second
	// downAfter is how long a path must be reported down before it leaves the plan. Networks stop for up to a second
	// now and then, and a plan that followed would take rungs away that need seconds to come back.
	downAfter = 900 * time.Millisecond
	// holdFor is how long a link keeps a viewer after its last report. Phones and links keep separate beats, so now
	// and then a report misses its batch, and two come a whole second apart.
	holdFor = 2*plan.Slot + plan.Slot/4

	// A link may report for crowding times the viewers that its wire can serve, and for leastQuota in any case. Under
	// overload that leaves room for those who wait, and for those of its neighbours that have failed.
	crowding, leastQuota = 4, 4096
)

// Quota is the most viewers that a link may report for, given how many its wire can serve at the lowest rung.
func Quota(serves int) int { return max(crowding*serves, leastQuota) }

type entry struct {
	report plan.Report
	via    plan.LinkID // the link that passed it on
	sent   time.Duration
	downAt time.Duration // when the paths that are still taken to be up were first reported down; 0 if there are none
}

// replace takes in a newer report, but for the news that a path has only just gone down.
func (e *entry) replace(r plan.Report, via *Link) {
	since, kept := cmp.Or(e.downAt, via.Sent), false
	for i, p := range r.Paths {
		wasUp := func(old plan.Path) bool { return old.Link == p.Link && old.State == plan.Up }
		if p.State == plan.Down && via.Sent-since < downAfter && slices.ContainsFunc(e.report.Paths, wasUp) {
			r.Paths[i].State, kept = plan.Up, true
		}
	}
	if *e = (entry{report: r, via: via.Link, sent: via.Sent}); kept {
		e.downAt = since
	}
}

func (in *Intake) takeReport(r plan.Report, via *Link) {
	switch e := in.viewers[r.Viewer]; {
	case e != nil && via.Sent <= e.sent-plan.Slot/2: // older, though two links' batches of one slot come in no telling order
	case e != nil && e.via == via.Link:
		e.replace(r, via)
	case via.reporting >= Quota(via.Serves):
	case e == nil:
		e = &entry{report: r, via: via.Link, sent: via.Sent}
		in.viewers[r.Viewer], in.newcomers = e, append(in.newcomers, e)
		via.reporting++
	case in.yields(e, r, via):
		in.link(e.via).reporting--
		via.reporting++
		e.replace(r, via)
	}
}

// yields tells whether a report through another link replaces the one in hand. It does when the first link has given
// the viewer up, when the phone has turned to another of the paths that it named, or when third links bear it out.
func (in *Intake) yields(e *entry, r plan.Report, rival *Link) bool {
	holder := in.link(e.via)
	witnesses := func(r plan.Report) (n int) {
		for i, p := range r.Paths {
			if l := in.link(p.Link); l != nil && l != holder && l != rival && !names(r.Paths[:i], p.Link) && l.lists(r.Viewer) {
				n++
			}
		}
		return n
	}
	return e.report.Phase == plan.Idle || holder.Draining ||
		(holder.Gone || rival.Sent-e.sent > holdFor) && names(e.report.Paths, rival.Link) ||
		witnesses(r) > witnesses(e.report)
}

func names(paths []plan.Path, link plan.LinkID) bool {
	return slices.ContainsFunc(paths, func(p plan.Path) bool { return p.Link == link })
}

func (l *Link) lists(viewer plan.ViewerID) bool {
	_, found := slices.BinarySearch(l.Connected, viewer)
	return found
}

// Taken counts all reports ever taken in.
func (in *Intake) Taken() int { return in.taken }

// Viewers counts those that have reported lately.
func (in *Intake) Viewers() int { return len(in.viewers) }

// Reports is the newest report of every viewer that is watching, sorted by viewer. A path is down there unless its
// link passed the report on, or lists the viewer.
func (in *Intake) Reports(now time.Duration) []plan.Report {
	in.Sweep(now)
	connected := in.connected()
	reports := make([]plan.Report, 0, len(in.sorted))
	for _, e := range in.sorted {
		r, shared := e.report, true
		if r.Phase == plan.Idle {
			continue
		}
		for i, p := range r.Paths {
			if p.State != plan.Down && p.Link != e.via && !connected.reach(p.Link, r.Viewer) {
				if shared {
					r.Paths, shared = slices.Clone(r.Paths), false
				}
				r.Paths[i].State = plan.Down
			}
		}
		reports = append(reports, r)
	}
	return reports
}

// cursors holds, by LinkID, the rest of each link's list of viewers. The lists are sorted as the reports are, so one
// pass over both does without a search for each path.
type cursors [][]plan.ViewerID

func (in *Intake) connected() (c cursors) {
	for _, l := range slices.Backward(in.links) {
		if c == nil {
			c = make(cursors, int(l.Link)+1)
		}
		c[l.Link] = l.Connected
	}
	return c
}

// reach moves a link's cursor up to the viewer, and tells whether it is there.
func (c cursors) reach(link plan.LinkID, viewer plan.ViewerID) bool {
	if int(link) >= len(c) {
		return false
	}
	rest := c[link]
	for len(rest) > 0 && rest[0] < viewer {
		rest = rest[1:]
	}
	c[link] = rest
	return len(rest) > 0 && rest[0] == viewer
}

// Sweep forgets the viewers that have stopped reporting. A controller that never asks for Reports must call it.
func (in *Intake) Sweep(now time.Duration) {
	in.sortNewcomers()
	in.sorted = slices.DeleteFunc(in.sorted, func(e *entry) bool {
		expired := now-e.sent > reportLife
		if expired {
			delete(in.viewers, e.report.Viewer)
			in.link(e.via).reporting--
		}
		return expired
	})
}

// sortNewcomers merges from the back, in place, so that a slot with few newcomers sorts few.
func (in *Intake) sortNewcomers() {
	slices.SortFunc(in.newcomers, func(a, b *entry) int { return cmp.Compare(a.report.Viewer, b.report.Viewer) })
	old := len(in.sorted) - 1
	in.sorted = append(in.sorted, in.newcomers...)
	for to, fresh := len(in.sorted)-1, len(in.newcomers)-1; fresh >= 0; to-- {
		if old >= 0 && in.sorted[old].report.Viewer > in.newcomers[fresh].report.Viewer {
			in.sorted[to], old = in.sorted[old], old-1
		} else {
			in.sorted[to], fresh = in.newcomers[fresh], fresh-1
		}
	}
	in.newcomers = nil
}
