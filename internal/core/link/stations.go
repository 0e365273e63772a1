package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
)

// A radio's sender keeps the reports of the phones that have no other link, tells the controllers their demand, and deals them their grants by the
// plan's level (package solver). The invariants are:
//
//   - A viewer whose report has not been passed on in a batch is dealt to by every plan that has a level for the link.
//   - A viewer whom the plan names is dealt nothing, so the budget covers all the rest.
//   - No batch counts a viewer in the demand that the last plan named, unless it also takes that viewer back from the leader.
//
// While the link changes hands all reports are passed on. The leader then grants each viewer, and so the next sender's first plan lacks nobody.

// stations are those viewers.
type stations struct {
	dealer *solver.Dealer
	all    []*station // sorted by viewer
	// These are of the newest plan: its CensusGap, the grants that it named, and those that were dealt by it.
	gap          int
	named, dealt []plan.Grant
}

type station struct {
	solver.Station
	dealt           proto.Dealt
	heardAt, toldAt time.Duration
	// untold says that no census has had its report, and news that the next is not to leave it out.
	untold, news bool
	// passedOver says that the last plan granted it itself, or placed it on another link. It is then in no demand until it is reclaimed.
	passedOver bool
}

func (ss *stations) find(id plan.ViewerID) (int, bool) {
	return slices.BinarySearchFunc(ss.all, id, func(s *station, id plan.ViewerID) int { return cmp.Compare(s.Report.Viewer, id) })
}

// put replaces any of the same viewer.
func (ss *stations) put(s *station) {
	if i, known := ss.find(s.Report.Viewer); known {
		ss.all[i] = s
	} else {
		ss.all = slices.Insert(ss.all, i, s)
	}
}

// take removes one, and is nil if there was none.
func (ss *stations) take(id plan.ViewerID) (s *station) {
	if i, known := ss.find(id); known {
		s = ss.all[i]
		ss.all = slices.Delete(ss.all, i, i+1)
	}
	return s
}

// deals tells whether the link keeps reports.
func (l *Link) deals() bool {
	at := l.admission.Placement()
	return l.estimator.OnWiFi() && !l.Guest() && (at == nil || !at.Moving)
}

// keep takes a report for the viewer's station, unless that is one for the leader.
func (l *Link) keep(now time.Duration, r plan.Report) bool {
	ss := &l.control.stations
	if !l.deals() || len(r.Paths) != 1 || r.Paths[0].State != plan.Up {
		return false
	}
	i, known := ss.find(r.Viewer)
	if !known {
		ss.all = slices.Insert(ss.all, i, &station{Station: solver.NewStation(r), news: true})
	}
	s := ss.all[i]
	was := &s.Report
	if s.untold {
		r.WaitedMs += was.WaitedMs
	}
	s.news = s.news || r.WaitedMs+was.WaitedMs > 0 || r.Phase != was.Phase || r.Paths[0].Link != was.Paths[0].Link
	s.Report, s.heardAt, s.untold = r, now, true
	return true
}

// sumUp takes the link's own viewers out of a batch, and puts in their demand.
func (l *Link) sumUp(now time.Duration, b *proto.LinkBatch) {
	ss, all := &l.control.stations, len(b.Reports)
	b.Reports = slices.DeleteFunc(b.Reports, func(r plan.Report) (kept bool) {
		if kept = l.keep(now, r); !kept {
			ss.take(r.Viewer)
		}
		return kept
	})
	if !l.deals() {
		for _, s := range ss.all {
			if now < s.heardAt+plan.GrantLife { // a report may have missed this batch
				b.Reports = append(b.Reports, s.tell(now))
			}
		}
		ss.all = nil
		return
	}
	b.Summed, b.Census = all-len(b.Reports), &proto.LinkCensus{Link: l.ID, Gap: ss.gap, Tallies: b.Tallies}
	b.Tallies = nil
	for _, s := range ss.all {
		if g, named := (plan.Plan{Grants: ss.named}).Grant(s.Report.Viewer); named {
			if s.Hold(g); s.untold {
				b.Reclaimed, s.passedOver = append(b.Reclaimed, s.tell(now)), false
				s.news = true // the status has no grant for it
			}
		} else if s.untold && (s.news || s.passedOver || now > s.toldAt+time.Duration(ss.gap)*plan.Slot+plan.Slot/2 || ss.gap == 0) {
			b.Census.Reports, b.Census.Dealt = append(b.Census.Reports, s.tell(now)), append(b.Census.Dealt, s.dealt)
		}
	}
	ss.all = slices.DeleteFunc(ss.all, func(s *station) bool { return s.Report.Phase == plan.Idle || now > s.heardAt+plan.ReportLife })
	l.reviewRoster()
	l.control.reviewed = true
	b.Status.Demand = ss.dealer.Demand(&b.Status, l.ownStations())
}

// tell returns the report for the controllers, who must not count a wait twice.
func (s *station) tell(now time.Duration) plan.Report {
	r := s.Report
	if !s.untold {
		r.WaitedMs = 0
	}
	s.toldAt, s.untold, s.news = now, false, false
	return r
}

// ownStations readies those that are the link's to deal to.
func (l *Link) ownStations() []*solver.Station {
	own := make([]*solver.Station, 0, len(l.control.stations.all))
	for _, s := range l.control.stations.all {
		if !s.passedOver && s.Report.Phase != plan.Idle {
			rates := l.control.roster[s.Report.Viewer]
			s.Path = plan.Path{Link: l.ID, SignalKbps: s.Report.Paths[0].SignalKbps, MeasuredKbps: rates.Kbps, SoloKbps: rates.SoloKbps}
			own = append(own, &s.Station)
		}
	}
	return own
}

// deal returns a table's grants with those that follow from its level.
func (l *Link) deal(orders *proto.Orders, table proto.Table) []plan.Grant {
	ss, named := &l.control.stations, plan.Plan{Grants: table.Grants}
	ss.gap, ss.named, ss.dealt = orders.CensusGap, table.Grants, nil
	for _, s := range ss.all {
		g, granted := named.Grant(s.Report.Viewer)
		if s.passedOver = granted || slices.Contains(table.Estimates.Displaced, s.Report.Viewer); s.passedOver || table.Level == nil {
			g.Waiting = g.Waiting || !granted
			s.Hold(g)
		}
		if slices.Contains(table.Estimates.Roamers, s.Report.Viewer) {
			s.Roamed()
		}
	}
	if table.Level == nil {
		return table.Grants
	}
	level := *table.Level
	level.Link = l.ID
	ss.dealt = ss.dealer.Deal(level, l.settings.Unlocated, l.ownStations())
	rest := ss.dealt
	for _, s := range ss.all {
		if len(rest) > 0 && rest[0].Viewer == s.Report.Viewer {
			dealt := proto.Dealt{Rung: rest[0].Rung, Base: rest[0].Base, Waiting: rest[0].Waiting, Kbps: rest[0].On(l.ID)}
			s.news, s.dealt, rest = s.news || dealt.Waiting != s.dealt.Waiting, dealt, rest[1:]
		}
	}
	if len(table.Grants) == 0 {
		return ss.dealt
	}
	return slices.SortedFunc(slices.Values(slices.Concat(table.Grants, ss.dealt)), func(a, b plan.Grant) int { return cmp.Compare(a.Viewer, b.Viewer) })
}

// Dealt yields the grants that the link has just derived from a plan, each with when its viewer last reported.
func (l *Link) Dealt(yield func(plan.Grant, time.Duration) bool) {
	ss := &l.control.stations
	for _, g := range ss.dealt {
		if i, known := ss.find(g.Viewer); known && !yield(g, ss.all[i].heardAt) {
			return
		}
	}
}

// releaseStation takes that of a viewer who has roamed away, or is nil.
func (l *Link) releaseStation(v *viewer) *station {
	id := v.Seat.ID()
	if len(v.paths) > 0 {
		return nil
	}
	if r, waits := l.control.reports[id]; waits && l.keep(l.tickedAt, r) {
		delete(l.control.reports, id)
	}
	return l.control.stations.take(id)
}

// adoptStation follows that.
func (l *Link) adoptStation(p *Path) {
	if s := p.station; s != nil {
		p.station, s.news, s.passedOver = nil, true, false
		l.control.stations.put(s)
	}
}
