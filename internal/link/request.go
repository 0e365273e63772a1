package link

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	maxRequestsPerSession = 4
	// loadWithin is how long a link tries to get a segment before it tells the phone to look elsewhere.
	loadWithin = time.Second
	// A deadline is taken to lie in this range from now, whatever the phone says.
	earliestDue, latestDue = -250 * time.Millisecond, 6 * time.Second
)

// request is some pieces of one segment that a phone has asked for. It is in the queue and in its session's list, or in neither.
type request struct {
	item     schedule.Item[*request]
	session  *session
	id       int
	ref      media.Ref
	whole    *media.Whole // nil while the segment is being fetched
	pieces   media.Pieces // not yet sent in full
	begun    int          // the piece of which some bytes have been sent
	sent     int          // of that piece; 0 if there is no such piece
	stray    bool         // it is for a segment that the plan gives its viewer no claim to
	manifest bool         // is owed
	asked    time.Duration
	turn     time.Duration // when the phone expects bytes
}

func (s *session) find(id int) *request {
	for _, r := range s.requests {
		if r.id == id {
			return r
		}
	}
	return nil
}

// request takes on a request, and adds the answer to a frame.
func (s *session) request(now time.Duration, m *proto.Request, frame []byte) []byte {
	l, ref := s.link, media.Ref{Feed: s.feed.Feed, Take: m.Take, Seq: m.Seq, Rung: m.Rung}
	r := s.find(m.ID)
	if r != nil && r.ref != ref {
		r.drop()
		r = nil
	}
	if r == nil {
		var reason proto.Reason
		if r, reason = s.admit(now, m.ID, ref); r == nil {
			return proto.Append(frame, &proto.Refused{ID: m.ID, Reason: reason})
		}
	}
	r.pieces, r.manifest = r.pieces|m.Pieces, r.manifest || m.Manifest
	l.queue.Remove(&r.item)
	if r.recount(); r.pieces != 0 {
		l.queue.Claim(now, &r.item, now+min(max(m.Due, earliestDue), latestDue))
	}
	r.turn = now + l.queue.Wait(now, &r.item, l.wire.Pace().Payload())
	return r.describe(proto.Append(frame, &proto.Queued{ID: r.id, Wait: max(0, r.turn-now)}))
}

func (s *session) admit(now time.Duration, id int, ref media.Ref) (*request, proto.Reason) {
	l := s.link
	switch {
	case len(s.requests) == maxRequestsPerSession:
		return nil, proto.TooMany
	case ref.Feed == "" || ref.Rung > l.ladder.Top():
		return nil, proto.NoSegment
	case ref.Rung > 0 && !l.ledger.Fresh(now):
		return nil, proto.NoPlan
	}
	r := &request{session: s, id: id, ref: ref, stray: ref.Rung > s.viewer.rung, asked: now}
	r.item = schedule.Item[*request]{Value: r, Account: &s.viewer.account}
	if r.whole = r.source().Peek(ref); r.whole == nil {
		if !r.mayFetch(now) {
			return nil, proto.TooMany
		}
		go r.load()
	}
	s.requests = append(s.requests, r)
	return r, 0
}

// load waits, outside the lock, for a segment that was not in the cache.
func (r *request) load() {
	s, l := r.session, r.session.link
	ctx, cancel := context.WithTimeout(context.Background(), loadWithin)
	defer cancel()
	whole, err := r.source().Get(ctx, r.ref)

	now := l.lock()
	defer l.mu.Unlock()
	if s.find(r.id) != r {
		return
	}
	if err != nil {
		r.refuse(now, proto.NoSegment)
		return
	}
	r.whole = whole
	if r.recount(); r.manifest {
		s.say(now, r.describe(l.frame[:0]))
	}
	l.pump(now)
}

// describe adds the manifest to a frame, if it is owed and at hand.
func (r *request) describe(frame []byte) []byte {
	if !r.manifest || r.whole == nil {
		return frame
	}
	r.manifest = false
	return proto.Append(frame, &proto.Manifest{ID: r.id, Signed: r.whole.Signed})
}

func (s *session) cancel(m *proto.Cancel) {
	if r := s.find(m.ID); r != nil {
		if r.pieces &^= m.Pieces; !r.pieces.Has(r.begun) {
			r.sent = 0
		}
		r.recount()
	}
}

// recount tells the queue how much is left after the set of pieces has changed, and ends a request with none.
func (r *request) recount() {
	cut := r.nominal()
	if r.whole != nil {
		cut = r.whole.Manifest.Layout()
		r.pieces &= cut.All()
	}
	r.item.SegmentBytes = int(cut)
	if r.item.Bytes = max(1, cut.Bytes(r.pieces)-r.sent); r.pieces == 0 {
		r.drop()
	}
}

func (r *request) nominal() media.Layout {
	return media.Layout(r.session.link.ladder[r.ref.Rung].Bytes(plan.SegmentTime))
}

func (r *request) drop() {
	s := r.session
	s.link.queue.Remove(&r.item)
	s.requests = slices.DeleteFunc(s.requests, func(other *request) bool { return other == r })
}

// refuse ends a request that had been taken on.
func (r *request) refuse(now time.Duration, reason proto.Reason) {
	s := r.session
	r.drop()
	s.say(now, proto.Append(s.link.frame[:0], &proto.Refused{ID: r.id, Reason: reason}))
}

func (s *session) dropRequests() {
	for len(s.requests) > 0 {
		s.requests[0].drop()
	}
}

// take returns the next run of bytes to send, of at most most bytes, and counts it as gone.
func (r *request) take(most int) (offset int, run []byte) {
	if r.sent == 0 {
		r.begun = r.pieces.First()
	}
	cut := r.whole.Manifest.Layout()
	from, _ := cut.Span(r.begun)
	offset = from + r.sent
	end := offset
	for r.pieces.Has(r.begun) && end < offset+most {
		from, to := cut.Span(r.begun)
		if end = min(to, offset+most); end < to {
			r.sent = end - from
			break
		}
		r.pieces &^= 1 << r.begun
		r.begun, r.sent = r.begun+1, 0
	}
	return offset, r.whole.Bytes[offset:end]
}
