package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// At a tap the phone knows neither the feed's newest segments nor their sizes, and to ask for them would cost the fan a
// round trip. So each Watch is followed at once by an opening: a request that names a rung and some pieces, and leaves
// the segment to the link. The link lists the feed, says which segment it has picked, and sends.
//
// A link's pick decides nothing. The phone chooses its segment from the listings, as at any other time. An opening whose
// pick is that segment becomes a lane of the fetch, and any other is cancelled, so a link that is behind or lying costs
// only the round trip that it would have saved.

// openingLife is how long an opening may become a lane. After that its rung rests on a grant that has expired.
const openingLife = plan.GrantLife

// opening is a path's part in the request for a viewing's first segment, until that is a lane or has been given up.
type opening struct {
	request     proto.Request // with no pieces if there is none, and with no ID until it is sent
	sent        time.Duration
	plan        plan.ID // of the grant held at the tap, like grantedRung
	grantedRung plan.Rung
}

// dealOpenings picks the first segment's rung by the ladder's nominal sizes, and shares out its pieces. Each in turn goes
// to the path that would bring it soonest, so the shares are fair however few pieces the segment turns out to have.
// If no path is up, they go to those that are being dialled.
func (p *Phone) dealOpenings() {
	for _, a := range p.paths {
		a.opening = opening{}
	}
	if p.viewing.name == "" || len(p.paths) == 0 || p.mustWait() {
		return
	}
	var nominal offer
	for _, kbps := range p.ladder() {
		nominal.sizes = append(nominal.sizes, kbps.Bytes(plan.SegmentTime))
	}
	if nominal.sizes == nil {
		nominal.sizes = []int{0}
	}
	rung := p.chooseRung(newSegment, nominal, outlook{})
	paths, speed := slices.DeleteFunc(p.usable(rung), p.distrusts), (*path).speed
	if len(paths) == 0 {
		paths, speed = p.paths, (*path).kbps
	}
	layout := media.Layout(nominal.sizes[rung])
	for i := range media.MaxPieces {
		done := func(a *path) time.Duration {
			return speed(a).Time((a.opening.request.Pieces.Len() + 1) * layout.PieceBytes())
		}
		slices.MinFunc(paths, func(a, b *path) int { return int(done(a) - done(b)) }).opening.request.Pieces |= 1 << i
	}
	id, grant := p.grant()
	for _, a := range paths {
		pieces := a.opening.request.Pieces
		a.opening = opening{plan: id, grantedRung: grant.Rung, request: proto.Request{
			Opening: true, Rung: rung, Pieces: pieces, Due: -a.kbps().Time(layout.Bytes(pieces)), Manifest: true,
		}}
	}
}

// watchFor returns a Watch that is about to be sent, and the path's opening if that has yet to be sent and is still of use.
func (p *Phone) watchFor(a *path) []proto.Message {
	watch, o := &proto.Watch{Stamp: p.now, Viewing: p.viewing.number, Feed: p.viewing.name, SignalKbps: a.SignalKbps}, &a.opening
	if o.request.Pieces == 0 || o.request.ID != 0 || p.fetch != nil || p.viewing.played > 0 {
		return []proto.Message{watch}
	}
	p.lastID++
	o.request.ID, o.sent = p.lastID, p.now
	request := o.request
	return []proto.Message{watch, &request}
}

// awaits tells whether a path's opening is on its way, and may still become a lane.
func (p *Phone) awaits(a *path) bool {
	return a.connected() && a.opening.request.ID != 0 && p.now < a.opening.sent+openingLife && p.viewing.played == 0
}

// startOpened starts the fetch of o from the openings that are on their way, and tells whether there were any. Links
// nearly always pick alike, so those that have yet to answer are counted on too.
func (p *Phone) startOpened(o offer) bool {
	for _, a := range p.paths {
		if rung := a.opening.request.Rung; p.awaits(a) && int(rung) < len(o.sizes) {
			if p.fetch == nil {
				p.newFetch(o, rung)
			}
			p.adopt(a)
		}
	}
	return p.fetch != nil
}

// adopt makes a path's opening its lane in the fetch. A link that has connected late gets its pieces back from the others,
// unless they have begun on them.
func (p *Phone) adopt(a *path) {
	f, o := p.fetch, a.opening
	asked := o.request.Pieces & f.layout.All()
	pieces := asked
	for _, other := range f.lanes {
		pieces &^= f.joiner.From(other.path.Link)
	}
	for _, other := range f.lanes {
		other.pieces &^= pieces
	}
	l := p.lane(a)
	l.id, l.pieces, l.asked, l.ever, l.manifest = o.request.ID, pieces, asked, asked, true
	l.turn, l.since = o.sent+a.rtt, p.now
	if o.sent <= f.requested {
		f.requested, f.plan, f.grantedRung = o.sent, o.plan, o.grantedRung
	}
	a.opening = opening{}
}

// picked takes in a link's answer to an opening. The manifest is next in the frame, so the fetch cannot wait for Advance.
func (p *Phone) picked(from *path, m *proto.Picked) {
	if p.fetch == nil {
		p.weighGrants()
		p.begin()
	}
	f := p.fetch
	agrees := f != nil && f.take == m.Take && f.seq == m.Seq
	if o := from.opening.request; o.ID != 0 && o.ID == m.ID {
		if agrees && f.rung == o.Rung && p.awaits(from) && p.lane(from).id == 0 {
			p.adopt(from)
		} else {
			p.send(from, &proto.Cancel{ID: o.ID, Pieces: o.Pieces})
			from.opening = opening{}
		}
	} else if l := p.laneOf(from, m.ID); l != nil && !agrees {
		p.closeLane(l)
	}
}
