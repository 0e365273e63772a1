package paths

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A connection that is reset says little of its edge: when the Wi-Fi restarts, the whole hall's are, and every edge is well. If each path
// then dials its own edge and a standby, the handshakes take all the edges' time, and their lateness brings more dials. So after a reset:
//
//   - A path first redials its own edge, which has its grant and can resume its session. One that has died refuses that within a round trip.
//   - A phone redials one path at a time, the one with most of its grant first. Once that is back, the others take their time.
//
// So a storm costs one handshake for each phone before all play (journal/reconnection-storm.md).

// A phone that has been between radios redials its own edge too. Its old connection waits for TCP's back-off, which lasts about as long again as
// the gap did, and at the backup it would have no grant (journal/faults-at-one-second.md).

// redialAlone is how long a redial that TCP has answered has to itself. An edge that hangs resets nothing, so this one is only busy.
const redialAlone = 2 * answerWithin

// stormTime is about how long edges stay late after a whole hall has been reset. A phone's other paths return in its second half, once
// those that came first have refilled their buffers.
const stormTime = 4 * unhurried

// isBusy tells whether the path's edge has only just answered a redial. If that is late with a part, it is most likely answering others.
func (a *Path) isBusy(now time.Duration) bool { return a.redialled && now < a.resetAt+stormTime }

// worthRedial tells whether a connection that has just ended was one to keep. One that ends as soon as it begins is left to the usual pauses.
func (a *Path) worthRedial(now time.Duration) bool {
	sends := a.placement == nil || a.placement.Edge == a.edge
	return a.Shared && a.stage == connected && now >= a.dialAt+redialAlone && sends && !a.Status.Draining && !a.OnProbation()
}

// redialling tells whether a redial is under way, and has not had its time.
func (ps *Set) redialling(c *clock.Clock, a *Path) bool {
	return a.redials && a.stage != idle && !c.Reached(a.dialAt+redialAlone+2*ps.backoff.at(c.Now))
}

// isQueued tells whether a redial waits in its edge's queue. It keeps its place there, and its turn. If that edge hangs, its standby will be welcomed.
func (a *Path) isQueued() bool { return a.redials && a.awaitsEdge() }

// redial dials a path that has been reset, once it is its turn. It tells whether a standby must wait for that.
func (ps *Set) redial(c *clock.Clock, a *Path, watching bool) bool {
	if !a.redials || a.stage != idle {
		return ps.redialling(c, a)
	}
	share := ps.lastGrant.Grant.On
	goesFirst := func(other *Path) bool {
		return ps.redialling(c, other) || other.isQueued() || other.redials && other.stage == idle && share(other.Crosses) > share(a.Crosses)
	}
	isBack := func(other *Path) bool {
		return other.resetAt != 0 && other.resetAt > a.resetAt-proto.SilentAfter && other.Grade != Down && other.Kbps() >= other.ladder[min(1, other.ladder.Top())]
	}
	delay, _ := ps.standbyDelay(c, a, true)
	if !watching || slices.ContainsFunc(ps.All, isBack) {
		delay = stormTime/2 + a.within(stormTime/2) + 2*a.spread(ps.backoff.at(c.Now))
	}
	if !slices.ContainsFunc(ps.All, goesFirst) && c.Reached(a.resetAt+delay) {
		a.dialAt = c.Now
		a.dial(c, a.standby)
		ps.Dials = append(ps.Dials, a.Route())
	}
	return true
}

// Interrupted tells whether every path is silent, or has only just been dialled.
func (ps *Set) Interrupted(now time.Duration) bool {
	return !slices.ContainsFunc(ps.All, func(a *Path) bool {
		return a.stage == connected && a.MissedAt == 0 && a.Grade != Down && now >= a.dialAt+redialAlone
	})
}

// wasDark tells whether TCP has just answered a standby that had gone unanswered. Then most likely no edge has failed, and the phone was between radios.
func (a *Path) wasDark() bool {
	s := a.standby
	return s != nil && s.failed && s.stage == handshaking && a.dialAt < s.dialAt && a.stage != handshaking && !a.OnProbation()
}

// rejoin redials the path's own edge at once. The standby stays until that has answered.
func (ps *Set) rejoin(c *clock.Clock, a *Path) {
	ps.hangUp(a)
	a.lost(c.Now, 0)
	a.redials, a.resetAt, a.waryUntil = true, c.Now, 0
	a.dial(c, a.standby)
	ps.Dials = append(ps.Dials, a.Route())
}
