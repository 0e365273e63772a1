package link

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	maxRequestsPerPath = 4
	// fetchWithin is how long a link tries to get a segment before it tells the phone to look elsewhere.
	fetchWithin = time.Second
	// A deadline is taken to lie in this range from now, whatever the phone says.
	earliestDue, latestDue = -250 * time.Millisecond, 6 * time.Second
)

// request is some pieces of one segment that a phone has asked for. It is in the queue and in its path's list, or in neither.
type request struct {
	item     schedule.Item[*request]
	path     *Path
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

func (p *Path) find(id int) *request {
	for _, r := range p.requests {
		if r.id == id {
			return r
		}
	}
	return nil
}

// request takes on a phone's request, and returns the answer.
func (p *Path) request(now time.Duration, m *proto.Request) []proto.Message {
	l, ref := p.link, media.Ref{Feed: p.feed.Feed, Take: m.Take, Seq: m.Seq, Rung: m.Rung}
	r := p.find(m.ID)
	if r != nil && r.ref != ref {
		r.drop()
		r = nil
	}
	if r == nil {
		var reason proto.Reason
		if r, reason = p.admit(now, m.ID, ref); r == nil {
			return []proto.Message{&proto.Refused{ID: m.ID, Reason: reason}}
		}
	}
	r.manifest = r.manifest || m.Manifest
	r.add(now, m.Pieces, m.Due)
	r.turn = now + l.leeway() + l.queue.Wait(now, &r.item, l.wire.Kbps().Payload())
	return r.describe(&proto.Queued{ID: r.id, Wait: max(0, r.turn-now)})
}

// opening picks the segment for a request that leaves that to the link. From there on it is a request like any other.
func (p *Path) opening(now time.Duration, m proto.Request) []proto.Message {
	listing := p.link.Segments.Listing(p.feed.String())
	seq, ok := listing.Start()
	if !ok {
		return []proto.Message{&proto.Refused{ID: m.ID, Reason: proto.NoSegment}}
	}
	m.Take, m.Seq = listing.Take, seq
	return append([]proto.Message{&proto.Picked{ID: m.ID, Take: m.Take, Seq: seq}}, p.request(now, &m)...)
}

// add adds pieces to a request, and puts it in the queue at a new deadline.
func (r *request) add(now time.Duration, pieces media.Pieces, due time.Duration) {
	queue := &r.path.link.queue
	r.pieces |= pieces
	queue.Remove(&r.item)
	if r.recount(); r.pieces != 0 {
		queue.Claim(now, &r.item, now+min(max(due, earliestDue), latestDue))
	}
}

func (p *Path) admit(now time.Duration, id int, ref media.Ref) (*request, proto.Reason) {
	l := p.link
	switch {
	case len(p.requests) == maxRequestsPerPath:
		return nil, proto.TooMany
	case ref.Feed == "" || ref.Rung > l.Ladder.Top():
		return nil, proto.NoSegment
	case ref.Rung > 0 && !l.ledger.Fresh(now):
		return nil, proto.NoPlan
	}
	r := &request{path: p, id: id, ref: ref, stray: ref.Rung > p.viewer.rung, asked: now}
	// Relaying and checking a segment costs as much as sending it to several phones, and those of the higher rungs have few.
	shed := ref.Rung > 1 && l.wire.Overloaded()
	r.stray = r.stray || shed
	r.item = schedule.Item[*request]{Value: r, Account: &p.viewer.account}
	// The cache fetches ahead for any request but a stray one, whether it has this segment or not.
	noHint := r.stray || !p.viewer.hints.AllowN(dated(now), 1)
	if r.whole = l.Segments.Use(ref, noHint); r.whole == nil {
		if shed || !r.mayFetch(now) {
			return nil, proto.TooMany
		}
		l.work.Fetches = append(l.work.Fetches, Fetch{ref, r.stray || noHint})
	}
	p.requests = append(p.requests, r)
	return r, 0
}

// Fetched ends a Fetch. whole is nil if the segment could not be had.
func (l *Link) Fetched(now time.Duration, ref media.Ref, whole *media.Whole) {
	for _, it := range slices.Clone(l.queue.Items()) {
		switch r := it.Value; {
		case r.ref != ref || r.whole != nil:
		case whole == nil:
			r.refuse(now, proto.NoSegment)
		default:
			r.whole, l.hurried = whole, true
			if r.recount(); r.manifest {
				r.path.say(now, r.describe()...)
			}
		}
	}
}

// describe adds the manifest to some messages, if it is owed and at hand.
func (r *request) describe(messages ...proto.Message) []proto.Message {
	if !r.manifest || r.whole == nil {
		return messages
	}
	r.manifest = false
	return append(messages, &proto.Manifest{ID: r.id, Signed: r.whole.Signed})
}

func (p *Path) cancel(m *proto.Cancel) {
	if r := p.find(m.ID); r != nil {
		if r.pieces &^= m.Pieces; !r.pieces.Has(r.begun) {
			r.sent = 0
		}
		r.recount()
	}
}

// recount tells the queue how much is left after the set of pieces has changed, and ends a request with none.
func (r *request) recount() {
	layout := r.nominal()
	if r.whole != nil {
		layout = r.whole.Manifest.Layout()
		r.pieces &= layout.All()
	}
	r.item.SegmentBytes = int(layout)
	if r.item.Bytes = max(1, layout.Bytes(r.pieces)-r.sent); r.pieces == 0 {
		r.drop()
	}
}

func (r *request) nominal() media.Layout {
	return media.Layout(r.path.link.Ladder[r.ref.Rung].Bytes(plan.SegmentTime))
}

func (r *request) drop() {
	p := r.path
	p.link.queue.Remove(&r.item)
	p.requests = slices.DeleteFunc(p.requests, func(other *request) bool { return other == r })
}

// refuse ends a request that had been taken on.
func (r *request) refuse(now time.Duration, reason proto.Reason) {
	r.drop()
	r.path.say(now, &proto.Refused{ID: r.id, Reason: reason})
}

func (p *Path) dropRequests() {
	for len(p.requests) > 0 {
		p.requests[0].drop()
	}
}

// take returns the next run of bytes to send, of at most most bytes, and counts it as gone.
func (r *request) take(most int) (offset int, run []byte) {
	if r.sent == 0 {
		r.begun = r.pieces.First()
	}
	layout := r.whole.Manifest.Layout()
	from, _ := layout.Span(r.begun)
	offset = from + r.sent
	end := offset
	for r.pieces.Has(r.begun) && end < offset+most {
		from, to := layout.Span(r.begun)
		if end = min(to, offset+most); end < to {
			r.sent = end - from
			break
		}
		r.pieces &^= 1 << r.begun
		r.begun, r.sent = r.begun+1, 0
	}
	return offset, r.whole.Bytes[offset:end]
}
