package catalog

import (
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Subscriber hears the catalog's news.
type Subscriber interface {
	media.Subscriber
	// Busy tells whether it has much news queued.
	Busy() bool
	// Bound tells another origin this one's bounds.
	Bound(media.Bounds)
	StartEvent(media.Event)
}

// subscription tells one subscriber of each feed in full, and of its changes from then on. The list of ten thousand
// replays is 70 MB, so it goes only as fast as the subscriber takes it, and news of live video passes it.
type subscription struct {
	Subscriber
	link   bool
	queue  []string        // the feeds that it has yet to be told of
	untold map[string]bool // the same
	// caughtUp says that it has been told so, and whole is what it was told with that.
	caughtUp, whole bool
	// These are the last that it was told of.
	bounds media.Bounds
	event  media.Event
}

// Subscribe adds a subscriber. A link hears of nothing until the catalog is Open, and of no replay until it is Informed.
// Another origin cannot wait for that, since this one may be waiting for it.
func (c *Catalog) Subscribe(to Subscriber, link bool) {
	var all []*take
	for _, takes := range c.feeds {
		all = append(all, takes...)
	}
	slices.SortFunc(all, func(a, b *take) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), byOrder(b, a)) }) // cameras, and then the newest replays
	s := &subscription{Subscriber: to, link: link, untold: map[string]bool{}}
	for _, t := range all {
		s.postpone(t.Feed)
	}
	c.subscriptions = append(c.subscriptions, s)
	c.tell(s)
}

func byOrder(a, b *take) int { return a.Compare(b.Description) }

// Unsubscribe ends a subscription.
func (c *Catalog) Unsubscribe(to Subscriber) {
	c.subscriptions = slices.DeleteFunc(c.subscriptions, func(s *subscription) bool { return s.Subscriber == to })
}

func (s *subscription) postpone(feed string) {
	if !s.untold[feed] {
		s.untold[feed], s.queue = true, append(s.queue, feed)
	}
}

// postpone leaves a feed's news until each subscriber has time for it.
func (c *Catalog) postpone(feed string) {
	for _, s := range c.subscriptions {
		s.postpone(feed)
	}
}

// postponeForEdges is the same for edges alone.
func (c *Catalog) postponeForEdges(feed string) {
	for _, s := range c.subscriptions {
		if s.link {
			s.postpone(feed)
		}
	}
}

func (c *Catalog) tellAll() {
	for _, s := range c.subscriptions {
		c.tell(s)
	}
}

// tell goes on with a subscriber's queue.
func (c *Catalog) tell(s *subscription) {
	if bounds := c.config.Limits.Bounds(); !s.link && s.bounds != bounds {
		s.bounds = bounds
		s.Bound(bounds)
	}
	if s.event != c.event {
		s.event = c.event
		s.StartEvent(c.event)
	}
	for range len(s.queue) {
		if s.Busy() || s.link && !c.open {
			return
		}
		feed := s.queue[0]
		if s.queue = s.queue[1:]; s.link && !c.informed && slices.ContainsFunc(c.feeds[feed], isReplay) && !c.config.Limits.HasCamera(feed) {
			s.queue = append(s.queue, feed)
			continue
		}
		delete(s.untold, feed)
		c.tellFeed(s, c.feeds[feed])
	}
	whole := c.knowsDisk() && (!s.link || !c.withholdsAny())
	if len(s.queue) == 0 && !c.awaitsDisk && (!s.link || c.informed) && (!s.caughtUp || whole && !s.whole) {
		s.caughtUp, s.whole = true, whole
		s.CaughtUp(whole)
	}
}

func (c *Catalog) tellFeed(s *subscription, takes []*take) {
	for _, t := range takes {
		c.prove(t)
	}
	for _, t := range takes[min(1, len(takes)):] { // a peer must know of every rival before it hears that one is saved
		c.describeTo(s, t, false)
	}
	for _, t := range takes {
		c.describeTo(s, t, c.vouches(t))
		statement := c.statement(t)
		announce := func(a media.Announcement) {
			a.Statement = statement
			c.announceTo(s, t, a)
		}
		if begun := t.begun[t.front]; begun.parts() > 0 && s.link {
			announce(begun.Announcement)
		}
		for _, seq := range slices.Backward(t.heldSeqs()) { // so that no viewing starts at a stale one
			announce(t.sets[seq].Announcement)
		}
	}
}

// told lists the subscriptions that are to hear of a change to a feed now.
func (c *Catalog) told(feed string) []*subscription {
	return slices.DeleteFunc(slices.Clone(c.subscriptions), func(s *subscription) bool { return s.untold[feed] })
}

func (c *Catalog) describe(t *take) {
	c.prove(t)
	if !c.open {
		c.postpone(t.Feed)
	}
	for _, s := range c.told(t.Feed) {
		c.describeTo(s, t, c.vouches(t))
	}
}

func (c *Catalog) announce(a media.Announcement) {
	t := c.find(a.ID)
	a.Statement = c.statement(t)
	for _, s := range c.told(a.Feed) {
		c.announceTo(s, t, a)
	}
}

func (c *Catalog) describeTo(s *subscription, t *take, saved bool) {
	switch {
	case !s.link:
		s.Describe(t.Description, saved)
	case c.mayBeWithdrawn(t), c.unapproved(t) && !c.barred(t):
	case !t.IsDraft() || t.Removal == media.Withdrawn: // an origin that is away may have all of it, and must hear of that
		s.Describe(c.forLinks(t), saved)
	}
}

func (c *Catalog) announceTo(s *subscription, t *take, a media.Announcement) {
	if !s.link {
		s.Announce(a.Only(a.Whole()))
	} else if !t.IsDraft() && !c.hidden(t) && !c.mayBeWithdrawn(t) {
		s.Announce(a)
	}
}

// hidden tells whether a take is kept here, and not offered to links.
func (c *Catalog) hidden(t *take) bool { return c.barred(t) || c.unapproved(t) }

// barred tells whether links are also told that it has expired, which outranks any earlier word of another origin.
func (c *Catalog) barred(t *take) bool { return c.held(t) || c.blackedOut(t) }

// forLinks is a take's description as links are told it.
func (c *Catalog) forLinks(t *take) media.Description {
	d := t.Description
	if d.Lineage = (media.Lineage{}); c.hidden(t) {
		d.Merge(media.Description{Removal: media.Expired})
	}
	return d
}

// retell follows a change in whether links may hear of a take, and of a replay's angles.
func (c *Catalog) retell(lead *take) {
	for _, t := range append(c.anglesOf([]*take{lead}), lead) {
		if c.hidden(t) {
			c.describe(t)
			continue
		}
		for _, s := range c.told(t.Feed) {
			if s.link {
				c.tellFeed(s, c.feeds[t.Feed])
			}
		}
	}
}
