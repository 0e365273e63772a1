package phone

import (
	"slices"
	"time"
)

// A link may be stolen, and only manifests are signed. So nothing that one link says may outlast that link or overrule
// the others: its ladder, tick, grant and listing are kept in its path, and are weighed afresh at each decision.
// Where links differ, the phone believes the one that promises more, since that claim is put to the test at once: the
// manifest comes or it does not, and so do the bytes. A link that fails the test is distrusted for a while. Its listing
// then counts last, and its bytes are expected later than it says.

// distrustDelay is how much later than it says a distrusted link is taken to deliver. If it fails again, that leaves the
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
		return p.up(b) && (p.now >= b.until() || b.failed+patience < a.failed)
	})
}

// noteLate is for a lane that turns out not to bring its pieces in time. That is held against its link only if it has
// had them for a while, and leaves the others little time.
func (p *Phone) noteLate(l *lane) {
	if l.asked != 0 && p.now >= max(l.since+patience, p.viewing.due-distrustDelay) {
		p.fail(l.path)
	}
}
