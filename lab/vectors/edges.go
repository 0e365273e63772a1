package main

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

var edges = []plan.EdgeID{20, 21, 22}

// share makes so many links, each of which fares differently at each edge.
func (e *evening) share(links plan.LinkID) {
	for id := range links {
		e.senders = append(e.senders, plan.Sender{Link: id, Edge: edges[id], Backup: edges[e.IntN(len(edges))]})
	}
	for _, edge := range edges {
		for id := range links {
			e.links = append(e.links, &link{evening: e, id: id, edge: edge})
			e.links[len(e.links)-1].changeFault()
		}
	}
}

func (l *link) route() phone.Route { return phone.Route{Link: l.id, Edge: l.edge} }

func (e *evening) at(r phone.Route) *link {
	return e.links[slices.IndexFunc(e.links, func(l *link) bool { return l.route() == r })]
}

// handOver now and then gives a link another sender, has the phone roam, or tells it of other edges.
func (e *evening) handOver() {
	for i := range e.senders {
		if e.about(8 * time.Second) {
			e.senders[i].Edge, e.senders[i].Backup = edges[e.IntN(len(edges))], edges[e.IntN(len(edges))]
		}
		if s := &e.senders[i]; s.Stage == plan.Steady && e.about(15*time.Second) {
			s.Stage = plan.Calling
		} else if s.Stage == plan.Calling && e.about(2*time.Second) {
			s.Edge, s.Backup, s.Stage = s.Backup, s.Edge, plan.Steady
		}
		if e.about(30 * time.Second) {
			e.senders[i].Link = plan.LinkID(e.IntN(len(e.senders) + 1))
		}
		if e.about(time.Minute) {
			listed := edges[max(0, e.IntN(6)-3):]
			e.phone.SetEdges(listed)
			e.record(step{Do: "edges", Edges: listed})
		}
	}
}

// place is nil unless the link is shared.
func (l *link) place() *proto.Placement {
	if l.senders != nil && l.fault != unplanned {
		s := l.senders[l.id]
		l.placement = &proto.Placement{Link: s.Link, Edge: s.Edge, Backup: s.Backup, Born: l.grant.Born, Moving: s.Stage != plan.Steady}
		if l.fault == altersGrants {
			l.placement.Edge, l.placement.Born = edges[l.IntN(len(edges))], l.now+l.between(-3*time.Second, time.Second)
		}
	}
	return l.placement
}
