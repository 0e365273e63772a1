package sim

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// backhaulKbps is the rate of one connection that carries parts to a link.
const backhaulKbps plan.Kbps = 2_000_000

// backhaul is a node's connections for sending parts to links. Each is ordered, and what is sent during a cut is lost.
type backhaul struct {
	process *process
	source  relay.Source
	freeAt  map[*edgeNode]time.Duration
}

// together tells whether packets pass between a source and a link.
func together(source, link *process) bool {
	return !source.cut(scenario.FromLinks) && link.cutFrom != scenario.FromAll
}

// reply sends a link a part, or with nil a refusal.
func (b *backhaul) reply(to *edgeNode, ref media.Ref, part *media.Part) {
	w := b.process.world
	if !together(b.process, &to.process) {
		return
	}
	if b.freeAt == nil {
		b.freeAt = map[*edgeNode]time.Duration{}
	}
	b.freeAt[to] = max(b.freeAt[to], w.Now)
	if part != nil {
		b.freeAt[to] += backhaulKbps.Time(part.Bytes)
	}
	to.later(b.freeAt[to]-w.Now+backhaulTime, func() {
		if part == nil {
			to.relay.Refused(to.clock(), b.source, ref)
		} else {
			to.relay.Receive(to.clock(), b.source, part.Signed, part.Video)
		}
		to.fetch()
	})
}

// hangUp has the links find that the node's process has ended.
func (b *backhaul) hangUp() {
	for _, l := range b.process.edges {
		if together(b.process, &l.process) && (b.source.Origin || b.isRelayOf(l)) {
			l.later(backhaulTime, func() {
				l.relay.Lost(l.clock(), b.source)
				l.fetch()
			})
		}
	}
}

func (b *backhaul) isRelayOf(l *edgeNode) bool {
	return b.source.Place < len(l.tree) && &l.edges[l.tree[b.source.Place]].backhaul == b
}

// fetch carries out the relay's work.
func (l *edgeNode) fetch() {
	work := l.relay.Work()
	for _, r := range work.Cancels {
		l.cancel(r)
	}
	for _, r := range work.Requests {
		l.request(r)
	}
	for _, parent := range work.Probes {
		l.probe(parent)
	}
	for _, m := range work.Challenges {
		for _, o := range l.origins {
			if together(&o.process, &l.process) {
				o.later(backhaulTime, func() { o.attest(l, &m.Challenge) })
			}
		}
	}
	for _, r := range work.Replies {
		if r.Part != nil && l.corrupt {
			r.Part = &media.Part{Header: r.Part.Header, Signed: r.Part.Signed, Video: l.contents.altered(r.Part.Video, l.random)}
		}
		l.reply(l.edges[l.tree[r.To]], r.Ref, r.Part)
	}
	for _, ref := range work.Grown {
		l.worker.Grown(l.clock(), ref)
	}
}

func (l *edgeNode) request(r relay.Request) {
	if r.To.Origin {
		if o := l.origins[r.To.Place]; together(&o.process, &l.process) {
			o.later(backhaulTime, func() { o.serve(l, r) })
		}
	} else if parent := l.edges[l.tree[r.To.Place]]; together(&parent.process, &l.process) {
		parent.later(backhaulTime, func() {
			parent.relay.Serve(parent.clock(), l.source.Place, r.Ref, r.From)
			parent.fetch()
		})
	}
}

func (l *edgeNode) cancel(r relay.Request) {
	if r.To.Origin {
		if o := l.origins[r.To.Place]; together(&o.process, &l.process) {
			o.later(backhaulTime, func() {
				o.subscribed = slices.DeleteFunc(o.subscribed, func(s subscriber) bool { return s.edge == l && s.ref == r.Ref })
			})
		}
	} else if parent := l.edges[l.tree[r.To.Place]]; together(&parent.process, &l.process) {
		parent.later(backhaulTime, func() { parent.relay.Cancelled(l.source.Place, r.Ref) })
	}
}

func (l *edgeNode) probe(source relay.Source) {
	parent := l.edges[l.tree[source.Place]]
	if !together(&parent.process, &l.process) {
		return
	}
	parent.later(backhaulTime, func() {
		if parent.relay.Working(parent.clock()) && together(&parent.process, &l.process) {
			l.later(backhaulTime, func() { l.relay.Answered(source) })
		}
	})
}

// hear takes in an origin's news.
func (l *edgeNode) hear(o *origin) {
	for ; l.heard < o.published; l.heard++ {
		f := &l.films[l.heard]
		if !l.relay.Knows(f.ID()) {
			l.relay.Describe(l.clock(), o.name, f.Description)
		}
		l.relay.Hear(l.clock(), l.news(f))
	}
	l.relay.CaughtUp()
}

// claim tells the other edges what this one keeps of each link.
func (l *edgeNode) claim(planned bool) {
	l.claims.set(l.clock() + loan.Wait(planned))
	claims := loan.Claims{}
	l.worker.Claim(l.clock(), claims)
	for _, to := range l.edges {
		if to != l && !l.alone && !to.alone && together(&l.process, &to.process) {
			to.later(backhaulTime, func() { to.worker.Hear(to.clock(), l.id, loan.Listed, claims) })
		}
	}
}
