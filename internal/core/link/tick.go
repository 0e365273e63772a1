package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// tickEvery is how often the link looks at all of its requests and paths.
const tickEvery = 50 * time.Millisecond

// tick sends the news that is due, and tells phones whose turn has slipped.
func (l *Link) tick(now time.Duration) {
	l.police(now)
	before := l.wire.Kbps()
	if l.wire.Measure(now, l.witnessed); l.wire.Kbps() > 2*before { // phones still think that the link is slow
		l.notifyAll(now)
	}
	l.ledger.Declare(now, l.wire.Declarable())
	var slipped []*request
	l.load = l.queue.Survey(now, l.wire.Kbps().Payload(), l.liars(), func(it *schedule.Item[*request], wait time.Duration) {
		if !it.Value.path.stock && it.Value.slipped(now, wait) {
			slipped = append(slipped, it.Value)
		}
	})
	for _, r := range slipped {
		r.path.say(now, r.path.news(now, &proto.Queued{ID: r.id, Wait: r.turn - now})...)
	}
	for _, p := range l.paths {
		if now >= p.tickAt && !p.stock {
			p.say(now, p.news(now)...)
		}
		if len(p.requests) > 0 && p.meter.Room() == 0 { // as after a long listing
			p.watchFlight()
		}
	}
}

// leeway is added to every wait that an overloaded link tells of. Each one that proves too short costs it another message.
func (l *Link) leeway() time.Duration {
	if !l.wire.Overloaded() {
		return 0
	}
	return 3 * l.wire.Late()
}

// slipped tells whether the phone must hear of a later turn, and if so notes that turn. A request that waits looks
// just like a dead link, so the phone hears when its turn passes, and ahead of that if its deadline is in danger.
func (r *request) slipped(now, wait time.Duration) bool {
	const grace, notable, danger = 100 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond
	if r.path.meter.Room() == 0 { // it waits for its own path, and the phone can see that
		r.turn = max(r.turn, now)
		return false
	}
	if r.whole == nil {
		wait += now - r.asked
	}
	if now < r.turn+grace && (now+wait < r.turn+notable || now+wait < r.item.Due()-danger) {
		return false
	}
	r.turn = now + wait + r.path.link.leeway()
	return true
}
