package audience

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Report is the figures of one event, as docs/report.md describes them. Nothing in it is about any one fan.
type Report struct {
	Venue string      `json:"venue"`
	Event media.Event `json:"event"`
	// Earlier counts the events before this one whose reports are kept.
	Earlier int `json:"earlier"`
	// EarlierEvents has those, the newest first. Only a brief report lists them.
	EarlierEvents []media.Event `json:"earlier_events,omitempty"`
	// Doubts says why figures may be missing.
	Doubts []string `json:"doubts,omitempty"`

	All      Row       `json:"all"`
	PeakAt   time.Time `json:"peak_at,omitzero"`
	Bitrates []Bitrate `json:"bitrates"`
	// Feeds has the most watched first, Links the longest waits, and Periods the earliest.
	Feeds   []Row `json:"feeds"`
	Links   []Row `json:"links"`
	PeriodS int   `json:"period_s"`
	Periods []Row `json:"periods"`
}

// Bitrate is how long one rung was on screens.
type Bitrate struct {
	Kbps    plan.Kbps `json:"kbps"`
	Minutes float64   `json:"minutes"`
}

// Row is about the whole event, or one feed, link or period.
type Row struct {
	Label
	From time.Time `json:"from,omitzero"`

	Fans int64 `json:"fans,omitempty"`
	Peak int64 `json:"peak"`
	// Watching is a feed's or a link's fans now.
	Watching int64     `json:"watching,omitempty"`
	Views    int64     `json:"views"`
	Viewings int64     `json:"viewings"`
	Minutes  float64   `json:"minutes"`
	MeanKbps plan.Kbps `json:"mean_kbps"`

	StartS   float64 `json:"start_s"`
	StalledS float64 `json:"stalled_s"`
	WaitP50S float64 `json:"wait_p50_s"`
	WaitP95S float64 `json:"wait_p95_s"`
	WaitP99S float64 `json:"wait_p99_s"`
	WaitMaxS float64 `json:"wait_max_s"`
}

// Summary is the Report without its links and periods, which are most of its cost.
func (c *Count) Summary() Report {
	r := Report{
		Event: c.Event, All: c.All.row(), PeakAt: c.PeakAt, PeriodS: int(c.Period / time.Second),
		Bitrates: []Bitrate{}, Feeds: []Row{}, Links: []Row{}, Periods: []Row{},
	}
	if r.All.Watching = 0; c.Full {
		r.Doubts = []string{fmt.Sprintf("an event counts %d tickets at most, and more have come: start a new event", MaxFans)}
	}
	if c.Late {
		r.Doubts = append(r.Doubts, "its peaks may be too low, since some viewings were heard of long afterwards")
	}
	if c.Overran {
		r.Doubts = append(r.Doubts, "it has some of the next event, of which the controller that counted it heard late")
	}
	for _, kbps := range slices.Sorted(maps.Keys(c.MsByKbps)) {
		r.Bitrates = append(r.Bitrates, Bitrate{kbps, minutes(c.MsByKbps[kbps])})
	}
	for _, s := range c.Feeds {
		row := s.row()
		row.Name = cmp.Or(row.Name, "(other)") // which no feed can be called
		r.Feeds = append(r.Feeds, row)
	}
	slices.SortFunc(r.Feeds, func(a, b Row) int { return cmp.Or(cmp.Compare(b.Minutes, a.Minutes), cmp.Compare(a.Name, b.Name)) })
	return r
}

// Report has all that has been counted.
func (c *Count) Report() Report {
	r := c.Summary()
	for _, s := range c.Links {
		r.Links = append(r.Links, s.row())
	}
	slices.SortFunc(r.Links, func(a, b Row) int { return cmp.Or(cmp.Compare(b.WaitP99S, a.WaitP99S), cmp.Compare(a.Name, b.Name)) })
	for _, began := range slices.Sorted(maps.Keys(c.Periods)) {
		row := c.Periods[began].row()
		row.From = time.Unix(began, 0)
		r.Periods = append(r.Periods, row)
	}
	return r
}

func (s *sums) row() Row {
	waits := s.Waits.seconds(0.5, 0.95, 0.99, 1)
	return Row{
		Label: s.Label, Fans: s.Fans, Peak: s.Peak, Watching: s.watching, Views: s.Views, Viewings: s.Viewings,
		Minutes: minutes(s.PlayedMs), MeanKbps: plan.Kbps((s.Bits + s.PlayedMs/2) / max(s.PlayedMs, 1)),
		StartS: float64(s.StartMs) / 1000, StalledS: float64(s.WaitedMs-s.StartMs) / 1000,
		WaitP50S: waits[0], WaitP95S: waits[1], WaitP99S: waits[2], WaitMaxS: waits[3],
	}

}

func minutes(ms int64) float64 { return math.Round(float64(ms)/60) / 1000 }
