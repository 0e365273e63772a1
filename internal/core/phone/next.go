package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// horizon is the earliest that a segment is asked for before it plays. What is in the buffer at a tap is lost.
	horizon = 3500 * time.Millisecond
	// grantBy is the least time left at which a phone still waits for a grant that is on its way.
	grantBy = 1100 * time.Millisecond
	// A segment should be in hand margin before it plays. Once begun, it is kept for as long as it has lastMargin.
	margin, lastMargin = 400 * time.Millisecond, 100 * time.Millisecond
	// staleListing is the age at which a live feed's second newest segment shows that a link has fallen behind.
	staleListing = 2*plan.SegmentTime + 300*time.Millisecond
	// catchUp is how long a link that has fallen behind, as after a pause, is given to learn of newer segments.
	catchUp = 150 * time.Millisecond
)

// begin starts on the next segment, if it is time.
func (p *Phone) begin() {
	v := &p.viewing
	o, ok := p.upcoming()
	if !ok || v.ended || p.awaitsListing(o) || p.mustWait() {
		return
	}
	from := v.due - horizon
	if !p.holdsGrant() && len(p.usable(1)) > 0 {
		from = v.due - grantBy
	}
	if !p.reached(from) {
		return
	}
	if v.played > 0 && p.home != nil && !p.home.listing.has(o) && p.now > o.published+2*plan.Slot {
		p.reportToAll() // it has had reports to answer since, and is the one link that is quick to tell of a new segment
	}
	o.chosen, o.sizes = p.now, p.sizes(o)
	p.pauseFor(o)
	if !p.startOpened(o) {
		p.start(newSegment, o, outlook{})
	}
}

// awaitsListing holds a viewing's start while another link has yet to answer, if the only offer is distrusted or is of a
// live feed and old. An old one's link is also given a moment to catch up.
func (p *Phone) awaitsListing(o offer) bool {
	v := &p.viewing
	stale := o.live() && p.now-o.published > staleListing
	if v.played > 0 || !stale && !p.distrusts(o.from) {
		return false
	}
	if stale && v.catchUp == 0 {
		v.catchUp = p.now + catchUp
	}
	return stale && !p.reached(v.catchUp) || slices.ContainsFunc(p.usable(0), func(a *path) bool { return a.asked != never })
}

// mustWait tells whether a newcomer has been told to wait for capacity. A link with no plan could not contradict that,
// so while there is one the phone plays, as it would with no controller.
func (p *Phone) mustWait() bool {
	_, grant := p.grant()
	return grant.Waiting && !p.admitted && len(p.usable(1)) >= len(p.usable(0))
}

// review gives up a segment that some link does not list, for a better offer, once it has had its chance: proofWithin
// for its manifest, and as long past its time for its bytes, or up to its own length if they are coming. The links that
// listed it have then failed. None has an excuse, since every link is asked for a late manifest at a rung that it can bring.
func (p *Phone) review() {
	f := p.fetch
	by := f.chosen + proofWithin
	if f.proven {
		by = max(f.chosen, p.viewing.due) + proofWithin
	}
	if slices.ContainsFunc(p.paths, func(a *path) bool { return p.up(a) && a.listing.has(f.offer) }) {
		by += (plan.SegmentTime - proofWithin) * time.Duration(f.joiner.Checked().Len()) / time.Duration(f.layout.Count())
	}
	overdue := p.reached(by)
	if !overdue && (f.proven || !p.distrusts(f.from)) ||
		!slices.ContainsFunc(p.paths, func(a *path) bool { return p.up(a) && !a.listing.has(f.offer) }) {
		return
	}
	for _, a := range p.paths {
		if overdue && (a == f.from || a.listing.has(f.offer)) {
			p.fail(a)
		}
	}
	if o, ok := p.upcoming(); ok && !o.from.listing.has(f.offer) || !ok && !f.proven {
		p.abandon()
	}
}
