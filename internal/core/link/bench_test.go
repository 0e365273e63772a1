package link

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	ms        = time.Millisecond
	benchKbps = 20_000
)

var benchBytes = func() []byte {
	b := make([]byte, 1_000_003)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// cache has every segment of the feed "main" and none of any other. Rung 0 has 200 kB, and the others 1 MB.
type cache struct {
	listings map[string]media.Listing
	// An empty cache has to fetch them all.
	empty, uninformed bool
	hints             int // uses after which a real cache would fetch the next segment
}

func (c *cache) Informed() bool { return !c.uninformed }

func (c *cache) Listing(name string) media.Listing {
	l := c.listings[name]
	l.Feed = name
	return l
}

func (c *cache) Use(ref media.Ref, stray bool) *media.Whole {
	if !stray {
		c.hints++
	}
	if c.empty {
		return nil
	}
	return segment(ref)
}

func segment(ref media.Ref) *media.Whole {
	if ref.Feed != "main" {
		return nil
	}
	b := benchBytes
	if ref.Rung == 0 {
		b = b[:200_000]
	}
	return &media.Whole{Manifest: media.Manifest{Ref: ref, Bytes: len(b)}, Signed: []byte("signed"), Bytes: b}
}

// bench drives a link in virtual time.
type bench struct {
	*Link
	t         testing.TB
	cache     cache
	now, wake time.Duration
	fetches   []Fetch
	// While there are grants, a plan of them comes every slot.
	grants []plan.Grant
	planAt time.Duration
	slot   uint64
	// watch, if set, is shown all work.
	watch func(Work)
}

func newBench(t testing.TB) *bench {
	b := &bench{t: t, cache: cache{listings: map[string]media.Listing{}}}
	b.Link = New(0, Config{Ladder: plan.Ladder{800, 1400, 2400, 4000, 7000, 12000}, Segments: &b.cache}, Settings{benchKbps, 98})
	b.work()
	return b
}

// work follows every event. A fetch of a segment that exists takes no time, and one of any other never ends.
func (b *bench) work() {
	for _, p := range b.Polls(b.now) {
		e := p.Conn.(*ear)
		b.Polled(b.now, p, meter.Reading{Unsent: e.unacked, Choked: e.deaf && e.unacked > 0})
	}
	work := b.Advance(b.now)
	if b.wake = work.Wake; b.watch != nil {
		b.watch(work)
	}
	for _, send := range work.Sends {
		send.Path.Conn.(*ear).hear(send)
	}
	for _, p := range work.Closes {
		p.Conn.(*ear).closed = true
	}
	for _, f := range work.Fetches {
		if b.fetches = append(b.fetches, f); segment(f.Ref) != nil {
			b.Fetched(b.now, f.Ref, segment(f.Ref))
			b.wake = b.now
		}
	}
}

func (b *bench) wait(d time.Duration) {
	for end := b.now + d; ; b.work() {
		next := b.wake
		if b.grants != nil {
			next = min(next, b.planAt)
		}
		if b.now = min(max(b.now, next), end); next > end {
			return
		}
		if b.grants != nil && b.now >= b.planAt {
			b.slot, b.planAt = b.slot+1, b.now+plan.Slot
			_ = b.Control(b.now, &proto.Part{ID: plan.ID{Epoch: 1, Slot: b.slot}, Born: b.now, Grants: b.grants})
		}
	}
}

func (b *bench) grantsOf(viewers int, rung plan.Rung) []plan.Grant {
	grants := make([]plan.Grant, viewers)
	for i := range grants {
		grants[i] = plan.Grant{Viewer: plan.ViewerID(i), Rung: rung, Split: []plan.Share{{Kbps: b.Ladder[rung]}}}
	}
	return grants
}

// govern gives each of so many viewers the same share of the link, every slot.
func (b *bench) govern(viewers int, rung plan.Rung) {
	b.grants, b.planAt = b.grantsOf(viewers, rung), b.now
	_ = b.Control(b.now, &proto.Fence{Epoch: 1})
	b.wait(0)
}

// ear is a phone. It acknowledges everything at once, unless it is deaf or the test does that for it.
type ear struct {
	bench        *bench
	id           plan.ViewerID
	path         *Path
	deaf, manual bool
	unacked      int
	closed       bool
	video        int
	messages     []proto.Message // but for chunks
}

func (b *bench) open(id plan.ViewerID) *ear {
	e := &ear{bench: b, id: id}
	e.path = b.Open(b.now, id, 0, e)
	b.work()
	return e
}

func (b *bench) join(id plan.ViewerID, feed string) *ear {
	e := b.open(id)
	_ = e.say(&proto.Watch{Viewing: 1, Feed: feed, SignalKbps: 100_000})
	return e
}

func (e *ear) hear(send Send) {
	if e.deaf || e.manual {
		e.unacked += send.Bytes
	}
	for _, m := range send.Messages {
		if chunk, ok := m.(*proto.Chunk); !ok {
			e.messages = append(e.messages, m)
		} else if e.video += len(chunk.Bytes); !bytes.HasPrefix(benchBytes[chunk.Offset:], chunk.Bytes) {
			e.bench.t.Errorf("wrong bytes at %d", chunk.Offset)
		}
	}
}

func (e *ear) say(messages ...proto.Message) error {
	defer e.bench.work()
	return e.bench.Receive(e.bench.now, e.path, messages...)
}

func (e *ear) ask(id int, rung plan.Rung, due time.Duration) {
	_ = e.say(&proto.Request{ID: id, Rung: rung, Pieces: 1<<32 - 1, Due: due})
}

func (e *ear) leave() {
	e.bench.Closed(e.bench.now, e.path)
	e.bench.work()
}

func heard[M proto.Message](e *ear) (all []M) {
	for _, m := range e.messages {
		if m, ok := m.(M); ok {
			all = append(all, m)
		}
	}
	return all
}
