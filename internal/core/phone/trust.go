package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A link may be stolen, and only manifests are signed. So nothing that one link says may outlast that link or overrule
// the others: its ladder, tick, grant and listing are kept in its path, and are weighed afresh at each decision.
// Where links differ, the phone believes the one that promises more, since that claim is put to the test at once: the
// manifest comes or it does not, and so do the bytes. Two rules keep the test from harming an honest link, or the fan.
//
//   - A link answers only for its own word. It fails if it lists a segment that does not come, if it sends wrong bytes
//     or sizes, or if it vouches for a fetch, by listing the segment and granting the rung, and then is late. So no link
//     fails for lacking what another has listed or granted.
//   - The phone counts on a link's promises only if the link would answer for them, and has not failed lately. Any other
//     link is still asked, but is doubted: until its bytes flow, they are expected later than it says. So they are moved,
//     or the fetch falls to a rung that the others vouch for, while there is still time.

// distrustDelay is how much later than it says a doubted link is taken to deliver. If it does not, that leaves the
// other links this long to bring its pieces.
const distrustDelay = grantBy

// firstDistrust is how long a link is distrusted after a failure, and how long it must then do well to start afresh.
const firstDistrust = 10 * time.Second

// failures is the record of a link's false claims. A new connection does not wipe it.
type failures struct {
	failed      time.Duration // when a claim last proved wrong
	distrustFor time.Duration // from then
}

func (s failures) until() time.Duration { return s.failed + s.distrustFor }

// fail notes that a link's claim has proved wrong. One that fails again as soon as it is trusted waits twice as long.
func (p *Phone) fail(a *path) {
	if p.now >= a.until()+firstDistrust || a.distrustFor == 0 {
		a.distrustFor = firstDistrust
	} else if p.now >= a.until() {
		a.distrustFor *= 2
	}
	a.failed = p.now
}

// distrusts tells whether a link has failed lately, and another that is up has done better. Links that fail together,
// as in a stop of the network, stay equal.
func (p *Phone) distrusts(a *path) bool {
	return p.now < a.until() && slices.ContainsFunc(p.paths, func(b *path) bool {
		return p.up(b) && (p.now >= b.until() || b.failed+repairTime < a.failed)
	})
}

// grants is the highest rung that a link itself says that it will bring.
func (p *Phone) grants(a *path) plan.Rung {
	if p.fresh(&a.granted) {
		return min(a.top(), a.granted.Grant.Rung)
	}
	return a.top()
}

// leastGranted is the highest rung that no link which is up has granted less than.
func (p *Phone) leastGranted() plan.Rung {
	least := p.granted.Grant.Rung
	for _, a := range p.paths {
		if p.up(a) && p.fresh(&a.granted) {
			least = min(least, a.granted.Grant.Rung)
		}
	}
	return least
}

// standing is how far a lane's link has committed itself to the fetch.
type standing struct {
	answerBy   time.Duration // by when it should have vouched; 0 until it has been asked
	vouched    bool          // it has listed the segment and granted the rung. A grant that falls later does not undo that
	delivering bool          // it has filled a piece since it last told of a wait
}

// noteVouching relies on a link's answer to a request having its newest listing and grant.
func (p *Phone) noteVouching(l *lane) {
	if l.answerBy == 0 && l.id != 0 {
		l.answerBy = l.since + repairTime
	}
	l.vouched = l.vouched || l.path.listing.has(p.fetch.offer) && p.grants(l.path) >= p.fetch.rung
}

// doubt is how much later than it says a lane is taken to deliver. While there is time, every link gets its chance to
// answer and begin. So an honest link that has failed, as behind a lost packet, loses nothing if its bytes come promptly.
func (p *Phone) doubt(l *lane) time.Duration {
	answering := l.answerBy == 0 || !p.reached(l.answerBy)
	if l.delivering || answering && p.now < p.viewing.due-distrustDelay {
		return 0
	}
	declined := l.refused != 0 || !l.vouched && !answering && l.path.heard >= l.since
	if declined || p.distrusts(l.path) {
		return distrustDelay
	}
	return 0
}

// noteLate is for a lane that turns out not to bring its pieces in time. That is held against its link only if it has
// vouched for them, has had them for a while, and leaves the others little time.
func (p *Phone) noteLate(l *lane) {
	if l.vouched && l.asked != 0 && p.now >= max(l.since+repairTime, p.viewing.due-distrustDelay) {
		p.fail(l.path)
	}
}
