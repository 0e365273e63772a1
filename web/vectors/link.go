package main

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// fault is what is wrong with a link just now.
type fault int

const (
	dead fault = iota
	silent
	crawling
	busy
	unplanned
	draining
	empty
	behind
	altersChunks
	altersManifests
	withholdsManifests
	altersSizes
	impostor
	altersSeqs
	altersTake
	altersKind
	altersGrants
	altersLadder
	withholdsGrants
	putsOff
	rejects
	neverOpens
	neverWelcomes
	faults // any above is a healthy link
)

// link is a rough model of a link, as one phone sees it.
type link struct {
	*evening
	id      plan.LinkID
	reached bool
	fault   fault
	delay   time.Duration
	kbps    plan.Kbps
	tick    proto.Tick
	dial    dial
	call    *call // nil while not connected
}

// dial is how far the phone's dial has come.
type dial int

const (
	none dial = iota
	ringing
	accepted
	open
)

// call is one connection.
type call struct {
	watch    proto.Watch
	requests []*request
	frames   []frame // on their way to the phone
	ticked   time.Duration
}

type request struct {
	proto.Request
	from time.Duration
	sent map[int]int // by piece
}

type frame struct {
	arrives time.Duration
	bytes   []byte
}

func (l *link) changeFault() {
	l.fault = fault(l.IntN(2 * int(faults)))
	l.delay, l.kbps = l.between(0, 60*time.Millisecond), plan.Kbps(200+l.IntN(5000))
	l.tick = proto.Tick{
		Planned: l.fault != unplanned, Draining: l.fault == draining, Overloaded: l.fault == busy || l.IntN(4) == 0,
		SpareKbps: l.kbps, PathKbps: plan.Kbps(l.IntN(2)) * l.kbps,
		Slack: l.between(500*time.Millisecond, 3*time.Second), Next: l.between(0, 4*time.Second), Omitted: l.fault == withholdsGrants,
	}
	switch l.fault {
	case crawling:
		l.kbps /= 30
	case busy:
		l.tick.Backlog, l.tick.Slack = l.between(0, 3*time.Second), l.between(-time.Second, time.Second)
	}
}

func (l *link) say(messages ...proto.Message) {
	f := frame{arrives: l.now + l.delay}
	for _, m := range messages {
		f.bytes = proto.Append(f.bytes, m)
	}
	l.call.frames = append(l.call.frames, f)
}

func (l *link) hear(message proto.Message) {
	if l.call == nil {
		return
	}
	switch m := message.(type) {
	case *proto.Hello:
		l.welcome()
	case *proto.Watch:
		if m.Viewing != l.call.watch.Viewing {
			l.call.requests = nil
		}
		l.call.watch = *m
		l.sayNews()
	case *proto.Report:
		l.sayGrant()
	case *proto.Request:
		if !m.Opening || l.pick(m) {
			l.enqueue(m)
		}
	case *proto.Cancel:
		for _, r := range l.call.requests {
			if r.ID == m.ID {
				r.Pieces &^= m.Pieces
			}
		}
	}
}

func (l *link) sayGrant() {
	g := l.grant
	if l.fault == altersGrants {
		g.Plan.Epoch, g.Grant.Rung, g.Grant.Waiting = plan.Epoch(l.IntN(9)), plan.Rung(l.IntN(len(ladder)+1)), l.IntN(4) == 0
	}
	if l.tick.Planned && g.Plan.Epoch > 0 && l.fault != withholdsGrants {
		l.say(&g)
	}
}

func (l *link) sayNews() {
	known := listing(l.call.watch.Feed, l.now)
	switch l.fault {
	case altersSeqs:
		by := []int{-9, 1, 1000}[l.IntN(3)]
		for i := range known.Entries {
			known.Entries[i].Seq = max(0, known.Entries[i].Seq+by)
		}
	case altersTake:
		known.Take -= 2
	case altersKind:
		known.Kind, known.Length = media.Kind(1+l.IntN(2)), l.IntN(2*replayLength)
	}
	if l.fault == behind {
		known.Entries = known.Entries[:len(known.Entries)/2]
	}
	for _, e := range known.Entries {
		if l.fault == altersSizes {
			e.Sizes[l.IntN(len(e.Sizes))] += 100
		}
	}
	l.call.ticked = l.now
	l.say(&l.tick, &proto.Listed{Viewing: l.call.watch.Viewing, Listing: known})
	l.sayGrant()
}

func (l *link) segment(r proto.Request) *media.Whole {
	return whole(media.Ref{Feed: media.ParseID(l.call.watch.Feed).Feed, Take: r.Take, Seq: r.Seq, Rung: r.Rung})
}

// pick fills in an opening request's segment, if there is one.
func (l *link) pick(m *proto.Request) (ok bool) {
	known := listing(l.call.watch.Feed, l.now)
	if l.fault == behind {
		known.Entries = known.Entries[:len(known.Entries)/2]
	}
	m.Take = known.Take
	if m.Seq, ok = known.Start(); ok {
		l.say(&proto.Picked{ID: m.ID, Take: m.Take, Seq: m.Seq})
	} else {
		l.say(&proto.Refused{ID: m.ID, Reason: proto.NoSegment})
	}
	return ok
}

func (l *link) enqueue(m *proto.Request) {
	switch {
	case l.fault == unplanned && m.Rung > 0:
		l.say(&proto.Refused{ID: m.ID, Reason: proto.NoPlan})
		return
	case l.fault == empty || m.Rung > ladder.Top() || m.Seq > firstSeq+int(l.now/plan.SegmentTime):
		l.say(&proto.Refused{ID: m.ID, Reason: proto.NoSegment})
		return
	}
	l.say(&proto.Queued{ID: m.ID, Wait: l.tick.Backlog})
	if signed := bytes.Clone(l.segment(*m).Signed); m.Manifest && l.fault != withholdsManifests {
		if l.fault == altersManifests {
			signed[l.IntN(len(signed))]++
		}
		l.say(&proto.Manifest{ID: m.ID, Signed: signed})
	}
	r := &request{Request: *m, from: l.now + l.tick.Backlog, sent: map[int]int{}}
	r.Pieces &= l.segment(*m).Manifest.Layout().All()
	l.call.requests = append(l.call.requests, r)
}

func (l *link) welcome() {
	welcome := &proto.Welcome{Version: proto.Version, Link: l.id, Ladder: ladder}
	switch l.fault {
	case neverWelcomes:
		return
	case impostor:
		welcome.Link++
	case altersLadder:
		welcome.Ladder = plan.Ladder{0, 50, 100, 200, 400}[:1+l.IntN(5)]
	}
	l.say(welcome)
}

// tell gives the phone news of its connection.
func (l *link) tell(do string, input func(time.Duration, plan.LinkID), d dial, c *call) {
	l.dial, l.call = d, c
	input(l.now, l.id)
	l.record(step{Do: do, Link: l.id})
}

func (l *link) greet() {
	l.dial, l.call = open, &call{ticked: l.now}
	s := step{Do: "greet", Link: l.id}
	for _, m := range l.phone.Greeting(l.now, l.id) {
		s.Want = append(s.Want, fmt.Sprintf("greet %x", proto.Append(nil, m)))
		l.hear(m)
	}
	l.record(s)
}

// move is one stride of the link's life.
func (l *link) move() {
	if l.about(4*time.Second) && (l.fault != neverOpens && l.fault != neverWelcomes || l.IntN(2) == 0) { // those need 8 s to show
		l.changeFault()
	}
	switch {
	case l.dial == none || l.fault == silent:
	case l.fault == dead:
		l.tell("lost", l.phone.Lost, none, nil)
	case l.dial == ringing && l.about(100*time.Millisecond):
		l.tell("accepted", l.phone.Accepted, accepted, nil)
	case l.dial != open:
		if l.fault != neverOpens && l.about(100*time.Millisecond) {
			l.greet()
		}
	case l.fault == rejects:
		l.tell("rejected", l.phone.Rejected, none, nil)
	default:
		if l.now > l.call.ticked+900*time.Millisecond {
			l.sayNews()
		}
		l.sendChunk()
		for l.call != nil && len(l.call.frames) > 0 && l.call.frames[0].arrives <= l.now {
			f := l.call.frames[0]
			l.call.frames = l.call.frames[1:]
			l.deliver(l.id, f.bytes)
		}
	}
}

func (l *link) sendChunk() {
	l.call.requests = slices.DeleteFunc(l.call.requests, func(r *request) bool { return r.Pieces == 0 })
	if len(l.call.requests) == 0 || l.now < l.call.requests[0].from {
		return
	}
	r := l.call.requests[0]
	if l.fault == putsOff {
		l.say(&proto.Queued{ID: r.ID})
		return
	}
	s := l.segment(r.Request)
	for budget := l.kbps.Bytes(stride); budget > 0 && r.Pieces != 0; {
		i := r.Pieces.First()
		from, to := s.Manifest.Layout().Span(i)
		from += r.sent[i]
		chunk := &proto.Chunk{ID: r.ID, Offset: from, Bytes: bytes.Clone(s.Bytes[from:min(to, from+budget)])}
		if l.fault == altersChunks && l.IntN(3) == 0 {
			chunk.Bytes[0]++
		}
		l.say(chunk)
		r.sent[i] += len(chunk.Bytes)
		if budget -= len(chunk.Bytes); from+len(chunk.Bytes) == to {
			r.Pieces &^= 1 << i
		}
	}
}
