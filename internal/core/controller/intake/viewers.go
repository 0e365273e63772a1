package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A phone reports through one of its links, and that link may be stolen and make reports up. A report is believed as
// far as it concerns the link that passed it on, for a bounded number of viewers. To book capacity on another link, or
// to take a viewer from one, the link must hold the viewer's ticket (tickets.go).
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
		if p.State == plan.Down && via.Sent-since < downAfter && e.isUp(p.Link) {
			r.Paths[i].State, kept = plan.Up, true
		}
	}
	if *e = (entry{report: r, via: via.Link, sent: via.Sent}); kept {
		e.downAt = since
	}
}

func (e *entry) isUp(link plan.LinkID) bool {
	return slices.ContainsFunc(e.report.Paths, func(p plan.Path) bool { return p.Link == link && p.State == plan.Up })
}

func (in *Intake) takeReport(r plan.Report, via *Link) {
	e := in.viewers[r.Viewer]
	switch {
	case e != nil && via.Sent <= e.sent-plan.Slot/2: // older, though two links' batches of one slot come in no telling order
		return
	case e != nil && e.via == via.Link:
	case via.reporting >= Quota(via.Serves):
		return
	case e == nil:
		e = &entry{}
		in.viewers[r.Viewer], in.newcomers = e, append(in.newcomers, e)
		via.reporting++
	case in.yields(e, via):
		in.link(e.via).reporting--
		via.reporting++
	default:
		return
	}
	// A path that is up already has been proved, so a report like the last one costs no look at tickets.
	for i, p := range r.Paths {
		if p.State != plan.Down && p.Link != via.Link && !e.isUp(p.Link) && !in.mayBook(via.Link, r.Viewer, p.Link) {
			r.Paths[i].State = plan.Down
		}
	}
	e.replace(r, via)
}

// mayBook tells whether the viewer is connected to the link other, and via holds its ticket.
func (in *Intake) mayBook(via plan.LinkID, viewer plan.ViewerID, other plan.LinkID) bool {
	_, connected := in.tickets[other][viewer]
	return connected && in.judge(via, viewer, other) == genuine
}

// yields tells whether a viewer passes to a rival link. The rival needs the ticket. If both links have it, the first
// keeps the viewer while it reports for it, since the rival may be a stolen link that the phone has a spare path to.
func (in *Intake) yields(e *entry, rival *Link) bool {
	holder, viewer := in.link(e.via), e.report.Viewer
	givenUp := e.report.Phase == plan.Idle || holder.Draining || holder.Gone || rival.Sent-e.sent > holdFor
	return in.judge(rival.Link, viewer, e.via) == genuine && (givenUp || in.judge(e.via, viewer, rival.Link) == forged)
}

// Taken counts all reports ever taken in.
func (in *Intake) Taken() int { return in.taken }

// Viewers counts those that have reported lately.
func (in *Intake) Viewers() int { return len(in.viewers) }

// Reports is the newest report of every viewer that is watching, sorted by viewer.
func (in *Intake) Reports(now time.Duration) []plan.Report {
	in.Sweep(now)
	reports := make([]plan.Report, 0, len(in.sorted))
	for _, e := range in.sorted {
		if e.report.Phase != plan.Idle {
			reports = append(reports, e.report)
		}
	}
	return reports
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
