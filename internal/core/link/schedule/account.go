package schedule

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/admission"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A grant is an entitlement, not a speed limit, and a link cannot check a deadline. So an account bounds what a phone can win
// by lying, in three ways. Each goes by playing time at the rung's nominal bitrate, so a heavy picture costs a viewer nothing more.
//
//   - Beyond its share a viewer gets only capacity that nobody else can use.
//   - It gets only as much of that as one screen can play, or a whole row could watch on one ticket.
//   - It is urgent for only one part at a time, as a screen is. So liars cannot hold up a tap for long.

const (
	// burstTime is how much of its whole bitrate a viewer may take at once: a full buffer, as when it has lost its other links,
	// and the first parts that a tap then needs.
	burstTime = proto.MostBuffer + 800*time.Millisecond
	// urgentAhead is how much a viewer may be sent at once of what it says is urgent.
	urgentAhead = 200 * time.Millisecond
	// mostAhead is how far ahead of one screen a viewer may get on idle capacity. Each tap throws a buffer away.
	mostAhead = 5 * proto.MostBuffer
	// mostDoubt is the furthest that a deadline is put back: behind the taps, and ahead of all who have a buffer.
	mostDoubt = 3 * urgentWithin
)

// account is one viewer's use of the link, over all its connections. The zero account is entitled to nothing.
type account struct {
	// share is the rate that it may take from this link, and bitrate all that it is granted, on any link.
	share, bitrate plan.Kbps
	// owed is how much of burstTime it had used at owedAt.
	owed, owedAt time.Duration
	// One screen will have played all that the viewer was sent at playedAt, and what was sent as urgent at urgentAt.
	playedAt, urgentAt time.Duration
}

func (a *account) entitle(now time.Duration, share, bitrate plan.Kbps) {
	a.owed, a.owedAt = a.owing(now), now
	a.share, a.bitrate = share, bitrate
}

func (a *account) owing(now time.Duration) time.Duration {
	if a.share == 0 {
		return a.owed
	}
	return max(0, a.owed-(now-a.owedAt)*time.Duration(a.share)/time.Duration(a.bitrate))
}

// within tells whether the viewer is within its entitlement. The end of the burst is kept for urgent pieces, so that a
// tap never pays for an earlier rescue.
func (a *account) within(now time.Duration, urgent bool) bool {
	owing := a.owing(now)
	return a.share > 0 && (owing < proto.MostBuffer || urgent && owing < burstTime)
}

// earliest is the earliest deadline that can be believed.
func (a *account) earliest(now time.Duration) time.Duration {
	return now + min(max(a.urgentAt-urgentAhead-now, 0), mostDoubt)
}

// charge counts so much playing time at a bitrate as sent. The share pays for its bytes, as they would be in a segment of nominal
// length, or a phone could take several times its share in key frames. What was beyond the entitlement was nobody else's,
// and is not taken from it.
func (a *account) charge(now time.Duration, bitrate plan.Kbps, playTime time.Duration, bytes int, urgent bool) {
	a.playedAt = min(max(a.playedAt, now)+time.Duration(float64(playTime)/admission.Headroom), now+mostAhead+plan.SegmentTime)
	if !a.within(now, urgent) {
		return
	}
	a.owed, a.owedAt = a.owing(now)+a.bitrate.Time(bytes), now
	if urgent {
		a.urgentAt = max(a.urgentAt, now) + playTime*time.Duration(bitrate)/time.Duration(a.bitrate)
	}
}

// rested tells whether the account is as good as new.
func (a *account) rested(now time.Duration) bool {
	return (a.share == 0 || a.owing(now) == 0) && max(a.playedAt, a.urgentAt) <= now
}

// join takes over the debts of the same viewer's account on another link.
func (a *account) join(now time.Duration, other account) {
	a.owed, a.owedAt = max(a.owing(now), other.owing(now)), now
	a.playedAt, a.urgentAt = max(a.playedAt, other.playedAt), max(a.urgentAt, other.urgentAt)
}
