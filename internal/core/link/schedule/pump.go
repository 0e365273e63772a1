package schedule

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// aboutToPlay is the deadline under which a piece ends its frame.
const aboutToPlay = 200 * time.Millisecond

// Pump sends pieces for as long as the link's pace, the slot's budget and the sockets allow. It tells whether it had to leave a piece
// for which a socket had room.
func (s *Scheduler) Pump(now time.Duration) (held bool) {
	p := s.pick(now)
	for pieces := 0; p != nil && (s.Estimator.Open() || pieces > 0) && s.send(now, p); {
		if pieces++; !s.goesOn(now, p, pieces) {
			p, pieces = s.pick(now), 0
		}
	}
	return p != nil
}

// send writes a path's next piece, and is false if the slot's budget is too small. A write costs far more than its bytes, so
// it leaves no small rest for another.
func (s *Scheduler) send(now time.Duration, p *Path) bool {
	next, radio := p.next, s.Estimator.Radio != nil
	if s.lacksPlanFor(now, p, next.request) { // it has expired while the path was in the queue
		s.Requeue(now, p)
		return true
	}
	if !p.IsPhone() && !p.Client.Takes(now, next.before, next.part) {
		s.Link.Close(p)
		return true
	}
	run := next.request.Slices[next.part.Index].Run()
	sliceBytes, budget := next.part.Bytes/media.SlicesPerPart+1, s.Admission.Budget()
	if radio {
		budget = min(budget, p.Rate.SoloKbps().Bytes(s.airBudget(now, next)))
	}
	for _, side := range next.sides {
		budget -= len(side.Bytes)
	}
	if fits := max(1, max(p.Rate.LongestWrite(), s.room(now, p))/sliceBytes); 2*run.Len() > 3*fits {
		run = run.Head(fits)
	}
	if run = run.Head(budget / sliceBytes); run == 0 {
		return false
	}
	s.Link.Preface(now, p)
	piece, playTime := p.Subscription.piece(next.request, next.part, run), next.part.Cadence.PartTime()*time.Duration(run.Len())/media.SlicesPerPart
	piece.Sides = next.sides
	bytes, size := piece.MediaBytes(), proto.Size(piece)
	if s.Admission.Spend(&p.Viewer.Seat, bytes, playTime); radio {
		s.Ledger.SpendAir(p.Rate.SoloKbps().Time(bytes))
	}
	s.Estimator.Wire.Video(s.Write(now, p, piece, size))
	usualBytes := float64(bytes) / max(1, s.Link.Store().Weight(next.part.Ref.ID(), next.part.Ref.Seq))
	// Any piece may take a packet of its own, so one with few bytes of video, or none, costs the wire mostly its headers.
	headerBytes := pathrate.Cost(onWire(size - bytes))
	p.Viewer.account.charge(now, s.Ladder[next.request.Rung], playTime, int(usualBytes)+headerBytes, next.urgent(now))
	s.Requeue(now, p)
	// A phone sees none of a frame until all of it has come, so one ends with a piece that is about to play, if the processor allows.
	if next.due <= now+aboutToPlay && !s.Link.Governor().Overloaded() {
		p.frame = 0
	}
	return true
}

// airBudget keeps a quarter of the rest of the slot for taps. If rates are underestimated, the budget would otherwise be spent long before its end.
func (s *Scheduler) airBudget(now time.Duration, next owed) time.Duration {
	if next.urgent(now) {
		return s.Ledger.AirBudget()
	}
	return max(0, s.Ledger.AirBudget()-s.Estimator.Air.Of(s.Ledger.SlotEnd()-now)/4)
}
