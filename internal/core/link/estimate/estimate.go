// Package estimate says what one link and each of its paths carry, and whether more may be written just now. It does no I/O, and
// times are readings of one monotonic clock.
//
// Deadline order counts only for bytes that are still in the edge, but a link's capacity shows only under a backlog, and changes
// without notice. So the estimator is told of every write and every poll of a socket, and keeps the network just busy. The invariant is:
//
//	A caller that writes only while Open, and within each path's Room, keeps the queue at the bottleneck to tens of milliseconds.
//
// It knows nothing of plans, grants or video. Package pathrate has the rates of the wire and the paths. On a radio, where a byte costs
// each phone a different time, package capacity has the free airtime and package solo the rate of each phone by itself.
package estimate

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/capacity"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/link/solo"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Settings are from the venue file. Kbps is the rate that the wire is said to carry, and Air, Unlocated and Shard are as in package topology.
type Settings struct {
	Kbps        plan.Kbps
	Air         plan.Air
	Unlocated   bool
	Shard       bool
	BookPercent int
}

// OnWiFi tells whether the link is a radio, or has the phones whose radios are not known.
func (s Settings) OnWiFi() bool { return s.Air > 0 || s.Unlocated }

// Wire is what others may use of a pathrate.Wire.
type Wire interface {
	Kbps() plan.Kbps
	Pace() plan.Kbps
	Bookable(percent int) plan.Kbps
	Declarable() plan.Kbps
	MostDeclarable() plan.Kbps
	Trying() bool
	Measuring() bool
	Written() int64
	Video(cost int)
	Overhead(cost int)
	Foreign(bytes int)
	EndSlot(granted plan.Kbps)
}

// Radio is what others may use of a capacity.Window.
type Radio interface {
	Free() plan.Air
	Usual() plan.Air
	Carries() plan.Air
	Queue() time.Duration
	Open() bool
	Press(need float64)
	Intrude(does bool)
}

// Estimator is one link's. It is not safe for concurrent use.
type Estimator struct {
	Settings // to be changed only by Set
	Wire     Wire
	Radio    Radio // nil unless the link is one

	wire    *pathrate.Wire
	window  *capacity.Window // nil unless the link is a radio
	learner solo.Learner

	paths    []*Path
	inFlight []inFlight
	// inherited has the last sender's estimates of paths, which came at inheritedAt.
	inherited   map[plan.ViewerID]proto.Measurement
	inheritedAt time.Duration
	// A radio last delivered anything at arrivedAt.
	arrivedAt, desertedUntil time.Duration
}

// New takes the settings as its first estimate.
func New(now time.Duration, settings Settings) *Estimator {
	wire := pathrate.NewWire(now, settings.Kbps)
	e := &Estimator{Wire: wire, wire: wire}
	e.Set(now, settings)
	return e
}

// Set changes the settings. A new rate or airtime voids what has been measured of that.
func (e *Estimator) Set(now time.Duration, settings Settings) {
	was := e.Settings
	e.Settings, e.wire.Contended = settings, settings.Shard
	if e.wire.Tell(settings.Kbps); settings.Air == was.Air {
		return
	}
	e.Radio, e.window, e.learner = nil, nil, solo.Learner{}
	for _, p := range e.paths {
		p.flow = capacity.Flow{}
	}
	if settings.Air > 0 {
		e.window = capacity.New(now, settings.Air)
		e.Radio = e.window
	}
}

// BookableAir is the part of a radio's free time that a plan may grant.
func (e *Estimator) BookableAir() plan.Air { return e.window.Free() * plan.Air(e.BookPercent) / 100 }

// Wait is how long the usual write now waits at a radio, and 0 on a wire.
func (e *Estimator) Wait() time.Duration {
	if e.window == nil {
		return 0
	}
	return e.window.Wait()
}

// desertedFor outlasts a roam, and the locator's news of it.
const desertedFor = 2 * plan.SegmentTime

// Deserted tells whether the radio has lately delivered nothing to any phone. If it has died, they are now a crowd on its neighbours,
// where all that this link sends takes turns from fans who were seated.
func (e *Estimator) Deserted(now time.Duration) bool { return now < e.desertedUntil }

// Liars is how many of a link's viewers may be slow on purpose without being taken for a slow link.
func Liars(viewers int) int { return viewers / 12 }

// Begin starts the writes of a tick.
func (e *Estimator) Begin(now time.Duration, ticks pathrate.Ticks) { e.wire.Begin(now, ticks) }

// Open tells whether more video may be written in this tick.
func (e *Estimator) Open() bool { return e.wire.Open() && (e.window == nil || e.window.Open()) }

// LongestVisit is the bytes after which a write takes no further piece.
func (e *Estimator) LongestVisit() int { return e.wire.MostBytes() }

// End ends them. held says that video was left unwritten for which a socket had room.
func (e *Estimator) End(now time.Duration, ticks pathrate.Ticks, held bool, viewers int) {
	slow := Liars(viewers)
	if e.window != nil {
		e.learner.Tick(now, e.window.Delivers(), e.window.Full())
		e.window.End(now, held, ticks.Late)
	}
	if e.OnWiFi() {
		held, slow = held && !e.wire.Open(), viewers
	}
	e.wire.End(now, held, slow)
}

// Add puts a path on the link that has been started, or has moved here.
func (e *Estimator) Add(now time.Duration, p *Path) {
	if p.link, p.added, e.paths = e, true, append(e.paths, p); e.window != nil {
		e.learner.Guess(now, &p.solo)
	}
}

// Remove takes it off.
func (e *Estimator) Remove(p *Path) {
	p.added, e.paths = false, slices.DeleteFunc(e.paths, func(other *Path) bool { return other == p })
	if p.untrack(); e.window != nil {
		e.window.Drop(&p.flow)
		e.learner.Drop(&p.solo)
	}
}

// Inherit starts from the last sender's estimates, if a plan brings any. On a slow wire or a busy radio, first guesses would overbook
// the link for seconds.
func (e *Estimator) Inherit(now time.Duration, from proto.Estimates) {
	if now > e.inheritedAt+plan.GrantLife {
		e.inherited = nil
	}
	if from.WireKbps == 0 {
		return
	}
	if e.wire.Inherit(now, from.WireKbps); e.window != nil && from.FreeAir > 0 {
		e.window.Inherit(now, from.FreeAir, from.UsualAir)
	}
	e.inherited, e.inheritedAt = map[plan.ViewerID]proto.Measurement{}, now
	for _, m := range from.Paths {
		e.inherited[m.Viewer] = m
	}
	for _, p := range e.paths {
		p.inherit(now)
	}
}
