package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// News is what a phone hears without asking: ticks, its grant, and the listing of its feed.

const (
	// A message costs a link and a phone far more than its bytes, so ticks ride on answers: to each report on the
	// home path, and to each request. A tick of its own leaves on the home path when a report is reportGrace
	// overdue. On another it leaves after troubledTick of quiet while the link is in trouble, and otherwise after calmTick.
	// A link that is short of processor time is always calm, or its trouble would feed itself.
	reportGrace, troubledTick, calmTick = 200 * time.Millisecond, 900 * time.Millisecond, plan.SegmentTime + 600*time.Millisecond
	// calmSlack is more than makes any phone lower its rung.
	calmSlack = time.Second
	// spreadOver is the time over which news for many phones leaves, so that their answers do not come all at once.
	spreadOver = 150 * time.Millisecond
	// listAhead is how long before its buffer runs out a phone should hear of a new segment.
	listAhead = 2200 * time.Millisecond
	// A phone's clock may have lost clockMargin since its last stamp, or one part in mostDrift if that is more: a path
	// that takes no reports is stamped only at a tap, which may be a whole match ago.
	clockMargin, mostDrift = 10 * time.Millisecond, 10_000
)

// notifyWithin brings the path's next tick forward, to a random moment of a span.
func (p *Path) notifyWithin(now, span time.Duration) {
	p.tickAt = min(p.tickAt, now+time.Duration(p.link.random.Int64N(int64(span))))
}

func (l *Link) notifyAll(now time.Duration) {
	for _, p := range l.paths {
		p.notifyWithin(now, spreadOver)
	}
}

func (l *Link) reportEvery() time.Duration { return proto.ReportEvery(l.wire.Overloaded()) }

// newsAt is when the phone will next hear news: with a tick, or in answer to its next report.
func (p *Path) newsAt() time.Duration { return min(p.tickAt, p.reportedAt+p.link.reportEvery()) }

// hurryGrant brings the next tick forward if the phone's grant has changed, or would otherwise run out. It does so
// too if the plan has dropped a viewer who is watching. The phone's reports may be getting lost, and one that gets through
// would hide that before a calm path's next tick.
func (p *Path) hurryGrant(now time.Duration) {
	g, ok := p.link.ledger.Grant(now, p.viewer.id)
	dropped := p.inPlan && !ok && p.feed.Feed != ""
	p.inPlan = ok
	if sent := p.granted.Grant; dropped || ok && p.home(now) &&
		(g.Rung != sent.Rung || g.Waiting != sent.Waiting || p.granted.Plan.Epoch == 0 || p.newsAt() > p.granted.Born+3*plan.Slot) {
		p.notifyWithin(now, spreadOver/3)
	}
}

// Published has the phones that watch a feed, by its short name or a full one, hear of its new segment: with their next
// tick, if that is soon enough. A new take cannot wait, since it follows a break in which buffers have run down.
func (l *Link) Published(now time.Duration, feed string) {
	current := l.Segments.Listing(feed).Take
	for _, p := range l.paths {
		if p.feed.Feed == feed {
			retaken := p.feed.Take == 0 && p.take != current
			if p.unlisted = true; retaken || p.listed < 0 || p.home(now) && p.newsAt() > p.bufferEnd-listAhead {
				p.notifyWithin(now, spreadOver)
			}
		}
	}
}

// news adds to some messages a tick and whatever else the phone has not yet heard.
func (p *Path) news(now time.Duration, messages ...proto.Message) []proto.Message {
	l := p.link
	tick := &proto.Tick{
		Planned: l.ledger.Fresh(now), Draining: l.leaving(), Overloaded: l.wire.Overloaded(), PathKbps: p.meter.Kbps(),
		SpareKbps: l.spare(now, p), Backlog: l.load.Backlog, Slack: l.load.Slack, Next: troubledTick,
	}
	if tick.Overloaded { // the plan needs some slots to follow, and phones can give up their rungs at once
		tick.Slack = min(tick.Slack, -calmSlack)
	}
	g, granted := l.ledger.Grant(now, p.viewer.id)
	tick.Omitted = tick.Planned && !granted
	if p.home(now) {
		tick.Next = l.reportEvery() + reportGrace
	} else if tick.Overloaded || tick.Planned && !tick.Draining && tick.Slack >= calmSlack && tick.SpareKbps >= p.meter.Kbps() {
		tick.Next = calmTick
	}
	messages, p.tickAt = append(messages, tick), now+tick.Next
	if id, born := l.ledger.Accepted(); granted && id != p.granted.Plan {
		p.granted = proto.Granted{Plan: id, Born: born, Grant: g}
		margin := max(clockMargin, (now-p.stampedAt)/mostDrift)
		messages = append(messages, &proto.Granted{Plan: id, Born: born + p.offset - margin, Grant: g})
	}
	if p.unlisted {
		messages = append(messages, p.list())
	}
	return messages
}

const (
	// listAtOnce is the most entries in one message.
	listAtOnce = 64
	// liveAtTap is how many of a live feed's newest a tap is told of. A phone starts at the second newest.
	liveAtTap = 3
)

func (p *Path) list() *proto.Listed {
	listing := p.link.Segments.Listing(p.feed.String())
	if listing.Take != p.take { // its seqs have nothing to do with the last take's
		p.take, p.listed = listing.Take, -1
	}
	entries := listing.Entries
	if listing.Kind == media.Live && p.listed < 0 {
		entries = entries[max(0, len(entries)-liveAtTap):]
	}
	for len(entries) > 0 && entries[0].Seq <= p.listed {
		entries = entries[1:]
	}
	listing.Entries = entries[:min(len(entries), listAtOnce)]
	p.unlisted = len(entries) > listAtOnce
	for _, e := range listing.Entries {
		if listing.Kind == media.Live || e.Seq == p.listed+1 { // a gap in a replay is yet to be filled
			p.listed = e.Seq
		}
	}
	return &proto.Listed{Viewing: p.viewing, Listing: listing}
}

// spare is the rate that one path can expect for an urgent request: what the other urgent ones leave, or an equal share.
func (l *Link) spare(now time.Duration, of *Path) plan.Kbps {
	pace, sharers := l.wire.Kbps().Payload(), 1
	left := pace
	for _, it := range l.queue.Items() {
		if !it.Urgent(now) {
			break
		}
		if p := it.Value.path; p != of && !it.Stuck && it.Within(now) {
			left, sharers = left-p.meter.Kbps(), sharers+1
		}
	}
	return max(left, pace/plan.Kbps(sharers))
}
