// Package planner says what a venue file would give a crowd, before there is one. It seats made-up phones, and has the solver plan one
// slot for them, as a leader would. So it has no rule of its own about what is fair, or what a bitrate costs on a radio.
package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// CoresPerGbit is what an edge takes for each Gbit/s that it sends, in the drill of match night (docs/performance.md).
	CoresPerGbit = 0.5
	// headroom keeps an edge half busy, which leaves room for a goal and its handshakes.
	headroom = 2
	// playedPercent is how much of what a plan can grant phones play. The rest goes on messages, on climbing after a tap, and on keeping
	// buffers full. It is about the quality that simulations and drills reach (journal/planner.md).
	playedPercent = 90
	// spread is the standard deviation of the logarithm of the phones' solo rates. It is an assumption, and the simulator's too.
	spread = 0.5
)

// Crowd is what the venue file cannot say.
type Crowd struct {
	// TakeUp is the share of the seats in which somebody watches at once.
	TakeUp float64
	// SoloKbps is what the median phone would get with a radio to itself, headers included.
	SoloKbps plan.Kbps
	// Other is the share of all time that other traffic takes on each radio.
	Other float64
}

// Stand is what one stand's fans get.
type Stand struct {
	Name            string
	Links, Watching int
	// Waiting have no video. TypicalKbps is the geometric mean of the others' bitrates, and a twentieth of all get no more than LowKbps.
	Waiting              int
	TypicalKbps, LowKbps plan.Kbps
	// Tight says that the lowest rung for all takes over two thirds of what one of its radios has free, so that other traffic's bursts can stall fans.
	Tight bool
}

// Forecast is the answer for one Crowd.
type Forecast struct {
	Crowd
	Stands []Stand
	// SharedKbps is what the venue's Edges send together, and OwnKbps the most that a link with an address of its own does.
	SharedKbps, OwnKbps plan.Kbps
}

// Make takes a venue that has stands.
func Make(v *venue.Venue, crowd Crowd) Forecast {
	statuses, lowest := map[plan.LinkID]plan.Status{}, map[plan.LinkID]plan.Air{}
	var all []plan.Status
	for _, l := range v.Links {
		statuses[l.ID] = statusOf(l, v.BookPercent*playedPercent/100, crowd.Other)
		all = append(all, statuses[l.ID])
	}
	f := Forecast{Crowd: crowd}
	var reports []plan.Report
	for _, s := range v.Stands {
		links, watching := v.LinksOf(s), int(math.Round(crowd.TakeUp*float64(s.Seats)))
		for i := range watching {
			link := links[i*len(links)/watching]
			path := plan.Path{Link: link.ID, MeasuredKbps: plan.Unlimited}
			if link.IsRadio() {
				path.SoloKbps = max(1, soloOf(len(reports), crowd.SoloKbps).Payload())
				lowest[link.ID] += plan.AirOf(v.Ladder[0], path.SoloKbps)
			}
			reports = append(reports, plan.Report{Viewer: plan.ViewerID(len(reports)), Phase: plan.Playing, MaxRung: v.Ladder.Top(), Paths: []plan.Path{path}})
		}
		f.Stands = append(f.Stands, Stand{Name: s.Name, Links: len(links), Watching: watching})
	}
	made := solver.New(v.Ladder).Next(plan.ID{Epoch: 1}, reports, all, plan.Plan{})
	grants := made.Grants
	for i := range f.Stands {
		s := &f.Stands[i]
		s.count(v.Ladder, grants[:s.Watching])
		grants = grants[s.Watching:]
		s.Tight = slices.ContainsFunc(v.LinksOf(v.Stands[i]), func(l venue.Link) bool { return 3*lowest[l.ID] > 2*statuses[l.ID].Radio.Usual })
	}
	loads := solver.Loads(made)
	for _, l := range v.Links {
		if l.Shared() {
			f.SharedKbps += loads[l.ID]
		} else {
			f.OwnKbps = max(f.OwnKbps, loads[l.ID])
		}
	}
	return f
}

// statusOf is what a link would tell the leader, once it has found what other traffic leaves.
func statusOf(l venue.Link, bookPercent int, other float64) plan.Status {
	s := plan.Status{Link: l.ID, BookableKbps: l.Kbps.Payload().Scaled(plan.Kbps(bookPercent), 100)}
	if l.IsRadio() {
		free := plan.AirFrom(max(0, l.Air-other))
		s.Radio = plan.Radio{Declared: plan.AirFrom(l.Air), Usual: free, Bookable: free * plan.Air(bookPercent) / 100}
	}
	return s
}

// soloOf gives any run of phones the whole range of signals, since multiples of the golden ratio fill an interval evenly.
func soloOf(phone int, median plan.Kbps) plan.Kbps {
	_, quantile := math.Modf(0.5 + float64(phone)*math.Phi)
	return plan.Kbps(float64(median) * math.Exp(spread*math.Sqrt2*math.Erfinv(2*quantile-1)))
}

func (s *Stand) count(ladder plan.Ladder, grants []plan.Grant) {
	rates, logs := make([]plan.Kbps, len(grants)), 0.0
	for i, g := range grants {
		if g.Waiting {
			s.Waiting++
		} else {
			rates[i], logs = ladder[g.Rung], logs+math.Log(float64(ladder[g.Rung]))
		}
	}
	if slices.Sort(rates); s.Waiting < len(rates) {
		s.TypicalKbps, s.LowKbps = plan.Kbps(math.Round(math.Exp(logs/float64(len(rates)-s.Waiting)))), rates[len(rates)/20]
	}
}

// Cores is what an edge should have to send some rate.
func Cores(kbps plan.Kbps) int {
	return max(1, int(math.Ceil(headroom*CoresPerGbit*float64(kbps)/1e6)))
}

// loss is a room or an edge, with the edges that are left without it.
type loss struct {
	name  string
	nodes []string
	left  int
}

// losses has each room, or else each edge, with those that leave the fewest edges first.
func losses(v *venue.Venue) (all []loss) {
	for _, r := range v.Rooms {
		left := len(slices.DeleteFunc(slices.Clone(v.Edges), func(e venue.Edge) bool { return r.Has(e.Name) }))
		all = append(all, loss{"room " + r.Name, r.Nodes, left})
	}
	if len(all) == 0 {
		for _, e := range v.Edges {
			all = append(all, loss{e.Name, []string{e.Name}, len(v.Edges) - 1})
		}
	}
	slices.SortStableFunc(all, func(a, b loss) int { return cmp.Compare(a.left, b.left) })
	return all
}
