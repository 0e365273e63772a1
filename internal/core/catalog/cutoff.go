package catalog

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// An operator who withdraws a camera means all that it has filmed. An origin that is apart from the others may not know every take, so
// it also makes a media.Cutoff. A take escapes only if it was begun in knowledge of every cutoff. It carries how many were known then,
// and the set of cutoffs only grows, so a higher count shows one that it did not know. No clock decides, even between withdrawals that
// were made on either side of a partition. A take that began later but unaware loses its window too, and its encoder starts another.
//
// A cutoff's Take only tells it from the others. A caller gives every origin the same, so that one withdrawal counts once.

const (
	// stampStep is the least distance between two encoders' stamps. The remainder is the take's AfterCutoff, as far as it fits, for an
	// encoder that brings back only its stamp.
	stampStep = 256
	// maxAfterCutoff is more than any count. A higher one is an earlier release's reading of a clock.
	maxAfterCutoff = 1 << 32
	// longAgo is more than any backlog and any error of a venue's clocks together.
	longAgo = time.Hour
)

// NewCutoff is the Take of a cutoff that is made now. Begin reads from it roughly when that was.
func NewCutoff(now time.Time) media.Take {
	return media.Take(min(max(1, now.UnixMilli()), int64(media.MaxTake)))
}

func (c *Catalog) unusedCutoff(now time.Time, feed string) media.Take {
	number := NewCutoff(now)
	for c.find(media.ID{Feed: feed, Take: number}) != nil {
		number++
	}
	return number
}

// WithdrawLive is Withdraw, but refuses a name that stands for a replay. cutoff is from NewCutoff, or 0. If it is known already the
// call is a repeat, which spares the takes that have begun since.
func (c *Catalog) WithdrawLive(now time.Time, name media.ID, cutoff media.Take) ([]media.ID, error) {
	if t := c.meant(name); t != nil && isReplay(t) {
		return nil, refuse(ErrConflict, "nothing was withdrawn: %v is a replay, and not a camera", t.ID())
	}
	if made := c.find(media.ID{Feed: name.Feed, Take: cutoff}); name.Take == 0 && cutoff != 0 && made != nil {
		var removed []media.ID
		for _, t := range c.feeds[name.Feed] {
			if isLive(t) && t.Removal == media.Withdrawn {
				removed = append(removed, t.ID())
			}
		}
		if len(removed) > 0 {
			return removed, nil
		}
	}
	return c.withdraw(now, name, cutoff)
}

// afterCutoff is the AfterCutoff of a take that begins now.
func (c *Catalog) afterCutoff(feed string) uint64 { return media.AfterCutoffs(c.feeds[feed]) }

// afterCutoffOf is that of a live take which its encoder declares again.
func (c *Catalog) afterCutoffOf(d media.Description) uint64 {
	known := c.afterCutoff(d.Feed)
	switch missed := (known - d.Stamps.High) % stampStep; {
	case d.AfterCutoff > maxAfterCutoff:
		return 1
	case d.AfterCutoff != 0:
		return d.AfterCutoff
	case missed > stampStep/2: // the origin that stamped it knew of more
		return known + stampStep - missed
	default:
		return known - min(missed, known-1)
	}
}

// stamp gives a live take that begins now its place among the camera's encoders, which is the last unless it has one.
func (c *Catalog) stamp(d *media.Description, place uint64) {
	if place == 0 || place > maxStamp {
		place = c.successions[d.Feed].Stamp
		for _, t := range c.feeds[d.Feed] {
			place = max(place, t.Stamps.High)
		}
		place = max(uint64(max(1, d.Created.UnixMilli())), place+stampStep)
	}
	d.AfterCutoff = c.afterCutoff(d.Feed)
	d.Stamps.High = max(1, place-place%stampStep+d.AfterCutoff%stampStep)
}

// Begin is Declare for a live take that no origin has stamped. place is the stamp of its encoder's last take, which it keeps, or 0.
// age is how old its first picture may be, and it is refused if that may be from before a withdrawal.
func (c *Catalog) Begin(now time.Time, d media.Description, place uint64, age time.Duration) error {
	if c.coverNewcomer(now, d.Feed); c.find(d.ID()) != nil {
		return c.Declare(now, d)
	}
	for _, t := range c.feeds[d.Feed] {
		// A cutoff is at least as old as this life's knowledge of it. Only a wall clock can show that one from before the start is older.
		ago := min(now.Sub(t.active), now.Sub(c.started))
		old := t.active.Sub(c.started) < aloneAfter && media.InstantOf(now).Sub(t.Take.OrderedAt()) > longAgo+age
		if isCutoff(t) && ago < age && !old {
			return refuse(ErrRemoved, "%s may have been withdrawn only %v ago, and %v may have older pictures", d.Feed, ago.Round(time.Second), d.ID())
		}
	}
	c.stamp(&d, place)
	return c.Declare(now, d)
}

func isCutoff(t *take) bool { return t.Kind == media.Cutoff }

func (c *Catalog) covered(d media.Description) bool { return d.IsCutOff(c.afterCutoff(d.Feed)) }

// applyCutoffs follows the addition of a take, or of a cutoff. A blackout's marks count as cutoffs, but delete nothing by themselves.
func (c *Catalog) applyCutoffs(added *take) {
	deletes := func(t *take) bool { return isCutoff(t) && !t.IsMark() }
	takes := c.feeds[added.Feed]
	if !slices.ContainsFunc(takes, deletes) {
		return
	}
	for _, t := range takes {
		if (t == added || deletes(added)) && isKept(t) && c.covered(t.Description) {
			c.raise(t, media.Description{Removal: media.Withdrawn})
		}
	}
}
