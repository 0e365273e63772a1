package elections

import (
	"bytes"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// link is a real ledger with a model of the rest. It sends as fast as its budget lets it, so the budget is often spent.
type link struct {
	process
	id plan.LinkID
	linkMemory
}

type linkMemory struct {
	ledger   *ledger.Ledger
	newest   plan.ID       // as the uplink keeps it
	planned  time.Duration // when the last part arrived
	paths    []*path
	reports  []plan.Report
	requests []*request
}

type request struct {
	proto.Request
	path *path
}

func (l *link) start() {
	l.linkMemory = linkMemory{ledger: ledger.New(l.id, l.clock(), 100)}
	l.judge.linkStarted(l)
	l.every(plan.Slot, l.batch)
	l.every(100*ms, l.pump)
}

func (l *link) batch() {
	l.turn()
	now, life := l.clock(), l.life
	if l.mishap(0.1) || !l.stormy() && l.ledger.Declared() != 100 {
		l.declare()
	}
	accepted, _ := l.ledger.Accepted()
	b := &proto.Batch{
		Clock: now, Epoch: l.newest.Epoch, Slot: l.newest.Slot, Starved: now-l.planned > plan.Slot*3/2, Reports: l.reports,
		Status: plan.Status{Link: l.id, BookableKbps: l.ledger.Declared() * 9 / 10, Accepted: accepted},
	}
	l.reports = nil
	var connected []plan.ViewerID
	for _, p := range l.paths {
		if !p.closed {
			connected = append(connected, p.viewer.id)
		}
	}
	for _, c := range l.controllers {
		l.send(&c.process, c.life, func() { c.take(l, life, b, connected) })
	}
	l.paths = slices.DeleteFunc(l.paths, func(p *path) bool { return p.closed })
	for _, p := range l.paths {
		l.news(p)
	}
}

func (l *link) declare() {
	kbps := plan.Kbps(100)
	if l.stormy() {
		kbps = plan.Kbps(40 + l.random.IntN(100))
	}
	l.ledger.Declare(l.clock(), kbps)
	l.judge.declared(l, kbps)
}

func (l *link) turn() { l.ledger.Turn(l.clock()) }

// fence and offer leave every check to the ledger.
func (l *link) fence(epoch plan.Epoch) {
	if l.newest.Epoch == 0 {
		l.newest.Epoch = epoch
	}
	l.ledger.Fence(epoch)
}

func (l *link) offer(part *proto.Part) {
	l.turn()
	if l.newest.Epoch > 0 && l.newest.Before(part.ID) { // accepted or not
		l.newest, l.planned = part.ID, l.clock()
	}
	if l.ledger.Accept(l.clock(), part.Born, plan.Plan{ID: part.ID, Grants: part.Grants}) == nil {
		l.pump()
	}
}

func (l *link) news(p *path) {
	now := l.clock()
	p.down(&proto.Tick{Planned: l.ledger.Fresh(now), SpareKbps: l.ledger.Declared(), Slack: time.Minute})
	if g, ok := l.ledger.Grant(now, p.viewer.id); ok {
		id, born := l.ledger.Accepted()
		p.down(&proto.Granted{Plan: id, Born: born + p.offset - 10*ms, Grant: g})
	}
}

func (l *link) receive(p *path, message proto.Message) {
	now := l.clock()
	switch m := message.(type) {
	case *proto.Hello:
		l.paths, p.offset = append(l.paths, p), m.Stamp-now
		p.down(&proto.Welcome{Version: proto.Version, Link: l.id, Ladder: ladder})
	case *proto.Report:
		report := m.Report
		report.Viewer, p.offset = p.viewer.id, m.Stamp-now
		l.reports = append(l.reports, report)
	case *proto.Watch:
		if m.Viewing != p.viewing {
			l.requests = slices.DeleteFunc(l.requests, func(r *request) bool { return r.path == p })
		}
		p.viewing = m.Viewing
		l.news(p)
		p.down(&proto.Listed{Viewing: m.Viewing, Listing: origin().listing})
	case *proto.Request:
		l.ask(p, m)
	case *proto.Cancel:
		for _, r := range l.requests {
			if r.path == p && r.ID == m.ID {
				r.Pieces &^= m.Pieces
			}
		}
	}
}

func (l *link) ask(p *path, m *proto.Request) {
	if m.Rung > 0 && !l.ledger.Fresh(l.clock()) {
		p.down(&proto.Refused{ID: m.ID, Reason: proto.NoPlan})
		return
	}
	var wait time.Duration
	for _, r := range l.requests {
		wait += l.ledger.Declared().Time(media.Layout(len(origin().bytes[r.Seq][r.Rung])).Bytes(r.Pieces))
	}
	p.down(&proto.Queued{ID: m.ID, Wait: wait})
	if m.Manifest {
		p.down(&proto.Manifest{ID: m.ID, Signed: origin().signed[m.Seq][m.Rung]})
	}
	l.requests = append(l.requests, &request{*m, p})
	l.pump()
}

func (l *link) pump() {
	for l.turn(); len(l.requests) > 0; {
		r := l.requests[0]
		if r.Pieces == 0 || r.path.closed {
			l.requests = l.requests[1:]
			continue
		}
		whole := origin().bytes[r.Seq][r.Rung]
		from, to := media.Layout(len(whole)).Span(r.Pieces.First())
		if to-from > l.ledger.Budget() {
			return
		}
		l.ledger.Spend(to - from)
		l.judge.sent(l, to-from)
		r.Pieces &= r.Pieces - 1
		r.path.down(&proto.Chunk{ID: r.ID, Offset: from, Bytes: l.alter(whole[from:to], r)})
	}
}

// alter makes a corrupt link flip a bit, or serve the same span of another rung.
func (l *link) alter(piece []byte, r *request) []byte {
	if l.now >= l.corruptUntil {
		return piece
	}
	if r.Rung < ladder.Top() && l.random.IntN(2) == 0 {
		return origin().bytes[r.Seq][r.Rung+1][:len(piece)]
	}
	piece = bytes.Clone(piece)
	piece[l.random.IntN(len(piece))] ^= 1
	return piece
}
