package link

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// An honest phone sends a link about three messages a second, and a few dozen in a rescue. A frame counts as one too.
	// A viewer can save up for proto.GiveUpAfter.
	messagesPerSecond = 30
	// A viewer may make the link fetch a segment at its granted rate every slot, which is four times what it can play, and
	// a larger one as much less often. It can save up for a full buffer's time.
	fetchBurst = int(proto.MostBuffer / plan.Slot)
	// onePhone is the most connections that one phone has: a new one, and the one that it replaces.
	onePhone = 2
	// returnsWithin is how long a phone that has hung up may take to connect again. On a faded path, its dials wait behind all
	// that the old connection left in the queue. A link that forgot the path meanwhile would take it for a good one again.
	returnsWithin = 4 * proto.GiveUpAfter
)

// viewer is one ticket. Every limit is the viewer's, and it outlives its paths until it has rested, so neither more
// connections nor reconnecting earn anything.
type viewer struct {
	id     plan.ViewerID
	paths  []*Path
	newest *Path // open or not
	// returnsBy is until when a phone that has hung up may be dialling again, and so needs what was measured of its path.
	returnsBy                    time.Duration
	expectedUntil                time.Duration // as a client has said
	account                      account
	messages, fetches, refetches *rate.Limiter
	paidFor                      [proto.MaxWishes]media.Ref // its last fetches, the newest first

	// bitrate is that of the rung that the viewer is granted, and rate what the plan has set aside for it, which is less in slow motion.
	// No link can check a speed, so all that the viewer may take goes by its rate.
	bitrate, rate recentHigh
	// place is what its lowest rung takes of a radio, as of the last plan that granted it any.
	place plan.Air
	// elsewhere is the part of its last grant that was on other links.
	elsewhere float64
	// cutTo is its share of the link if that is less than the plan's, and otherwise plan.Unlimited.
	cutTo plan.Kbps
	// level differs whenever the grant does in a way that the phone should hear of at once.
	level       int
	keptUntil   time.Duration // a segment after it last had a share in a plan
	cameAt      time.Duration
	reportedAt  time.Duration
	roamerUntil time.Duration // see roam.go
	offersAt    time.Duration // the earliest that it may next offer a statement
	playing     bool          // by its last report
	// waits says that the last plan to name it had it waiting, while the link served only the lowest rung. It outlasts the plan, which an
	// overloaded link may read too late.
	waits bool
	// fitsUnplaced is as of the last plan (unplaced.go).
	fitsUnplaced bool
	seat         seat
	// unknown is the name that its phone last tapped, if that may be beyond a partition (beyond.go).
	unknown string
}

// recentHigh is the highest of some rates in the time that a wish can last.
type recentHigh struct {
	kbps plan.Kbps
	at   time.Duration
}

func (h *recentHigh) note(now time.Duration, kbps plan.Kbps) {
	if kbps >= h.kbps || now > h.at+proto.MostBuffer {
		h.kbps, h.at = kbps, now
	}
}

func newViewer(now time.Duration, id plan.ViewerID) *viewer {
	return &viewer{
		id: id, cameAt: now, reportedAt: now - proto.GiveUpAfter,
		messages:  rate.NewLimiter(messagesPerSecond, messagesPerSecond*int(proto.GiveUpAfter/time.Second)),
		fetches:   rate.NewLimiter(rate.Every(plan.Slot), fetchBurst),
		refetches: rate.NewLimiter(rate.Every(plan.Slot), fetchBurst),
	}
}

// dated is a reading of the link's clock as package rate takes it.
func dated(now time.Duration) time.Time { return time.Unix(0, 0).Add(now) }

// entitle gives a viewer what the plan in force says, and always enough for the lowest rung, since this may be its last good
// path. One that the plan does not know, or has waiting, gets nothing only where the link is so full that others wait for it.
// Even there a viewer keeps the lowest rung for a segment after its last grant, so that all buffers share the cost of a short sag.
func (l *Link) entitle(now time.Duration, v *viewer) {
	g, granted := l.ledger.Grant(now, v.id)
	v.bitrate.note(now, l.Ladder[min(g.Rung, l.Ladder.Top())])
	var planned plan.Kbps
	for _, s := range g.Split {
		planned += s.Kbps
	}
	if planned > 0 {
		v.elsewhere = 1 - float64(g.On(l.ID))/float64(planned)
	}
	v.rate.note(now, max(planned, l.Ladder[0]))
	v.level, v.cutTo = 0, plan.Unlimited
	if share := l.ledger.Share(g); share < g.On(l.ID) {
		v.cutTo = share
	}
	if granted && g.Waiting {
		v.level = -1
	} else if granted {
		v.level = 1 + int(g.Rung)
	}
	v.waits = l.Governor.LowestOnly() && (g.Waiting || !granted && v.waits)
	var share plan.Kbps
	// A radio that is leaving may have viewers waiting just because it was granted nothing.
	full := l.ledger.TurnsAway(now) && (l.radio != nil && (!l.leaving(now) || l.ledger.Granted(now) > 0) || l.bookedUp(now)) || l.crowdsOut(now, v)
	if granted && !g.Waiting {
		v.keptUntil = now + plan.SegmentTime
		v.seat.keep(now)
		v.seat.planned, v.seat.known = true, true
	} else if granted || l.turnsAway(now, v.id) {
		v.seat.refuse(now)
		v.seat.planned, v.seat.known = false, true
	}
	if l.refusesPlace(now, v) {
		full, v.level = true, -1
	}
	if now < v.keptUntil || !full && !v.waits && !l.turnsAway(now, v.id) {
		share = plan.Kbps(max(headroom*float64(l.ledger.Share(g))+float64(l.Ladder[0])/2, headroom*float64(l.Ladder[0])))
	}
	v.account.entitle(now, share, v.rate.kbps)
}

// isNewcomer tells whether the viewer has no share in a plan, and came so lately that the plan may not have heard of it.
func (v *viewer) isNewcomer(now time.Duration) bool {
	return now >= v.keptUntil && now <= v.cameAt+plan.GrantLife
}

func (v *viewer) mayUseIdle(now time.Duration) bool {
	return (v.account.share > 0 || v.playing) && v.phones() <= onePhone && v.account.playedAt < now+mostAhead
}

// mayFetch charges the viewer for a segment of some bitrate, if it can pay. The link asks again and again for one that the origins have lost, which
// brings no bytes. Those tries have a limit of their own, or they would leave nothing for the segment that the phone turns to.
func (v *viewer) mayFetch(now time.Duration, ref media.Ref, bitrate plan.Kbps) bool {
	if slices.Contains(v.paidFor[:], ref) {
		return v.refetches.AllowN(dated(now), 1)
	}
	if !v.fetches.AllowN(dated(now), min(int((bitrate+v.rate.kbps-1)/v.rate.kbps), fetchBurst)) {
		return false
	}
	copy(v.paidFor[1:], v.paidFor[:])
	v.paidFor[0] = ref
	return true
}

// vouchFor puts the viewer's name to a report. Waits add up to what operators are alerted by, so it can tell of no more than
// the time since its last.
func (v *viewer) vouchFor(now time.Duration, r plan.Report) plan.Report {
	r.WaitedMs = min(r.WaitedMs, int(min(now-v.reportedAt, proto.GiveUpAfter).Milliseconds()))
	v.seat.hear(r)
	r.Viewer, v.reportedAt, v.playing = v.id, now, r.Phase == plan.Playing
	return r
}

func (v *viewer) rested(now time.Duration) bool {
	full := func(limit *rate.Limiter) bool { return limit.TokensAt(dated(now)) >= float64(limit.Burst()) }
	return len(v.paths) == 0 && now >= max(v.expectedUntil, v.returnsBy) && v.account.rested(now) && full(v.messages) && full(v.fetches) && full(v.refetches)
}

// phones counts the viewer's paths that are not a client's.
func (v *viewer) phones() (count int) {
	for _, p := range v.paths {
		if p.isPhone() {
			count++
		}
	}
	return count
}
