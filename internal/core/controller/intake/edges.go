package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Several edges may speak of one link, since any that shares it takes its phones. Their reports all count, but what the link and
// its paths carry is the word of its sender alone. A leader knows the senders from its own plan. A standby goes by what the edges say.

// Edge is an edge's last word.
type Edge struct {
	plan.EdgeStatus
	Contact
	// reported is when it sent the last batch whose reports have been taken in.
	reported time.Duration
	// backAt is when it was first heard, or last ended a silence.
	backAt time.Duration
	// droppedAfter is when the last batch of any edge had come as its connection closed.
	droppedAfter time.Duration
	// clock is its own, as of Sent.
	clock time.Duration
}

// Contact is how things stand between an edge and this controller.
type Contact struct {
	// Sent is when the edge last spoke.
	Sent            time.Duration
	Starved, Lapsed bool
	// Gone says that its connection has closed since.
	Gone bool
	late bool // its plans would be half spent when they came
}

// Alive tells whether a plan may use the edge.
func (c Contact) Alive(now time.Duration) bool {
	return !c.Gone && !c.late && now-c.Sent < overdueAfter
}

// Venue is what the intake needs of the venue file.
type Venue struct {
	Topology *topology.Topology
	Ladder   plan.Ladder
}

// serves is how many viewers a link's wire can serve at the lowest rung.
func (v Venue) serves(link plan.LinkID) int { return int(v.Topology.Link(link).Kbps / v.Ladder[0]) }

// Quota is a link's.
func (v Venue) Quota(link plan.LinkID) int { return Quota(v.serves(link)) }

// LinkReports are those that came over one link.
type LinkReports struct {
	Link    plan.LinkID
	Reports []plan.Report
	// Clock is their batch's. Newer batches may be taken in before they are.
	Clock time.Duration
	// onWiFi says that the link may have just stopped dealing to them. The rest is as in proto.LinkCensus, if the link deals to them.
	onWiFi bool
	dealt  []proto.Dealt
	gap    int
}

// Vet takes from a batch the links that its edge may not serve. It also takes out the reports, which are most of its cost, and
// returns each link's quota of them.
func (v Venue) Vet(edge plan.EdgeID, b *proto.Batch) (reports []LinkReports) {
	b.Links = slices.DeleteFunc(b.Links, func(l proto.LinkBatch) bool { return !v.Topology.MayServe(edge, l.Status.Link) })
	b.Links = once(b.Links, func(l proto.LinkBatch) plan.LinkID { return l.Status.Link })
	for i, l := range b.Links {
		if b.Links[i].Reports = nil; len(l.Reports) > 0 {
			reports = append(reports, LinkReports{Link: l.Status.Link, Reports: l.Reports[:min(len(l.Reports), v.Quota(l.Status.Link))], Clock: b.Clock, onWiFi: l.Status.OnWiFi()})
		}
		if b.Links[i].Reclaimed = nil; len(l.Reclaimed) > 0 {
			own := l.Reclaimed[:min(len(l.Reclaimed), v.Quota(l.Status.Link))]
			reports = append(reports, LinkReports{Link: l.Status.Link, Reports: own, Clock: b.Clock, onWiFi: true, dealt: make([]proto.Dealt, len(own))})
		}
		if d := l.Status.Demand; d != nil && d.Viewers > leastQuota {
			d.Viewers = min(d.Viewers, v.Quota(l.Status.Link))
		}
	}
	return reports
}

// Tallies is each link's quota of those in a batch that has been through Vet.
func (v Venue) Tallies(b *proto.Batch) (all []plan.Tally) {
	for _, l := range b.Links {
		all = append(all, l.Tallies[:min(len(l.Tallies), v.Quota(l.Status.Link))]...)
	}
	return all
}

// once keeps the first word on each link, or an edge could have a link's quota many times over.
func once[T any](words []T, linkOf func(T) plan.LinkID) []T {
	seen := map[plan.LinkID]bool{}
	return slices.DeleteFunc(words, func(word T) (again bool) {
		again, seen[linkOf(word)] = seen[linkOf(word)], true
		return again
	})
}

// TakeBatch takes in a batch that has been through Vet. It was sent at some time and arrived at now.
func (in *Intake) TakeBatch(now, sent time.Duration, edge plan.EdgeID, b *proto.Batch, v Venue) {
	contact := Contact{Sent: sent, Starved: b.Starved, Lapsed: b.Lapsed}
	in.hear(now, edge, Edge{EdgeStatus: b.Status, Contact: contact, reported: in.edges[edge].reported, clock: b.Clock})
	for _, l := range b.Links {
		in.taken += l.Summed
		l.Status.Movable = len(v.Topology.Link(l.Status.Link).Edges) > 1
		in.takeLink(now, Link{Status: l.Status, Edge: edge, Serves: v.serves(l.Status.Link), placeKbps: v.Ladder[0]})
	}
}

func (in *Intake) hear(now time.Duration, id plan.EdgeID, edge Edge) {
	switch silence := now - in.lastBatch; {
	case in.viewers == nil:
		in.viewers, in.edges, in.settledAt = map[plan.ViewerID]*entry{}, map[plan.EdgeID]Edge{}, now+longSettling
	case silence > longSilence:
		in.settledAt, in.enough = now+longSettling, 0
	case silence > shortSilence:
		if in.enough = 0; in.lastBatch < in.settledAt && in.settledAt <= now {
			in.enough = in.aliveAt(in.lastBatch)
		}
		if in.settledAt = max(in.settledAt, now+shortSettling); in.lastBatch >= in.missedUntil { // or repeated stops could put off every plan
			in.silentFrom, in.missedUntil = in.lastBatch, now+longSettling
		}
	}
	in.lastBatch, edge.late = now, now-edge.Sent >= lateAfter
	last, known := in.edges[id]
	if edge.backAt = last.backAt; !known || !last.Alive(now) {
		edge.backAt = now
	}
	in.edges[id], in.counted = edge, false
	in.silences.HearEdge(edge.Sent, id)
}

func (in *Intake) aliveAt(at time.Duration) (edges int) {
	for _, e := range in.edges {
		if e.Alive(at) {
			edges++
		}
	}
	return edges
}

// Drop notes that an edge's connection has closed.
func (in *Intake) Drop(id plan.EdgeID) {
	if edge, known := in.edges[id]; known {
		edge.Gone, edge.droppedAfter = true, in.lastBatch
		in.edges[id] = edge
	}
	for _, l := range in.links {
		l.Gone = l.Gone || l.Edge == id
	}
}

// Edges is the last word of every edge that has ever spoken. It must not be changed, and is good until the next batch.
func (in *Intake) Edges() map[plan.EdgeID]Edge { return in.edges }

// manyLinks is from how many on the wait for the beat is most of a slot's time, and a solve no longer takes too little to be worth beginning early.
const manyLinks = 2000

// Summary is what leadership needs to know. listed is the number of edges in the venue file.
func (in *Intake) Summary(now time.Duration, listed int) leadership.Links {
	s := leadership.Links{Listed: listed, Newest: in.newest, Many: len(in.links) >= manyLinks}
	alive := false
	for _, e := range in.edges {
		if !e.Alive(now) {
			continue
		}
		if now-e.reported > plan.Slot/2 {
			s.Awaited++
		}
		if alive = true; now-e.Sent < heardFor {
			s.Heard++
			if e.Starved {
				s.Starved++
			}
		}
	}
	waited := now >= in.settledAt || in.enough > 0 && s.Heard >= in.enough
	s.Settled = alive && waited && now-in.lastBatch <= shortSilence && !in.missesEdge(now)
	return s
}

// missesEdge tells whether one has yet to return from a short silence, with its reports. One that had gone before it began may never.
func (in *Intake) missesEdge(now time.Duration) bool {
	if now >= in.missedUntil {
		return false
	}
	for _, e := range in.edges {
		wasGone := e.Gone && e.droppedAfter < in.silentFrom
		if !wasGone && in.silentFrom-e.Sent < heardFor && (!e.Alive(now) || now-e.reported >= heardFor) {
			return true
		}
	}
	return false
}

// Place takes in the senders of the plan that is being made. It returns the estimates of the links that change hands in it, but for
// those of an impaired edge, which has measured its own fault.
func (in *Intake) Place(now time.Duration, senders plan.Senders, impaired func(plan.EdgeID) bool) map[plan.LinkID]proto.Estimates {
	doubted, estimates := map[plan.LinkID]bool{}, map[plan.LinkID]proto.Estimates{}
	for _, s := range senders {
		switch was := in.sender(s.Link); {
		case was.disputed, was.Edge != s.Edge && (in.link(s.Link) == nil || impaired(was.Edge)):
			doubted[s.Link] = true
		case was.Edge != s.Edge:
			estimates[s.Link] = in.handOver(s)
		}
		in.setSender(now, sender{Sender: s})
	}
	in.countGuests(now, estimates)
	if in.placedUntil = now + plan.GrantLife; len(doubted) > 0 {
		in.remeasureAll(doubted)
	}
	return estimates
}

// handOver lets the old sender's word on a link and its paths stand, until the new one has heard that it is one.
func (in *Intake) handOver(to plan.Sender) proto.Estimates {
	old := in.link(to.Link)
	if next := in.word(route{to.Link, to.Edge}); !to.Pending && next != nil && next.Guest {
		next.Status, next.Demand = old.Status, nil
	}
	estimates := proto.Estimates{WireKbps: old.WireKbps, FreeAir: old.Radio.Free, UsualAir: old.Radio.Usual}
	for viewer, rates := range in.sendersRoster(to.Link) {
		estimates.Paths = append(estimates.Paths, proto.Measurement{Viewer: viewer, Kbps: rates.Kbps, SoloKbps: rates.SoloKbps})
	}
	slices.SortFunc(estimates.Paths, func(a, b proto.Measurement) int { return cmp.Compare(a.Viewer, b.Viewer) })
	return estimates
}

// sender is who the controller takes to send on a link.
type sender struct {
	plan.Sender
	// disputed says that another edge has claimed the link since the last plan, so that some measurements may be that one's.
	disputed bool
	since    time.Duration // when the link came to this edge
}

// sender is at first the link's own edge, which only a link that is not shared has.
func (in *Intake) sender(link plan.LinkID) sender {
	if int(link) < len(in.senders) {
		return in.senders[link]
	}
	return sender{Sender: plan.Sender{Link: link, Edge: plan.EdgeID(link)}}
}

func (in *Intake) setSender(now time.Duration, s sender) {
	was := in.sender(s.Link)
	if s.since = now; was.Edge == s.Edge {
		s.since = was.since
	}
	for len(in.senders) <= int(s.Link) {
		in.senders = append(in.senders, in.sender(plan.LinkID(len(in.senders))))
	}
	in.senders[s.Link] = s
}

// noteClaim is for a link's new word.
func (in *Intake) noteClaim(now time.Duration, l *Link) {
	if !l.Guest && now >= in.placedUntil && !in.sends(l) && !l.Starved {
		in.setSender(now, sender{Sender: plan.Sender{Link: l.Link, Edge: l.Edge}, disputed: true})
	}
}

func (in *Intake) sends(l *Link) bool { return in.sender(l.Link).Edge == l.Edge }
