package phone

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The phone keeps one connection to each link that it reaches. It decides when to dial and when to give up, and its
// caller has no timers of its own: it dials and hangs up as the Output says, and reports how far each dial has come.
//
//	idle --Output.Dials--> connecting --Accepted--> handshaking --Welcome--> connected
//
// On the way the caller asks for the Greeting, and puts it in the request that opens the WebSocket.
// Lost, Rejected and Output.Hangups lead from any stage back to idle. After any of them the caller says nothing more
// of that connection.

const (
	// connectWithin limits TCP's handshake. TCP repeats a lost SYN after 1 s and then ever more rarely, so a new dial
	// finds a link that has come back sooner.
	connectWithin = 400 * time.Millisecond
	// blindConnectWithin replaces it with Config.BlindDial. It runs until the Welcome, and ends before TCP's 4 s between two SYNs.
	blindConnectWithin = 4 * time.Second
	// greetWithin limits the time from the dial to the Welcome. It is long, since a link that is slow to do handshakes is
	// only made slower by new ones.
	greetWithin = 8 * time.Second
	// The pause between two dials doubles from firstPause to longestPause.
	firstPause, longestPause = 50 * time.Millisecond, 200 * time.Millisecond
	// rejectedPause follows a connection that the link turned away, which has cost it a handshake.
	rejectedPause = 3 * time.Second
	// A connection that has lasted stableAfter starts the pauses afresh. A Welcome alone does not, or a link that
	// welcomes and then fails would be dialled at the highest rate for ever.
	stableAfter = 3 * time.Second
	// After hangupAfter of silence, hangupOverdue of it down, TCP's own retries have grown too rare to wait for.
	hangupAfter, hangupOverdue = 3 * time.Second, 1100 * time.Millisecond
)

type stage int

const (
	idle        stage = iota
	connecting        // waits for TCP
	handshaking       // waits for TLS and the Welcome
	connected
)

// dialer is the state of one path's connection.
type dialer struct {
	stage     stage
	stageEnds time.Duration // when to dial if idle, and otherwise when to give up; unused once connected
	dialled   time.Duration
	greeted   time.Duration
	pause     time.Duration // the mean of the next one; 0 for firstPause
}

func (d *dialer) connected() bool { return d.stage == connected }

// Accepted says that a link has answered TCP's handshake.
func (p *Phone) Accepted(now time.Duration, link plan.LinkID) {
	if a := p.path(link); a != nil && a.stage == connecting {
		a.stage, a.stageEnds = handshaking, a.dialled+greetWithin
	}
	p.Advance(now)
}

// Greeting returns a new connection's first frame: the ticket, what the fan is watching, and the opening request if a tap
// is waiting for this link. The caller asks as late as it can, so as to catch such a tap.
func (p *Phone) Greeting(now time.Duration, link plan.LinkID) []proto.Message {
	p.now = now
	greeting := []proto.Message{&proto.Hello{Version: proto.Version, Ticket: proto.Shown(p.config.Ticket), Stamp: now}}
	if a := p.path(link); a != nil {
		a.greeted, greeting = now, append(greeting, p.watchFor(a)...)
	}
	return greeting
}

// Lost says that a dial has failed, or that a connection has ended or brought a malformed frame.
func (p *Phone) Lost(now time.Duration, link plan.LinkID) {
	p.now = now
	if a := p.path(link); a != nil && a.stage != idle {
		p.backOff(a)
	}
	p.Advance(now)
}

// Rejected says that a link has closed the connection with the WebSocket status "policy violation", as for a bad ticket.
func (p *Phone) Rejected(now time.Duration, link plan.LinkID) {
	p.now = now
	if a := p.path(link); a != nil && a.stage != idle {
		p.dialAfter(a, rejectedPause)
	}
	p.Advance(now)
}

func (p *Phone) welcomed(a *path, m *proto.Welcome) {
	if a.stage == idle || a.connected() || m.Link != a.Link || len(m.Ladder) == 0 {
		p.hangUp(a)
		return
	}
	a.stage, a.asked, a.claims = connected, never, claims{ladder: m.Ladder, named: p.now}
	a.expected, a.rtt = never, p.now-a.greeted
	if p.config.BlindDial { // the greeting was made before the handshakes of TCP and TLS
		a.rtt /= 3
	}
	a.hear(p.now)
	p.sendWatch(a) // the greeting is as old as the handshake, so its stamp is a poor bound, and a tap may have come since
}

func (a *path) hangupAt() time.Duration {
	return max(a.heard+hangupAfter, a.downAt()+hangupOverdue)
}

// keepConnected dials a link, or gives up on its connection, if it is time.
func (p *Phone) keepConnected(a *path) {
	switch {
	case a.connected() && p.now < a.hangupAt(): // watchPaths sets the wake-up
		return
	case a.connected():
		p.hangUp(a)
	case a.stage != idle && p.now >= a.stageEnds:
		unanswered := a.stage == connecting
		if p.hangUp(a); unanswered {
			a.stageEnds = p.now // waiting for an answer was pause enough
		}
	}
	if a.stage == idle && p.now >= a.stageEnds {
		a.stage, a.dialled, a.stageEnds = connecting, p.now, p.now+connectWithin
		if p.config.BlindDial {
			a.stageEnds = p.now + blindConnectWithin
		}
		p.out.Dials = append(p.out.Dials, a.Link)
	}
	p.wakeAt(a.stageEnds)
}

func (p *Phone) hangUp(a *path) {
	if a.stage != idle {
		p.out.Hangups = append(p.out.Hangups, a.Link)
		p.backOff(a)
	}
}

func (p *Phone) backOff(a *path) {
	if p.now > a.dialled+stableAfter {
		a.pause = 0
	}
	p.dialAfter(a, max(a.pause, firstPause))
}

// dialAfter waits for between a half and one and a half of pause, so that a link's phones do not all return at once.
func (p *Phone) dialAfter(a *path, pause time.Duration) {
	wait := pause/2 + pause*time.Duration(p.random()>>22)/(1<<10)
	a.stage, a.stageEnds, a.pause = idle, p.now+wait, min(2*pause, longestPause)
	if a.opening.request.ID != 0 { // it has gone with the connection
		a.opening = opening{}
	}
}

// random is a counter put through MurmurHash3's finalizer. Unlike math/rand's generators it needs only 32-bit
// arithmetic, so the TypeScript phone draws the same numbers.
func (p *Phone) random() uint32 {
	p.seed += 0x9e3779b9
	x := (p.seed ^ p.seed>>16) * 0x85ebca6b
	x = (x ^ x>>13) * 0xc2b2ae35
	return x ^ x>>16
}
