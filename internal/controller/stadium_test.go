package controller_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
	"github.com/kestrel-fabric/kestrel/internal/edge/uplink"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// stadium is a bowl of shared links, numbered at random: wires with 2 Mbit/s a seat, or radios. Its fans seal their reports, as phones do.
type stadium struct {
	*hall
	links  []*stand // by ID
	edges  []*syntheticEdge
	kbps   plan.Kbps
	radios bool
}

// stand is one link, and the fans who report through it.
type stand struct {
	mu      sync.Mutex
	fans    []*fan // sorted
	reached []plan.ViewerID
	// The next batch has these. They are made ahead of it, since that is the phones' work.
	reports []plan.Report
	roster  link.Roster
	radio   *radio // nil on a wire
}

type fan struct {
	plan.Report
	secret   string
	keenness int64  // it watches while this is under the percentage that do
	playedMs [6]int // by rung
}

// newStadium starts the edges, but no controller.
func newStadium(t testing.TB, controllers, edges, links, viewers int, radios bool) *stadium {
	s := &stadium{kbps: plan.Kbps(2000 * viewers / links), radios: radios}
	s.hall = newHall(t, controllers, 1, 1, func(v *venue.Venue) {
		v.Profiling, v.Links = true, nil
		for id := range plan.EdgeID(edges) {
			v.Edges = append(v.Edges, venue.Edge{Name: fmt.Sprint("e", id), ID: id, Public: fmt.Sprint("unused:", 2+id), Address: fmt.Sprint("unused:", 102+id)})
		}
		for id := range plan.LinkID(links) {
			v.Links = append(v.Links, venue.Link{Name: fmt.Sprint("L", id), ID: id, Kbps: s.kbps, Subnets: []string{fmt.Sprintf("10.%d.%d.0/24", id>>8, id&255)}})
			s.links = append(s.links, &stand{roster: link.Roster{}})
			if radios {
				s.kbps, v.WiFi.Subnets = radioKbps, []string{"10.0.0.0/8"}
				v.Links[id].Kbps, v.Links[id].Air, v.Links[id].Subnets = radioKbps, radioAir, nil
			}
		}
	})
	s.crowd.watchingPercent.Store(0)
	keys, err := trust.Load(filepath.Join(s.dir, "c0", node.KeysFolder))
	s.must(err)
	s.seat(viewers, keys.SealKey())
	for _, e := range s.venue.Edges {
		s.edges = append(s.edges, s.startEdge(e.Name))
	}
	return s
}

// seat makes the fullest stand 2.3 times the emptiest, and has neighbours differ by some 30%. Each fan reaches its own link, and one
// or two of the eight around it.
func (s *stadium) seat(viewers int, sealKey string) {
	random, rows := rand.New(rand.NewPCG(1, 1)), max(2, int(math.Sqrt(float64(len(s.links))))/3)
	ids, columns := random.Perm(len(s.links)), (len(s.links)+rows-1)/rows
	sums, sum := make([]float64, len(ids)), 0.0
	for place := range sums {
		sum += (1 + 0.4*math.Sin(4*math.Pi*float64(place/rows)/float64(columns))) * math.Exp(0.3*random.NormFloat64())
		sums[place] = sum
	}
	for i := range viewers {
		home := sort.SearchFloat64s(sums, sum*(float64(i)+0.5)/float64(viewers))
		f := &fan{Report: plan.Report{Viewer: trust.ViewerOf(fmt.Sprint("ticket-", i)), MaxRung: plan.Rung(3 + random.IntN(3))}, keenness: random.Int64N(100)}
		f.secret = proto.Secret(sealKey, f.Viewer)
		if s.radios {
			f.Paths = []plan.Path{{Link: plan.LinkID(ids[home]), SignalKbps: randomSolo(random.NormFloat64)}}
		}
		for place, want := home, 2+random.IntN(2); !s.radios && len(f.Paths) < want; {
			if place < len(ids) && !slices.ContainsFunc(f.Paths, func(p plan.Path) bool { return int(p.Link) == ids[place] }) {
				l := s.links[ids[place]]
				f.Paths = append(f.Paths, plan.Path{Link: plan.LinkID(ids[place]), SignalKbps: randomSignal(random.IntN)})
				l.reached, l.roster[f.Viewer] = append(l.reached, f.Viewer), plan.Rates{}
			}
			place = (home/rows+columns+random.IntN(3)-1)%columns*rows + min(max(home%rows+random.IntN(3)-1, 0), rows-1)
		}
		s.links[ids[home]].fans = append(s.links[ids[home]].fans, f)
	}
	for _, l := range s.links {
		slices.SortFunc(l.fans, func(a, b *fan) int { return cmp.Compare(a.Viewer, b.Viewer) })
		if s.radios {
			l.radio = &radio{dealer: solver.NewDealer(s.venue.Ladder), stations: make([]solver.Station, len(l.fans)), dealt: make([]proto.Dealt, len(l.fans))}
		}
	}
}

// prepare makes a slot's reports. In each, 1% of the fans get another signal, 1% think again about watching, and 1% of the paths are measured anew.
func (l *stand) prepare(watchingPercent int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	date := time.Now().UnixMilli()
	l.reports, l.roster = make([]plan.Report, 0, len(l.fans)), maps.Clone(l.roster)
	for _, viewer := range l.reached {
		if rand.IntN(100) == 0 {
			l.roster[viewer] = plan.Rates{Kbps: randomSignal(rand.IntN)}
		}
	}
	for _, f := range l.fans {
		switch rand.IntN(100) {
		case 0:
			f.Paths[0].SignalKbps = randomSignal(rand.IntN)
		case 1:
			f.keenness = rand.Int64N(100)
		}
		switch watches := f.keenness < watchingPercent; {
		case watches && f.Phase != plan.Idle:
			f.Phase, f.BufferMs = plan.Playing, 1500+rand.IntN(1000)
		case watches:
			f.Phase, f.BufferMs, f.Held = plan.Starting, 0, 0
		case f.Phase != plan.Idle:
			f.Phase = plan.Idle
		default:
			continue
		}
		f.Seal = proto.SealOf(f.Report, f.secret, date)
		l.reports = append(l.reports, f.Report)
	}
}

// outcome counts the fans who were watching by their last reports, and what a plan gave them.
type outcome struct{ fans, granted, multipath, kbps int }

// hear has the fans take in the link's grants, and returns what those book.
func (l *stand) hear(table proto.Table, sum *outcome) (booked plan.Kbps) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, g := range table.Grants {
		booked += g.On(table.Link)
	}
	for _, f := range l.fans {
		g, granted := plan.Plan{Grants: table.Grants}.Grant(f.Viewer)
		if f.Held = g.Rung; f.Phase == plan.Idle {
			continue
		}
		if sum.fans++; granted {
			sum.granted, sum.multipath = sum.granted+1, sum.multipath+min(len(g.Split)/2, 1)
		}
	}
	sum.kbps += int(booked)
	return booked
}

// syntheticEdge is a real uplink with no workers.
type syntheticEdge struct {
	*stadium
	id      plan.EdgeID
	started time.Time
	stop    func()
	planned chan *proto.Orders

	mu       sync.Mutex
	orders   *proto.Orders
	batches  [2]time.Time // when the last two were made, the newest first
	arrivals []arrival
	outcome  outcome
}

func (s *stadium) startEdge(name string) *syntheticEdge {
	n, err := node.Open(filepath.Join(s.dir, name), "")
	s.must(err)
	e := &syntheticEdge{stadium: s, id: n.Keys.Identity().Edge, started: time.Now(), orders: &proto.Orders{}, planned: make(chan *proto.Orders, 1)}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		defer close(e.planned)
		_ = uplink.Run(ctx, n, e.started, e, new(uplink.Goodbyes), new(uplink.Briefing))
	})
	running.Go(e.playFans)
	e.stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(e.stop)
	return e
}

// playFans works after each plan has left, so that it takes no core from the part that is timed.
func (e *syntheticEdge) playFans() {
	for orders := range e.planned {
		time.Sleep(time.Until(e.started.Add(orders.Born + plan.Slot/4)))
		e.mu.Lock()
		for _, table := range orders.Tables {
			if int(table.Link) >= len(e.links) { // it is unlocated
				continue
			}
			l := e.links[table.Link]
			if l.radio != nil && len(table.Grants) == 0 {
				table = l.deal(table)
			}
			if booked := l.hear(table, &e.outcome); booked > e.kbps.Payload() {
				e.t.Errorf("plan %v books %d kbit/s on L%d", orders.ID, booked, table.Link)
			}
			if l.radio != nil {
				l.sumUp(table.Link, e.crowd.watchingPercent.Load(), orders.CensusGap)
			} else {
				l.prepare(e.crowd.watchingPercent.Load())
			}
		}
		e.mu.Unlock()
	}
}

// Report has the links that the edge sends on, and those whose phones have been called to it.
func (e *syntheticEdge) Report(batch *proto.Batch, rosters edge.Rosters) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.batches = [2]time.Time{time.Now(), e.batches[0]}
	for _, s := range e.orders.Senders {
		if s.Edge != e.id && (s.Backup != e.id || s.Stage == plan.Steady) || int(s.Link) >= len(e.links) {
			continue
		}
		l := e.links[s.Link]
		b := proto.LinkBatch{Status: plan.Status{Link: s.Link, BookableKbps: e.kbps.Payload(), DeclaredKbps: e.kbps, Accepted: e.orders.ID, Guest: s.Edge != e.id}}
		if e.radios {
			b.Status.Radio = radioStatus(s.Link).Radio
		}
		l.mu.Lock()
		if rosters[s.Link] = l.roster; s.Edge == e.id && e.radios {
			l.radio.report(&b, l, s.Stage != plan.Steady)
		} else if s.Edge == e.id {
			b.Reports, l.reports = l.reports, nil
		}
		l.mu.Unlock()
		batch.Links = append(batch.Links, b)
	}
}

func (e *syntheticEdge) Obey(orders *proto.Orders) {
	e.mu.Lock()
	defer e.mu.Unlock()
	a := arrival{id: orders.ID, batched: e.batches[0], at: time.Now()}
	if a.batched.After(e.started.Add(orders.Born + plan.Slot/2)) {
		a.batched = e.batches[1]
	}
	e.orders, e.arrivals = orders, append(e.arrivals, a)
	select {
	case e.planned <- orders:
	default:
	}
}

func (*syntheticEdge) Revoke(*proto.Revocations) {}

// take returns what the edges have seen since its last call.
func (s *stadium) take() (all []arrival, sum outcome) {
	for _, e := range s.edges {
		e.mu.Lock()
		all = append(all, e.arrivals...)
		sum = outcome{sum.fans + e.outcome.fans, sum.granted + e.outcome.granted, sum.multipath + e.outcome.multipath, sum.kbps + e.outcome.kbps}
		e.arrivals, e.outcome = nil, outcome{}
		e.mu.Unlock()
	}
	return all, sum
}
