package catalog

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// An upload is offered to fans from its declaration, which says only how many seqs it has, unless it is a media.Draft. Its last seq tells where it ends.
//
// One that stops short of that would leave fans stuck. It is called broken as soon as one of its seqs is refused, or when none has come for
// media.Abandoned, and stays so until it is whole. That goes with its description, so a link that starts later does not list it either.
// The disk does not say whether an upload was refused. So nothing that is read from it counts as having come lately.

func beforeRestart(at time.Time) time.Time { return at.Add(-media.Abandoned - 1) }

// Upload is Publish for an encoder's seq of a replay. If that is the last, and ends short, end has the replay's End and Shortfall.
// A seq that is refused leaves them unset.
func (c *Catalog) Upload(now time.Time, tracks []*media.Segment, end media.Shot) error {
	if published, err := c.admitsAll(now, tracks); published || err != nil {
		return err
	}
	a := media.Announce(tracks)
	t := c.find(a.ID)
	if s := t.sets[a.Seq]; !s.givesWayTo(a) {
		return refuse(ErrConflict, "%v/%d is a replay's, and has the tracks %v: send those again in one call with the others", a.ID, a.Seq, s.Whole())
	}
	if t.IsDraft() && media.Claims(c.feeds[t.Feed]) > 0 {
		return refuse(ErrConflict, "the name %s has been taken since %v was declared", t.Feed, t.ID())
	}
	if err := c.roomForSeq(t, a); err != nil {
		c.setBroken(t, true)
		return err
	}
	if c.makeRoom(t, a.Bytes()) { // first, so that links and the disk have the end before the seq
		c.raise(t, media.Description{Shot: end})
	}
	return c.publish(now, tracks)
}

// Refused says that an encoder has sent a seq that cannot be published.
func (c *Catalog) Refused(ref media.Ref) {
	if t := c.find(ref.ID()); t != nil && ref.Seq < t.Length && t.sets[ref.Seq] == nil {
		c.setBroken(t, true)
	}
}

// abandoned tells whether a replay is unfinished, and has long gained no seq on any origin.
func (t *take) abandoned(now time.Time) bool {
	if len(t.sets) >= t.Length {
		return false
	}
	if len(t.sets) == 0 {
		return now.Sub(t.active) > media.Abandoned
	}
	for _, s := range t.sets {
		if now.Sub(s.Born) <= media.Abandoned {
			return false
		}
	}
	return true
}
