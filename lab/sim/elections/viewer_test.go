package elections

import (
	"crypto/ed25519"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// replay is one feed that outlasts a run.
type replay struct {
	key     ed25519.PublicKey
	listing media.Listing
	// bytes and signed are by seq, then by rung.
	bytes, signed [][][]byte
}

var origin = sync.OnceValue(func() *replay {
	key, noise := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), rand.NewChaCha8([32]byte{})
	r := &replay{key: key.Public().(ed25519.PublicKey), listing: media.Listing{Feed: "goal", Kind: media.Replay, Length: 20}}
	for seq := range r.listing.Length {
		entry := media.Entry{Seq: seq}
		r.bytes, r.signed = append(r.bytes, nil), append(r.signed, nil)
		for rung, kbps := range ladder {
			content := make([]byte, kbps.Bytes(plan.SegmentTime)+100*(seq%3))
			_, _ = noise.Read(content)
			manifest := media.Describe(media.Ref{Feed: r.listing.Feed, Seq: seq, Rung: plan.Rung(rung)}, content)
			r.bytes[seq], r.signed[seq] = append(r.bytes[seq], content), append(r.signed[seq], manifest.Sign(key))
			entry.Sizes = append(entry.Sizes, len(content))
		}
		r.listing.Entries = append(r.listing.Entries, entry)
	}
	return r
})

// viewer is a real phone on two of the links.
type viewer struct {
	process
	id    plan.ViewerID
	phone *phone.Phone
	paths [3]*path      // by link
	wake  time.Duration // the earliest that is scheduled, on its own clock
}

// path is one connection. It may lose, repeat and reorder messages, which TCP would not, and then soon breaks.
type path struct {
	viewer               *viewer
	link                 *link
	viewerLife, linkLife int
	closed, doomed       bool

	// These are the link's.
	offset  time.Duration
	viewing int
}

func (v *viewer) start() {
	v.phone, v.wake = phone.New(phone.Config{Seed: uint32(v.id), ManifestKeys: []ed25519.PublicKey{origin().key}}), runEnds
	var reach []phone.Reach
	for step := range 2 {
		l := v.links[(int(v.id)+step)%len(v.links)]
		reach = append(reach, phone.Reach{Link: l.id, SignalKbps: 1000})
		if old := v.paths[l.id]; old != nil {
			old.closed = true
		}
	}
	v.phone.Move(v.clock(), reach)
	v.flush()
	v.tap()
	v.every(plan.Slot, func() {
		if v.mishap(0.03) {
			v.tap()
		}
	})
}

func (v *viewer) tap() {
	v.phone.Watch(v.clock(), origin().listing.Feed)
	v.flush()
}

func (v *viewer) dial(l *link) {
	p := &path{viewer: v, link: l, viewerLife: v.life, linkLife: l.life}
	v.paths[l.id] = p
	v.later(0, func() {
		if !p.closed {
			v.phone.Opened(v.clock(), l.id)
			v.flush()
		}
	})
}

func (v *viewer) flush() {
	out := v.phone.Take()
	for _, s := range out.Sends {
		v.paths[s.Link].up(s.Message)
	}
	for _, s := range out.Segments {
		v.judge.played(v, s)
	}
	for _, link := range out.Hangups {
		v.paths[link].closed = true
	}
	for _, link := range out.Dials {
		v.dial(v.links[link])
	}
	if wake := out.Wake; wake < v.wake {
		v.wake = wake
		v.later(v.trueTime(wake)-v.now+ms, func() {
			if v.wake == wake {
				v.wake = runEnds
				v.phone.Advance(v.clock())
				v.flush()
			}
		})
	}
}

func (p *path) up(m proto.Message) {
	p.carry(&p.link.process, p.linkLife, func() { p.link.receive(p, m) })
}

func (p *path) down(m proto.Message) {
	v := p.viewer
	frame := proto.Append(nil, m) // the phone may keep and change what it is given
	p.carry(&v.process, p.viewerLife, func() {
		_ = proto.Each(frame, func(m proto.Message) error {
			v.phone.Receive(v.clock(), p.link.id, m)
			return nil
		})
		v.phone.Advance(v.clock())
		v.flush()
	})
}

func (p *path) carry(to *process, life int, arrive func()) {
	delays, calm := to.transit()
	if !calm {
		p.breakAfter(to.between(0, 3*time.Second))
	}
	for _, d := range delays {
		to.inLife(life, d, func() {
			if !p.closed {
				arrive()
			}
		})
	}
	if !p.link.running() || p.link.life != p.linkLife {
		p.breakAfter(10 * ms)
	}
}

func (p *path) breakAfter(d time.Duration) {
	if p.doomed && d > 0 {
		return
	}
	p.doomed = true
	v := p.viewer
	v.inLife(p.viewerLife, d, func() {
		if !p.closed {
			p.closed = true
			v.phone.Lost(v.clock(), p.link.id)
			v.flush()
		}
	})
}
