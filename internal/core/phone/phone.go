// Package phone is a viewer's logic, with no I/O: taps, messages and the time go in; messages and whole segments come out.
//
// A phone keeps a connection to each link that it reaches (dial.go), and judges which of these paths are alive
// (path.go). It fetches one segment at a time. It learns from the links which segments exist (listing.go) and what it is
// granted (grant.go), picks the next segment (next.go) and its rung (rung.go), and deals the pieces out to its paths
// (fetch.go). From then on it keeps one estimate of when each path will be done (forecast.go), and what it does about a
// slow or dead link follows from that (rescue.go). What it believes when links differ is in trust.go,
// and what it does when a live feed leaves it too little time in lead.go. A viewing's first segment is asked for with the
// tap, before the phone knows which it is (opening.go).
//
// The files in testdata show a tap, a rescue and a redial, message by message.
//
// Times are readings of one monotonic clock. After each input, the caller takes the Output and calls Advance no
// later than Output.Wake.
package phone

import (
	"crypto/ed25519"
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const never = time.Duration(math.MaxInt64 / 4)

// Config is what a phone needs to know besides its paths.
type Config struct {
	Ticket       string
	ManifestKeys []ed25519.PublicKey
	// ZeroMs is the Unix time at which the phone's clock read zero. It dates sealed reports.
	ZeroMs int64
	// Rungs is how many of the lowest rungs the screen wants. Zero means all.
	Rungs int
	// Seed decides the random part of the pauses between dials. Phones need different ones, or they redial in step.
	Seed uint32
	// BlindDial means that the caller cannot see TCP's handshake, as in a browser, and so never calls Accepted.
	BlindDial bool
	// Alloc and Open do the work on bytes and signatures, which is no decision. They default to media.NewBuffer and media.Open.
	Alloc func(bytes int) media.Room
	Open  func(signed []byte, keys []ed25519.PublicKey) (media.Manifest, error)
}

// Send is a message for one link.
type Send struct {
	Link    plan.LinkID
	Message proto.Message
}

// Segment is a whole, checked segment.
type Segment struct {
	Viewing int
	Ref     media.Ref
	Bytes   []byte
	Digest  media.Digest
	// Plays is the latest of Done, the end of the viewing's previous segment, and the end of a pause (lead.go).
	Requested, Done, Plays time.Duration
	// Plan and GrantedRung are of the grant held at Requested, and zero if there was none.
	Plan        plan.ID
	GrantedRung plan.Rung
	Links       map[plan.LinkID]int // the bytes kept from each link
	Wasted      int                 // bytes dropped since the last Segment, but for those that a tap made useless
}

// Output is the work that a phone hands its caller, to be done in the order of the fields.
type Output struct {
	Sends    []Send
	Segments []Segment
	// Hangups are the links whose connection or dial is to be ended, and Dials those to connect to. See dial.go.
	Hangups, Dials []plan.LinkID
	Wake           time.Duration
}

// Phone is one viewer. It is not safe for concurrent use.
type Phone struct {
	config Config
	paths  []*path
	now    time.Duration
	out    Output
	seed   uint32 // the state of random

	granted proto.Granted // the one that it goes by, fresh or not
	viewing viewing
	fetch   *fetch // nil between segments
	lastID  int    // of requests
	wasted  int
	reporter
	rungHistory
}

// New returns a phone with no paths, which is not watching.
func New(config Config) *Phone {
	if config.Alloc == nil {
		config.Alloc = media.NewBuffer
	}
	if config.Open == nil {
		config.Open = media.Open
	}
	return &Phone{config: config, seed: config.Seed, out: Output{Wake: never}}
}

// Take returns the work that has come up since the last call. Its slices are valid until the next input.
func (p *Phone) Take() Output {
	out := p.out
	p.out = Output{Sends: out.Sends[:0], Segments: out.Segments[:0], Hangups: out.Hangups[:0], Dials: out.Dials[:0], Wake: out.Wake}
	return out
}

// Receive takes in one message from a link. It only notes what the message says: call Advance after each frame.
func (p *Phone) Receive(now time.Duration, link plan.LinkID, message proto.Message) {
	p.now = now
	from := p.path(link)
	if from == nil {
		return
	}
	if m, ok := message.(*proto.Welcome); ok {
		p.welcomed(from, m)
	}
	if !from.connected() {
		return
	}
	if m, ok := message.(*proto.Tick); ok {
		if from.tick = *m; m.Omitted {
			from.omitted = now
		}
	}
	from.hear(now)
	switch m := message.(type) {
	case *proto.Granted:
		from.takeGrant(now, m)
	case *proto.Listed:
		if m.Viewing == p.viewing.number && p.viewing.fits(m.Listing) {
			from.list(now, m.Listing)
		}
	case *proto.Picked:
		p.picked(from, m)
	case *proto.Queued:
		p.queued(from, m)
	case *proto.Manifest:
		p.takeManifest(from, m)
	case *proto.Chunk:
		p.takeChunk(from, m)
	case *proto.Refused:
		p.refused(from, m)
	}
}

// Advance does whatever is due.
func (p *Phone) Advance(now time.Duration) {
	p.now = now
	p.allowForOversleep(now - p.out.Wake)
	p.out.Wake = never
	p.finish()
	p.handOver()
	p.watchPaths()
	p.noteWithdrawal()
	p.weighGrants()
	p.noteRungHistory()
	if p.fetch != nil {
		p.review()
	}
	if p.fetch == nil {
		p.begin()
	}
	if p.fetch != nil {
		p.rescue()
	}
	if p.fetch != nil {
		p.ask()
	}
	p.report()
}

func (p *Phone) wakeAt(t time.Duration) { p.out.Wake = min(p.out.Wake, t) }

// reached tells whether it is time t yet. If not, the phone wakes then.
func (p *Phone) reached(t time.Duration) bool {
	if p.now < t {
		p.wakeAt(t)
	}
	return p.now >= t
}

func (p *Phone) send(to *path, m proto.Message) {
	if to.connected() {
		p.out.Sends = append(p.out.Sends, Send{to.Link, m})
	}
}

// ladder is the longest that a connected link has told of, and nil if there is none.
func (p *Phone) ladder() (longest plan.Ladder) {
	for _, a := range p.paths {
		if a.connected() && len(a.ladder) > len(longest) {
			longest = a.ladder
		}
	}
	return longest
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
	// Kind is the watched feed's, and 0 until a segment has been handed over.
	Kind media.Kind
	// Ended means that the last segment of a replay has been handed over, or that the rest has been withdrawn. It is final.
	Ended bool
}

// Status describes the phone as of its last input.
func (p *Phone) Status() Status {
	id, grant := p.grant()
	return Status{
		Ladder: p.ladder(), Plan: id, Grant: grant, Paths: p.describePaths(), Buffer: p.buffer(),
		Waiting: grant.Waiting && p.buffer() == 0 && p.viewing.name != "", Kind: p.viewing.kind(), Ended: p.viewing.ended,
	}
}
