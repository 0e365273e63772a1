package edge

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Config is what stays the same for one life of a worker.
type Config struct {
	Edge   plan.EdgeID
	Ladder plan.Ladder
	Store  link.Store
}

// Settings are from the venue file, and may change.
type Settings struct {
	Topology    *topology.Topology
	BookPercent int
	LiveDelay   time.Duration
}

func (s Settings) of(id plan.LinkID) link.Settings {
	listed := s.Topology.Link(id)
	return link.Settings{Kbps: listed.Kbps, Shared: listed.Shared, Edges: len(listed.Edges), Air: listed.Air, Unlocated: listed.Unlocated, Shard: listed.Shard.Count > 0, BookPercent: s.BookPercent, LiveDelay: s.LiveDelay}
}

// Worker has some of an edge's links. It is not safe for concurrent use.
//
// An edge may be allowed thousands of links, so one exists only while the plan has the edge send on it, or a phone uses it. Every link
// has followed the worker's newest orders, and all their slots end together.
type Worker struct {
	// Governor says when the next tick is due, and is to be told how long each took.
	Governor *overload.Governor

	config   Config
	settings Settings
	links    []*link.Link
	orders   *proto.Orders // nil before the first
	claims   loan.Board
	supply   supply
	stopping bool
}

// NewWorker has no links.
func NewWorker(now time.Duration, config Config, settings Settings) *Worker {
	return &Worker{Governor: overload.New(now), config: config, settings: settings, claims: loan.Board{}}
}

// Links lists them. The caller ticks each as package link says. The list is good until the next call of any other method.
func (w *Worker) Links() []*link.Link { return w.links }

// Link finds one, or makes it. The caller sees to it that no other worker has the same.
func (w *Worker) Link(now time.Duration, id plan.LinkID) *link.Link {
	if i := w.index(id); i >= 0 {
		return w.links[i]
	}
	l := link.New(now, link.Config{ID: id, Edge: w.config.Edge, Ladder: w.config.Ladder, Store: w.config.Store, Governor: w.Governor, Claims: w.claims}, w.settings.of(id))
	if w.stopping {
		l.Stop()
	}
	if w.orders != nil {
		l.Follow(now, w.orders)
	}
	w.links = append(w.links, l)
	w.turn(now)
	return l
}

func (w *Worker) index(id plan.LinkID) int {
	return slices.IndexFunc(w.links, func(l *link.Link) bool { return l.ID == id })
}

// Give moves a link, if it exists, to another worker that has obeyed the same orders.
func (w *Worker) Give(id plan.LinkID, to *Worker) {
	if i := w.index(id); i >= 0 {
		to.links, w.links[i].Governor, w.links[i].Store = append(to.links, w.links[i]), to.Governor, to.config.Store
		w.links[i].Claims = to.claims
		w.links = slices.Delete(w.links, i, i+1)
	}
}

// Rest tells whether the worker has no links. If so, it has needed no tick until now, and is not late.
func (w *Worker) Rest(now time.Duration) bool {
	if len(w.links) == 0 {
		*w.Governor = *overload.New(now)
	}
	return len(w.links) == 0
}

// Obey has every link follow orders that have passed the session's fence. The caller then makes the links that they add.
func (w *Worker) Obey(now time.Duration, orders *proto.Orders) {
	w.turn(now)
	w.orders = orders
	for _, l := range w.links {
		l.Follow(now, orders)
	}
	w.links = slices.DeleteFunc(w.links, func(l *link.Link) bool { return l.Idle(now) })
}

// Set changes the settings.
func (w *Worker) Set(settings Settings) {
	w.settings = settings
	for _, l := range w.links {
		l.Set(settings.of(l.ID))
	}
}

// Stop asks phones and plan to leave, for good. The links go on serving.
func (w *Worker) Stop() {
	w.stopping = true
	for _, l := range w.links {
		l.Stop()
	}
}

// Grown says that the store has another part of a segment.
func (w *Worker) Grown(now time.Duration, ref media.Ref) {
	for _, l := range w.links {
		l.Grown(now, ref)
	}
}

// Begin begins a tick, and returns what each link's Advance is to be given in it.
func (w *Worker) Begin(now time.Duration) pathrate.Ticks {
	w.turn(now)
	return w.Governor.Woke(now)
}

// turn brings the links' slots up to now.
func (w *Worker) turn(now time.Duration) {
	for _, l := range w.links {
		l.Turn(now)
	}
}

// Report adds the worker's links to a batch, and their rosters to the edge's.
func (w *Worker) Report(now time.Duration, b *proto.Batch, rosters Rosters) {
	w.turn(now)
	b.Status.Leaving = w.stopping || !w.config.Store.Informed()
	b.Status.Deaf, _ = w.config.Store.Trouble()
	if b.Status.BusyPercent = max(b.Status.BusyPercent, w.Governor.BusyPercent()); w.Governor.Thrifty() {
		b.Status.BusyPercent = 100
	}
	w.reviewSupply(now, &b.Status)
	for _, l := range w.links {
		b.Links = append(b.Links, l.Batch(now))
		rosters[l.ID] = l.Roster()
	}
}

// Merge adds to a batch what a worker has reported into an empty one, so that workers can report side by side.
func Merge(b, own *proto.Batch) {
	s := &b.Status
	s.Leaving, s.Deaf, s.Slow, s.Lagging = s.Leaving || own.Status.Leaving, s.Deaf || own.Status.Deaf, s.Slow || own.Status.Slow, s.Lagging || own.Status.Lagging
	s.BusyPercent, b.Links = max(s.BusyPercent, own.Status.BusyPercent), append(b.Links, own.Links...)
}

// Claim adds the worker's links to what the other edges are told.
func (w *Worker) Claim(now time.Duration, claims loan.Claims) {
	for _, l := range w.links {
		claims[l.ID] = l.Claim(now)
	}
}

// Hear takes in another edge's claims.
func (w *Worker) Hear(now time.Duration, from plan.EdgeID, relation loan.Relation, claims loan.Claims) {
	w.claims.Post(now, from, relation, claims)
}
