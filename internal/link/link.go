// Package link is the edge node. It serves pieces to phones, passes their reports up and their grants down, and
// holds the plan to its wire.
//
// One lock guards all of it, and nothing waits for a peer while holding it: bytes for a phone go to a socket that never
// blocks, and bytes for a stock player are left for its HTTP handler to write. The decisions are made in ledger (what
// may be sent), queue (to whom next) and meter (how fast).
//
// A report comes in by path.go and session.go, and goes up in control.go's next batch. The plan comes down there, and
// the grant leaves with news.go's next tick. A request is taken on in request.go, and pump.go sends its bytes.
package link

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/link/cache"
	"github.com/kestrel-fabric/kestrel/internal/link/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/link/uplink"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

// drainTime is how long a link that has been told to stop goes on serving, so that phones and plan can leave it.
const drainTime = 2 * time.Second

// unheardFor is how long a link may be out of touch with every origin and still be ready. It outlasts a reconnection.
const unheardFor = 10 * time.Second

// supply is where a link gets its segments.
type supply interface {
	Listing(feed string) media.Listing
	// Heard is when it was last in touch with an origin, and zero until it has caught up with one.
	Heard() time.Time
	source
}

type source interface {
	Peek(media.Ref) *media.Whole
	Get(context.Context, media.Ref) (*media.Whole, error)
}

type link struct {
	node    *node.Node
	id      plan.LinkID
	ladder  plan.Ladder
	supply  supply
	aside   source // the same, but what it is asked for is neither kept long nor fetched ahead
	door    *door
	metrics metrics
	started time.Time // the zero of the link's clock

	mu       sync.Mutex // guards everything below, and all sessions, viewers and requests
	ledger   *ledger.Ledger
	wire     *meter.Pacer
	fill     meter.Fill
	queue    schedule.Queue[*request]
	load     schedule.Load // as of the last survey
	sessions map[*session]struct{}
	viewers  map[plan.ViewerID]*viewer
	tickets  map[plan.ViewerID]ticket
	inFlight []*session    // those with video that is not yet acknowledged
	observed int           // counts the times that the paths were summed up
	strays   *rate.Limiter // bytes fetched for stray requests
	drained  int           // bytes acknowledged since the wire's meter last heard
	reports  map[plan.ViewerID]plan.Report
	booking  booking
	lastSlot ledger.Slot
	// An operator drains a link for a while; stopping drains it for good.
	draining, stopping bool

	timer    *time.Timer // runs the pump
	timerAt  time.Duration
	choresAt time.Duration
	frame    []byte // scratch
}

// Run runs a link until ctx ends and it has drained.
func Run(ctx context.Context, n *node.Node) error {
	l := newLink(n)
	var players *hlsserver.Server
	var programme *discovery.Server
	segments := cache.New(n, func(feed string) {
		l.published(feed)
		players.Published(feed)
		programme.Changed()
	})
	players, programme = hlsserver.New(l, segments, l.ladder), discovery.NewServer(l.Venue, segments)
	l.supply, l.aside = segments, segments.Aside()
	n.ReadyWhen(l.ready)

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return segments.Run(running) })
	group.Go(func() error { return uplink.Run(running, n, l) })
	group.Go(func() error { return l.serve(running, l.site(programme, players)) })
	group.Go(func() error { l.run(running); return nil })
	go paceCollector(running)
	select {
	case <-running.Done():
	case <-ctx.Done():
		l.drainForGood()
		stop()
	}
	defer l.endLastSlot()
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func newLink(n *node.Node) *link {
	l := &link{
		node: n, id: n.Keys.Identity().Link, ladder: n.Venue().Ladder, started: time.Now(),
		sessions: map[*session]struct{}{}, viewers: map[plan.ViewerID]*viewer{}, reports: map[plan.ViewerID]plan.Report{},
		load: schedule.Load{Slack: schedule.MostSlack}, timer: time.NewTimer(0), door: newDoor(), tickets: map[plan.ViewerID]ticket{},
	}
	l.strays = strayLimit(l.ladder)
	l.wire = meter.NewPacer(0, l.told())
	l.ledger = ledger.New(l.id, 0, l.declarable())
	l.metrics = l.newMetrics()
	return l
}

func (l *link) now() time.Duration { return time.Since(l.started) }

// lock takes the lock, and returns the time with the ledger's slot brought up to it.
func (l *link) lock() time.Duration {
	l.mu.Lock()
	now := l.now()
	if slot, ended := l.ledger.Turn(now); ended {
		l.endSlot(now, slot)
	}
	return now
}

func (l *link) told() plan.Kbps {
	me, _ := l.node.Venue().Link(l.node.Name)
	return me.Kbps
}

// declarable is the payload that fits the pace, with room for one burst in a slot.
func (l *link) declarable() plan.Kbps { return l.wire.Pace() * 98 / 100 }

func (l *link) endSlot(now time.Duration, slot ledger.Slot) {
	l.lastSlot = slot
	l.metrics.sentBytes.Add(float64(slot.SentBytes))
	l.node.Records.Write(record.Slot{
		T: record.Seconds(time.Now().Add(slot.End - now)), Link: l.node.Name,
		Epoch: slot.Accepted.Epoch, Slot: slot.Accepted.Slot,
		DeclaredKbps: slot.DeclaredKbps, GrantedKbps: slot.GrantedKbps, SentBytes: slot.SentBytes,
	})
	l.booking.endSlot()
	for id, v := range l.viewers {
		if v.rested(now) {
			delete(l.viewers, id)
		} else {
			l.entitle(now, v) // its grant may have expired
		}
	}
}

func (l *link) ready() error {
	now := l.lock()
	defer l.mu.Unlock()
	var planned, informed error
	if id, _ := l.ledger.Accepted(); !l.ledger.Fresh(now) {
		planned = fmt.Errorf("no fresh plan (the last was %v): serving the lowest rung", id)
	}
	if heard := l.supply.Heard(); heard.IsZero() {
		informed = errors.New("it has not caught up with any origin: offering nothing")
	} else if since := time.Since(heard); since > unheardFor {
		informed = fmt.Errorf("it has heard no origin for %v: serving what it and other links hold", since.Round(time.Second))
	}
	return errors.Join(informed, planned)
}

// leaving tells whether phones and plan should use other links. That holds too until the link has caught up with an
// origin, since it knows of no feed. Losing the origins later changes nothing here: it can still serve its cache and
// what its parents have, and if the origins are down for all links, no other would do better.
func (l *link) leaving() bool { return l.draining || l.stopping || l.supply.Heard().IsZero() }

func (l *link) drainForGood() {
	now := l.lock()
	l.stopping = true
	l.tickAll(now)
	phones := len(l.sessions)
	l.mu.Unlock()
	if phones > 0 {
		time.Sleep(drainTime)
	}
}

// endLastSlot waits for the slot to end, so that it is recorded and the next life's first slot does not overlap it.
func (l *link) endLastSlot() {
	now := l.lock()
	left := l.ledger.SlotEnd() - now
	l.mu.Unlock()
	time.Sleep(left)
	l.lock() // which turns the slot
	defer l.mu.Unlock()
}
