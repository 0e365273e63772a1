package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// horizon is the earliest that a segment is asked for before it plays. What is in the buffer at a tap is lost.
	horizon = 3500 * time.Millisecond
	// startWithin is the most that a fan who is waiting is made to wait for a rung above the lowest.
	startWithin = 50 * time.Millisecond
	// grantBy is the least time left at which a phone still waits for a grant that is on its way.
	grantBy = 1100 * time.Millisecond
	// A segment should be in hand margin before it plays. Once begun, it is kept for as long as it has lastMargin.
	margin, lastMargin = 400 * time.Millisecond, 100 * time.Millisecond
	// staleListing is the age at which a live feed's second newest segment shows that a link has fallen behind.
	staleListing = 2*plan.SegmentTime + 300*time.Millisecond
	// catchUp is how long a link that has fallen behind, as after a pause, is given to hear the origins' news.
	catchUp = 150 * time.Millisecond

	// As the slack of its links falls under each of these, a phone gives up: its odd rung; one more; and, if
	// that is so on every one of them, all the rest.
	slackForOddRung  = 900 * time.Millisecond
	slackForBaseRung = 400 * time.Millisecond
	slackForAnyRung  = -200 * time.Millisecond
	// A fan who has settled in gives way later.
	slackForSettled = 150 * time.Millisecond
)

// begin starts on the next segment, if it is time.
func (p *Phone) begin() {
	v := &p.viewing
	o, ok := p.upcoming()
	if !ok || p.awaitsListing(o) || p.mustWait() {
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
		p.doubtHome() // it has had reports to answer since, and is the one link that is quick to tell of a new segment
	}
	o.chosen, o.sizes = p.now, p.sizes(o)
	p.start(o, p.choose(o))
}

// awaitsListing holds a viewing's start while another link has yet to answer, if the only offer is distrusted or is of a
// live feed and old. An old one's link is also given a moment to catch up.
func (p *Phone) awaitsListing(o offer) bool {
	v := &p.viewing
	stale := o.kind == media.Live && p.now-o.published > staleListing
	if v.played > 0 || !stale && !p.distrusts(o.from) {
		return false
	}
	if stale && v.catchUp == 0 {
		v.catchUp = p.now + catchUp
	}
	return stale && !p.reached(v.catchUp) || slices.ContainsFunc(p.usable(0), func(a *path) bool { return a.asked != never })
}

// choose picks the highest rung that the grant allows, the links can afford, and the paths can bring in time.
func (p *Phone) choose(o offer) plan.Rung {
	rung := min(p.affordable(), plan.Rung(len(o.sizes)-1))
	for ; rung > 0; rung-- {
		if p.lastFair(rung) && len(p.usable(rung)) < len(p.paths) { // the others may well be back in time
			break
		}
		if p.speed(rung).Time(o.sizes[rung]) <= max(startWithin, p.inTime(rung, margin)-p.now) {
			break
		}
	}
	return rung
}

// affordable is the granted rung, less what the phone gives up because its links are running late. Deadline order
// cannot make bytes: when a link has been asked for too many, those who ask next must ask for fewer.
func (p *Phone) affordable() plan.Rung {
	_, grant := p.grant()
	slack, best := time.Duration(0), -never
	var shares plan.Kbps
	for _, a := range p.usable(min(grant.Rung, 1)) {
		share := max(1, grant.On(a.Link))
		slack += a.tick.Slack.Truncate(time.Millisecond) / time.Millisecond * time.Duration(share)
		shares, best = shares+share, max(best, a.tick.Slack)
	}
	rung := grant.Rung
	switch slack = slack / time.Duration(max(1, shares)) * time.Millisecond; {
	case best < slackForAnyRung && !p.holdsOn():
		rung = 0
	case slack < slackForSettled, slack < slackForBaseRung && !p.settled():
		rung = p.floor()
	case slack < slackForOddRung:
		rung = max(rung-1, min(rung, grant.Base))
	}
	return min(rung, p.topRung())
}

// speed is the rate of all the paths that can bring a segment of this rung.
func (p *Phone) speed(rung plan.Rung) (kbps plan.Kbps) {
	for _, a := range p.usable(rung) {
		kbps += a.speed()
	}
	return kbps
}

// speed is the path's rate, or less if the link has less to give.
func (a *path) speed() plan.Kbps { return max(1, min(a.kbps(), a.tick.SpareKbps)) }
