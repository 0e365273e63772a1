package intake

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A viewer to whom a radio's sender deals is in no plan, and its reports come in a census, between two slots. Its entry is like any other, so the
// newest report still stands whichever way it came. But nothing that is done for a plan passes over such entries: it reads their counts by link.

// Dealt counts the viewers that are watching, and whose standing reports came in one edge's census of one link.
type Dealt struct {
	Viewers, Waiting int
	// Sealed have their phones' own word for it, and Poor are those of them whose paths are.
	Sealed, Poor int
}

func (d *Dealt) add(e *entry, n int) {
	if !e.dealt || e.report.Phase == plan.Idle {
		return
	}
	if d.Viewers += n; e.grant.Waiting {
		d.Waiting += n
	}
	if sealed(e.report) {
		if d.Sealed += n; e.poor {
			d.Poor += n
		}
	}
}

// Dealt has the counts of the links' senders.
func (in *Intake) Dealt(yield func(plan.LinkID, Dealt) bool) {
	for l := range in.sent {
		if l.dealt.Viewers > 0 && !yield(l.Link, l.dealt) {
			return
		}
	}
}

// VetCensus is Vet for a census. It returns each radio's quota of reports and of tallies.
func (v Venue) VetCensus(edge plan.EdgeID, c *proto.Census) (reports []LinkReports, tallies []plan.Tally) {
	for _, l := range once(c.Links, func(l proto.LinkCensus) plan.LinkID { return l.Link }) {
		if !v.Topology.MayServe(edge, l.Link) {
			continue
		}
		quota := v.Quota(l.Link)
		if n := min(len(l.Reports), quota); n > 0 {
			reports = append(reports, LinkReports{Link: l.Link, Reports: l.Reports[:n], Clock: c.Clock, dealt: l.Dealt[:n], gap: l.Gap})
		}
		tallies = append(tallies, l.Tallies[:min(len(l.Tallies), quota)]...)
	}
	return reports, tallies
}

// TakeCensus takes in some of a census's links, after CheckSeals. It may change their paths.
func (in *Intake) TakeCensus(edge plan.EdgeID, all []LinkReports) {
	var s shard
	for _, link := range all {
		via := in.word(route{link.Link, edge})
		if via == nil || !via.OnWiFi() {
			continue
		}
		heard := in.heardAt(edge, link.Clock)
		in.silences.HearLink(heard, link.Link)
		s.arrivals = s.arrivals[:0]
		for i := range link.Reports {
			if len(link.Reports[i].Paths) == 1 { // or a stolen edge could take a viewer out of the plan for its other links
				s.arrivals = append(s.arrivals, arrival{report: &link.Reports[i], via: via, heard: heard, dealt: &link.dealt[i], gap: link.gap})
			}
		}
		s.prefetch(in.viewers)
		for _, a := range s.arrivals {
			if a.held == nil {
				a.held = in.viewers[a.report.Viewer] // it may be listed twice
			}
			if e := a.held; e == nil || e.dealt || e.via != via.route() || e.heard < heard+plan.BatchLead/2 { // a later batch may have passed it on
				in.takeReport(a)
			}
		}
	}
}

// A sender knows only its own links, so the leader tells it two things about a viewer.

type noticeKind uint8

const (
	// displaced viewers have a newer report by another link. So those who share a ticket share one grant, as they do on wires.
	displaced noticeKind = iota
	// roamed ones have come from another radio.
	roamed
)

type notice struct {
	kind   noticeKind
	to     route
	viewer plan.ViewerID
}

// noticeLife outlasts the gap between two reports in a census.
const noticeLife = (proto.MaxCensusGap + 3) * plan.Slot

func (in *Intake) notify(n notice) {
	if in.notices == nil {
		in.notices = map[notice]time.Duration{}
	}
	in.notices[n] = in.lastBatch + noticeLife
}

// noteRoute is for a report that is about to replace one that came by another route. One change of route is a roam, and two in a short time a contest.
func (in *Intake) noteRoute(e *entry) {
	if e.dealt && in.lastBatch < e.contestedUntil {
		in.notify(notice{displaced, e.via, e.viewer})
	}
	e.contestedUntil = in.lastBatch + noticeLife
}

// noteRadio follows a report in a census.
func (in *Intake) noteRadio(e *entry, via *Link) {
	if via.Unlocated {
		return
	}
	if e.located && e.radio != via.Link {
		in.notify(notice{roamed, via.route(), e.viewer})
	}
	e.radio, e.located = via.Link, true
}

// Notify adds the notices that stand to the estimates of a plan.
func (in *Intake) Notify(now time.Duration, estimates map[plan.LinkID]proto.Estimates) {
	in.pruneNotices(now)
	for n := range in.notices {
		e, told := in.viewers[n.viewer], estimates[n.to.link]
		switch {
		case e == nil || in.sender(n.to.link).Edge != n.to.edge:
			continue
		case n.kind == roamed:
			told.Roamers = insertSorted(told.Roamers, n.viewer)
			delete(in.notices, n)
		case e.via != n.to && e.report.Phase != plan.Idle:
			told.Displaced = insertSorted(told.Displaced, n.viewer)
		}
		estimates[n.to.link] = told
	}
}

func (in *Intake) pruneNotices(now time.Duration) {
	maps.DeleteFunc(in.notices, func(_ notice, until time.Duration) bool { return now > until })
}

func insertSorted(all []plan.ViewerID, viewer plan.ViewerID) []plan.ViewerID {
	i, _ := slices.BinarySearch(all, viewer)
	return slices.Insert(all, i, viewer)
}

// viewersPerCensus is how many reports a controller takes in each slot before edges are asked to leave some out. They cost it about a tenth of a core.
const viewersPerCensus = 50_000

// CensusGap is as in proto.Orders.
func (in *Intake) CensusGap() int { return min(len(in.viewers)/viewersPerCensus, proto.MaxCensusGap) }

// Roll copies the viewers that are dealt to, a run at a time, so that a plan need not wait for it.
type Roll struct {
	// Reports and Grants are sorted by viewer.
	Reports []plan.Report
	Grants  []plan.Grant
	rest    []*entry
}

// Roll begins one. It has every viewer that is watching and is not in the Reports of the same moment.
func (in *Intake) Roll(now time.Duration) *Roll {
	in.noteReturns(now)
	in.dealt.sortNewcomers()
	return &Roll{rest: slices.Clone(in.dealt.sorted)}
}

// Copy copies one more run, and tells whether any is left. It reads the Intake.
func (r *Roll) Copy(now time.Duration) bool {
	run := r.rest[:min(len(r.rest), shardSize)]
	r.Reports, r.Grants = slices.Grow(r.Reports, len(r.rest)), slices.Grow(r.Grants, len(r.rest))
	paths := make([]plan.Path, 0, len(run))
	for _, e := range run {
		if report := e.report; report.Phase != plan.Idle && !e.expired(now) {
			if g, granted := e.grant.Grant(e.viewer, e.via.link); granted && e.dealt {
				r.Grants = append(r.Grants, g)
			}
			report.Paths = keepIn(paths, report.Paths)
			r.Reports, paths = append(r.Reports, report), paths[:min(len(paths)+len(report.Paths), cap(paths))]
		}
	}
	r.rest = r.rest[len(run):]
	return len(r.rest) > 0
}

// Join returns the roll together with the reports and grants of a plan's own viewers.
func (r *Roll) Join(reports []plan.Report, grants []plan.Grant) ([]plan.Report, []plan.Grant) {
	return overlay(reports, r.Reports, func(r *plan.Report) plan.ViewerID { return r.Viewer }), overlay(grants, r.Grants, func(g *plan.Grant) plan.ViewerID { return g.Viewer })
}

// overlay merges two lists that are sorted by viewer, and may return either.
func overlay[T any](older, newer []T, viewer func(*T) plan.ViewerID) []T {
	if len(older) == 0 {
		return newer
	} else if len(newer) == 0 {
		return older
	}
	all := make([]T, 0, len(older)+len(newer))
	for i := range newer {
		for id := viewer(&newer[i]); len(older) > 0 && viewer(&older[0]) <= id; older = older[1:] {
			if viewer(&older[0]) < id {
				all = append(all, older[0])
			}
		}
		all = append(all, newer[i])
	}
	return append(all, older...)
}
