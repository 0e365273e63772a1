// Package viewer is Kestrel's client: one fan's phone.
//
// A Viewer keeps a connection to each link that it reaches, and reports every slot. It subscribes to a share of each
// segment's parts at each of those links, as its grant says. It checks every part against the origin's signature, and
// hands them over in the order that they play.
//
//	v, err := viewer.Open(viewer.Config{Ticket: ticket, ManifestKeys: keys, Paths: paths, OnPart: play})
//	...
//	v.Watch("main")
package viewer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The fabric's vocabulary.
type (
	// LinkID names a link, as in the venue file.
	LinkID = plan.LinkID
	// EdgeID names an edge, as in the venue file.
	EdgeID = plan.EdgeID
	// Kbps is a rate in kbit/s.
	Kbps = plan.Kbps
	// Rung is an index into the ladder of bitrates. Rung 0 is the lowest.
	Rung = plan.Rung
	// PlanID names a plan by its epoch and slot.
	PlanID = plan.ID
	// Take tells apart the contents that have gone by one feed's name.
	Take = media.Take
	// Cue is a point in a take, and how to play from there.
	Cue = phone.Cue
	// Dates says when each picture of a take was filmed.
	Dates = media.Dates
	// Speed is how fast a viewing plays.
	Speed = plan.Speed
)

// The speeds.
const (
	FullSpeed    = plan.FullSpeed
	HalfSpeed    = plan.HalfSpeed
	QuarterSpeed = plan.QuarterSpeed
)

// Path is the way to one link.
type Path struct {
	// Link is that of Address, which is shown a ticket that is good there alone. With no Address it may be left out.
	Link LinkID
	// Address is the link's own, as host:port or as the URL that /v1/venue gives. If it is empty, the link is reached at Config.Edges.
	// It may also be any one edge's, and the viewer then finds the others.
	Address string
	// SignalKbps is the rate that the radio's signal allows. Zero means that it cannot be read.
	SignalKbps Kbps
	// LocalAddress and Interface, if set, bind the path to one of the phone's radios.
	LocalAddress netip.Addr
	Interface    string
}

// Edge is a server that sends on the links which have no address of their own.
type Edge struct {
	ID      EdgeID // the address is shown a ticket that is good at this edge alone
	Address string // host:port, or the URL that /v1/venue gives
}

// Config is what Open needs.
type Config struct {
	Ticket string
	// TLS says which links to trust. Nil means the system's roots.
	TLS *tls.Config
	// ManifestKeys are the origins' public keys.
	ManifestKeys []ed25519.PublicKey
	// Rungs is how many of the lowest rungs the screen wants. Zero means all.
	Rungs int
	Paths []Path
	Edges []Edge
	// DialContext, if set, makes the connections in place of Path.DialContext, as in an http.Transport: for an app that
	// keeps its sockets out of a VPN, say, or goes through a proxy. A *net.TCPConn costs the least. Anything else should
	// have a NetConn method, as tls.Conn has, that leads to one. Or it may answer for itself, with the methods
	// Offer([]byte) (int, error), which writes what there is room for without waiting, and Unread() bool.
	// PathOf(ctx) tells which path the connection is for.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// OnPart gets each part when it is whole and checked, in order. The Part and its bytes are good only during the call,
	// which must not block, or call the Viewer.
	OnPart func(*Part)
}

// Viewer is one phone. Its methods are safe for concurrent use.
type Viewer struct {
	config Config
	// sessions lets a path that changes edge resume what another has begun there, which spares both ends the certificate and its signatures.
	sessions tls.ClientSessionCache

	mu    sync.Mutex // guards everything below, and the connections' sockets for writing
	clock clock
	phone *phone.Phone
	paths []Path // as they were given
	edges []Edge
	// others has further addresses that the venue has signed for an edge.
	others map[EdgeID][]string
	// leadsToEdge has the paths' addresses at which the venue has been asked for.
	leadsToEdge map[string]bool
	routes      []*route
	timer       *time.Timer
	timerAt     time.Duration // 0 while the timer is not set
	wake        time.Duration // when the phone next has something due
	taps        int
	paused      *Cue // from a Pause until the next tap
	closed      bool
	lent        loans
	frame       []byte // scratch
	part        Part   // scratch
}

// Open starts a viewer. It connects in the background, and goes on trying for as long as it is open.
func Open(config Config) (*Viewer, error) {
	switch {
	case config.Ticket == "":
		return nil, errors.New("viewer: no Ticket")
	case len(config.ManifestKeys) == 0:
		return nil, errors.New("viewer: no ManifestKeys")
	case config.OnPart == nil:
		return nil, errors.New("viewer: no OnPart")
	}
	for _, key := range config.ManifestKeys {
		if len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("viewer: a manifest key has %d bytes, not %d", len(key), ed25519.PublicKeySize)
		}
	}
	var edges []EdgeID
	for _, e := range config.Edges {
		if slices.Contains(edges, e.ID) || e.Address == "" {
			return nil, fmt.Errorf("viewer: edge %d is listed twice, or has no Address", e.ID)
		}
		edges = append(edges, e.ID)
	}
	clock := newClock()
	v := &Viewer{
		config: config, sessions: tls.NewLRUClientSessionCache(0), clock: clock, edges: slices.Clone(config.Edges), leadsToEdge: map[string]bool{},
		others: map[EdgeID][]string{},
		phone: phone.New(phone.Config{
			Ticket: config.Ticket, Checker: checker{config.ManifestKeys}, Rungs: config.Rungs, Seed: rand.Uint32(), ZeroMs: clock.zero.UnixMilli(),
			Entropy: cryptorand.Text(), Edges: edges,
		}),
	}
	v.timer = time.AfterFunc(time.Hour, func() {
		growStack()
		v.do(func(time.Duration) { v.timerAt = 0 })
	})
	countViewers(1)
	v.Move(config.Paths)
	return v, nil
}

// growStack makes room for the phone's calls while a new goroutine's stack is empty. To grow it by steps, from deep within them, cost a third
// as much as they do.
//
//go:noinline
func growStack() {
	var room [10 << 10]byte
	runtime.KeepAlive(&room)
}

// Watch ends the last viewing and starts one of feed, by its short or full name, at once. It
// returns the number that its parts will carry.
func (v *Viewer) Watch(feed string) (viewing int) { return v.Seek(feed, Cue{Live: true}) }

// Seek is Watch from a point of the feed, and at a speed. A point that has left the origins' window gives the oldest that has
// not. One that is past the end of a replay ends the viewing.
func (v *Viewer) Seek(feed string, cue Cue) (viewing int) { return v.tap(feed, cue, nil) }

// Share makes the viewer one of so many angles of a view, four at most. Each is a Viewer with the same ticket, and takes an equal part of its one
// grant. Exactly one must lead, and watch for as long as any does. Status.Angles says how many there is room for.
func (v *Viewer) Share(angles int, leads bool) {
	v.do(func(time.Duration) { v.phone.Share(angles, leads) })
}

func (v *Viewer) tap(feed string, cue Cue, paused *Cue) (viewing int) {
	v.do(func(now time.Duration) {
		v.phone.Seek(now, feed, cue)
		v.taps, v.paused, v.lent, v.wake = v.taps+1, paused, nil, math.MaxInt64 // a tap is never put off
		viewing = v.taps
	})
	return viewing
}

// Showing is the cue that goes on from what is now on the screen. To scrub, step or change speed, alter it and Seek to it.
func (v *Viewer) Showing() Cue {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.paused != nil {
		return *v.paused
	}
	return v.phone.Showing(v.clock.now())
}

// Pause stops watching, which gives the fan's share back, and returns the cue to go on from.
func (v *Viewer) Pause() Cue {
	cue := v.Showing()
	cue.Live = false
	v.tap("", Cue{Live: true}, &cue)
	return cue
}

// Across moves a cue to the same instant of another angle. The dates and the take are as a link's /v1/feeds lists them. If either
// feed is undated there, the cue starts where a tap would.
func Across(cue Cue, from, to Dates, take Take) Cue {
	filmed := from.FilmedAt(cue.At)
	at := to.MediaTime(filmed)
	if cue.Take == 0 || filmed == 0 || to.FilmedAt(at) == 0 {
		return Cue{Speed: cue.Speed, Live: true}
	}
	cue.Take, cue.At, cue.In = take, at, 0
	return cue
}

// Leave stops watching, and keeps the connections.
func (v *Viewer) Leave() { v.Watch("") }

// Move replaces the paths, as when the fan walks. It takes one for each link. It begins with the first four, and adds others if those are weak.
func (v *Viewer) Move(paths []Path) {
	v.do(func(now time.Duration) {
		v.paths = slices.Clone(paths)
		v.move(now)
	})
}

func (v *Viewer) move(now time.Duration) {
	var routes []*route
	var reach, kept []phone.Reach
	for _, p := range v.resolve() {
		reach = append(reach, phone.Reach{Link: p.Link, SignalKbps: p.SignalKbps, Shared: p.Address == "" && len(v.edges) > 0})
		p.SignalKbps = 0
		r := v.route(p.Link)
		if r == nil || (r.Address == "") == (p.Address == "") {
			kept = append(kept, reach[len(reach)-1])
		}
		if r == nil {
			r = &route{conns: map[EdgeID]*conn{}, unanswered: map[EdgeID]int{}, senderAt: now}
		} else if r.Path != p { // the link has another address
			for _, c := range r.conns {
				v.phone.Lost(now, c.name, false)
			}
			r.close()
			r.err = nil
		}
		r.Path, routes = p, append(routes, r)
	}
	for _, r := range v.routes {
		if !slices.Contains(routes, r) {
			r.close()
		}
	}
	if v.routes = routes; len(kept) < len(reach) { // a path that has come to be shared, or ceased to be, begins afresh
		v.phone.Move(now, kept)
	}
	v.phone.Move(now, reach)
}

// Status is what a viewer can tell its fan.
type Status struct {
	phone.Status
	// Connected counts the paths that answer.
	Connected int
	// Err is why a path last failed, such as a refused ticket, while no path answers.
	Err error
	// Refused says that Err is a link's refusal of the ticket, as after it was revoked.
	Refused bool
}

// Status describes the viewer now.
func (v *Viewer) Status() (s Status) {
	v.do(func(now time.Duration) {
		s.Status = v.phone.Status(now)
		for _, p := range s.Paths {
			if p.State == plan.Up {
				s.Connected++
			}
		}
		if s.Connected == 0 {
			s.Refused, s.Err = v.failure()
		}
	})
	return s
}

// failure says why no path answers. An edge also refuses a network that is on no link, and the proof for a link that it was taken for.
func (v *Viewer) failure() (refused bool, err error) {
	for _, r := range v.routes {
		_, knowsAddress := v.leadsToEdge[r.Address]
		switch {
		case !isRefusal(r.err):
			err = cmp.Or(r.err, err)
		case errors.As(r.err, new(unplacedError)):
			err = cmp.Or(err, r.err)
		case r.Address == "" || knowsAddress:
			return true, r.err
		}
	}
	return false, err
}

// Close leaves, and closes the connections. OnPart is not called after it returns.
func (v *Viewer) Close() {
	v.Leave()
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.closed {
		countViewers(-1)
	}
	v.closed = true
	v.timer.Stop()
	for _, r := range v.routes {
		r.close()
	}
}

func (v *Viewer) route(link LinkID) *route {
	for _, r := range v.routes {
		if r.Link == link {
			return r
		}
	}
	return nil
}

// do gives the phone one input, and lets it act.
func (v *Viewer) do(input func(now time.Duration)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.closed {
		return
	}
	input(v.clock.now())
	now := v.clock.now() // a grant may have expired meanwhile
	// Only playing falls due while a path has bytes waiting. A phone that is short of processor time would otherwise take its
	// links for late, ask others for the same bytes, and fall further behind. The path's reader will call again, so the timer need not hurry.
	next := now + catchUpEvery/2
	if now < v.wake || !slices.ContainsFunc(v.routes, func(r *route) bool { return r.behind(now) }) {
		v.carryOut(v.phone.Advance(now))
		next = v.wake
	} else {
		for _, part := range v.phone.Play(now) {
			v.handOver(part)
		}
	}
	if v.timerAt == 0 || next != v.timerAt { // to put a timer off costs far less than to wake for nothing
		v.timerAt = max(1, next)
		v.timer.Reset(next - now)
	}
}

func (v *Viewer) carryOut(work phone.Work) {
	for _, send := range work.Sends {
		if r := v.route(send.Link); r != nil && r.conns[send.Edge] != nil {
			v.frame = r.conns[send.Edge].send(send.Messages, v.frame[:0])
		}
	}
	for _, part := range work.Parts {
		v.handOver(part)
	}
	for _, name := range work.Hangups {
		if r := v.route(name.Link); r != nil {
			r.hangUp(name.Edge, errHungUp)
		}
	}
	for _, name := range work.Dials {
		if r := v.route(name.Link); r != nil {
			v.dial(r, name)
		}
	}
	v.wake = work.Wake
}
