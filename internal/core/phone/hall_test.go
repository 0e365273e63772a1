package phone_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// hall is one phone, its links, a controller and one feed, "main". Unlike a seat's, its links each have a view of their
// own and are as sparing with news as real ones, and its controller grants only while reports reach it.
type hall struct {
	now, wake time.Duration
	phone     *phone.Phone
	links     []*hallLink
	takes     []filmed // in order; a link lists the last that it has heard of
	epoch     plan.Epoch
	grant     plan.Grant
	reported  time.Duration // when the controller last had a report
	tapped    time.Duration
	played    []phone.Segment
	handed    []time.Duration // when each of those was handed over
}

// filmed is one take. A live one publishes seq 0 at from, and the next every 2 s while that is before until.
type filmed struct {
	take        media.Take
	length      int
	from, until time.Duration
	clockError  time.Duration // of the origin that dated it
}

func (f filmed) listing(name string, now time.Duration) media.Listing {
	l, first, last := media.Listing{Feed: name, Take: f.take, Kind: media.Replay, Length: f.length}, 0, f.length-1
	if f.length == 0 {
		last = int((min(now, f.until) - f.from) / plan.SegmentTime)
		l.Kind, first = media.Live, max(0, last-2)
	}
	for seq := first; seq <= last; seq++ {
		age := now - f.from - time.Duration(seq)*plan.SegmentTime
		l.Entries = append(l.Entries, media.Entry{Seq: seq, Age: age, Sizes: []int{20_000, 35_000, 60_000, 100_000}})
	}
	return l
}

type hallLink struct {
	modelLink
	dialled, connected bool
	draining           bool
	full               bool          // so a request above the grant never gets its turn
	delay              time.Duration // of what it says
	lag                time.Duration // by which it is behind the origins
	watch              proto.Watch
	homeUntil          time.Duration
	newsAt             time.Duration
	frames             []frame
	reports            int // that it has been sent
	// lie, if set, alters each message, and swallows keeps the reports from the controller.
	lie      func(proto.Message) []proto.Message
	swallows bool
}

type frame struct {
	arrives time.Duration
	bytes   []byte
}

const forEver = time.Hour

func newHall(links int, takes ...filmed) *hall {
	h := &hall{
		now: time.Minute, takes: takes, epoch: 2, grant: plan.Grant{Rung: 2, Base: 2},
		phone: phone.New(phone.Config{ManifestKeys: []ed25519.PublicKey{seatKey.Public().(ed25519.PublicKey)}}),
	}
	var reach []phone.Reach
	for id := range plan.LinkID(links) {
		signal := 2000 - 300*plan.Kbps(id) // so link 0 is the home link
		h.links = append(h.links, &hallLink{modelLink: modelLink{id: id, kbps: signal.Payload()}, delay: 10 * milli})
		reach = append(reach, phone.Reach{Link: id, SignalKbps: signal})
		h.grant.Split = append(h.grant.Split, plan.Share{Link: id, Kbps: 240 / plan.Kbps(links)})
	}
	h.phone.Move(h.now, reach)
	h.take()
	return h
}

func (h *hall) tap(name string) {
	h.tapped = h.now
	h.phone.Watch(h.now, name)
	h.take()
}

func (h *hall) take() {
	out := h.phone.Take()
	for _, send := range out.Sends {
		h.links[send.Link].inbox = append(h.links[send.Link].inbox, send.Message)
	}
	for _, link := range out.Hangups {
		h.links[link].dialled, h.links[link].connected = false, false
	}
	for _, link := range out.Dials {
		h.links[link].dialled = true
	}
	for range out.Segments {
		h.handed = append(h.handed, h.now)
	}
	h.played, h.wake = append(h.played, out.Segments...), out.Wake
}

func (h *hall) run(span time.Duration) {
	for end := h.now + span; h.now < end; {
		if h.now += 5 * milli; h.now >= h.wake {
			h.phone.Advance(h.now)
			h.take()
		}
		for _, l := range h.links {
			h.serve(l)
		}
	}
}

func (h *hall) disconnect(l *hallLink) {
	l.dialled, l.connected = false, false
	h.phone.Lost(h.now, l.id)
	h.take()
}

func (h *hall) serve(l *hallLink) {
	inbox := l.inbox
	switch l.inbox = nil; {
	case l.dead && l.dialled:
		h.disconnect(l)
	case !l.dialled:
	case !l.connected:
		l.connected, l.frames, l.open, l.watch = true, nil, nil, proto.Watch{}
		l.inbox = h.phone.Greeting(h.now, l.id)
		h.say(l, &proto.Welcome{Link: l.id, Ladder: seatLadder})
	default:
		for _, m := range inbox {
			h.hear(l, m)
		}
		if h.now >= l.newsAt {
			h.news(l)
		}
		l.pump(h.now, func(chunk *proto.Chunk) { h.say(l, chunk) })
		for ; l.connected && len(l.frames) > 0 && l.frames[0].arrives <= h.now; l.frames = l.frames[1:] {
			_ = proto.Each(l.frames[0].bytes, func(m proto.Message) error {
				h.phone.Receive(h.now, l.id, m)
				return nil
			})
			h.phone.Advance(h.now)
			h.take()
		}
	}
}

func (h *hall) hear(l *hallLink, message proto.Message) {
	switch m := message.(type) {
	case *proto.Hello:
		return
	case *proto.Report:
		l.reports++
		if l.homeUntil = h.now + 2*plan.Slot; !l.swallows {
			h.reported = h.now
		}
	case *proto.Watch:
		l.watch = *m
	case *proto.Cancel:
		l.cancel(m)
		return
	case *proto.Request:
		if m.Opening && !h.pick(l, m) {
			h.say(l, &proto.Refused{ID: m.ID, Reason: proto.NoSegment})
			return
		}
		switch {
		case m.Rung > 0 && l.unplanned:
			h.say(l, &proto.Refused{ID: m.ID, Reason: proto.NoPlan})
		case m.Rung <= seatLadder.Top() && h.holds(l, m):
			if l.wait = 0; l.full && m.Rung > h.grant.Rung {
				l.wait = forEver
			}
			take := h.takes[slices.IndexFunc(h.takes, func(f filmed) bool { return f.take == m.Take })]
			h.say(l, l.enqueue(h.now, "main", take, m)...)
		default:
			h.say(l, &proto.Refused{ID: m.ID, Reason: proto.NoSegment})
		}
	}
	h.news(l)
}

// pick fills in an opening request's segment, and tells the phone.
func (h *hall) pick(l *hallLink, m *proto.Request) (ok bool) {
	listing := h.listing(l)
	m.Take = listing.Take
	if m.Seq, ok = listing.Start(); ok {
		h.say(l, &proto.Picked{ID: m.ID, Take: m.Take, Seq: m.Seq})
	}
	return ok
}

// holds tells whether a link has a segment. An honest one keeps 20 s of a live take, and a liar all that was published.
func (h *hall) holds(l *hallLink, m *proto.Request) bool {
	return slices.ContainsFunc(h.takes, func(f filmed) bool {
		at := f.from + time.Duration(m.Seq)*plan.SegmentTime
		return f.take == m.Take && (m.Seq < f.length ||
			f.length == 0 && m.Seq < 100 && at <= min(h.now, f.until) && (l.lie != nil || at > h.now-20*time.Second))
	})
}

func (h *hall) news(l *hallLink) {
	tick := &proto.Tick{Planned: !l.unplanned, Draining: l.draining, SpareKbps: plan.Unlimited, Slack: time.Minute, Next: 2600 * milli}
	if h.now < l.homeUntil {
		tick.Next = 700 * milli
	}
	tick.Omitted = tick.Planned && !l.swallows && h.now >= h.reported+3*time.Second
	news := []proto.Message{tick}
	if l.newsAt = h.now + tick.Next; tick.Planned && !tick.Omitted {
		id := plan.ID{Epoch: h.epoch, Slot: uint64(h.now / plan.Slot)}
		news = append(news, &proto.Granted{Plan: id, Born: h.now.Truncate(plan.Slot), Grant: h.grant})
	}
	if listing := h.listing(l); listing.Kind != 0 || len(h.takes) == 0 {
		news = append(news, &proto.Listed{Viewing: l.watch.Viewing, Listing: listing})
	}
	h.say(l, news...)
}

// listing is what a link knows of the watched feed.
func (h *hall) listing(l *hallLink) media.Listing {
	for _, f := range slices.Backward(h.takes) {
		if f.from <= h.now-l.lag {
			listing := f.listing(l.watch.Feed, h.now-l.lag)
			for i := range listing.Entries {
				listing.Entries[i].Age += l.lag
			}
			return listing
		}
	}
	return media.Listing{Feed: l.watch.Feed}
}

func (h *hall) say(l *hallLink, messages ...proto.Message) {
	f := frame{arrives: h.now + l.delay}
	for _, m := range messages {
		said := []proto.Message{m}
		if l.lie != nil {
			said = l.lie(m)
		}
		for _, m := range said {
			f.bytes = proto.Append(f.bytes, m)
		}
	}
	if len(f.bytes) > 0 {
		l.frames = append(l.frames, f)
	}
}

// longestStall is the longest time with nothing to play, from the first segment until the given time.
func (h *hall) longestStall(until time.Duration) (longest time.Duration) {
	dry := forEver
	for _, s := range h.played {
		longest, dry = max(longest, s.Plays-dry), s.Plays+plan.SegmentTime
	}
	return max(longest, until-dry)
}

// disorder complains of wrong bytes, of a segment that comes after a later one of its take, or of one that a player
// would show sooner than the phone believes.
func (h *hall) disorder() error {
	next := map[media.Take]int{}
	var ends time.Duration
	for i, s := range h.played {
		if shown := max(h.handed[i], ends); shown < s.Plays {
			return fmt.Errorf("%v would be shown at %v, not %v", s.Ref, shown, s.Plays)
		}
		ends = s.Plays + plan.SegmentTime
		if s.Ref.Feed != "main" || s.Ref.Seq < next[s.Ref.Take] || !bytes.Equal(s.Bytes, content(s.Ref.Seq, s.Ref.Rung)) {
			return fmt.Errorf("it played %v wrongly", s.Ref)
		}
		next[s.Ref.Take] = s.Ref.Seq + 1
	}
	return nil
}

// story lists what was played, as take/seq/rung.
func (h *hall) story() (story []string) {
	for _, s := range h.played {
		story = append(story, fmt.Sprintf("%d/%d/%d", uint64(s.Ref.Take), s.Ref.Seq, s.Ref.Rung))
	}
	return story
}
