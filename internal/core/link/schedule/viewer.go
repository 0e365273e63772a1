package schedule

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/link/admission"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// A viewer may make the link fetch a segment at its granted rate every slot, which is four times what it can play, and
	// a larger one as much less often. It can save up for a full buffer's time.
	fetchBurst = int(proto.MostBuffer / plan.Slot)
	// onePhone is the most connections that one phone has: a new one, and the one that it replaces.
	onePhone = 2
)

// Viewer has one ticket's limits, over all its paths. Use NewViewer.
type Viewer struct {
	Seat admission.Seat
	// LowestAir is what its lowest rung takes of a radio, as of the last time that the radio was short. The caller keeps it.
	LowestAir plan.Air

	settledAt          time.Duration
	account            account
	fetches, refetches *rate.Limiter
	paidFor            [proto.MaxWishes]media.Ref // its last fetches, the newest first
}

// NewViewer is entitled to nothing.
func NewViewer(now time.Duration, id plan.ViewerID) Viewer {
	every := rate.Every(plan.Slot)
	return Viewer{Seat: admission.NewSeat(now, id), fetches: rate.NewLimiter(every, fetchBurst), refetches: rate.NewLimiter(every, fetchBurst)}
}

// Date is a reading of the link's clock as package rate takes it.
func Date(now time.Duration) time.Time { return time.Unix(0, 0).Add(now) }

// Full tells whether a limit has all of its burst.
func Full(now time.Duration, limit *rate.Limiter) bool {
	return limit.TokensAt(Date(now)) >= float64(limit.Burst())
}

// Entitle is as in admission.Viewer.
func (v *Viewer) Entitle(now time.Duration, share, rate plan.Kbps) {
	v.account.entitle(now, share, rate)
}

// Share is the rate that it is entitled to.
func (v *Viewer) Share() plan.Kbps { return v.account.share }

// Overdrawn tells whether it has nearly used up its burst, and will soon get only its Share.
func (v *Viewer) Overdrawn(now time.Duration) bool {
	return v.account.owing(now) > proto.MostBuffer-plan.SegmentTime/2
}

// Unsettle says that it has just tapped or roamed, and is in no steady state before some time.
func (v *Viewer) Unsettle(until time.Duration) { v.settledAt = max(v.settledAt, until) }

// Settled tells whether promise 5 may cover it.
func (v *Viewer) Settled(now time.Duration) bool { return now >= v.settledAt }

// Join takes over the debts of the same viewer on another link.
func (v *Viewer) Join(now time.Duration, other *Viewer) { v.account.join(now, other.account) }

// Rested tells whether all that it has used is paid off.
func (v *Viewer) Rested(now time.Duration) bool {
	return v.account.rested(now) && Full(now, v.fetches) && Full(now, v.refetches)
}

func (v *Viewer) mayUseIdle(now time.Duration) bool {
	return (v.account.share > 0 || v.Seat.Playing()) && v.Seat.Phones <= onePhone && v.account.playedAt < now+mostAhead
}

// mayFetch charges the viewer for a segment of some bitrate, if it can pay. The link asks again and again for one that the origins have
// lost, which brings no bytes. Those tries have a limit of their own, or they would leave nothing for the segment that the phone turns to.
func (v *Viewer) mayFetch(now time.Duration, ref media.Ref, bitrate plan.Kbps) bool {
	if slices.Contains(v.paidFor[:], ref) {
		return v.refetches.AllowN(Date(now), 1)
	}
	if rate := v.Seat.Rate.Kbps; !v.fetches.AllowN(Date(now), min(int((bitrate+rate-1)/rate), fetchBurst)) {
		return false
	}
	copy(v.paidFor[1:], v.paidFor[:])
	v.paidFor[0] = ref
	return true
}
