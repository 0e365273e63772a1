package console

import (
	"math"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/silence"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// dependents counts, for each link that is draining, the viewers that it would take video from if it stopped: those that reach
// it, and to which the plan has not given all that they need on links in service. One that is cut off may be about to return.
func (s snapshot) dependents() map[plan.LinkID]int {
	draining, inService := map[plan.LinkID]bool{}, map[plan.LinkID]bool{}
	for _, l := range s.Links {
		draining[l.Status.Link], inService[l.Status.Link] = l.Alive && l.Status.Draining, l.Alive && !l.Status.Draining
	}
	moved := func(viewer plan.ViewerID) bool {
		grant, _ := s.Plan.Grant(viewer)
		return len(grant.Split) > 0 && !slices.ContainsFunc(grant.Split, func(share plan.Share) bool { return !inService[share.Link] })
	}
	counts := s.cutOffFrom()
	for _, r := range s.Reports {
		for _, p := range r.Paths {
			if draining[p.Link] && (p.State == plan.Up || p.State == plan.Elsewhere) && !moved(r.Viewer) {
				counts[p.Link]++
			}
		}
	}
	return counts
}

func (s snapshot) cutOffFrom() map[plan.LinkID]int {
	counts := make(map[plan.LinkID]int, len(s.SilentOn))
	for link, silent := range s.SilentOn {
		counts[link] = silent.CutOff
	}
	return counts
}

// unreachable finds the links that several phones try, and none reaches. A phone that has no other link cannot say so, and is cut off.
func (s snapshot) unreachable() map[plan.LinkID]bool {
	failed, found := s.cutOffFrom(), map[plan.LinkID]bool{}
	var reached [1 << 16]bool // by link; a map would cost more than all the rest of a stadium's status
	for _, r := range s.Reports {
		for _, p := range r.Paths {
			if p.State == plan.Down {
				failed[p.Link]++
			} else {
				reached[p.Link] = true
			}
		}
	}
	for link, phones := range failed {
		found[link] = phones >= silence.LeastCrowd && !reached[link]
	}
	return found
}

// led tells whether plans may be being made.
func (s snapshot) led() bool { return s.leader() != "" || s.leaderUnknown() }

func (s snapshot) links() []operator.Link {
	listed, edgeNames := make(map[plan.LinkID]*venue.Link, len(s.venue.Links)), map[plan.EdgeID]string{}
	for i, l := range s.venue.Links {
		listed[l.ID] = &s.venue.Links[i]
	}
	for _, e := range s.Edges {
		edgeNames[e.ID] = e.Name
	}
	led, known, dependents, unreachable := s.led(), s.hallUnknown() == "", s.dependents(), s.unreachable()
	links := make([]operator.Link, len(s.Links))
	for i, l := range s.Links {
		id, link := l.Status.Link, operator.Link{Service: operator.Service{Name: l.Name, State: operator.Up}}
		link.CutOff, link.Unheard = s.SilentOn[id].CutOff, s.SilentOn[id].Unheard
		sender, placed := s.Plan.Senders.Of(id)
		whole, shards := id, plan.Kbps(max(1, l.Shard.Count))
		if l.Shard.Count > 0 {
			whole = l.Shard.Of
		}
		if entry := listed[whole]; entry != nil {
			if link.WireKbps = entry.Kbps / shards; entry.Shared() && placed {
				link.Edge = edgeNames[sender.Edge]
			}
		}
		if l.Alive {
			link.DeclaredKbps, link.GrantedKbps, link.SentKbps = l.Status.DeclaredKbps, l.Status.GrantedKbps, l.Status.SentKbps
			link.Phones, link.Unsupplied, link.LowestOnly = l.Status.Phones, l.Status.Unsupplied, l.Status.LowestOnly
			link.Radio = radioOf(l.Status.Radio)
		}
		switch {
		case led && link.Edge != "" && (sender.Pending || sender.Edge != l.Edge):
			link.State = operator.Moving
		case !l.Alive && !led && l.GuestPhones > 0:
			link.State, link.Phones = operator.NoPlan, l.GuestPhones
		case !l.Alive:
			link.State = operator.Down
		case l.Status.Draining && !l.Drain:
			link.State = operator.TakingNoFans
		case l.Status.Draining:
			link.State, link.Dependents = operator.Draining, dependents[id]
			link.SafeToStop = known && link.Dependents == 0
		case unreachable[id]:
			link.State = operator.Unreachable
		case !led || s.expired(l.Status.Accepted):
			link.State = operator.NoPlan
		case link.DeclaredKbps <= link.WireKbps.Payload()*4/5, link.Radio.Other > link.Radio.Declared*2/3:
			link.State = operator.Degraded
		case link.Radio.Declared > 0 && link.Phones == 0:
			link.State = operator.Idle
		}
		links[i] = link
	}
	return s.joinShards(links)
}

// joinShards is given one for each of the snapshot's Links, and leaves one for each of the venue file's, in the state of its worst shard.
func (s snapshot) joinShards(shards []operator.Link) []operator.Link {
	links, at := make([]operator.Link, 0, len(shards)), map[string]int{}
	for i, shard := range shards {
		place, begun := at[shard.Name]
		if !begun {
			if s.Links[i].Shard.Count > 0 {
				at[shard.Name] = len(links)
			}
			links = append(links, shard)
			continue
		}
		l := &links[place]
		listed, _ := s.venue.Link(l.Name)
		l.WireKbps, l.DeclaredKbps, l.GrantedKbps, l.SentKbps = listed.Kbps, l.DeclaredKbps+shard.DeclaredKbps, l.GrantedKbps+shard.GrantedKbps, l.SentKbps+shard.SentKbps
		l.Phones, l.Dependents, l.CutOff, l.Unheard = l.Phones+shard.Phones, l.Dependents+shard.Dependents, l.CutOff+shard.CutOff, l.Unheard+shard.Unheard
		l.SafeToStop, l.Unsupplied, l.LowestOnly = l.SafeToStop && shard.SafeToStop, l.Unsupplied || shard.Unsupplied, l.LowestOnly || shard.LowestOnly
		if slices.Index(operator.LinkStates, shard.State) > slices.Index(operator.LinkStates, l.State) {
			l.State = shard.State
		}
		l.Edge = strings.Join(slices.Compact(slices.Sorted(strings.FieldsSeq(l.Edge+" "+shard.Edge))), " ")
	}
	return links
}

func radioOf(r plan.Radio) operator.Radio {
	share := func(air plan.Air) float64 { return math.Round(1000*air.Share()) / 1000 }
	return operator.Radio{
		Declared: share(r.Declared), Other: share(max(0, r.Declared-r.Free)), Bookable: share(r.Bookable),
		Granted: share(r.Granted), Used: share(r.Used), QueueMs: r.QueueMs,
	}
}

func (s snapshot) expired(accepted plan.ID) bool {
	return accepted.Slot+uint64(plan.GrantLife/plan.Slot) < s.Plan.ID.Slot
}

// isUnlocated tells whether a link only stands for phones whose radio is not known, and so is none of the venue file's.
func (s snapshot) isUnlocated(link plan.LinkID) bool {
	return len(s.venue.WiFi.Subnets) > 0 && link > topology.MaxWiFiLinkID
}

// edges leaves out those that are links.
func (s snapshot) edges() []operator.Edge {
	listed, sends, edges := map[plan.EdgeID]int{}, map[plan.EdgeID]bool{}, []operator.Edge{}
	for _, sender := range s.Plan.Senders {
		if sends[sender.Edge] = true; !s.isUnlocated(sender.Link) {
			listed[sender.Edge]++
		}
	}
	for _, e := range s.Edges {
		edge := operator.Edge{Service: operator.Service{Name: e.Name, State: operator.Up, Phones: e.Phones, SentKbps: e.SentKbps}, Links: listed[e.ID], RunsTwice: e.RunsTwice}
		switch {
		case e.Own:
			continue
		case !e.Alive:
			edge.State = operator.Down
		case e.Drain:
			if edge.State = operator.Draining; e.HearsPhones {
				edge.Dependents = e.Phones
			}
			edge.SafeToStop = s.hallUnknown() == "" && !sends[e.ID] && edge.Dependents == 0
		case e.Status.Leaving:
			edge.State = operator.TakingNoFans
		case e.Deserted:
			edge.State = operator.Unreachable
		case !s.led() || s.expired(e.Status.Accepted):
			edge.State = operator.NoPlan
		case e.Status.Deaf:
			edge.State = operator.NoOrigin
		case e.Status.Slow:
			edge.State = operator.SlowSupply
		case e.Status.Overloaded:
			edge.State = operator.Overloaded
		}
		edges = append(edges, edge)
	}
	return edges
}
