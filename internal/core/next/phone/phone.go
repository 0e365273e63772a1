// Package phone is a viewer's logic, with no I/O: taps, messages and the time go in, and subscriptions and checked parts come out.
//
// A phone keeps a connection to each link that it reaches (dial.go), and knows which of these paths are fit to use
// (paths.go). A tap opens a viewing (viewing.go), which has a playhead (playhead.go) and the next few segments. For each
// segment the phone chooses a rung once (rung.go), deals the parts out to its paths by the grant's split (deal.go), and
// subscribes to them. Pieces are joined and checked as they come (segment.go). A path that is late with one is benched, and
// its parts are dealt again (rescue.go). Twice a second the phone reports to the controller, through its links in turn (report.go).
//
// The files in testdata show a tap and a rescue, message by message.
//
// Times are readings of one monotonic clock. After each input the caller calls Advance and carries out its Work, and it
// calls Advance again no later than Work.Wake.
package phone

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const never = time.Duration(math.MaxInt64 / 4)

// Config is what a phone needs to know besides its paths.
type Config struct {
	Ticket  string
	Checker media.Checker
	// ZeroMs is the Unix time at which the phone's clock read zero. It dates sealed reports.
	ZeroMs int64
	// Rungs is how many of the lowest rungs the screen wants. Zero means all.
	Rungs int
	// Seed decides the random part of the pauses between dials. Phones need different ones, or they redial in step.
	Seed uint32
	// BlindDial means that the caller cannot see TCP's handshake, as in a browser, and so never calls Accepted.
	BlindDial bool
}

// Send is one frame for one link.
type Send struct {
	Link     plan.LinkID
	Messages []proto.Message
}

// Part is a whole, checked part, for the player. Parts come in the order in which they play.
type Part struct {
	Viewing int
	*media.Header
	// Pieces make up its bytes, in order.
	Pieces []Piece
	Choice
	// It was whole at Done, plays at Plays, and takes PartTime.
	Done, Plays, PartTime time.Duration
	// Wasted is the bytes dropped since the last Part, but for those that a tap made useless.
	Wasted int
}

// Work is what a phone asks of its caller, in the order of the fields. Its lists are good until the next input.
type Work struct {
	Sends []Send
	Parts []Part
	// Hangups are the links whose connection or dial is to be ended, and Dials those to connect to. See dial.go.
	Hangups, Dials []plan.LinkID
	Wake           time.Duration
}

// clock is the time of one Advance, and collects the earliest time at which something will be due.
type clock struct{ now, wake time.Duration }

// reached tells whether it is time t yet. If not, the phone wakes then.
func (c *clock) reached(t time.Duration) bool {
	if c.now < t {
		c.wake = min(c.wake, t)
	}
	return c.now >= t
}

// Phone is one viewer. It is not safe for concurrent use.
type Phone struct {
	config   Config
	paths    paths
	viewing  viewing
	aim      aim
	chooser  chooser
	dealer   dealer
	reporter reporter
	wasted   int
	split    []plan.Share
	stands   int
	taps     int
	work     Work
}

// New returns a phone with no paths, which is not watching.
func New(config Config) *Phone {
	return &Phone{config: config, chooser: chooser{turn: proto.Ceiling(config.Seed % 100)}}
}

// Move replaces the links that the phone reaches, and uses the first plan.MaxPaths of them.
func (p *Phone) Move(now time.Duration, reach []Reach) {
	for _, left := range p.paths.replace(reach, p.config) {
		p.work.Hangups = append(p.work.Hangups, left.Link)
		p.viewing.withdraw(left, 0)
	}
	p.chooser.disturb(now)
}

// Watch is a tap on a feed, by its short or its full name. The empty name stops watching.
func (p *Phone) Watch(now time.Duration, name string) {
	if p.viewing.name == "" {
		p.paths.expectWord(now)
	}
	p.taps++
	p.viewing = newViewing(now, p.viewing.number+1, name)
	p.paths.outdate()
	p.chooser.disturb(now)
}

// Accepted says that a link has answered TCP's handshake.
func (p *Phone) Accepted(link plan.LinkID) {
	if a := p.paths.to(link); a != nil {
		a.accepted()
	}
}

// Greeting returns a new connection's first frame: the ticket, and the path's subscription. The caller asks as late as it
// can, so that a tap that comes during the handshake still takes no round trip of its own.
func (p *Phone) Greeting(now time.Duration, link plan.LinkID) []proto.Message {
	greeting := []proto.Message{&proto.Hello{Version: proto.Version, Ticket: proto.Shown(p.config.Ticket), Stamp: now}}
	if a := p.paths.to(link); a != nil {
		a.greeted, greeting = now, append(greeting, p.subscription(now, a))
	}
	return greeting
}

// Lost says that a dial has failed, or that a connection has ended or brought a malformed frame. rejected says that the
// link closed it with the WebSocket status "policy violation", as for a bad ticket.
func (p *Phone) Lost(now time.Duration, link plan.LinkID, rejected bool) {
	if a := p.paths.to(link); a != nil && a.stage != idle {
		a.lost(now, rejected)
		p.disconnected(a)
	}
}

func (p *Phone) disconnected(a *path) {
	a.connection = connection{}
	p.viewing.withdraw(a, 0)
}

// Receive takes in one message from a link, and may keep it.
func (p *Phone) Receive(now time.Duration, link plan.LinkID, message proto.Message) {
	a := p.paths.to(link)
	if a == nil {
		return
	}
	if m, ok := message.(*proto.Welcome); ok && m.Link == link && len(m.Ladder) > 0 && a.welcomed() {
		a.ladder, a.connectedAt, a.status.RoundTrip = m.Ladder, now, now-a.greeted
	}
	if a.stage != connected {
		return
	}
	a.heard = now
	switch m := message.(type) {
	case *proto.Status:
		a.takeStatus(now, m)
		if p.viewing.take == 0 && m.Viewing == p.viewing.number && m.Feed.Take != 0 {
			p.viewing.identify(m.Feed)
			p.paths.outdate()
		}
	case *proto.Piece:
		a.seen = m.Number
		if m.Viewing == p.viewing.number {
			p.takePiece(now, a, m)
		}
	}
}

func (p *Phone) takePiece(now time.Duration, from *path, m *proto.Piece) {
	p.wasted += len(m.Video) // until it is kept
	h, err := p.config.Checker.Open(m.Signed)
	if err != nil || !fits(m, h) {
		from.wrong(now)
		return
	}
	if from.probe != nil {
		if done, intact := from.probe.take(from, h, m, p.config.Checker); intact {
			from.probe = nil
		} else if done {
			from.wrong(now)
		}
		return
	}
	if v := &p.viewing; standing && v.active() && h.Ref.Seq == v.next.Seq()+len(v.segments) && len(v.segments) < proto.MaxWishes {
		p.add(now)
	}
	part := p.viewing.find(h)
	if part == nil {
		return
	}
	from.delivered = now
	p.wasted -= part.put(from, h, m)
	for _, a := range p.paths.all {
		a.outdated = part.forgive(a) || a.outdated
	}
	if part.have != media.AllSlices || part.whole {
		return
	}
	if part.check(now, p.config.Checker) {
		p.chooser.weigh(h, from.ladder)
		return
	}
	p.wasted += h.Bytes
	if culprit, alone := part.reject(); alone && culprit == from.Link {
		from.wrong(now)
	}
	p.viewing.undealt = true
}

// Advance does whatever is due, and returns all the work that has come up since its last call.
func (p *Phone) Advance(now time.Duration) Work {
	c := &clock{now, never}
	for _, a := range p.paths.all {
		p.keepConnected(c, a)
	}
	if p.paths.grade(c, p.viewing.name != "") {
		p.chooser.disturb(now)
	}
	if p.viewing.active() {
		p.follow(c)
		p.play(c)
		p.rescue(c)
		p.extend(c)
		p.dealer.deal(now, &p.viewing, &p.paths, &p.chooser.sizes)
		for _, a := range p.paths.all {
			if a.outdated {
				c.reached(max(now+time.Millisecond, debtOf(now, a, &p.viewing, &p.paths, &p.chooser.sizes).overdue))
			}
		}
	}
	p.send(c)
	work := p.work
	work.Wake, p.work = c.wake, Work{Sends: work.Sends[:0], Parts: work.Parts[:0], Hangups: work.Hangups[:0], Dials: work.Dials[:0]}
	return work
}

func (p *Phone) keepConnected(c *clock, a *path) {
	hangUp, dial := a.next(c, p.viewing.name != "" && a.stage == connected && c.reached(a.heard+proto.HangUpAfter))
	if hangUp {
		p.work.Hangups = append(p.work.Hangups, a.Link)
		p.disconnected(a)
	}
	if dial {
		p.work.Dials = append(p.work.Dials, a.Link)
	}
}

// follow keeps the viewing on the feed, by what the links say of that.
func (p *Phone) follow(c *clock) {
	v := &p.viewing
	if v.take == 0 && len(v.segments) > 0 && c.reached(v.segments[0].Requested+plan.SegmentTime) {
		v.number, v.segments = v.number+1, nil
		p.paths.outdate()
	}
	status := p.paths.believed(c.now, v.number, v.take)
	if status == nil {
		return
	}
	p.aim.venue = status.LiveDelay
	if status.Feed.Take == v.take {
		v.feed = status.Feed
	}
	if c.reached(v.due) && v.first() != nil && v.first().whole || c.now < v.due {
		return
	}
	before := v.next
	p.wasted += v.recover(c, status.Feed, p.aim.at(c.now))
	v.ended = p.paths.lack(v.number, c.reached(v.due+proto.GiveUpAfter))
	if v.next != before || v.ended {
		p.paths.outdate()
	}
}

// play hands the player the parts that are next.
func (p *Phone) play(c *clock) {
	v := &p.viewing
	for part := v.playable(c); part != nil; part = v.playable(c) {
		stalled := v.stalled(c.now)
		p.reporter.waited += max(0, c.now-max(v.due, p.reporter.sentAt))
		if v.started && stalled > 0 {
			p.aim.raise(c.now, stalled)
		}
		if v.next.Index() == 0 {
			v.pace(c.now, v.feed, p.aim.at(c.now), v.inHand(c.now))
		}
		out := Part{Viewing: p.taps, Header: part.header, Pieces: part.pieces, Choice: v.segments[0].Choice, Done: part.done, PartTime: v.partTime}
		if out.Plays = v.advance(c.now, part.header); part.header.Bytes > 0 {
			out.Wasted, p.wasted = p.wasted, 0
			p.work.Parts = append(p.work.Parts, out)
		}
	}
}

// rescue takes parts away from the paths that are unfit or late, and then looks again at the rungs that can still be changed.
func (p *Phone) rescue(c *clock) {
	v := &p.viewing
	if dropped := v.dropStale(c.now); dropped > 0 {
		p.wasted += dropped
		p.paths.outdate()
	}
	if !rescue(c, v, &p.paths, &p.chooser.sizes) && !v.undealt {
		return
	}
	for i, s := range v.segments {
		if i == 0 && v.next.Index() > 0 {
			continue
		}
		choice := p.choose(c.now)
		refused := s.Rung > 0 && !s.parts[0].whole && !p.paths.planned()
		fresh, lead, sizes := segment{Choice: choice}, v.plays(c.now, media.PositionOf(v.next.Seq()+i, 0))-c.now, &p.chooser.sizes
		if refused || rechoose && choice.Rung < s.Rung && fresh.lacking(sizes) < s.lacking(sizes) && fresh.needs(sizes, p.paths.reach()/2) <= max(lead-rescueLead, s.needs(sizes, p.paths.reach()/2)) {
			p.wasted += v.replace(i, choice)
			p.paths.outdate()
		}
	}
}

// extend settles the next segment's rung, when it is time. Without a grant that waits for as long as the buffer allows,
// since one is most likely on its way.
func (p *Phone) extend(c *clock) {
	v := &p.viewing
	if !v.wantsAnother(c) {
		return
	}
	if !postpone || p.paths.granted(c.now).Plan.Epoch != 0 || c.reached(c.now+v.inHand(c.now)-p.aim.at(c.now)/2) {
		p.add(c.now)
	}
}

var standing = knob.F("standing", 0) != 0

// add goes on with the standing subscription if the rung and the paths are as they were.
func (p *Phone) add(now time.Duration) {
	v, choice := &p.viewing, p.choose(now)
	split := p.paths.granted(now).Grant.Split
	same := standing && v.last != nil && v.take != 0 && v.last.Rung == choice.Rung && len(split) == len(p.split) && p.stands == v.next.Seq()+len(v.segments)
	for i := range split {
		same = same && split[i].Link == p.split[i].Link && max(split[i].Kbps-p.split[i].Kbps, p.split[i].Kbps-split[i].Kbps) < p.paths.ladder()[choice.Rung]/10
	}
	for _, a := range p.paths.all {
		same = same && a.grade == good
	}
	v.add(choice)
	if s := v.segments[len(v.segments)-1]; same {
		s.pattern, v.last, p.stands = v.last.pattern, s, p.stands+1
		for i := range s.parts {
			s.parts[i].owed, s.parts[i].dealt, s.parts[i].deals = s.pattern[i], now, 1
		}
	} else if standing {
		p.split = split
		p.paths.outdate()
	}
}

func (p *Phone) choose(now time.Duration) Choice {
	granted := p.paths.granted(now)
	rung := p.chooser.choose(situation{
		now: now, grant: granted.Grant, ceiling: p.paths.ceiling(granted.Grant), top: p.top(), planned: p.paths.planned(), reach: p.paths.reach(),
		inHand: p.viewing.inHand(now), aim: p.aim.at(now), stalled: p.viewing.stalls + p.viewing.stalled(now),
	})
	return Choice{Rung: rung, Requested: now, Plan: granted.Plan, GrantedRung: granted.Grant.Rung}
}

// top is the highest rung that the screen wants, and that there is.
func (p *Phone) top() plan.Rung {
	rungs := max(1, len(p.paths.ladder()))
	p.chooser.sizes.ladder = p.paths.ladder()
	if p.config.Rungs > 0 {
		rungs = min(rungs, p.config.Rungs)
	}
	return plan.Rung(rungs - 1)
}

func (p *Phone) subscription(now time.Duration, a *path) *proto.Subscription {
	v := &p.viewing
	a.outdated = false
	wishes := v.wishes(now, a)
	if a.probe != nil && v.active() {
		wishes = a.probe.wishes(now, v.next.Seq())
	}
	seq := v.next.Seq() + len(v.segments)
	stands := standing && v.active() && v.take != 0 && a.probe == nil && len(v.segments) > 0 && v.last == v.segments[len(v.segments)-1] && v.started
	if p.stands = 0; stands {
		w := proto.Wish{Seq: seq, Rung: v.last.Rung, Plays: v.plays(now, media.PositionOf(seq, 0))}
		for i := range w.Slices {
			w.Slices[i] = v.last.pattern[i][a.slot]
		}
		wishes, p.stands = append(wishes, w), seq
	}
	return &proto.Subscription{
		Standing: stands,
		Stamp:    now, Viewing: v.number, Feed: v.name, Take: v.take, Behind: p.aim.extra(now), SignalKbps: a.SignalKbps,
		Seen: a.seen, PartTime: v.partTime, Wishes: wishes,
	}
}

// send writes one frame to each link whose subscription has changed, and the report to one of them or, if it is due, to any.
func (p *Phone) send(c *clock) {
	wants := p.viewing.wantsGrant(c)
	carrier := p.reporter.carrier(c, &p.paths, wants)
	for _, a := range p.paths.all {
		var messages []proto.Message
		a.outdated = a.probe != nil && a.probe.due(c) || a.outdated
		if a.stage == connected && a.outdated {
			messages = append(messages, p.subscription(c.now, a))
		}
		if a == carrier {
			granted := p.paths.granted(c.now)
			p.reporter.waited += min(p.viewing.stalled(c.now), c.now-p.reporter.sentAt)
			messages = append(messages, p.reporter.report(c, p.config, wants, granted, plan.Report{
				MaxRung: p.top(), Held: granted.Grant.Rung, BufferMs: int(p.viewing.inHand(c.now).Milliseconds()), Paths: p.paths.describe(c.now),
			}))
		}
		if messages != nil {
			p.work.Sends = append(p.work.Sends, Send{a.Link, messages})
		}
	}
}

// Status is what a phone can tell its fan.
type Status struct {
	Ladder plan.Ladder
	// Plan and Grant are zero while no fresh grant is in hand.
	Plan   plan.ID
	Grant  plan.Grant
	Paths  []plan.Path
	Buffer time.Duration
	// Waiting means that the fan has to wait for capacity.
	Waiting bool
	// Kind is the watched feed's, and 0 until a link has told it.
	Kind media.Kind
	// Ended means that a replay's last part has been handed over, or that the rest has been withdrawn. It is final.
	Ended bool
}

// Status describes the phone.
func (p *Phone) Status(now time.Duration) Status {
	granted, v := p.paths.granted(now), &p.viewing
	return Status{
		Ladder: p.paths.ladder(), Plan: granted.Plan, Grant: granted.Grant, Paths: p.paths.describe(now), Buffer: v.inHand(now),
		Waiting: granted.Grant.Waiting && v.active() && now >= v.due, Kind: v.feed.Kind, Ended: v.ended,
	}
}
