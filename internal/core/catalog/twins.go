package catalog

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// These are the rules on the takes of one cut, and on cuts that a withdrawal may have meant. See media.Try.

// CutAs finds the replay that a request has made under a name, by its key.
func (c *Catalog) CutAs(name, key string) (_ media.Description, found bool) {
	takes := slices.DeleteFunc(slices.Clone(c.feeds[name]), func(t *take) bool { return key == "" || t.Shot.Key != key })
	if t := shownOf(takes); t != nil {
		return t.Description, true
	}
	return media.Description{}, false
}

// Answered notes that a cut's caller has had its answer. It returns the take, for Recorded.
func (c *Catalog) Answered(id media.ID) ([]media.ID, error) {
	t, err := c.lookUp(id)
	if err != nil || !t.Try().Run() {
		return nil, err
	}
	c.raise(t, media.Description{Stage: media.Answered})
	return []media.ID{t.ID()}, nil
}

// shownOf picks the one of some twins that fans are shown. It may be nil.
func shownOf(twins []*take) (shown *take) {
	for _, t := range twins {
		if isKept(t) && t.Hold != media.Held && (shown == nil || t.Outlasts(shown.Description)) {
			shown = t
		}
	}
	return shown
}

// twinsOf lists the takes of a take's cut, itself among them.
func (c *Catalog) twinsOf(t *take) []*take {
	return slices.DeleteFunc(slices.Clone(c.feeds[t.Feed]), func(other *take) bool { return other != t && !t.SameCut(other.Description) })
}

// meant is find, but a short name also stands for a cut that was made twice.
func (c *Catalog) meant(name media.ID) *take {
	if takes := c.feeds[name.Feed]; name.Take == 0 && len(takes) > 1 && len(c.twinsOf(takes[0])) == len(takes) {
		return shownOf(takes)
	}
	return c.find(name)
}

// matchTwins follows a change of a take, so that a withdrawal or an edit has the same effect in whatever order takes are heard of.
func (c *Catalog) matchTwins(t *take) {
	shared := func(of *take) media.Description { // an expired take has no key, and so no twin
		d := media.Description{Title: of.Title, Retitled: of.Retitled, Event: of.Event}
		if of.Try().Exact() {
			d.Removal = of.Removal
		}
		return d
	}
	for _, other := range c.feeds[t.Feed] {
		if t.SameCut(other.Description) {
			c.raise(t, shared(other))
			c.raise(other, shared(t))
		}
		if c.mustHold(other) {
			c.raise(other, media.Description{Hold: media.Held})
		}
	}
}

// cutOffKey follows an operator's withdrawal of a take.
func (c *Catalog) cutOffKey(now time.Time, t *take) {
	if cutoff, ok := t.KeyCutoff(); ok && t.Claim == media.Pending {
		c.learn(now, cutoff)
	}
}

// applyKeyCutoffs follows the addition of a take, or of a cutoff. Unlike a withdrawal's name, a key shows that even a settled cut was meant.
func (c *Catalog) applyKeyCutoffs(added *take) {
	cuts := []*take{added}
	if isCutoff(added) {
		cuts = slices.Clone(c.kept)
	}
	for _, t := range cuts {
		switch own, ok := t.KeyCutoff(); {
		case !ok || !slices.ContainsFunc(c.feeds[own.Feed], func(cutoff *take) bool { return cutoff.Reaches(t.Description) }):
		case t.Try().Exact():
			c.raise(t, media.Description{Removal: media.Withdrawn})
		case isKept(t):
			c.raise(t, media.Description{Hold: media.Held})
		}
	}
}

func isWithdrawnReplay(t *take) bool {
	return isReplay(t) && t.Removal == media.Withdrawn && !t.IsDraft()
}

// mustHold tells whether a take is yet to be held. Until the disk has been read, that may have an operator's word on it.
func (c *Catalog) mustHold(t *take) bool {
	undecided := isKept(t) && t.Hold == 0 && (c.loaded || t.Lineage.Made.Life != 0)
	return undecided && t.Try().MayBeWithdrawn() && slices.ContainsFunc(c.feeds[t.Feed], isWithdrawnReplay)
}

// holdLoaded follows the reading of the disk. A replay that an earlier release kept beside a withdrawal on this disk was offered to fans, and stays so.
func (c *Catalog) holdLoaded() {
	for _, t := range slices.Clone(c.kept) {
		hold := media.Cleared
		if !t.named || slices.ContainsFunc(c.feeds[t.Feed], func(other *take) bool { return isWithdrawnReplay(other) && !other.named }) {
			hold = media.Held
		}
		if c.mustHold(t) {
			c.raise(t, media.Description{Hold: hold})
		}
	}
}

// clearRivals comes before a replay is withdrawn. The operator was listed any other cut of its name as a replay of its own, and has not named that.
func (c *Catalog) clearRivals(t *take) {
	for _, other := range c.feeds[t.Feed] {
		atRisk := other.Try().MayBeWithdrawn() || other.Shot.Key != "" && other.Shot.Key == t.Shot.Key
		if isKept(t) && other != t && isKept(other) && other.Hold == 0 && atRisk && !t.SameCut(other.Description) {
			c.raise(other, media.Description{Hold: media.Cleared})
		}
	}
}

// releaseFor follows the news that a withdrawal, which a link passed on with its name alone, was only a draft's.
func (c *Catalog) releaseFor(draft *take) {
	for _, t := range c.feeds[draft.Feed] {
		if t.Hold == media.Held && !slices.ContainsFunc(c.feeds[t.Feed], isWithdrawnReplay) {
			c.raise(t, media.Description{Hold: media.Cleared})
		}
	}
}

// held tells whether a take is kept from fans, by itself or with its lead.
func (c *Catalog) held(t *take) bool {
	lead := c.leadOf(t)
	return isKept(t) && (t.Hold == media.Held || lead != nil && lead.Hold == media.Held)
}

// onlyHeld tells whether some of a feed's takes are kept, and all of those are held.
func onlyHeld(takes []*take) bool { return len(ids(takes)) > 0 && shownOf(takes) == nil }

// followTwin does to an angle what has been done to the same camera's angle in another take of its cut.
func (c *Catalog) followTwin(angle, lead *take) {
	withdrawn := slices.ContainsFunc(c.feeds[angle.Feed], func(t *take) bool { return t.Removal == media.Withdrawn && t.Length > 0 })
	if takes := c.feeds[lead.Feed]; !withdrawn || len(takes) == 1 || len(ids(c.twinsOf(lead))) < len(takes) {
		return
	}
	if lead.Try().Exact() {
		c.raise(angle, media.Description{Removal: media.Withdrawn})
	} else {
		c.raise(angle, media.Description{Hold: media.Held})
	}
}
