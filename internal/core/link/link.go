// Package link makes every decision of a link: whom it lets in, what it sends to whom and when, what phones are told,
// and what goes to the controllers. It does no I/O.
//
// Events go in through a Link's methods, each with a reading of one monotonic clock. After any of them, and at
// Work.Wake, the caller reads the connections that Polls lists, gives each reading to Polled, and then calls Advance
// and carries out its Work. It must have made all the Sends of one Work before it next reads a connection, since
// they count as in flight.
//
// A report comes in by path.go and goes up in control.go's next batch. The plan comes down there, and the grant leaves
// with notify.go's next tick. A request is taken on in request.go, and pump.go sends its bytes: within the budget of
// package ledger, in the order of package schedule, and at the rates of package meter.
package link

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Segments is the link's cache, as package segstore keeps it. Its methods answer from memory.
type Segments interface {
	// Informed tells whether any origin has told all that it has published.
	Informed() bool
	Listing(name string) media.Listing
	// Use returns a segment, or nil if it is not here. A stray one is no sign of what else will be wanted.
	Use(ref media.Ref, stray bool) *media.Whole
}

// Config is what stays the same for one life of a link.
type Config struct {
	ID       plan.LinkID
	Ladder   plan.Ladder
	Segments Segments
	// Seed is for spreading messages over time.
	Seed uint64
}

// Settings are from the venue file, and may change.
type Settings struct {
	// Kbps is the rate that the wire is said to carry.
	Kbps        plan.Kbps
	BookPercent int
}

// Send is one frame for a path.
type Send struct {
	Path     *Path
	Messages []proto.Message
	// Bytes is the least that the frame puts in flight.
	Bytes int
	// SegmentBytes is the length of the segment, if the messages are chunks of one.
	SegmentBytes int
	// Restart says that the connection's congestion control should first start afresh.
	Restart bool
	// More says that the next frame is for the same path, and so can share a system call.
	More bool
}

// Fetch asks for a segment that is not in the cache. Fetched takes the outcome.
type Fetch struct {
	Ref   media.Ref
	Stray bool
}

// Work is what a link asks of its caller, in the order of the fields. Its lists are good until the next Advance, and
// a Send's messages for ever.
type Work struct {
	Sends   []Send
	Closes  []*Path
	Fetches []Fetch
	// Slots have ended, and are for the records.
	Slots []ledger.Slot
	Wake  time.Duration
}

// Link is one life of one link. It is not safe for concurrent use.
type Link struct {
	Config
	settings Settings
	random   *rand.Rand

	ledger   *ledger.Ledger
	lastSlot ledger.Slot
	control  control
	// An operator drains a link for a while; stopping drains it for good.
	draining, stopping, closed bool

	paths   []*Path // open, in no order
	viewers map[plan.ViewerID]*viewer
	players map[plan.ViewerID]*player
	strays  *rate.Limiter // bytes fetched for stray requests

	queue    schedule.Queue[*request]
	load     schedule.Load // as of the last tick
	wire     *meter.Wire
	fills    int     // counts the sums of the paths in use
	inFlight []*Path // those with video that has not yet arrived
	stale    []*Path // others, that have not been polled for long

	tickAt, pumpAt time.Duration
	hurried        bool   // the pump should run before pumpAt
	said           []Send // frames with no video, which do not yet count as in flight
	work, handed   Work   // the two swap their memory
	polls          []*Path
}

// New returns a link with no paths and no plan.
func New(now time.Duration, config Config, settings Settings) *Link {
	l := &Link{
		Config: config, settings: settings, random: rand.New(rand.NewPCG(config.Seed, uint64(config.ID))),
		control: newControl(now), viewers: map[plan.ViewerID]*viewer{}, players: map[plan.ViewerID]*player{},
		strays: strayLimit(config.Ladder), load: schedule.Load{Slack: schedule.MostSlack}, wire: meter.NewWire(now, settings.Kbps),
	}
	l.ledger = ledger.New(l.ID, now, l.wire.Declarable())
	return l
}

// Set changes the settings.
func (l *Link) Set(settings Settings) {
	l.settings = settings
	l.wire.Tell(settings.Kbps)
}

// Advance does whatever is due, and returns all the work that has come up since its last call.
func (l *Link) Advance(now time.Duration) Work {
	if l.turn(now); l.closed {
		l.CloseAll()
	}
	if now >= l.tickAt {
		l.tickAt = now + tickEvery
		l.tick(now)
	}
	for _, send := range l.said {
		l.Overhead(l.write(now, send))
	}
	if l.said = l.said[:0]; l.pumpDue(now) {
		l.pump(now)
	}
	sends := l.work.Sends
	slices.SortStableFunc(sends, func(a, b Send) int { return a.Path.lastSend - b.Path.lastSend })
	for i := 1; i < len(sends); i++ {
		sends[i-1].More = sends[i-1].Path == sends[i].Path
	}
	spent := l.handed
	clear(spent.Sends) // or they would keep their segments in memory
	l.handed, l.work = l.work, Work{Sends: spent.Sends[:0], Closes: spent.Closes[:0], Fetches: spent.Fetches[:0], Slots: spent.Slots[:0]}
	l.handed.Wake = l.pumpAt
	return l.handed
}

// turn brings the ledger's slot up to now.
func (l *Link) turn(now time.Duration) {
	slot, ended := l.ledger.Turn(now)
	if !ended {
		return
	}
	l.lastSlot, l.work.Slots = slot, append(l.work.Slots, slot)
	l.wire.EndSlot(slot.GrantedKbps, l.Ladder[0]*plan.Kbps(l.ledger.Viewers()))
	for id, v := range l.viewers {
		if v.rested(now) {
			delete(l.viewers, id)
		} else {
			l.entitle(now, v) // its grant may have expired
		}
	}
}

// leaving tells whether phones and plan should use other links. That holds too until the link has caught up with an
// origin, since it knows of no feed. Losing the origins later changes nothing here: it can still serve its cache and
// what its parents have, and if the origins are down for all links, no other would do better.
func (l *Link) leaving() bool { return l.draining || l.stopping || !l.Segments.Informed() }

// Stop asks phones and plan to leave, for good. The link goes on serving.
func (l *Link) Stop(now time.Duration) {
	l.stopping = true
	l.notifyAll(now)
}

// CloseAll closes every path, and any that opens later.
func (l *Link) CloseAll() {
	l.closed = true
	for len(l.paths) > 0 {
		l.paths[0].close()
	}
}

// State is what a link can say of itself without changing.
type State struct {
	Paths int
	// Slack is by how much it expects to beat its tightest deadline.
	Slack time.Duration
	// Overloaded means that it is short of processor time.
	Overloaded bool
	// Accepted is the newest plan that it took, and Fresh says that this is in force.
	Accepted                  plan.ID
	Fresh                     bool
	DeclaredKbps, GrantedKbps plan.Kbps
	SlotEnd                   time.Duration
}

// State describes the link.
func (l *Link) State(now time.Duration) State {
	accepted, _ := l.ledger.Accepted()
	return State{
		Paths: len(l.paths), Slack: l.load.Slack, Overloaded: l.wire.Overloaded(), Accepted: accepted, Fresh: l.ledger.Fresh(now),
		DeclaredKbps: l.ledger.Declared(), GrantedKbps: l.ledger.Granted(now), SlotEnd: l.ledger.SlotEnd(),
	}
}
