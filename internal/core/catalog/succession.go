package catalog

import (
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

// RestoreSuccessions takes in what an earlier process saved. This one may have numbered meanwhile, so each figure only rises.
func (c *Catalog) RestoreSuccessions(saved Successions) {
	for feed, s := range saved {
		have := c.successions[feed]
		if s.Numbering.Compare(have.Numbering) <= 0 {
			if s.Next <= have.Next {
				continue
			}
			s.Numbering = have.Numbering
		}
		s.Next, s.Whole = max(s.Next+2*saveEvery, have.Next), max(s.Whole, have.Whole)
		c.successions[feed] = s
	}
}

// Numbered takes in a link's word of a camera, which origins have signed. This one's disk may be old or empty. A word that is repeated
// adds nothing. But a standby that is ahead gives new ones all the time, by which a stolen link could have the feed shifted again and again.
// So how far a take has got that is known here counts only just after the start.
func (c *Catalog) Numbered(now time.Time, s *media.Statement, n media.Numbering) {
	known := c.find(s.ID) != nil && n.Compare(c.successions[s.Feed].Numbering) <= 0
	if front := s.Front + n.Shift; s.Kind == media.Live && s.Removal == media.Kept && (!known || now.Sub(c.started) < media.Abandoned) {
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
