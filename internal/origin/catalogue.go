package origin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin/shelf"
	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/supply"
)

// catalogue is all that an origin holds.
type catalogue struct {
	node      *node.Node
	ladder    plan.Ladder
	shelf     *shelf.Shelf
	published *prometheus.CounterVec

	mu          sync.Mutex // guards the rest, and every feed and set. It is never held across a digest or the shelf.
	feeds       map[string]*feed
	subscribers map[supply.Subscriber]bool
	diskErr     error // of the last round of saving
}

type feed struct {
	segment.Description
	headers   []*cmaf.Header // by rung; nil for opaque bytes
	sets      map[int]*set   // published
	partials  map[int]*partial
	elsewhere map[int]*rumour
	floor     int       // seqs under it have left the window
	lastIn    time.Time // when a seq was last published

	saving sync.Mutex // orders this feed's writes to the shelf; taken before the catalogue's lock
	saved  bool       // whether the description on the shelf is this one
}

// set is one published seq, at every rung.
type set struct {
	shelf.Set
	born   time.Time
	wholes []*segment.Whole // by rung; nil where a replay's segment is only on the shelf
	saved  bool
	used   time.Time
	// loading lets one of the many who ask for a segment on the shelf read it. It is taken before the catalogue's lock.
	loading sync.Mutex
}

func newFeed(d segment.Description, headers []*cmaf.Header) *feed {
	return &feed{Description: d, headers: headers, sets: map[int]*set{}, partials: map[int]*partial{}, elsewhere: map[int]*rumour{}}
}

func newSet(wholes []*segment.Whole, born time.Time) *set {
	ref := wholes[0].Manifest.Ref
	s := &set{Set: shelf.Set{Feed: ref.Feed, Seq: ref.Seq}, born: born, wholes: wholes, used: time.Now()}
	for _, w := range wholes {
		s.Sizes, s.Digests = append(s.Sizes, w.Manifest.Bytes), append(s.Digests, w.Manifest.Digest)
	}
	return s
}

func (s *set) announcement() supply.Announcement {
	var digests []byte
	for _, d := range s.Digests {
		digests = append(digests, d[:]...)
	}
	return supply.Announcement{Feed: s.Feed, Seq: s.Seq, Born: s.born, Sizes: s.Sizes, Digest: sha256.Sum256(digests)}
}

func (f *feed) seqs() []int { return slices.Sorted(maps.Keys(f.sets)) }

func (f *feed) status() ingest.Status {
	return ingest.Status{Name: f.Feed, Title: f.Title, Length: f.Length, Seqs: append([]int{}, f.seqs()...)}
}

// sign describes a segment and vouches for it.
func (c *catalogue) sign(ref segment.Ref, bytes []byte) *segment.Whole {
	m := segment.Describe(ref, bytes)
	return &segment.Whole{Manifest: m, Signed: m.Sign(c.node.Keys.ManifestKey()), Bytes: bytes}
}

// publish makes a set known, first to the record and then to the links. It needs the lock.
func (c *catalogue) publish(f *feed, s *set) {
	now := time.Now()
	for rung, size := range s.Sizes {
		c.node.Records.Write(record.Published{
			T: record.Seconds(now), Node: c.node.Name, Feed: s.Feed, Seq: s.Seq, Rung: plan.Rung(rung),
			Bytes: size, SHA256: hex.EncodeToString(s.Digests[rung][:]),
		})
	}
	f.sets[s.Seq], f.lastIn = s, now
	delete(f.partials, s.Seq)
	delete(f.elsewhere, s.Seq)
	announcement := s.announcement()
	for subscriber := range c.subscribers {
		subscriber.Announce(announcement)
	}
	if f.Kind != segment.Live {
		return
	}
	c.published.WithLabelValues(f.Feed).Inc()
	f.trim(c.window())
}

// byAge lists the feeds, the oldest first. It needs the lock.
func (c *catalogue) byAge() []*feed {
	return slices.SortedFunc(maps.Values(c.feeds), func(a, b *feed) int {
		return cmp.Or(a.Created.Compare(b.Created), cmp.Compare(a.Feed, b.Feed))
	})
}

func (c *catalogue) subscribe(s supply.Subscriber) (cancel func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.byAge() {
		s.Describe(f.Description)
		for _, seq := range slices.Backward(f.seqs()) { // so that a link does not start to fetch stale ones
			s.Announce(f.sets[seq].announcement())
		}
	}
	s.CaughtUp()
	c.subscribers[s] = true
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.subscribers, s)
	}
}

// find returns the set of a published segment, and the segment if it is in memory.
func (c *catalogue) find(ref segment.Ref) (*set, *segment.Whole) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.feeds[ref.Feed]
	if f == nil || f.sets[ref.Seq] == nil || ref.Rung > c.ladder.Top() {
		return nil, nil
	}
	s := f.sets[ref.Seq]
	s.used = time.Now()
	return s, s.wholes[ref.Rung]
}

func (c *catalogue) get(_ context.Context, ref segment.Ref) (*segment.Whole, error) {
	s, whole := c.find(ref)
	switch {
	case s == nil:
		return nil, supply.ErrMissing
	case whole == nil:
		return c.load(s, ref)
	}
	return whole, nil
}
