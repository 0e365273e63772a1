package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A phone reports through one of its links, and that link may be stolen and make reports up. A report is believed as
// far as it concerns the link that passed it on, for a bounded number of viewers. To book capacity on another link, or
// to speak of a viewer that another reports for, the link must hold the viewer's ticket (tickets.go).
//
// A stolen link may hold the ticket too, and only a seal then tells its report from the true one (seals.go). Where there
// is none, neither wins: the controller keeps each link's newest report, and plans with their merger (merge.go).
const (
	// reportLife lets a phone whose link has died turn to another without losing its place in the plan.
	reportLife = 3 * time.Second
	// downAfter is how long a path must be reported down before it leaves the plan. Networks stop for up to a second
	// now and then, and a plan that followed would take rungs away that need seconds to come back.
	downAfter = 900 * time.Millisecond
	// mergeFor is how long a report counts beside a newer one from another link. Phones and links keep separate beats,
	// so now and then a report misses its batch, and two come a whole second apart.
	mergeFor = 2*plan.Slot + plan.Slot/4

	// A link may report for crowding times the viewers that its wire can serve, and for leastQuota in any case. Under
	// overload that leaves room for those who wait, and for those of its neighbours that have failed.
	crowding, leastQuota = 4, 4096
)

// Quota is the most viewers that a link may report for, given how many its wire can serve at the lowest rung.
func Quota(serves int) int { return max(crowding*serves, leastQuota) }

// entry is what is known of one viewer.
type entry struct {
	viewer plan.ViewerID
	sent   time.Duration // that of the newest claim
	claims []claim       // at most one for each link, in the order in which the links began
	room   [1]claim      // where claims starts out, since most viewers have one
}

// claim is the newest report that one link has passed on for a viewer.
type claim struct {
	report plan.Report
	via    plan.LinkID
	sent   time.Duration
	downAt time.Duration // when the paths that are still taken to be up were first reported down; 0 if there are none
}

// replace takes in a newer report, but for the news that a path has only just gone down.
func (c *claim) replace(r plan.Report, via plan.LinkID, sent time.Duration) {
	since, kept := cmp.Or(c.downAt, sent), false
	for i, p := range r.Paths {
		if p.State == plan.Down && sent-since < downAfter && c.isUp(p.Link) {
			r.Paths[i].State, kept = plan.Up, true
		}
	}
	if *c = (claim{report: r, via: via, sent: sent}); kept {
		c.downAt = since
	}
}

func (c *claim) isUp(link plan.LinkID) bool {
	return slices.ContainsFunc(c.report.Paths, func(p plan.Path) bool { return p.Link == link && p.State == plan.Up })
}

func (in *Intake) takeReport(r plan.Report, via *Link) {
	if r.Seal.DateMs > 0 {
		in.takeSealed(r, via)
		return
	}
	c := in.claimFor(r.Viewer, via)
	if c == nil {
		return
	}
	// A path that is up already has been proved, so a report like the last one costs no look at tickets.
	r.Paths = slices.DeleteFunc(r.Paths, func(p plan.Path) bool { return !c.isUp(p.Link) && in.wantsSeal(via.Link, r.Viewer, p.Link) })
	for i, p := range r.Paths {
		if p.State != plan.Down && p.Link != via.Link && !c.isUp(p.Link) && !in.mayBook(via.Link, r.Viewer, p.Link) {
			r.Paths[i].State = plan.Down
		}
	}
	in.fillMeasured(r, c.report.Paths)
	c.replace(r, via.Link, via.Sent)
}

// entryFor is nil for a new viewer that is beyond the link's quota.
func (in *Intake) entryFor(viewer plan.ViewerID, via *Link) *entry {
	e := in.viewers[viewer]
	if e == nil && via.reporting < Quota(via.Serves) {
		e = &entry{viewer: viewer, sent: via.Sent}
		e.claims, in.viewers[viewer], in.newcomers = e.room[:0], e, append(in.newcomers, e)
	}
	return e
}

// claimFor is where a link's report for a viewer goes, or nil if it does not count. Where other links report for the
// viewer, this one needs the ticket, and then puts out those that lack it.
func (in *Intake) claimFor(viewer plan.ViewerID, via *Link) *claim {
	e := in.entryFor(viewer, via)
	if e == nil || in.overruled(e, via.Link) {
		return nil
	}
	own := func(c claim) bool { return c.via == via.Link }
	if len(e.claims) != 1 || e.claims[0].via != via.Link {
		fresh := !slices.ContainsFunc(e.claims, own)
		unproved := func(c claim) bool { return !own(c) && in.judge(via.Link, viewer, c.via) != genuine }
		if via.late && via.Sent < e.sent || fresh && via.reporting >= Quota(via.Serves) || slices.ContainsFunc(e.claims, unproved) {
			return nil
		}
		in.dropClaims(e, func(c claim) bool { return !own(c) && in.judge(c.via, viewer, via.Link) == forged })
		if fresh {
			e.claims = append(e.claims, claim{via: via.Link})
			via.reporting++
		}
	}
	var mine *claim
	e.sent = via.Sent
	for i := range e.claims {
		if c := &e.claims[i]; c.via == via.Link {
			mine = c
		} else {
			e.sent = max(e.sent, c.sent)
		}
	}
	return mine
}

func (in *Intake) dropClaims(e *entry, drop func(claim) bool) {
	e.claims = slices.DeleteFunc(e.claims, func(c claim) bool {
		dropped := drop(c)
		if dropped {
			in.link(c.via).reporting--
		}
		return dropped
	})
}

// mayBook tells whether the viewer is connected to the link other, and via holds its ticket.
func (in *Intake) mayBook(via plan.LinkID, viewer plan.ViewerID, other plan.LinkID) bool {
	_, connected := in.tickets[other][viewer]
	return connected && in.judge(via, viewer, other) == genuine
}

// Taken counts all reports ever taken in.
func (in *Intake) Taken() int { return in.taken }

// Viewers counts those that have reported lately.
func (in *Intake) Viewers() int { return len(in.viewers) }

// Reports has one report for every viewer that is watching, sorted by viewer.
func (in *Intake) Reports(now time.Duration) []plan.Report {
	in.Sweep(now)
	reports := make([]plan.Report, 0, len(in.sorted))
	for _, e := range in.sorted {
		r := e.claims[0].report
		for i := 1; i < len(e.claims); i++ {
			r = merge(r, e.claims[i].report)
		}
		if r.Phase != plan.Idle {
			reports = append(reports, r)
		}
	}
	return reports
}

// Sweep forgets the viewers that have stopped reporting, and the reports that a phone has left behind on turning to
// another link. A controller that never asks for Reports must call it.
func (in *Intake) Sweep(now time.Duration) {
	in.sortNewcomers()
	in.sorted = slices.DeleteFunc(in.sorted, func(e *entry) bool {
		expired := now-e.sent > reportLife
		if expired || len(e.claims) > 1 {
			in.dropClaims(e, func(c claim) bool { return expired || c.sent < e.sent && in.leftBehind(now, c) })
		}
		if expired {
			delete(in.viewers, e.viewer)
		}
		return expired
	})
}

// leftBehind tells whether a report is too old to count beside a newer one. Phones turn from a link that drains or has
// gone, so its silence is not taken for a missed batch.
func (in *Intake) leftBehind(now time.Duration, c claim) bool {
	via := in.link(c.via)
	return now-c.sent > mergeFor || now-c.sent >= plan.Slot && (via.Draining || via.Gone)
}

// sortNewcomers merges from the back, in place, so that a slot with few newcomers sorts few.
func (in *Intake) sortNewcomers() {
	slices.SortFunc(in.newcomers, func(a, b *entry) int { return cmp.Compare(a.viewer, b.viewer) })
	old := len(in.sorted) - 1
	in.sorted = append(in.sorted, in.newcomers...)
	for to, fresh := len(in.sorted)-1, len(in.newcomers)-1; fresh >= 0; to-- {
		if old >= 0 && in.sorted[old].viewer > in.newcomers[fresh].viewer {
			in.sorted[to], old = in.sorted[old], old-1
		} else {
			in.sorted[to], fresh = in.newcomers[fresh], fresh-1
		}
	}
	in.newcomers = nil
}
