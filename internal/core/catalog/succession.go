package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Live takes are not saved, but two facts about a camera must outlast a restart of every origin: how far its HLS numbers have got
// (media.Numbering), and which of its encoders had the feed. They are saved in the background, and nothing waits for that.

// saveEvery is by how many segments a camera moves on before it is saved again. A restart reserves twice as many numbers, for a slow disk.
const saveEvery = 10

// Succession is what a camera's next take goes on from.
type Succession struct {
	media.Sequence
	// Stamp is that of the take which had the feed.
	Stamp uint64
}

// Successions has each camera's, by its short name.
type Successions map[string]Succession

// UnsavedSuccessions tells whether the cameras have moved far from what was last saved, and if so gives what to save.
func (c *Catalog) UnsavedSuccessions(saved Successions) (_ Successions, due bool) {
	for feed, s := range c.successions {
		was, step := saved[feed], saveEvery
		if was.Whole <= s.Numbering.From+s.Numbering.Shift+1 { // a take that begins where this one did must be seen to go back
			step = 1
		}
		if s.Take != was.Take || s.Numbering != was.Numbering || s.Whole >= was.Whole+step {
			return maps.Clone(c.successions), true
		}
	}
	return nil, false
}

// RestoreSuccessions takes in what an earlier process saved.
func (c *Catalog) RestoreSuccessions(saved Successions) {
	for feed, s := range saved {
		if have := c.successions[feed]; cmp.Or(s.Numbering.Compare(have.Numbering), s.Next-have.Next) > 0 {
			s.Next += 2 * saveEvery
			c.successions[feed] = s
		}
	}
}

// Numbered takes in a link's word of a camera, which origins have signed. This one's disk may be old or empty. It counts only just after the
// start, or a stolen link could have the feed shifted again and again, by a standby that is ahead.
func (c *Catalog) Numbered(now time.Time, s *media.Statement, n media.Numbering) {
	if front := s.Front + n.Shift; s.Kind == media.Live && s.Removal == media.Kept && now.Sub(c.started) < media.Abandoned {
		c.RestoreSuccessions(Successions{s.Feed: {media.Sequence{Take: s.Take, Numbering: n, Next: front, Whole: front}, s.Order}})
	}
}

// number comes before subscribers hear that a live take has gained video.
func (c *Catalog) number(t *take) {
	s, n := c.successions[t.Feed], t.Numbering
	named := c.hasName(t)
	for _, other := range c.feeds[t.Feed] {
		if n.Compare(other.Numbering) >= 0 {
			continue
		}
		if n, n.From = other.Numbering, t.front; !named { // it is told ahead, since an edge may give it the name a moment before any origin does
			n.From++
		}
	}
	if named {
		s.Follow(t.Take, n, t.front, t.sets[t.front] != nil)
		n, s.Stamp = s.Numbering, t.Stamps.High
		if c.successions[t.Feed] = s; len(c.successions) > 2*maxLiveTakes {
			maps.DeleteFunc(c.successions, func(feed string, _ Succession) bool {
				return !c.config.Limits.HasCamera(feed) && !slices.ContainsFunc(c.feeds[feed], isKept)
			})
		}
	}
	if n == t.Numbering {
		return
	}
	numbered := media.Description{Numbering: n}
	if c.config.Vouch != nil {
		numbered.NumberingProof = c.config.Vouch(n.Signed(t.ID()))
	}
	c.raise(t, numbered)
}

// awaitsLaterEncoder tells whether a live take must wait, since another had the feed before this origin started, and may yet call.
func (c *Catalog) awaitsLaterEncoder(now time.Time, t *take) bool {
	if had := c.successions[t.Feed]; now.Sub(c.started) >= openAfter+OffAirAfter || had.Take == t.Take || had.Stamp <= t.Stamps.High {
		return false
	}
	return !slices.ContainsFunc(c.feeds[t.Feed], func(other *take) bool { return len(other.sets)+len(other.begun) > 0 })
}
