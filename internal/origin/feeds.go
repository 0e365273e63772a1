package origin

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/wire"
)

const (
	maxTitleBytes   = 200
	maxReplayLength = 300
	maxLiveFeeds    = 256
	// offAir is how long a live feed must have been silent before it may change its headers, or leap far ahead.
	offAir = 3 * plan.SegmentTime
)

// describe checks a declaration and makes its description.
func (c *catalogue) describe(f ingest.Feed) (segment.Description, error) {
	d := segment.Description{Feed: f.Name, Title: f.Title, Kind: segment.Live, Length: f.Length}
	d.Created = time.UnixMilli(time.Now().UnixMilli()) // as other nodes will hear it
	if f.Length != 0 {
		d.Kind = segment.Replay
	}
	switch {
	case !plan.ValidName(f.Name):
		return d, ingest.Refuse(http.StatusBadRequest, "the name %q must be %s", f.Name, plan.NameRule)
	case len(f.Title) > maxTitleBytes:
		return d, ingest.Refuse(http.StatusBadRequest, "the title has %d bytes, and may have %d", len(f.Title), maxTitleBytes)
	case f.Length < 0 || f.Length > maxReplayLength:
		return d, ingest.Refuse(http.StatusBadRequest, "a replay has 1 to %d segments, not %d", maxReplayLength, f.Length)
	}
	for _, init := range f.Inits {
		d.Renditions = append(d.Renditions, segment.Rendition{Init: init})
	}
	return d, nil
}

// parse reads the headers in a description, and fills in and signs its renditions.
func (c *catalogue) parse(d *segment.Description) (headers []*cmaf.Header, err error) {
	if n := len(d.Renditions); n != 0 && n != len(c.ladder) {
		return nil, ingest.Refuse(http.StatusBadRequest, "%s has %d headers, and the ladder has %d rungs", d.Feed, n, len(c.ladder))
	}
	var renditions []segment.Rendition
	for rung, r := range d.Renditions {
		if len(r.Init) > wire.MaxInitBytes {
			return nil, ingest.Refuse(http.StatusRequestEntityTooLarge, "rung %d: the header has over %d bytes", rung, wire.MaxInitBytes)
		}
		h, err := cmaf.ParseHeader(r.Init)
		if err != nil {
			return nil, ingest.Refuse(http.StatusUnprocessableEntity, "rung %d: %v", rung, err)
		}
		signed := c.sign(segment.InitRef(d.ID(), plan.Rung(rung)), r.Init).Signed
		headers = append(headers, h)
		renditions = append(renditions, segment.Rendition{Init: r.Init, Signed: signed, Codecs: h.Codecs, Width: h.Width, Height: h.Height})
	}
	d.Renditions = renditions
	return headers, nil
}

// declare takes in a description from an encoder or an operator.
func (c *catalogue) declare(d segment.Description) error {
	headers, err := c.parse(&d)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.feeds[d.Feed]
	switch {
	case f == nil && d.Kind == segment.Live && len(c.current(segment.Live)) >= maxLiveFeeds:
		return ingest.Refuse(http.StatusConflict, "there are %d live feeds already: withdraw one", maxLiveFeeds)
	case f == nil:
	case !f.Withdrawn && f.SameMedia(d) && (f.Title == d.Title || f.Kind == segment.Replay):
		return nil
	case f.Kind != segment.Live || d.Kind != segment.Live:
		return ingest.Refuse(http.StatusConflict, "the name %s is taken by another feed, or by one that was withdrawn", d.Feed)
	case !f.Withdrawn && !f.SameMedia(d) && time.Since(f.lastIn) < offAir:
		return ingest.Refuse(http.StatusConflict, "%s is on air with other headers: they can change after %v of silence", d.Feed, offAir)
	default:
		d.Created = after(f.Created, d.Created)
	}
	c.install(d, headers)
	return nil
}

// after is now, unless a clock has gone back.
func after(earlier, now time.Time) time.Time {
	return time.UnixMilli(max(earlier.UnixMilli()+1, now.UnixMilli()))
}

// adopt takes in a description from another origin, and tells whether the two now agree on the feed's media.
func (c *catalogue) adopt(d segment.Description) bool {
	headers, err := c.parse(&d)
	if err != nil || !plan.ValidName(d.Feed) {
		slog.Error("another origin has a feed that does not fit this venue", "feed", d.Feed, "error", err)
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.feeds[d.Feed]
	if f == nil || d.Replaces(f.Description) {
		c.install(d, headers)
		return true
	}
	if !f.SameMedia(d) && !f.Withdrawn && !d.Withdrawn && !f.Replaces(d) {
		slog.Error("another origin has a different feed under this name: withdraw it", "feed", d.Feed)
	}
	return f.SameMedia(d)
}

// install makes a description the feed's, and tells the subscribers. It needs the lock.
func (c *catalogue) install(d segment.Description, headers []*cmaf.Header) {
	f := c.feeds[d.Feed]
	if f == nil {
		f = newFeed(d, headers)
		c.feeds[d.Feed] = f
	}
	if d.Withdrawn || !f.SameMedia(d) {
		for seq := range f.sets {
			f.floor = max(f.floor, seq+1) // links may still hold these, so their numbers are never used again
		}
		clear(f.sets)
		clear(f.partials)
		clear(f.elsewhere)
		c.published.DeleteLabelValues(d.Feed)
	}
	f.Description, f.headers, f.saved = d, headers, false
	for subscriber := range c.subscribers {
		subscriber.Describe(d)
	}
}

// current lists the feeds of a kind that are not withdrawn, the oldest first. It needs the lock.
func (c *catalogue) current(kind segment.Kind) (feeds []*feed) {
	for _, f := range c.byAge() {
		if f.Kind == kind && !f.Withdrawn {
			feeds = append(feeds, f)
		}
	}
	return feeds
}

// lookUp finds a feed that is not withdrawn. It needs the lock.
func (c *catalogue) lookUp(name string) (*feed, error) {
	if f := c.feeds[name]; f != nil && !f.Withdrawn {
		return f, nil
	}
	return nil, ingest.Refuse(http.StatusNotFound, "there is no feed %q", name)
}

// withdraw takes a feed away, for good once it has returned.
func (c *catalogue) withdraw(name string) error {
	c.mu.Lock()
	f := c.feeds[name]
	if f != nil && !f.Withdrawn {
		c.markWithdrawn(f)
	}
	c.mu.Unlock()
	if f == nil {
		return ingest.Refuse(http.StatusNotFound, "there is no feed %q", name)
	}
	return c.save(f)
}

// markWithdrawn needs the lock.
func (c *catalogue) markWithdrawn(f *feed) {
	d := f.Description
	d.Withdrawn, d.Renditions, d.Created = true, nil, after(d.Created, time.Now())
	c.install(d, nil)
}

// statuses lists what is held of every feed that is not withdrawn, the oldest first.
func (c *catalogue) statuses() []ingest.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := []ingest.Status{}
	for _, f := range c.byAge() {
		if !f.Withdrawn {
			all = append(all, f.status())
		}
	}
	return all
}

func (c *catalogue) status(name string) (ingest.Status, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f, err := c.lookUp(name)
	if err != nil {
		return ingest.Status{}, err
	}
	return f.status(), nil
}
