package phone_test

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/edgetest"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

const (
	ms      = time.Millisecond
	forEver = time.Hour
	// opens is the time at which every hall starts, so that its cameras can have a past.
	opens     = time.Minute
	liveDelay = 2500 * ms
)

// slow adds the remaining cases; no gain was measured. It is off because go test should stay quick. Turn it on after a change to the
// phone (journal/test-time.md).
var slow = flag.Bool("slow", false, "run every case of the longer tests, as make faults does")

var (
	ladder = plan.Ladder{80, 140, 240, 400}
	replay = relaytest.Replay
)

// live is a camera's take. The oldTake was filmed before any other, at whatever time a liar shows it.
func live(take media.Take, from, until time.Duration) *relaytest.Take {
	t := relaytest.Live(take, from, until)
	if take == oldTake {
		t.Order, t.Ago = 1, time.Hour
	}
	return t
}

// hall is one phone and one feed, "main". The links and their relays are the real cores, each with an origin of its own. The
// controller grants what the test says, for as long as reports reach it. A test fails as soon as the phone plays a byte that
// was not filmed, a part out of order or, while no link lies, a rung that was not granted.
type hall struct {
	// Before busyUntil the phone only takes inputs and plays, as viewer.Viewer has it while a path has bytes unread.
	busyUntil time.Duration

	t         *testing.T
	now, wake time.Duration
	phone     *phone.Phone
	links     []*node
	takes     []*relaytest.Take
	// filmed has the takes that the hall began with. Once a link lies, origins attest no others: those are its recordings.
	filmed    []*relaytest.Take
	liveDelay time.Duration

	epoch    plan.Epoch // 0 while there is no controller
	grant    plan.Grant
	senders  plan.Senders // of the links that are shared
	others   plan.Kbps    // of link 0, granted to other fans at the lowest rung
	plans    map[plan.ID]solved
	planAt   time.Duration
	reports  []plan.Report
	reported time.Duration // when the controller last had one

	tapped time.Duration
	cue    phone.Cue    // of the last tap, if that was a seek
	played []phone.Part // since the tap
	lied   bool
	cuts   bool // a replay may leave the rest of a segment, as a camera may
	opened int  // signatures that the phone has checked
	// stopped means that the phone's process does not run, though its sockets fill.
	stopped bool
	// watch, if set, is shown all that the phone does, and overhear all that it is told.
	watch    func(phone.Work)
	overhear func(plan.LinkID, proto.Message)
}

type countingChecker struct {
	relaytest.Checker
	opened *int
}

func (c countingChecker) Open(signed []byte) (*media.Header, error) {
	*c.opened++
	return c.Checker.Open(signed)
}

type solved struct {
	at   time.Duration
	rung plan.Rung
}

// node is one link at one edge, and the phone's path to it.
type node struct {
	id     plan.LinkID
	edge   plan.EdgeID
	core   *edgetest.Link
	shown  string // of the ticket, in the last greeting
	origin *relaytest.Origin
	kbps   plan.Kbps     // that the path carries
	delay  time.Duration // one way
	// handshake is how long TLS and the WebSocket take, once TCP has answered.
	handshake time.Duration
	// synAck is how long TCP takes to answer, which is a part of that.
	synAck time.Duration
	// A dead link refuses connections, and a paused one does nothing at all. An unplanned one is cut off from the controller.
	dead, paused, unplanned, draining bool
	// accepts has the kernel of a paused one still answer TCP's handshake.
	accepts bool
	// No packet passes between the phone and one that is cut.
	cut bool
	// lie, if set, alters each message, and swallows keeps the reports from the controller.
	lie      lie
	swallows bool

	conn    *conn // nil if the phone has none
	reports int   // that it has been sent
}

func (n *node) route() phone.Route { return phone.Route{Link: n.id, Edge: n.edge} }

func (h *hall) at(r phone.Route) *node {
	return h.links[slices.IndexFunc(h.links, func(n *node) bool { return n.route() == r })]
}

type conn struct {
	mute     bool // none of its packets will ever pass
	dialled  time.Duration
	path     *link.Path // nil until the greeting has come
	unsent   []frame    // in the link's socket
	up, down []frame    // on their way to the link, and to the phone
}

type frame struct {
	bytes   []byte
	left    int // to be sent
	arrives time.Duration
}

// newHall connects a phone to so many links, and gives it a grant of rung 2 in equal shares once it reports.
func newHall(t *testing.T, links int, takes ...*relaytest.Take) *hall {
	h := &hall{
		t: t, now: opens, takes: takes, filmed: takes, liveDelay: liveDelay, epoch: 2, grant: plan.Grant{Rung: 2, Base: 2}, plans: map[plan.ID]solved{},
	}
	h.phone = phone.New(phone.Config{Checker: countingChecker{opened: &h.opened}})
	var signals []plan.Kbps
	for id := range plan.LinkID(links) {
		h.links, signals = append(h.links, &node{id: id, edge: plan.EdgeID(id), delay: 8 * ms}), append(signals, 2000-300*plan.Kbps(id))
		h.start(h.links[id], takes...)
		h.grant.Split = append(h.grant.Split, plan.Share{Link: id, Kbps: 240 / plan.Kbps(links)})
	}
	h.move(signals...)
	return h
}

// start gives a link a new life, in which it knows of these takes.
func (h *hall) start(n *node, takes ...*relaytest.Take) {
	h.disconnect(n)
	n.dead, n.origin = false, relaytest.NewOrigin(ladder, takes...)
	n.core = edgetest.New(h.now, link.Config{ID: n.id, Edge: n.edge, Ladder: ladder, Store: n.origin.Relay}, h.settings())
}

func (h *hall) settings() link.Settings {
	return link.Settings{Kbps: 100_000, Shared: h.senders != nil, BookPercent: 98, LiveDelay: h.liveDelay}
}

// move gives the paths these rates, and tells the phone so.
func (h *hall) move(signals ...plan.Kbps) {
	var reach []phone.Reach
	for i, signal := range signals {
		h.links[i].kbps, reach = signal.Payload(), append(reach, phone.Reach{Link: plan.LinkID(i), SignalKbps: signal})
	}
	h.phone.Move(h.now, reach)
	h.work()
}

func (h *hall) tap(name string) {
	h.tapped, h.played, h.cue = h.now, nil, phone.Cue{}
	h.phone.Watch(h.now, name)
	h.work()
}

// work follows every event of the phone's.
func (h *hall) work() {
	var work phone.Work
	if h.now < h.busyUntil {
		work = phone.Work{Parts: h.phone.Play(h.now), Wake: h.now + ms}
	} else {
		work = h.phone.Advance(h.now)
	}
	if h.watch != nil {
		h.watch(work)
	}
	for _, send := range work.Sends {
		if n := h.at(send.Route); n.conn != nil {
			n.conn.up = append(n.conn.up, frame{bytes: encode(send.Messages), arrives: h.now + n.delay})
		}
	}
	for _, part := range work.Parts {
		if err := h.check(part); err != nil {
			h.t.Fatalf("at %v it played part %d of %v %v, after %v", h.now-h.tapped, part.Index, part.Ref, err, h.story())
		}
		h.played = append(h.played, part)
	}
	for _, r := range work.Hangups {
		h.at(r).hangUp()
	}
	for _, r := range work.Dials {
		h.at(r).conn = &conn{dialled: h.now, mute: h.at(r).cut}
	}
	h.wake = work.Wake
}

// check holds a part against promises 2 and 4.
func (h *hall) check(p phone.Part) error {
	var video []byte
	for _, piece := range p.Pieces {
		video = append(video, piece.Video...)
	}
	take := h.take(p.Ref.Take)
	if !bytes.Equal(video, take.Parts(ladder, p.Ref.Seq, p.Rung)[p.Index].Video) {
		return fmt.Errorf("with wrong bytes")
	}
	if g, known := h.plans[p.Plan]; p.Rung > 0 && !h.lied && (!known || g.rung < p.Rung || p.Requested >= g.at+plan.GrantLife) {
		return fmt.Errorf("above its grant: it was asked for at %v, and plan %v is %+v", p.Requested, p.Plan, g)
	}
	var last phone.Part // of the same take
	ends := h.tapped + h.cue.In
	if len(h.played) > 0 {
		ends = h.endOf(h.played[len(h.played)-1])
	}
	if p.Plays != max(h.now, ends) {
		return fmt.Errorf("for %v, and a player would show it at %v", p.Plays, max(h.now, ends))
	}
	next := media.Position(0)
	if len(h.played) == 0 {
		next = media.PositionOf(int(h.cue.At/plan.SegmentTime), 0)
	}
	for _, last = range slices.Backward(h.played) {
		if last.Ref.Take == p.Ref.Take {
			next = last.Position() + 1
			break
		}
	}
	if filled, short := take.Short[next.Seq()]; short && next.Index() == filled {
		next = media.PositionOf(next.Seq()+1, 0)
	}
	follows := p.Position() == next && (p.Index == 0 || p.Ref == h.played[len(h.played)-1].Ref)
	if skips := (take.Length == 0 || h.cuts) && p.Index == 0 && (p.Position() > next || h.cue.Take != 0 && len(h.played) == 0); !follows && !skips {
		return fmt.Errorf("out of order")
	}
	return nil
}

func (h *hall) endOf(p phone.Part) time.Duration {
	return p.Plays + p.PartTime - h.cue.Speed.Stretch(p.Skip)
}

func (h *hall) take(take media.Take) *relaytest.Take {
	return h.takes[slices.IndexFunc(h.takes, func(t *relaytest.Take) bool { return t.Take == take })]
}

func (h *hall) run(span time.Duration) {
	for end := h.now + span; h.now < end; {
		h.now += link.TickEvery
		if h.now >= h.planAt {
			h.plan()
		}
		for _, n := range h.links {
			h.serve(n)
		}
		if h.now >= h.wake && !h.stopped {
			h.work()
		}
	}
}

// runUntil runs until so long after the tap.
func (h *hall) runUntil(sinceTap time.Duration) { h.run(h.tapped + sinceTap - h.now) }

// plan is the controller's work of one slot.
func (h *hall) plan() {
	h.planAt = h.now.Truncate(plan.Slot) + plan.Slot
	reached := slices.DeleteFunc(slices.Clone(h.links), func(n *node) bool { return h.epoch == 0 || n.dead || n.paused || n.unplanned })
	for _, n := range reached {
		if reports := n.core.Batch(h.now).Reports; len(reports) > 0 && !n.swallows {
			h.reports, h.reported = append(h.reports, reports...), h.now
		}
	}
	id, grants := plan.ID{Epoch: h.epoch, Slot: uint64(h.now / plan.Slot)}, []plan.Grant(nil)
	if h.now < h.reported+3*time.Second {
		h.plans[id], grants = solved{h.now, h.grant.Rung}, []plan.Grant{h.grant}
	}
	if h.others > 0 {
		grants = append(grants, plan.Grant{Viewer: 1, Split: []plan.Share{{Kbps: h.others}}}, plan.Grant{Viewer: 2, Waiting: true})
	}
	for _, n := range reached {
		_ = n.core.Control(h.now, &proto.Fence{Epoch: h.epoch})
		orders := &proto.Orders{ID: id, Born: h.now, Senders: slices.Clone(h.senders)}
		if s, shared := h.senders.Of(n.id); !shared || s.Edge == n.edge {
			orders.Tables = []proto.Table{{Link: n.id, Grants: grants, Drain: n.draining}}
		}
		_ = n.core.Control(h.now, orders)
	}
}

// serve is one tick of a link and of its path.
func (h *hall) serve(n *node) {
	switch {
	case n.dead:
		h.disconnect(n)
		return
	case !n.paused:
		h.read(n)
		h.tick(n)
	case n.accepts && n.passes():
		h.phone.Accepted(n.route())
	}
	c := n.conn
	if !n.passes() {
		return
	}
	for left := n.kbps.Bytes(link.TickEvery); len(c.unsent) > 0 && left > 0; {
		f := &c.unsent[0]
		sent := min(left, f.left)
		if left, f.left = left-sent, f.left-sent; f.left == 0 {
			f.arrives = h.now + n.delay
			c.down, c.unsent = append(c.down, *f), c.unsent[1:]
		}
	}
	for ; !h.stopped && n.conn == c && len(c.down) > 0 && c.down[0].arrives <= h.now; c.down = c.down[1:] {
		for _, m := range h.decode(c.down[0].bytes) {
			if h.overhear != nil {
				h.overhear(n.id, m)
			}
			h.phone.Receive(h.now, n.route(), m)
		}
		h.work()
	}
}

// read gives a link what the phone has sent.
func (h *hall) read(n *node) {
	c := n.conn
	if !n.passes() || h.now < c.dialled+n.synAck {
		return
	}
	if c.path == nil {
		if h.phone.Accepted(n.route()); h.now < c.dialled+n.handshake {
			return
		}
		greeting := h.decode(encode(h.phone.Greeting(h.now, n.route())))
		n.shown = greeting[0].(*proto.Hello).Ticket
		c.path = n.core.Open(h.now, 0, greeting[0].(*proto.Hello), c, greeting[1:]...)
	}
	for ; len(c.up) > 0 && c.up[0].arrives <= h.now; c.up = c.up[1:] {
		messages := h.decode(c.up[0].bytes)
		if _, report := messages[len(messages)-1].(*proto.Report); report {
			n.reports++
		}
		if err := n.core.Receive(h.now, c.path, messages...); err != nil && !h.lied {
			h.t.Fatalf("link %d: %v", n.id, err)
		}
	}
}

func (h *hall) tick(n *node) {
	if h.lied {
		n.origin.Attests = h.filmed
	}
	for _, ref := range n.origin.Supply(h.now) {
		n.core.Grown(h.now, ref)
	}
	for _, p := range n.core.Polls(h.now) {
		reading := pathrate.Reading{RTT: 2*n.delay + ms, LeastRTT: 2*n.delay + ms}
		for _, f := range p.Conn.(*conn).unsent {
			reading.Unsent += f.left
		}
		n.core.Polled(h.now, p, reading)
	}
	work := n.core.Advance(h.now)
	for _, send := range work.Sends {
		messages := send.Messages
		if n.lie != nil {
			messages = n.lie.tell(h, messages)
		}
		c := send.Path.Conn.(*conn)
		c.unsent = append(c.unsent, frame{bytes: encode(messages), left: send.Bytes})
	}
	for _, p := range work.Closes {
		if p.Conn == n.conn {
			h.disconnect(n)
		}
	}
}

func (n *node) passes() bool { return n.conn != nil && !n.cut && !n.conn.mute }

func (n *node) hangUp() {
	if n.conn != nil && n.conn.path != nil {
		n.core.Closed(n.conn.path)
	}
	n.conn = nil
}

// disconnect ends the phone's connection or dial, if it has one.
func (h *hall) disconnect(n *node) {
	if n.conn != nil {
		n.hangUp()
		h.phone.Lost(h.now, n.route(), false)
		h.work()
	}
}

func encode(messages []proto.Message) (frame []byte) {
	for _, m := range messages {
		frame = proto.Append(frame, m)
	}
	return frame
}

func (h *hall) decode(frame []byte) (messages []proto.Message) {
	err := proto.Each(frame, func(m proto.Message) error {
		messages = append(messages, m)
		return nil
	})
	if err != nil {
		h.t.Fatal(err)
	}
	return messages
}

func (h *hall) status() phone.Status { return h.phone.Status(h.now) }

// segments is the first part of each that has been played.
func (h *hall) segments() []phone.Part {
	return slices.DeleteFunc(slices.Clone(h.played), func(p phone.Part) bool { return p.Index > 0 })
}

// last is the newest part that has been played.
func (h *hall) last() phone.Part {
	if len(h.played) == 0 {
		h.t.Helper()
		h.t.Fatal("it has played nothing")
	}
	return h.played[len(h.played)-1]
}

// startedIn is the time from the tap to the first part.
func (h *hall) startedIn() time.Duration {
	if len(h.played) == 0 {
		return forEver
	}
	return h.played[0].Plays - h.tapped
}

// stalls is the time with nothing to play, from the first part until now or the end of the replay.
func (h *hall) stalls() (longest, total time.Duration) {
	dry := forEver
	stall := func(until time.Duration) { longest, total = max(longest, until-dry), total+max(0, until-dry) }
	for _, p := range h.played {
		stall(p.Plays)
		dry = h.endOf(p)
	}
	if !h.status().Ended {
		stall(h.now)
	}
	return longest, total
}

func (h *hall) longestStall() time.Duration {
	longest, _ := h.stalls()
	return longest
}

// behind is how long after its filming a live part plays.
func (h *hall) behind(p phone.Part) time.Duration {
	return p.Plays - h.take(p.Ref.Take).FilmedAt(p.Position())
}

func (h *hall) takesPlayed() (takes []media.Take) {
	for _, p := range h.played {
		takes = append(takes, p.Ref.Take)
	}
	return slices.Compact(takes)
}

// bytesBy is how much of some parts each link brought.
func bytesBy(parts []phone.Part) (bytes [plan.MaxPaths]int) {
	for _, p := range parts {
		for _, piece := range p.Pieces {
			bytes[piece.Link] += len(piece.Video)
		}
	}
	return bytes
}

// story tells of the waits, and lists the segments that were played as take/seq/rung.
func (h *hall) story() string {
	var segments []string
	for _, p := range h.segments() {
		segments = append(segments, fmt.Sprintf("%d/%d/%d", uint64(p.Ref.Take), p.Ref.Seq, p.Rung))
	}
	longest, total := h.stalls()
	return fmt.Sprintf("a start in %v, stalls of %v (the longest %v), and %s", h.startedIn(), total, longest, strings.Join(segments, " "))
}
