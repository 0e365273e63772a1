package main

import (
	"bytes"
	"cmp"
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
	resting
	lacking
	withdrawn
	behind
	altersVideo
	altersHeaders
	altersSlices
	overreaches
	impostor
	altersSeqs
	altersTake
	altersKind
	altersStatements
	altersGrants
	altersLadder
	withholdsGrants
	withholdsVideo
	rejects
	neverOpens
	neverWelcomes
	faults // any above is a healthy link
)

// link is a rough model of a link, as one phone sees it. It has the phone's clock.
type link struct {
	*evening
	id        plan.LinkID
	edge      plan.EdgeID
	placement *proto.Placement // by the last plan that it has heard
	reached   bool
	fault     fault
	delay     time.Duration
	kbps      plan.Kbps
	status    proto.Status // what it says of itself
	dial      dial
	call      *call // nil while not connected

	// A far link's dial takes a roundTrip for each step, of which the last was at steppedAt.
	roundTrip, steppedAt time.Duration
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
	subscription proto.Subscription
	tapped       proto.Feed // what the link took the viewing's tap for
	frames       []frame    // on their way to the phone
	sent         []sent     // by number
	toldAt       time.Duration
	listed       media.Take // the camera's, as the phone was last told
	cutOff       bool       // likewise
	busyUntil    time.Duration
}

type sent struct {
	*media.Part
	slices media.Slices
}

type frame struct {
	arrives time.Duration
	bytes   []byte
}

func (l *link) changeFault() {
	l.fault = fault(l.IntN(2 * int(faults)))
	if l.IntN(3) == 0 { // trouble that takes every link at once
		l.fault = l.links[0].fault
	}
	l.delay, l.kbps = l.between(0, 60*time.Millisecond), plan.Kbps(200+l.IntN(5000))
	l.status = proto.Status{
		Planned: l.fault != unplanned, Draining: l.fault == draining, Lacks: l.fault == lacking || l.fault == withdrawn,
		Overloaded: l.fault == resting || l.IntN(4) == 0, Resting: l.fault == resting,
		PathKbps: plan.Kbps(l.IntN(2)) * l.kbps, RoundTrip: time.Duration(l.IntN(12)) * l.delay,
		Slack: proto.MostBuffer, Ceiling: proto.NoCeiling, LiveDelay: l.liveDelay,
	}
	if l.thin {
		l.kbps = plan.Kbps(10 + l.IntN(30)*l.IntN(30))
		l.status.PathKbps = l.kbps
	}
	switch l.fault {
	case crawling:
		l.kbps /= 30
	case busy:
		l.kbps /= 10
		l.status.Slack, l.status.Ceiling = l.between(-time.Second, time.Second), proto.Ceiling(l.IntN(300))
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
	case *proto.Subscription:
		l.subscribe(*m)
	case *proto.Challenge:
		l.attest(*m)
	}
}

// attest brings the answers of up to three origins, any of which may be behind, or give the name to the take before.
func (l *link) attest(m proto.Challenge) {
	nonces := [][]byte{m.Nonce}
	for i := range l.IntN(6) {
		nonces = append(nonces, media.Nonce([]byte{byte(i), byte(l.now)}))
	}
	tree := media.NewNonceTree(nonces)
	for range l.IntN(4) {
		feed, earlier := feedAt(camera, l.now), l.IntN(5) == 0
		seq, answer := feed.Front()+max(0, l.IntN(12)-8), &proto.Attestation{Challenge: m, Siblings: tree.Siblings(0)}
		list := []media.Filming{
			{ID: media.ID{Feed: camera, Take: feed.Take - 1}, Seq: seq, Named: earlier},
			{ID: media.ID{Feed: camera, Take: feed.Take}, Seq: seq, Named: !earlier},
		}
		if m := &l.call.subscription; !earlier {
			list = append(list, media.ExpiredLine(media.ID{Feed: media.ParseID(m.Feed).Feed, Take: m.Take}))
		}
		answer.List, answer.Signed = media.Attest(originKey, tree.Root(), list)
		switch l.fault {
		case altersStatements:
			answer.Signed[len(answer.Signed)-1] += byte(l.IntN(2))
		case altersSeqs:
			answer.Challenge.Stamp += l.between(-time.Second, time.Second)
		}
		l.say(answer)
	}
}

// sayCameras tells the phone of a change.
func (l *link) sayCameras() {
	if feed, cutOff := l.feed(camera, 0), l.fault == behind || l.fault == withholdsVideo || l.fault == altersTake && l.edge%2 == 0; feed.Take != l.call.listed || cutOff != l.call.cutOff {
		l.call.listed, l.call.cutOff = feed.Take, cutOff
		m := &proto.Cameras{Takes: []proto.Camera{
			{ID: media.ID{Feed: replay, Take: feed.Take + 1}},
			{ID: media.ID{Feed: camera, Take: feed.Take}, Front: feed.Front() + l.IntN(5), KeyAt: feed.FilmedAt(0) + l.liveDelay},
		}, ZeroAt: time.Duration(l.id%3) * 300 * time.Millisecond}
		if cutOff && l.senders != nil {
			m.CutOff = &proto.CutOff{All: l.id%2 == 0, Feeds: []string{camera}[:l.id%2]}
		}
		l.say(m)
	}
}

func (l *link) subscribe(m proto.Subscription) {
	c := l.call
	tap := m.Viewing != c.subscription.Viewing
	if tap {
		c.tapped = l.feed(m.Feed, m.Behind)
	}
	m.Wishes = slices.Clone(m.Wishes)
	cadence := formOf(media.Ref{Feed: media.ParseID(m.Feed).Feed, Take: cmp.Or(m.Take, c.tapped.Take)}).Cadence
	for i := range m.Wishes {
		w := &m.Wishes[i]
		was := w.Slices
		w.Slices = proto.PartSlices{}
		for index := range cadence.Parts() {
			w.Slices[index] = was[cadence.IndexIn(m.Cadence, index)]
		}
		if m.Take == 0 {
			w.Seq += c.tapped.Start
		}
		for _, s := range c.sent[min(m.Seen, len(c.sent)):] {
			if s.Cadence == cadence && s.Ref.Seq == w.Seq && s.Ref.Rung == w.Rung && !tap {
				w.Slices[s.Index] &^= s.slices
			}
		}
	}
	if m.Take == 0 {
		m.Take = c.tapped.Take
	}
	if c.subscription = m; tap {
		l.sayStatus()
	}
}

// feed is what the link makes of a name.
func (l *link) feed(name string, further time.Duration) proto.Feed {
	feed := feedAt(name, l.now)
	switch l.fault {
	case withdrawn:
		return proto.Feed{}
	case behind:
		feed = feedAt(name, l.now-5*time.Second)
	case altersSeqs:
		feed.End = max(0, feed.End+[]media.PartNumber{-90, 10, 10_000}[l.IntN(3)])
	case altersTake:
		feed.Take = take - 2
	case altersKind:
		feed.Kind = media.Kind(1 + l.IntN(2))
	}
	if l.lag > 0 && l.id == 0 && feed.Kind == media.Live { // it dates the camera back
		feed.EndAt -= time.Second
	}
	if feed.Kind == media.Live && l.liveDelay%3 == 0 {
		feed.Delay = l.liveDelay / 2
	}
	feed.Start = feed.StartAt(l.now, feed.DelayOr(l.liveDelay)+further)
	return feed
}

func (l *link) sayStatus() {
	s, c := l.status, l.call
	s.Viewing, s.Feed = c.subscription.Viewing, l.feed(c.subscription.Feed, c.subscription.Behind)
	if s.Feed.Take == c.tapped.Take {
		s.Feed.Start = c.tapped.Start
	}
	s.Statements = l.statements(s.Feed.Take)
	for _, w := range c.subscription.Wishes {
		if rungs := missingAt(w.Seq); rungs != 0 {
			s.Missing = append(s.Missing, proto.MissingRungs{Seq: w.Seq, Rungs: rungs})
		}
	}
	if s.Planned && l.fault != withholdsGrants {
		s.Granted = l.grant
	}
	if split := slices.Clone(s.Granted.Grant.Split); l.fault == crawling && len(split) > 0 {
		split[0].Kbps /= 4
		s.Granted.Grant.Split = split
	}
	if g := &s.Granted; l.fault == altersGrants {
		g.Plan.Epoch, g.Grant.Rung, g.Grant.Waiting = plan.Epoch(l.IntN(9)), plan.Rung(l.IntN(len(ladder)+1)), l.IntN(4) == 0
		g.Born += l.between(-time.Second, time.Second)
	}
	c.toldAt, s.Placement = l.now, l.place()
	l.say(&s)
}

// statements are those that go with a status that names a take.
func (l *link) statements(named media.Take) [][]byte {
	m, at := &l.call.subscription, l.now
	id := media.ID{Feed: media.ParseID(m.Feed).Feed, Take: named}
	switch {
	case m.Feed == "" || l.IntN(8) == 0:
		return nil
	case l.fault == withdrawn && l.IntN(4) == 0:
		return [][]byte{statementAt(media.ID{Feed: id.Feed, Take: m.Take}, at, media.Expired+media.Removal(l.IntN(2)))}
	case named == 0:
		return nil
	case l.fault == behind:
		at -= 5 * time.Second
	}
	signed := statementAt(id, at, media.Kept)
	if l.fault == altersStatements {
		signed[l.IntN(len(signed))]++
		return [][]byte{signed, statementAt(id, at-l.between(0, 9*time.Second), media.Kept)}
	}
	if l.thin {
		return [][]byte{signed, restartedAt(id, at-l.between(0, 5*time.Second))}
	}
	if m.Take != 0 && m.Take+1 < named { // in turns, the take that is watched and the next
		return [][]byte{signed, statementAt(media.ID{Feed: id.Feed, Take: m.Take + media.Take(at/plan.Slot%2)}, at, media.Kept)}
	}
	return [][]byte{signed}
}

func (l *link) welcome() {
	welcome := &proto.Welcome{Version: proto.PhoneVersion, Link: l.id, Ladder: ladder}
	switch l.fault {
	case neverWelcomes:
		return
	case impostor:
		welcome.Link++
	case altersLadder:
		welcome.Ladder = plan.Ladder{0, 50, 100, 200, 400}[:l.IntN(6)]
	}
	l.say(welcome)
	for range l.IntN(3) { // from an origin whose time is ahead, now and then
		latest := statementAt(media.ID{Feed: replay, Take: take}, l.now+l.between(-20*time.Second, 9*time.Second), media.Kept)
		if l.fault == altersStatements {
			latest[len(latest)-1]++
		}
		l.say(&proto.Latest{Statement: latest})
	}
	l.sayStatus()
}

// tell gives the phone news of its connection.
func (l *link) tell(do string, d dial) {
	if l.dial, l.call, l.steppedAt = d, nil, l.now; do == "accepted" {
		l.phone.Accepted(l.route())
	} else {
		l.phone.Lost(l.now, l.route(), do == "rejected")
	}
	l.record(step{Do: do, Link: l.id, Edge: l.edge})
}

func (l *link) greet() {
	l.dial, l.call = open, &call{}
	s := step{Do: "greet", Link: l.id, Edge: l.edge}
	for _, m := range l.phone.Greeting(l.now, l.route()) {
		s.Want = append(s.Want, fmt.Sprintf("greet %x", proto.Append(nil, m)))
		l.hear(m)
	}
	l.record(s)
}

// move is one stride of the link's life.
func (l *link) move() {
	if l.about(l.faultEvery) && (l.fault != neverOpens && l.fault != neverWelcomes || l.IntN(2) == 0) { // those need 8 s to show
		l.changeFault()
	}
	switch {
	case l.dial == none || l.fault == silent || l.now < l.steppedAt+l.roundTrip:
	case l.fault == dead:
		l.tell("lost", none)
	case l.dial == ringing && l.about(100*time.Millisecond):
		l.tell("accepted", accepted)
	case l.dial != open:
		if l.fault != neverOpens && l.about(100*time.Millisecond) {
			l.greet()
		}
	case l.fault == rejects:
		l.tell("rejected", none)
	default:
		if l.about(100 * time.Millisecond) {
			l.sayCameras()
		}
		if l.now > l.call.toldAt+proto.MostQuiet-2*stride && (l.call.subscription.Feed != "" || l.senders != nil && l.about(time.Second)) {
			l.sayStatus()
		}
		if l.now >= l.call.busyUntil && l.fault != withholdsVideo && !l.status.Lacks {
			l.sendPiece()
		}
		for l.call != nil && len(l.call.frames) > 0 && l.call.frames[0].arrives <= l.now {
			f := l.call.frames[0]
			l.call.frames = l.call.frames[1:]
			l.deliver(l.route(), f.bytes)
		}
	}
}

// sendPiece sends the first that is wished for and has been filmed.
func (l *link) sendPiece() {
	m := &l.call.subscription
	for i := range m.Wishes {
		w := &m.Wishes[i]
		index := slices.IndexFunc(w.Slices[:], func(s media.Slices) bool { return s != 0 })
		if index < 0 || index == l.stuck && l.now < l.stuckUntil {
			continue
		}
		ref, filmed := media.Ref{Feed: media.ParseID(m.Feed).Feed, Take: m.Take, Seq: w.Seq, Rung: w.Rung}, feedAt(m.Feed, l.now-l.lag)
		if c := formOf(ref).Cadence; c.Time(c.At(w.Seq, index+1)) > filmed.Time(filmed.End) {
			continue
		}
		if w.Rung > ladder.Top() || missingAt(w.Seq).Has(ref.Track()) || index == 0 && w.Rung > 0 && !l.status.Planned {
			continue
		}
		part := partsOf(ref)[index]
		run := w.Slices[index].Run().Head(4 + l.IntN(4*media.SlicesPerPart))
		if l.fault == overreaches {
			run = media.AllSlices
		}
		from, to := run.Span(part.Bytes)
		w.Slices[index] &^= run
		l.call.sent, l.call.busyUntil = append(l.call.sent, sent{part, run}), l.now+l.kbps.Time(to-from)
		piece := &proto.Piece{Viewing: m.Viewing, Number: len(l.call.sent), Slices: run, Signed: bytes.Clone(part.Signed), Video: bytes.Clone(part.Video[from:to])}
		for track := range part.Sides.Pick(m.Sides).All() {
			if side := partsOf(ref.ID().TrackRef(ref.Seq, track))[index]; run&1 != 0 && part.Bytes > 0 {
				piece.Sides = append(piece.Sides, proto.Side{Signed: bytes.Clone(side.Signed), Bytes: bytes.Clone(side.Video)})
			}
		}
		l.say(l.alter(piece))
		return
	}
}

func (l *link) alter(piece *proto.Piece) *proto.Piece {
	switch {
	case l.IntN(2) == 0:
	case l.fault == altersVideo && len(piece.Sides) > 0 && l.IntN(2) == 0:
		piece.Sides[0].Bytes[0]++
	case l.fault == altersHeaders && l.IntN(3) == 0:
		piece.Sides = nil
	case (l.fault == altersVideo || l.fault == overreaches) && len(piece.Video) > 0:
		piece.Video[0]++
	case l.fault == altersHeaders:
		piece.Signed[l.IntN(len(piece.Signed))]++
	case l.fault == altersSlices:
		piece.Slices = []media.Slices{0, piece.Slices << 1, piece.Slices ^ 4}[l.IntN(3)]
	}
	return piece
}
