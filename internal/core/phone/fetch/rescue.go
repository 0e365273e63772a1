package fetch

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/paths"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A phone does not guess when a piece will come. It knows when the piece must be there, and waits for as long as another path
// could still bring it. It then asks that path as well, and takes whichever comes first, so a false alarm costs only some bytes.
// The late path is benched for a slot, and its later parts are dealt again. A link that is merely busy is not benched unless one has helped.
// A path that would be later still is not asked. Where all are slow, they would only pass the same parts round.
//
// If every phone left a busy link for another as busy, rescues would feed themselves. So a second path is asked only if its
// link says that it would serve the part at once, and clearly sooner than the first, and is not overloaded. That does not hold for a part that has strayed
// to a link with next to none of the split. The link that the plan meant it for has room for it, and is asked as soon as its path owes nothing earlier.

const (
	// rescueLead is the most time that is kept for a rescue, besides that of the bytes: a round trip, and two lost packets.
	rescueLead = 3 * proto.RepairTime
	// A part has strayed if another link has over so many times the share of the one that owes it.
	strayed = 8
)

// debt is the first part that one path alone owes slices of.
type debt struct {
	segment *Segment // nil if there is none
	at      media.PartNumber
	slices  media.Slices
	overdue time.Duration
}

// debtOf gives a path two thirds of the time that it had, or all but the lead for a rescue if that is more. It never gives less than
// twice what a round trip and the part's bytes should take.
func (b *Buffer) debtOf(now time.Duration, a *paths.Path) debt {
	for at, s := range b.pending {
		p := s.part(at)
		if alone := p.owed[a.Slot] &^ p.owedExcept(a.Slot); alone != 0 {
			reach, plays := b.paths.Reach(), b.Plays(now, at)
			since := max(p.dealt, min(b.Feed.FilmedAt(at+1), b.Due+b.Feed.Time(at-b.Next)))
			if b.Lead > 0 { // all of that is due at once, so only a pause in it shows a fault
				since = max(since, a.PieceAt)
			}
			needs := 2*(a.Status.RoundTrip+reach.Time(s.bytes(at, media.AllSlices))) + paths.Grace
			lead := rescueLead + max(reach-a.Kbps(), a.Kbps()/4).Time(s.bytes(at, alone))
			return debt{s, at, alone, max(since+min(needs, proto.SilentAfter), plays-min((plays-since)/3, lead))}
		}
	}
	return debt{overdue: clock.Never}
}

// Rescue sees to the parts of paths that are down or late, and tells whether any was late.
func (b *Buffer) Rescue(c *clock.Clock) (late bool) {
	now := c.Now
	for _, a := range b.paths.All {
		d, refuses := b.debtOf(now, a), false
		for at, s := range b.pending { // whether it owes them alone or not, since the other path may refuse too
			refuses = refuses || a.IsConnected() && s.part(at).owed[a.Slot] != 0 && !a.Serves(s.Rung, b.Feed.Index(at))
		}
		if refuses || a.OnProbation() || a.Grade == paths.Down && a.IsConnected() && b.paths.Best() < paths.Down {
			b.Withdraw(a, 0)
			continue
		}
		if now < d.overdue {
			continue
		}
		busy := a.Status.Slack < b.Plays(now, d.at)-now+rescueLead/2 && now < a.Heard+proto.MostQuiet
		if a.Status.Overloaded { // its slack may have been told long ago
			busy = now < a.Heard+proto.MainQuiet || a.Status.Swamped()
		}
		part, owed := d.segment.part(d.at), a.QuietUntil() // when its edge should have been heard
		if a.Status.Viewing != b.Number {
			owed = min(owed, now, max(part.dealt, a.Heard)+a.Status.RoundTrip+paths.Grace)
		} else if !busy && d.at < a.Status.Feed.End {
			owed = min(owed, now)
		}
		if owed <= now {
			b.paths.Miss(c, a, owed)
		}
		// A link whose wire has just slowed does not know of the queue there. One with no plan serves by seniority, so its slack is not this fan's.
		if stalled := now - b.Due; b.Started && stalled > 0 && a.Status.Slack+stalled > rescueLead/2 && a.Status.Planned && !a.Status.Overloaded {
			busy = false
		}
		helper := b.helperFor(now, a, d, busy)
		if helper != nil {
			part.owed[helper.Slot], helper.Outdated = part.owed[helper.Slot]|d.slices, true
			b.Withdraw(a, d.at+1)
			b.Rescued = true
		} else {
			part.dealt = now
		}
		late = true
		if helper != nil || !busy && d.at < a.Status.Feed.End && !a.Status.Lacks {
			b.paths.Bench(c, a)
		}
	}
	return late
}

// helperFor is the fittest and fastest other path that can help with a debt, or nil.
func (b *Buffer) helperFor(now time.Duration, late *paths.Path, d debt, busy bool) (best *paths.Path) {
	lead, grant := b.Plays(now, d.at)-now, b.paths.Granted(now).Grant
	for _, a := range b.paths.All {
		sooner := a.Status.Slack >= lead && (!busy || !a.Status.Overloaded && a.Status.Slack >= late.Status.Slack+rescueLead/2)
		able := a != late && a.Grade != paths.Down && a.MissedAt == 0 && a.Serves(d.segment.Rung, b.Feed.Index(d.at)) && b.debtOf(now, a).overdue > now
		owes := b.debtOf(now, a)
		entitled := grant.On(a.Crosses) > strayed*grant.On(late.Crosses) && !a.Status.Overloaded && (owes.segment == nil || owes.at > d.at)
		if (sooner || entitled) && able && b.wouldGain(now, a, late, d) && (best == nil || a.Grade < best.Grade || a.Grade == best.Grade && a.Kbps() > best.Kbps()) {
			best = a
		}
	}
	return best
}

// wouldGain tells whether a helper would bring a debt before it plays, or else before the late path does. That one is taken to need the time
// of the bytes, and as long again as it has brought none or the fan has waited. The helper gets the benefit of its signal, since a path that is underrated is
// found out only by being used.
func (b *Buffer) wouldGain(now time.Duration, helper, late *paths.Path, d debt) bool {
	if now > late.PieceAt+proto.MostQuiet { // it may have failed
		return true
	}
	bytes, ahead := d.segment.bytes(d.at, d.slices), 0
	for at, s := range b.pending {
		if at <= d.at {
			ahead += s.bytes(at, s.part(at).owed[helper.Slot])
		}
	}
	return max(helper.Kbps(), helper.Signal()).Time(ahead+bytes) <= max(b.Plays(now, d.at)-now, late.Kbps().Time(bytes)+now-min(late.PieceAt, b.Due))
}

// WatchDebts has the phone wake when the next debt is overdue.
func (b *Buffer) WatchDebts(c *clock.Clock) {
	now := c.Now
	for _, a := range b.paths.All {
		if d := b.debtOf(now, a); d.segment != nil {
			c.Reached(max(now+time.Millisecond, d.overdue))
			a.Owes(c, d.segment.part(d.at).dealt, b.Plays(now, d.at))
		}
	}
}
