package controller_test

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/edge/uplink"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

// crowd is viewers seated round a ring of links. Each reaches its own link, the next, and half of them a third.
type crowd struct {
	seats   [][]plan.Report // by the link that they report through
	rosters []link.Roster   // by link
	// watchingPercent of each link's seats are watching.
	watchingPercent atomic.Int64
	// kbps is each link's rate: Kestrel Hall's 2 Mbit/s a seat, or more.
	kbps plan.Kbps
}

func newCrowd(links, viewers int) *crowd {
	c, random := &crowd{seats: make([][]plan.Report, links), rosters: make([]link.Roster, links)}, rand.New(rand.NewPCG(1, 1))
	for id := range links {
		c.rosters[id] = link.Roster{}
	}
	c.watchingPercent.Store(100)
	c.kbps = plan.Kbps(max(300_000, 2000*viewers/links))
	for viewer := range viewers {
		home := viewer * links / viewers
		r := plan.Report{Viewer: plan.ViewerID(viewer), Phase: plan.Playing, MaxRung: plan.Rung(3 + random.IntN(3)), BufferMs: 3000}
		for _, step := range []int{0, 1, 2 + random.IntN(20)}[:min(2+random.IntN(2), links)] {
			if id := plan.LinkID((home + step) % links); step < 2 || int(id) != home && id != r.Paths[1].Link {
				r.Paths = append(r.Paths, plan.Path{Link: id, SignalKbps: randomSignal(random.IntN)})
				c.rosters[id][r.Viewer] = plan.Rates{}
			}
		}
		c.seats[home] = append(c.seats[home], r)
	}
	return c
}

func randomSignal(below func(int) int) plan.Kbps { return plan.Kbps(4000 + below(40_000)) }

// syntheticLink is a real uplink and a real core, with made-up reports and no phones.
type syntheticLink struct {
	id       plan.LinkID
	node     *node.Node
	crowd    *crowd
	started  time.Time
	stop     func()
	goodbyes uplink.Goodbyes

	mu      sync.Mutex
	core    *link.Link
	seen    linkState
	batches [2]time.Time // when the last two were made, the newest first
}

type linkState struct {
	fence             plan.Epoch
	table             plan.Plan
	born              time.Time
	draining, stopped bool
	spares            []plan.LinkID
	arrivals          []arrival
}

type arrival struct {
	id plan.ID
	// batched is when the batch of the plan's slot was made, and at when the link held the grants.
	batched, at time.Time
}

func startLink(t testing.TB, dir string, crowd *crowd) *syntheticLink {
	n, err := node.Open(dir, "")
	if err != nil {
		t.Fatal(err)
	}
	l := &syntheticLink{id: plan.LinkID(n.Keys.Identity().Edge), node: n, crowd: crowd, started: time.Now()}
	l.core = link.New(0, link.Config{ID: l.id, Ladder: n.Venue().Ladder, Store: informed{}, Governor: overload.New(0)}, link.Settings{Kbps: 2 * crowd.kbps})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = uplink.Run(ctx, n, l.started, l, &l.goodbyes, new(uplink.Briefing)) })
	l.stop = func() {
		cancel()
		running.Wait()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.seen.stopped = true
	}
	t.Cleanup(l.stop)
	return l
}

func (l *syntheticLink) state() linkState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.seen
}

func (l *syntheticLink) Report(batch *proto.Batch, rosters edge.Rosters) {
	l.mu.Lock()
	defer l.mu.Unlock()
	seats := l.crowd.seats[l.id]
	reports := seats[:len(seats)*int(l.crowd.watchingPercent.Load())/100]
	for i := range reports {
		g, _ := l.seen.table.Grant(reports[i].Viewer)
		if reports[i].Held = g.Rung; rand.IntN(100) == 0 { // a fan in a hundred moves in every slot
			reports[i].Paths[0].SignalKbps = randomSignal(rand.IntN)
		}
	}
	l.batches = [2]time.Time{time.Now(), l.batches[0]}
	b := l.core.Batch(time.Since(l.started))
	b.Status.BookableKbps, b.Status.DeclaredKbps, b.Reports = l.crowd.kbps.Payload(), l.crowd.kbps, reports
	batch.Links, rosters[l.id], l.seen.fence = append(batch.Links, b), l.crowd.rosters[l.id], cmp.Or(l.seen.fence, batch.Epoch)
}

func (l *syntheticLink) Obey(orders *proto.Orders) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Since(l.started)
	l.core.Follow(now, orders)
	standing := l.core.Standing(now, 0)
	l.seen.draining, l.seen.spares = standing.Draining, standing.Spares
	if l.core.State(now).Accepted == orders.ID {
		l.seen.table, l.seen.born = plan.Plan{ID: orders.ID, Grants: orders.Table(l.id).Grants}, l.started.Add(min(orders.Born, now))
		a := arrival{id: orders.ID, batched: l.batches[0], at: time.Now()}
		if a.batched.After(l.seen.born.Add(plan.Slot / 2)) {
			a.batched = l.batches[1]
		}
		l.seen.arrivals = append(l.seen.arrivals, a)
	}
}

// informed is a cache that has heard its origins, and is asked for nothing.
type informed struct{ link.Store }

func (informed) Informed() bool          { return true }
func (informed) Cameras() []proto.Camera { return nil }

func (*syntheticLink) Revoke(*proto.Revocations) {}
