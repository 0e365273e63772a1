package solver

import (
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Station is what a radio's sender keeps of a viewer who has no other link. It goes with the phone when that roams.
type Station struct {
	// Report is the newest. Its one Path is kept apart, with what the sender has measured.
	Report plan.Report
	Path   plan.Path

	memory memory
	held   rung
}

// NewStation takes the rung that the viewer held from its first report, since another dealer may have given it that.
func NewStation(first plan.Report) Station { return Station{Report: first, held: brought(&first)} }

// brought is the rung that a viewer holds by its own word.
func brought(r *plan.Report) rung {
	if r.Phase == plan.Playing && r.Held > 0 {
		return rung(min(r.Held, plan.MaxRungs-1))
	}
	return none
}

// Hold takes in a grant that the Dealer did not make.
func (s *Station) Hold(g plan.Grant) {
	if s.held = rung(g.Rung); g.Waiting {
		s.held = none
	}
}

// Roamed says that the viewer has just come from a radio at another edge.
func (s *Station) Roamed() { s.memory.roamerFor = roamSlots }

// Dealer is a sender's part in the planning of one radio (level.go). It is not safe for concurrent use.
type Dealer struct {
	ladder  plan.Ladder
	rate    rates
	granted plan.Air
	touched int // see prefetch
}

// NewDealer is given the Solver's ladder.
func NewDealer(ladder plan.Ladder) *Dealer { return &Dealer{ladder: ladder, rate: ratesOf(ladder)} }

// prefetch has the processor load all stations at once. They lie apart, and to wait for each in turn took half of a Deal's time.
func (d *Dealer) prefetch(stations []*Station) {
	touched := 0
	for _, s := range stations {
		touched += int(s.Report.Viewer) + s.Report.BufferMs + int(s.Path.Link) + int(s.memory.viewer) + int(s.held)
	}
	d.touched = touched
}

// Demand sums up the stations of a link that has some status.
func (d *Dealer) Demand(link *plan.Status, stations []*Station) *plan.Demand {
	d.prefetch(stations)
	sum := demand{Granted: d.granted}
	room := max(link.Radio.Usual, link.Radio.Bookable)
	for _, s := range stations {
		memory := s.memory // only a plan moves it on
		v := newStation(d.ladder, &d.rate, &s.Report, &s.Path, &memory, s.held, false)
		sum.add(&v, room)
	}
	return (*plan.Demand)(&sum)
}

// Deal returns a grant for each station, by a plan's level. Together they fit its budget, whatever has changed since the Demand.
func (d *Dealer) Deal(level plan.Level, unlocated bool, stations []*Station) []plan.Grant {
	d.prefetch(stations)
	read, all := make([]station, len(stations)), make([]*station, len(stations))
	for i, s := range stations {
		read[i], all[i] = newStation(d.ladder, &d.rate, &s.Report, &s.Path, &s.memory, s.held, level.LowestOnly), &read[i]
		read[i].roamed = s.memory.roamed(level.Link, unlocated)
	}
	d.granted = deal(level, unlocated, all).air
	grants, shares := make([]plan.Grant, len(stations)), make([]plan.Share, len(stations))
	for i, s := range stations {
		grants[i], s.held = read[i].grant(s.Report.Viewer, level.Link, shares[i:i+1:i+1]), read[i].rung
	}
	return grants
}
