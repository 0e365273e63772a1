// Package schedule decides which piece of video one link sends next, and to whom. It does no I/O, and times are readings of one
// monotonic clock.
//
// A link is full for most of a match, so somebody's bytes always wait. The scheduler makes those the bytes that are needed last, although
// it cannot check a phone's deadlines. The invariants are:
//
//   - Among viewers who are within their entitlements (account.go), the earliest deadline goes first. Others get only idle capacity.
//     order.go has the exceptions for newcomers and for a link with no plan, and turns.go those for a radio.
//   - Nothing is written beyond package admission's budget, or faster than package estimate allows. So no slow phone holds up another.
//   - A path that is owed a piece is in the queue if the store has that piece. Otherwise it awaits its segment, or is tried at each review (review.go).
//   - A path is sent only what it has subscribed to, and none of it twice unless it asks again (subscription.go).
package schedule

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/link/admission"
	"github.com/kestrel-fabric/kestrel/internal/core/link/estimate"
	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Store has the video. Its methods answer from memory.
type Store interface {
	Feed(name string) proto.Feed
	// Expects tells whether a segment can be fetched, and Weight how heavy it is against its rung's nominal bitrate.
	Expects(media.Ref) bool
	Weight(id media.ID, seq int) float64
	// Parts returns those of a segment that are here. It is false until Fetch has been called for it.
	Parts(now time.Duration, ref media.Ref) ([]*media.Part, bool)
	Fetch(now time.Duration, ref media.Ref) bool
}

// Link is what a scheduler asks of its link.
type Link interface {
	Store() Store
	Governor() *overload.Governor
	// Preface may Write a status, ahead of a piece.
	Preface(now time.Duration, p *Path)
	// Close ends a path, and calls Remove.
	Close(p *Path)
}

// Config is what a Scheduler works with. The last two fields may change.
type Config struct {
	Ladder    plan.Ladder
	Ledger    *ledger.Ledger
	Estimator *estimate.Estimator
	Admission *admission.Admission
	Link      Link
	LiveDelay time.Duration
	Deferral  Deferral
}

// Deferral says who gives way on a radio, by their LowestAir. Each field is 0 if nobody is to.
type Deferral struct {
	// Equal is an equal share of the time. A viewer that needs more is dear (order.go).
	Equal plan.Air
	// From Settled or Unsettled on, any other gets only the time that nobody else wants.
	Settled, Unsettled plan.Air
}

// Scheduler is one link's. It is not safe for concurrent use.
type Scheduler struct {
	Config
	queue    queue
	wheel    wheel
	awaiting map[media.Ref][]*Path
	frames   []Frame
	dry      bool // see turns.go
	// aboveGrants counts the bytes of the segments that are fetched for rungs which their viewers were not granted.
	aboveGrants *rate.Limiter
}

// New has no paths.
func New(now time.Duration, config Config) *Scheduler {
	top := config.Ladder[config.Ladder.Top()]
	return &Scheduler{
		Config: config, wheel: wheel{from: beat(now)}, awaiting: map[media.Ref][]*Path{},
		aboveGrants: rate.NewLimiter(rate.Limit(top.Bytes(time.Second)), top.Bytes(8*plan.SegmentTime)),
	}
}

// Queue has the paths whose next piece is at hand, the earliest deadline first.
func (s *Scheduler) Queue() []*Path { return slices.Collect(s.queue.paths) }

// Lacking is how much of the venue's live delay is missing from some time in hand, between 0 and 1.
func (s *Scheduler) Lacking(inHand time.Duration) float64 {
	return 1 - min(max(inHand.Seconds()/s.LiveDelay.Seconds(), 0), 1)
}

// Grown says that the store has another part of a segment.
func (s *Scheduler) Grown(now time.Duration, ref media.Ref) {
	paths, awaited := s.awaiting[ref]
	if !awaited {
		return
	}
	delete(s.awaiting, ref)
	for _, p := range paths {
		p.awaits, p.Subscription.lackingSince = media.Ref{}, 0
		s.Requeue(now, p)
	}
}

// Remove forgets a path, until its next Requeue.
func (s *Scheduler) Remove(p *Path) {
	s.queue.remove(p)
	s.wheel.remove(p)
	s.await(p, media.Ref{})
}

// await moves a path to the list of those that await a segment, or to none if that is zero.
func (s *Scheduler) await(p *Path, ref media.Ref) {
	if ref == p.awaits {
		return
	}
	if others := slices.DeleteFunc(s.awaiting[p.awaits], func(other *Path) bool { return other == p }); len(others) > 0 {
		s.awaiting[p.awaits] = others
	} else {
		delete(s.awaiting, p.awaits)
	}
	if p.awaits = ref; ref != (media.Ref{}) {
		s.awaiting[ref] = append(s.awaiting[ref], p)
	}
}

// Frame is one write to a path.
type Frame struct {
	Path     *Path
	Messages []proto.Message
	// MessageBytes is their size, and Bytes the least that the frame puts in flight.
	MessageBytes, Bytes int
	// Restart says that the connection's congestion control should first start afresh.
	Restart bool

	due time.Duration // of its first piece
}

// Write adds a message of some proto.Size to a path's frame of this tick, and returns what that costs on the wire.
func (s *Scheduler) Write(now time.Duration, p *Path, m proto.Message, size int) int {
	if p.frame == 0 {
		s.frames = append(s.frames, Frame{Path: p, due: p.next.due, Messages: make([]proto.Message, 0, 4)})
		p.frame = len(s.frames)
	}
	f := &s.frames[p.frame-1]
	f.MessageBytes += size
	before := f.Bytes
	f.Messages, f.Bytes = append(f.Messages, m), onWire(f.MessageBytes)
	f.Restart, p.wroteAt, p.neededAt = p.Rate.Wrote(now, f.Bytes-before) || f.Restart, now, p.owedAt
	return pathrate.Cost(f.Bytes) - pathrate.Cost(before)
}

// EndTick returns the tick's frames. The list is good until the next Write.
func (s *Scheduler) EndTick() []Frame {
	frames := s.frames
	for _, f := range frames {
		f.Path.frame = 0
	}
	s.frames = frames[:0]
	return frames
}

// onWire is the least that WebSocket and TLS make of a frame. The next poll adds whatever more they do. It must not be
// too much: the poll would then find fewer bytes in flight, and take the difference for an acknowledgement.
func onWire(bytes int) int {
	const shortFrame, record, perRecord = 125, 16 << 10, 21
	if bytes > shortFrame {
		bytes += 2
	}
	bytes += 2
	return bytes + (bytes+record-1)/record*perRecord
}
