package link_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/edgetest"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

const (
	ms        = time.Millisecond
	benchKbps = 20_000
	// The bench's replay has this take and length.
	take, length = 1, 100
	liveDelay    = 2500 * ms
)

var ladder = plan.Ladder{800, 1400, 2400, 4000, 7000, 12000}

func bytesOf(rung plan.Rung) int { return ladder[rung].Bytes(plan.SegmentTime) }

// bench drives a link and its relay in virtual time. It fails the test if a piece is not what was filmed, or if a slot has
// more video than the link declared for it.
type bench struct {
	*edgetest.Link
	t      testing.TB
	origin *relaytest.Origin
	now    time.Duration
	// While there are grants, a plan of them comes every slot.
	grants  []plan.Grant
	senders plan.Senders
	planAt  time.Duration
	slot    uint64
	sent    int // bytes of video that no slot's record has accounted for
}

// newBench has the feed "main", which is a replay unless takes are given.
func newBench(t testing.TB, takes ...*relaytest.Take) *bench {
	if takes == nil {
		takes = append(takes, relaytest.Replay(take, length))
	}
	b := &bench{t: t, origin: relaytest.NewOrigin(ladder, takes...)}
	b.Link = edgetest.New(0, link.Config{Ladder: ladder, Store: b.origin.Relay}, settings(benchKbps))
	return b
}

func settings(kbps plan.Kbps) link.Settings {
	return link.Settings{Kbps: kbps, BookPercent: 98, LiveDelay: liveDelay}
}

func (b *bench) tick() {
	if b.grants != nil && b.now >= b.planAt {
		b.slot, b.planAt = b.slot+1, b.now+plan.Slot
		_ = b.Control(b.now, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: b.slot}, Born: b.now, Senders: b.senders, Tables: []proto.Table{{Grants: b.grants}}})
	}
	for _, ref := range b.origin.Supply(b.now) {
		b.Grown(b.now, ref)
	}
	for _, p := range b.Polls(b.now) {
		e := p.Conn.(*ear)
		b.Polled(b.now, p, pathrate.Reading{Unsent: e.unacked, RTT: e.rtt, Choked: e.deaf && e.unacked > 0})
	}
	work := b.Advance(b.now)
	for _, slot := range work.Slots {
		if b.sent > slot.DeclaredKbps.Bytes(plan.Slot) || b.sent != slot.SentBytes {
			b.t.Errorf("%d bytes of video were sent in the slot %+v", b.sent, slot)
		}
		b.sent = 0
	}
	for _, send := range work.Sends {
		send.Path.Conn.(*ear).hear(send)
	}
	for _, p := range work.Closes {
		p.Conn.(*ear).closed = true
	}
}

func (b *bench) wait(d time.Duration) {
	for end := b.now + d; b.now < end; b.tick() {
		b.now += link.TickEvery
	}
}

func grantsOf(viewers int, rung plan.Rung) []plan.Grant {
	grants := make([]plan.Grant, viewers)
	for i := range grants {
		grants[i] = plan.Grant{Viewer: plan.ViewerID(i), Rung: rung, Base: rung, Split: []plan.Share{{Kbps: ladder[rung]}}}
	}
	return grants
}

// govern gives each of so many viewers the same share of the link, every slot.
func (b *bench) govern(viewers int, rung plan.Rung) {
	b.grants, b.planAt = grantsOf(viewers, rung), b.now
	_ = b.Control(b.now, &proto.Fence{Epoch: 1})
	b.wait(ms)
}

// ear is a phone whose clock is the link's. It acknowledges everything at once, unless it is deaf or the test does that for it.
type ear struct {
	bench        *bench
	path         *link.Path
	deaf, manual bool
	unacked      int
	rtt          time.Duration
	closed       bool
	id           plan.ViewerID
	cutOff       bool // by the last list of cameras

	wants    proto.Subscription // less what has come
	video    int
	pieces   []piece
	statuses []*proto.Status
	heardAt  time.Duration
}

type piece struct {
	*media.Header
	slices media.Slices
	at     time.Duration
}

// open connects a phone that has not yet subscribed.
func (b *bench) open(id plan.ViewerID) *ear {
	e := &ear{bench: b, id: id, wants: proto.Subscription{Viewing: 1, Feed: "main", Take: take, SignalKbps: 100_000, PartTime: media.PartTime}}
	e.path = b.Open(b.now, id, &proto.Hello{Ticket: "a ticket", Stamp: b.now}, e)
	return e
}

func (e *ear) hear(send link.Send) {
	if e.heardAt = e.bench.now; e.deaf || e.manual {
		e.unacked += send.Bytes
	}
	for _, message := range send.Messages {
		switch m := message.(type) {
		case *proto.Status:
			e.statuses = append(e.statuses, m)
		case *proto.Cameras:
			e.cutOff = m.CutOff != nil
		case *proto.Piece:
			e.take(m)
		}
	}
}

func (e *ear) take(m *proto.Piece) {
	b := e.bench
	h, err := relaytest.Checker{}.Open(m.Signed)
	if err != nil {
		b.t.Fatal(err)
	}
	filmed := b.origin.Takes[slices.IndexFunc(b.origin.Takes, func(t *relaytest.Take) bool { return t.ID == h.Ref.ID() })]
	from, to := m.Slices.Span(h.Bytes)
	if m.Slices != m.Slices.Run() || !bytes.Equal(m.Video, filmed.Parts(ladder, h.Ref.Seq, h.Ref.Rung)[h.Index].Video[from:to]) {
		b.t.Errorf("wrong bytes in part %d of %v", h.Index, h.Ref)
	}
	b.sent, e.video, e.wants.Seen = b.sent+len(m.Video), e.video+len(m.Video), m.Number
	e.pieces = append(e.pieces, piece{h, m.Slices, b.now})
	for i := range e.wants.Wishes {
		if w := &e.wants.Wishes[i]; w.Seq == h.Ref.Seq && w.Rung == h.Ref.Rung {
			w.Slices[h.Index] &^= m.Slices
		}
	}
}

func (e *ear) say(messages ...proto.Message) error {
	return e.bench.Receive(e.bench.now, e.path, messages...)
}

func (e *ear) subscribe() {
	wants := e.wants
	wants.Stamp, wants.Wishes = e.bench.now, slices.Clone(wants.Wishes)
	_ = e.say(&wants)
}

// wish is for all of a segment.
func wish(seq int, rung plan.Rung, plays time.Duration) proto.Wish {
	w := proto.Wish{Seq: seq, Rung: rung, Plays: plays}
	for i := range media.Parts {
		w.Slices[i] = media.AllSlices
	}
	return w
}

// ask subscribes to one more segment, which is due in so long. It gives up the oldest if there are too many.
func (e *ear) ask(seq int, rung plan.Rung, due time.Duration) *ear {
	wishes := append(e.wants.Wishes, wish(seq, rung, e.bench.now+due)) //nolint:gocritic // it is stored below
	e.wants.Wishes = wishes[max(0, len(wishes)-proto.MaxWishes):]
	e.subscribe()
	return e
}

// tap asks for the first segment of whatever the feed's name stands for.
func (e *ear) tap(name string, rung plan.Rung) *ear {
	e.wants.Viewing, e.wants.Feed, e.wants.Take, e.wants.Wishes = e.wants.Viewing+1, name, 0, nil
	return e.ask(0, rung, 0)
}

func (e *ear) leave() { e.bench.Closed(e.path) }

func (e *ear) status() *proto.Status { return e.statuses[len(e.statuses)-1] }

// wait is how long a fan who tapped at some time would have waited in all for the first segment, or an hour if it is not whole.
func (e *ear) wait(tapped time.Duration) (longest time.Duration) {
	if len(e.pieces) == 0 || e.video < bytesOf(e.pieces[0].Ref.Rung) {
		return time.Hour
	}
	for _, p := range e.pieces {
		longest = max(longest, p.at-tapped-time.Duration(p.Index)*media.PartTime)
	}
	return longest
}

func videoOf(ears []*ear) (bytes int) {
	for _, e := range ears {
		bytes += e.video
	}
	return bytes
}
