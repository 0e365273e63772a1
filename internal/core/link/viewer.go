package link

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// viewer is one ticket. It outlives its paths until it has rested, so reconnecting earns nothing.
type viewer struct {
	id       plan.ViewerID
	account  schedule.Account
	misses   *rate.Limiter // of the cache
	hints    *rate.Limiter // of requests after which the cache fetches the next segment
	messages *rate.Limiter
	paths    []*Path

	rung       plan.Rung // the highest that a grant in its hands may allow
	rungAt     time.Duration
	reportedAt time.Duration
	fill       int // the last of the link's fills that counted it
}

func newViewer(now time.Duration, id plan.ViewerID) *viewer {
	return &viewer{
		id: id, reportedAt: now - mostWaited,
		misses: rate.NewLimiter(missesPerSecond, missBurst), hints: rate.NewLimiter(missesPerSecond, missBurst),
		messages: rate.NewLimiter(messagesPerSecond, messageBurst),
	}
}

// entitle gives a viewer what the plan in force says. One that the plan does not know, or has waiting since it had
// no path a moment ago, gets the lowest rung, unless the link is so full that others wait for it.
func (l *Link) entitle(now time.Duration, v *viewer) {
	var e schedule.Entitlement
	lowest := l.Ladder[0]
	g, granted := l.ledger.Grant(now, v.id)
	if g.Rung >= v.rung || now > v.rungAt+plan.GrantLife {
		v.rung, v.rungAt = g.Rung, now
	}
	switch {
	case granted && !g.Waiting:
		e = schedule.Entitle(l.ledger.Share(g), l.Ladder[min(g.Rung, l.Ladder.Top())], lowest)
	case !l.ledger.TurnsAway(now) || l.ledger.Granted(now) < l.wire.Bookable(l.settings.BookPercent)*9/10:
		e = schedule.Entitle(lowest, lowest, lowest)
	}
	v.account.Entitle(now, e)
}

func (v *viewer) rested(now time.Duration) bool {
	return len(v.paths) == 0 && v.account.Rested(now) && full(now, v.messages) && full(now, v.misses) && full(now, v.hints)
}
