// Package moment solves one moment of a scenario from cold, with no nodes and no damping.
package moment

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Moment is a scenario's state at one time, and the plan for it.
type Moment struct {
	scenario *scenario.Scenario
	atS      float64
	reports  []plan.Report
	links    []plan.Status // by LinkID
	plan     plan.Plan
	took     time.Duration // from reports to grants
}

// Solve makes the plan for those who are watching at atS, on the true state of every link and path.
func Solve(s *scenario.Scenario, atS float64) (*Moment, error) {
	if !(0 <= atS && atS < s.DurationS) {
		return nil, fmt.Errorf("--at is %g, but the scenario runs from 0 to just under %g s", atS, s.DurationS)
	}
	m := &Moment{scenario: s, atS: atS}
	for l := range s.Links {
		link := plan.LinkID(l)
		status := plan.Status{Link: link, BookableKbps: s.RateAt(link, atS).Payload()}
		if given := s.Links[l]; given.IsRadio() {
			status.Radio = plan.Radio{Declared: plan.AirFrom(given.Air), Bookable: plan.AirFrom(max(0, s.AirAt(link, atS)-given.BusyPercent/100))}
		}
		m.links = append(m.links, status)
	}
	for _, viewer := range watching(s, atS) {
		m.reports = append(m.reports, report(s, viewer, atS))
	}
	m.solve()
	return m, nil
}

// watching lists the viewers in order, taking it that replays play without a wait.
func watching(s *scenario.Scenario, atS float64) (viewers []int) {
	for _, w := range s.Viewings() {
		endS := w.EndS
		if w.Feed.Kind == scenario.Replay {
			endS = min(endS, w.TapS+plan.SegmentTime.Seconds()*float64(w.Feed.Segments)/w.Speed)
		}
		if w.TapS <= atS && atS < endS {
			viewers = append(viewers, w.Viewer)
		}
	}
	return viewers
}

func report(s *scenario.Scenario, viewer int, atS float64) plan.Report {
	r := plan.Report{Viewer: plan.ViewerID(viewer), Phase: plan.Starting, MaxRung: s.MaxRung(viewer)}
	for name, signal := range s.PathsAt(viewer, atS) {
		link, _ := s.LinkID(name)
		path := plan.Path{Link: link, SignalKbps: signal, SoloKbps: signal.Payload()}
		if signal == 0 {
			path.State = plan.Down // in a report, zero would mean unknown
		}
		r.Paths = append(r.Paths, path)
	}
	slices.SortFunc(r.Paths, func(a, b plan.Path) int {
		return cmp.Or(cmp.Compare(b.SignalKbps, a.SignalKbps), cmp.Compare(a.Link, b.Link))
	})
	return r
}

// WriteJSON writes the plan for a program to read. A viewer that must wait has an empty split.
func (m *Moment) WriteJSON(w io.Writer) error {
	grants := make([]record.Grant, len(m.plan.Grants))
	for i, g := range m.plan.Grants {
		grants[i] = record.Grant{Viewer: g.Viewer, Rung: g.Rung, SplitKbps: map[string]plan.Kbps{}}
		for _, share := range g.Split {
			grants[i].SplitKbps[m.scenario.Links[share.Link].ID] = share.Kbps
		}
	}
	return json.NewEncoder(w).Encode(struct {
		SolveMs float64        `json:"solve_ms"`
		Grants  []record.Grant `json:"grants"`
	}{m.solveMs(), grants})
}

func (m *Moment) solveMs() float64 { return float64(m.took.Microseconds()) / 1000 }
