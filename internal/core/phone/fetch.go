package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// retryAfter is how long a link that could not get a segment is left alone about it.
const retryAfter = 300 * time.Millisecond

// fetch is one segment at one rung on its way.
//
// Invariants: a piece that has not arrived belongs to at most one lane, which is the one that is waited for. A lane
// that has lost a piece may still fill it with bytes that were on their way, so a move throws away nothing that has come.
type fetch struct {
	offer
	rung        plan.Rung
	layout      media.Layout
	joiner      *media.Joiner
	lanes       []*lane
	requested   time.Duration
	remindAt    time.Duration // when every link is asked for the manifest, if it has not come
	plan        plan.ID
	grantedRung plan.Rung
}

// lane is one path's part in a fetch.
type lane struct {
	path     *path
	id       int          // of its request; 0 while the link knows of none
	pieces   media.Pieces // that it is to bring
	asked    media.Pieces // what is left of its request at the link, as far as the phone knows
	ever     media.Pieces // all that the request has named
	manifest bool         // it has been asked for the manifest
	// turn is when its next bytes are expected. It falls behind the clock while they come slower than they should.
	turn time.Duration
	// lateness is how much later than planned it is taken to be done. It is kept when its pieces go to other lanes, or
	// they would be given straight back.
	lateness time.Duration
	refused  time.Duration // until when it is not asked again
	since    time.Duration // when it was last given pieces while it had none
	standing
}

// start fetches a segment at the rung that chooseRung gives, in place of any fetch under way, and tells whether it did:
// a fetch whose rung and size still stand is left alone. It deals the pieces as the grant says, unless the fan is
// waiting or a lane has fallen behind: then rescue deals them by speed alone.
func (p *Phone) start(why occasion, o offer, ahead outlook) bool {
	rung := p.chooseRung(why, o, ahead)
	if f := p.fetch; f != nil && rung == f.rung && why != sizeCorrected {
		return false
	}
	var late []*lane
	if p.fetch != nil {
		late = slices.DeleteFunc(slices.Clone(p.fetch.lanes), func(l *lane) bool { return l.lateness == 0 })
	}
	p.abandon()
	f := p.newFetch(o, rung)
	for _, l := range late {
		p.lane(l.path).lateness = l.lateness
	}

	_, grant := p.grant()
	paths := p.usable(rung)
	var total, sum plan.Kbps
	for _, a := range paths {
		total += grant.On(a.Link)
	}
	if total == 0 || p.now >= p.viewing.due || len(late) > 0 {
		return true
	}
	if !slices.ContainsFunc(paths, func(a *path) bool { return !a.tick.Overloaded }) { // every request costs them, so it makes only one
		most := slices.MaxFunc(paths, func(a, b *path) int { return int(grant.On(a.Link) - grant.On(b.Link)) })
		p.lane(most).pieces = f.layout.All()
		return true
	}
	var dealt media.Pieces
	for _, a := range paths {
		sum += grant.On(a.Link)
		upTo := f.layout.All().Head(int((2*sum*plan.Kbps(f.layout.Count()) + total) / (2 * total)))
		p.lane(a).pieces, dealt = upTo&^dealt, upTo
	}
	return true
}

func (p *Phone) newFetch(o offer, rung plan.Rung) *fetch {
	id, grant := p.grant()
	layout := media.Layout(o.sizes[rung])
	remindAt := p.now + repairTime
	if !o.proven { // starting again at a lower rung does not put off the test of the listing
		remindAt = o.chosen + repairTime
	}
	p.fetch = &fetch{
		offer: o, rung: rung, layout: layout, joiner: media.NewJoiner(layout, p.config.Alloc),
		requested: p.now, remindAt: remindAt, plan: id, grantedRung: grant.Rung,
	}
	return p.fetch
}

func (p *Phone) ref() media.Ref {
	return media.Ref{Feed: p.viewing.id.Feed, Take: p.fetch.take, Seq: p.fetch.seq, Rung: p.fetch.rung}
}

// abandon gives up the fetch, if there is one.
func (p *Phone) abandon() {
	f := p.fetch
	if f == nil {
		return
	}
	for _, l := range f.lanes {
		p.cancel(l, l.asked)
	}
	p.wasted += f.joiner.Holds(f.layout.All())
	f.joiner.Abandon()
	p.fetch = nil
}

// lane returns the path's lane in the fetch, which it adds if need be.
func (p *Phone) lane(a *path) *lane {
	f := p.fetch
	if i := slices.IndexFunc(f.lanes, func(l *lane) bool { return l.path == a }); i >= 0 {
		return f.lanes[i]
	}
	f.lanes = append(f.lanes, &lane{path: a})
	return f.lanes[len(f.lanes)-1]
}

// laneOf finds the lane that a link's message is about, and nil if that request is over.
func (p *Phone) laneOf(from *path, id int) *lane {
	if p.fetch != nil && id != 0 {
		for _, l := range p.fetch.lanes {
			if l.path == from && l.id == id {
				return l
			}
		}
	}
	return nil
}

// ask tells each link how its lane has changed.
func (p *Phone) ask() {
	f := p.fetch
	everyLink := p.now >= p.viewing.due-margin // brings a manifest, when one that is late would hold up the fan
	remind := !f.joiner.Described() && p.reached(f.remindAt)
	if remind {
		f.remindAt = p.now + repairTime
		p.wakeAt(f.remindAt)
		for _, a := range p.paths {
			p.lane(a)
		}
	}
	var manifestAsked bool
	for _, l := range f.lanes {
		p.cancel(l, l.asked&^l.pieces)
		more := l.pieces &^ l.asked
		if more == 0 && !(remind && p.up(l.path)) {
			continue
		}
		if l.asked == 0 {
			l.turn, l.since = p.ready(l), p.now
		}
		if l.id == 0 {
			p.lastID++
			l.id = p.lastID
		}
		rung := f.rung
		if l.pieces == 0 && rung > l.path.top() { // any link that has the segment can prove that at the lowest rung
			rung = 0
		}
		manifest := remind || !f.joiner.Described() && !l.manifest && (everyLink || !manifestAsked)
		l.manifest, manifestAsked = l.manifest || manifest, manifestAsked || manifest
		// The deadline is the latest time to start, so that a weak path is served ahead of a strong one.
		due := p.viewing.due - p.now - l.path.kbps().Time(f.layout.Bytes(l.pieces))
		p.send(l.path, &proto.Request{ID: l.id, Take: f.take, Seq: f.seq, Rung: rung, Pieces: more, Due: due, Manifest: manifest})
		l.asked, l.ever = l.pieces, l.ever|more
		l.path.expectAnswer(p.now)
		p.wakeAt(l.path.downAt())
	}
}

func (p *Phone) cancel(l *lane, pieces media.Pieces) {
	if pieces != 0 {
		p.send(l.path, &proto.Cancel{ID: l.id, Pieces: pieces})
		l.asked &^= pieces
	}
}

func (p *Phone) queued(from *path, m *proto.Queued) {
	if l := p.laneOf(from, m.ID); l != nil {
		l.turn, l.lateness, l.delivering = p.now+max(0, m.Wait), 0, false
	}
}

func (p *Phone) refused(from *path, m *proto.Refused) {
	if m.Reason == proto.NoPlan {
		from.tick.Planned = false
	}
	if m.ID == from.opening.request.ID {
		from.opening = opening{}
	}
	if l := p.laneOf(from, m.ID); l != nil {
		p.noteLate(l)
		p.closeLane(l)
		l.refused = p.now + retryAfter
	}
}

// closeLane ends a lane's request, and leaves its pieces for rescue to give to others.
func (p *Phone) closeLane(l *lane) {
	p.cancel(l, l.asked)
	*l = lane{path: l.path, refused: l.refused, standing: l.standing}
}

func (p *Phone) takeManifest(from *path, m *proto.Manifest) {
	l, f := p.laneOf(from, m.ID), p.fetch
	if l == nil || f.joiner.Described() {
		return
	}
	manifest, err := p.config.Open(m.Signed, p.config.ManifestKeys)
	want := p.ref()
	if want.Rung = manifest.Ref.Rung; err != nil || manifest.Ref != want {
		p.quarantine(l)
		return
	}
	if !p.confirms(&manifest) {
		return
	}
	if f.proven = true; want.Rung != f.rung { // it only shows that the segment exists
		return
	}
	if manifest.Bytes != int(f.layout) {
		p.resize(manifest.Bytes)
		return
	}
	f.joiner.Describe(&manifest)
	p.check()
}

// resize takes a size from a manifest, and starts again. A link that listed another, or allowed less, has failed.
func (p *Phone) resize(bytes int) {
	f := p.fetch
	for _, a := range p.paths {
		if f.rung > a.ladder.Top() {
			continue
		}
		if size := a.size(f.offer, int(f.rung)); size < bytes || size > bytes && a.listing.has(f.offer) {
			p.fail(a)
		}
	}
	f.sizes[f.rung] = bytes
	p.start(sizeCorrected, f.offer, outlook{})
	p.fetch.remindAt = p.now
}

func (p *Phone) takeChunk(from *path, m *proto.Chunk) {
	taken := 0
	if l, f := p.laneOf(from, m.ID), p.fetch; l != nil {
		before := f.joiner.Full()
		if taken = f.joiner.Write(from.Link, m.Offset, m.Bytes, l.ever, l.pieces); taken > 0 {
			l.turn = min(p.now, l.turn+2*from.speed().Time(len(m.Bytes)))
			l.lateness = p.lateness(l)
		}
		p.check()
		if filled := f.joiner.Full() &^ before; filled != 0 {
			l.asked, l.delivering = l.asked&^filled, true
			for _, other := range f.lanes {
				other.pieces &^= filled
			}
		}
	}
	if m.ID >= p.viewing.firstID {
		p.wasted += len(m.Bytes) - taken
	}
}

// check quarantines each link that has brought a bad piece.
func (p *Phone) check() {
	for bad := p.fetch.joiner.Check(); bad != 0; bad &= bad - 1 {
		bytes, liar, named := p.fetch.joiner.Reject(bad.First())
		if p.wasted += bytes; named && p.path(liar) != nil {
			p.quarantine(p.lane(p.path(liar)))
		}
	}
}

func (p *Phone) quarantine(l *lane) {
	l.path.quarantinedUntil = p.now + max(quarantineFor, p.buffer())
	p.fail(l.path)
	p.closeLane(l)
}

// finish ends the fetch if its segment is whole.
func (p *Phone) finish() {
	f, v := p.fetch, &p.viewing
	if f == nil {
		return
	}
	bytes, digest := f.joiner.Whole()
	if bytes == nil {
		return
	}
	s := Segment{
		Viewing: v.number, Ref: p.ref(), Bytes: bytes, Digest: digest,
		Requested: f.requested, Done: p.now, Plays: max(p.now, v.due), Plan: f.plan, GrantedRung: f.grantedRung,
		Links: map[plan.LinkID]int{}, Wasted: p.wasted,
	}
	for _, l := range f.lanes {
		p.cancel(l, l.asked)
		if bytes := f.joiner.Holds(f.joiner.From(l.path.Link)); bytes > 0 {
			s.Links[l.path.Link] = bytes
		}
	}
	v.hold(s, f.offer)
	p.waited += p.waiting()
	p.admitted = p.admitted || v.played > 0 && len(p.usable(1)) == 0 // with no controller, playing is enough
	p.notePlayed(f.rung)
	p.fetch, p.wasted = nil, 0
	v.due = s.Plays + plan.SegmentTime
	v.pass(p.now, f.offer)
}
