package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// choresEvery is how often ticks and changed forecasts leave.
const choresEvery = 50 * time.Millisecond

// chores sends the ticks that are due, and tells phones whose turn has slipped.
func (l *link) chores(now time.Duration) {
	l.wire.Tell(l.told())
	l.door.expect(int(l.told() / l.ladder[0]))
	l.chatter(int(l.door.unpaced.Swap(0)))
	l.police(now)
	var slipped []*request
	l.load = l.queue.Survey(now, l.wire.Pace().Payload(), l.liars(), func(it *schedule.Item[*request], wait time.Duration) {
		if it.Value.slipped(now, wait) {
			slipped = append(slipped, it.Value)
		}
	})
	for _, r := range slipped {
		s := r.session
		s.say(now, s.news(now, proto.Append(l.frame[:0], &proto.Queued{ID: r.id, Wait: r.turn - now})))
	}
	for s := range l.sessions {
		if now >= s.tickAt {
			s.say(now, s.news(now, l.frame[:0]))
		}
		if len(s.requests) > 0 && s.path.Room() == 0 { // as after a long listing
			s.watchFlight()
		}
	}
}

// slipped tells whether the phone must hear of a later turn, and if so notes that turn. A request that waits looks
// just like a dead link, so the phone hears when its turn passes, and ahead of that if its deadline is in danger.
func (r *request) slipped(now, wait time.Duration) bool {
	const grace, notable, danger = 100 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond
	if r.session.path.Room() == 0 { // it waits for its own path, and the phone can see that
		r.turn = max(r.turn, now)
		return false
	}
	if r.whole == nil {
		wait += now - r.asked
	}
	if now < r.turn+grace && (now+wait < r.turn+notable || now+wait < r.item.Due()-danger) {
		return false
	}
	r.turn = now + wait
	return true
}
