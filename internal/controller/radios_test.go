package controller_test

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
)

// A stadium on radios sums up and deals with the real solver.Dealer. But each edge would do that on a server of its own, and here all share a few
// cores. So it is done in the middle of the slot, with the phones' work, and BenchmarkRadios in core/link times it for one edge.

const radioAir, radioKbps = 0.88, 1_000_000

// radio is what a stand's sender keeps.
type radio struct {
	dealer   *solver.Dealer
	stations []solver.Station // by fan
	dealt    []proto.Dealt    // likewise
	watching []*solver.Station
	slots    int
	// The next batch has these.
	demand *plan.Demand
	census *proto.LinkCensus
}

func radioStatus(id plan.LinkID) plan.Status {
	air := plan.AirFrom(radioAir)
	return plan.Status{Link: id, BookableKbps: radioKbps, DeclaredKbps: radioKbps, Radio: plan.Radio{Declared: air, Free: air, Usual: air, Bookable: air - plan.Air(rand.IntN(50_000))}}
}

func randomSolo(normal func() float64) plan.Kbps {
	return plan.Kbps(min(max(120_000*math.Exp(0.6*normal()), 15_000), 400_000))
}

// sumUp is prepare for a radio. In each slot 1% of the fans think again about watching, and 10% of the paths are measured anew.
func (l *stand) sumUp(id plan.LinkID, watchingPercent int64, gap int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, date := l.radio, time.Now().UnixMilli()
	r.slots, r.watching, r.census, l.roster = r.slots+1, r.watching[:0], &proto.LinkCensus{Link: id, Gap: gap}, maps.Clone(l.roster)
	for i, f := range l.fans {
		s, was, luck := &r.stations[i], f.Phase, rand.IntN(100)
		if luck == 0 {
			f.keenness = rand.Int64N(100)
		}
		news := f.WaitedMs > 0
		switch f.WaitedMs = 0; {
		case f.keenness >= watchingPercent:
			f.Phase, r.dealt[i] = plan.Idle, proto.Dealt{}
			delete(l.roster, f.Viewer)
		case was == plan.Idle:
			f.Phase, f.BufferMs, f.Held, f.WaitedMs = plan.Starting, 0, 0, 100
			*s, luck = solver.NewStation(f.Report), 0
		default:
			f.Phase, f.BufferMs = plan.Playing, 1500+luck*10
		}
		if f.Phase != plan.Idle {
			if luck < 10 {
				s.Path = plan.Path{Link: id, SignalKbps: f.Paths[0].SignalKbps, SoloKbps: f.Paths[0].SignalKbps * plan.Kbps(90+rand.IntN(20)) / 100}
				l.roster[f.Viewer] = plan.Rates{SoloKbps: s.Path.SoloKbps}
			}
			s.Report, r.watching = f.Report, append(r.watching, s)
			l.tally(i, id)
		}
		if f.Phase != was || f.Phase != plan.Idle && (news || (i+r.slots)%(gap+1) == 0) {
			f.Seal = proto.SealOf(f.Report, f.secret, date)
			r.census.Reports, r.census.Dealt = append(r.census.Reports, f.Report), append(r.census.Dealt, r.dealt[i])
		}
	}
	status := radioStatus(id)
	r.demand = r.dealer.Demand(&status, r.watching)
}

// tally adds a fan's to the census, if that is due.
func (l *stand) tally(fan int, id plan.LinkID) {
	r, f := l.radio, l.fans[fan]
	if f.playedMs[f.Held] += int(plan.Slot.Milliseconds()); *tallies && (fan+r.slots)%int(proto.TallyEvery/plan.Slot) == 0 {
		viewing := plan.Viewing{Feed: 1, WaitedMs: 100, StartMs: 100, PlayedMs: slices.Clone(f.playedMs[:])}
		r.census.Tallies = append(r.census.Tallies, plan.Tally{Viewer: f.Viewer, Links: []plan.LinkID{id}, Viewings: []plan.Viewing{viewing}})
	}
}

// deal returns the table with the grants that follow from its level.
func (l *stand) deal(table proto.Table) proto.Table {
	l.mu.Lock()
	defer l.mu.Unlock()
	if table.Level == nil || l.radio.demand == nil {
		return table
	}
	table.Grants = l.radio.dealer.Deal(*table.Level, false, l.radio.watching)
	rest := table.Grants
	for i, f := range l.fans {
		if len(rest) > 0 && rest[0].Viewer == f.Viewer {
			l.radio.dealt[i], rest = proto.Dealt{Rung: rest[0].Rung, Base: rest[0].Base, Waiting: rest[0].Waiting, Kbps: rest[0].On(table.Link)}, rest[1:]
		}
	}
	return table
}

// report fills in a sender's part of a batch. While the link changes hands it passes on every report. It needs mu.
func (r *radio) report(b *proto.LinkBatch, l *stand, moving bool) {
	if !moving {
		b.Status.Demand, b.Summed = r.demand, len(r.watching)
		b.Census, r.census = cmp.Or(r.census, &proto.LinkCensus{Link: b.Status.Link}), nil
		return
	}
	for _, f := range l.fans {
		if f.Phase != plan.Idle {
			f.Seal = proto.SealOf(f.Report, f.secret, time.Now().UnixMilli())
			b.Reports = append(b.Reports, f.Report)
		}
	}
}
