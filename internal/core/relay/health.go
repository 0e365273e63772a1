package relay

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// pausedAfter is the time between two reviews which shows that the link itself was not running.
	pausedAfter = 200 * time.Millisecond
	// deafAfter is three of the pulses that an origin sends when it has nothing else to say.
	deafAfter = 3 * plan.Slot
	// Video comes slowly when, for slowAfter, at least one in slowShare of the segments on their way has been over a slot behind.
	// A slow parent cannot cause that, since it is left sooner.
	slowAfter, slowShare = plan.SegmentTime, 4
	// On a slow backhaul the news waits behind video, even behind what has been cancelled. The link then knows of nothing to fetch, and
	// so finds nothing behind. So one that has just been slow counts as slow while its news is late. Such news comes in bursts, up to
	// lateFor apart.
	lateNews, lateFor = slowAfter / 2, 4 * plan.SegmentTime
)

// health is how well the link is supplied, whoever is at fault.
type health struct {
	// What has come while the link itself stood still is yet to be read, so silence counts only from wokeAt, unless it was deaf already.
	advancedAt, wokeAt time.Duration
	keptAt             time.Duration // the last part
	keptUpAt           time.Duration
	watchfulUntil      time.Duration // lateFor after it was last slow
	deaf, slow         bool
}

// Pulsed takes in any word of an origin's.
func (r *Relay) Pulsed(now time.Duration, origin Source) {
	r.heardAt = now
	r.sources.heard(now, origin)
}

// Working tells whether to answer a probe. A link that hears no origin cannot tell that its own source is late.
func (r *Relay) Working(now time.Duration) bool { return now <= r.heardAt+deafAfter/2 }

// Hears tells whether one origin has spoken lately.
func (r *Relay) Hears(now time.Duration, origin Source) bool {
	return now <= r.sources.answers[origin].heardAt+deafAfter
}

// MissesOrigins tells whether some origin has long been silent, and whether the others have fallen silent too.
func (r *Relay) MissesOrigins() (some, all bool) {
	now := r.health.advancedAt
	for place := range r.config.Origins {
		some = some || now > r.health.wokeAt+deafAfter && !r.Hears(now, Source{Origin: true, Place: place})
	}
	return some, some && now > r.heardAt+deafAfter-plan.Slot // their pulses are not in step
}

// Trouble tells whether the link has ceased to hear any origin, and whether video does come but slower than it plays.
func (r *Relay) Trouble() (deaf, slow bool) { return r.health.deaf, r.health.slow }

// awaitsDisk tells whether a segment is a replay's that has not begun to come. An origin reads all of one before it sends any, so that
// wait may be a disk's, which no lower rung would shorten. A slow backhaul shows in the parts that follow.
func (r *Relay) awaitsDisk(s *segment) bool {
	take := r.Take(s.ref.ID())
	return len(s.parts) == 0 && take != nil && take.Kind == media.Replay
}

func (r *Relay) reviewHealth(now time.Duration) {
	h := &r.health
	if now > h.advancedAt+pausedAfter {
		h.keptUpAt = now
		if !h.deaf {
			h.wokeAt = now
		}
	}
	coming, behind := 0, 0
	for _, s := range r.held {
		if !s.whole() && r.owed(s.ref, 0) && !r.awaitsDisk(s) {
			if coming++; s.behind(now) > plan.Slot {
				behind++
			}
		}
	}
	if behind == 0 || behind*slowShare < coming || now > h.keptAt+slowAfter/2 {
		h.keptUpAt = now
	}
	h.advancedAt, h.deaf = now, r.informed && now > max(h.wokeAt, r.heardAt)+deafAfter
	if h.slow = now > h.keptUpAt+slowAfter || now < min(h.watchfulUntil, r.lateUntil); h.slow {
		h.watchfulUntil = now + lateFor
	}
}
