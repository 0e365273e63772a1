package console

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// A node that is cut off from those it serves takes itself for healthy, and nobody notices while another does its work. So one rule
// decides whether that other can stop: whomever it serves, those that would take over must have heard them since the question was put.
//
//	A controller  the edges, and the other controllers
//	An origin     the edges, and the cameras' encoders
//	A witness     the other witnesses, at every controller that remains
//	An edge       every one of its phones, which takes a drain
//	A link        phones, at the other links of its fans, which must also have room for those
//
// What has not been shown is a doubt. Silence, a cached answer or a misspelt name can therefore only ever say no. The exception is
// a node that this controller does not hear at all, about which operator.Client.CanStop asks the others.

func (c *console) handover(_ http.ResponseWriter, r *http.Request) (any, error) {
	ctx, v, name := r.Context(), c.node.Venue(), r.PathValue("name")
	var peers []string
	ask := c.controller.Contacts
	if _, isController := v.Controller(name); isController {
		for _, other := range v.Controllers {
			peers = append(peers, other.Name)
		}
	} else if _, isOrigin := v.Origin(name); isOrigin {
		ask = c.originContacts
		for _, other := range v.Origins {
			peers = append(peers, other.Name)
		}
	}
	var contacts, missed map[string][]string
	var asking sync.WaitGroup
	asking.Go(func() { contacts = askEach(ctx, peers, ask) })
	asking.Go(func() { missed = c.missedWitnesses(ctx, name) })
	s := snapshot{c.controller.FreshSnapshot(ctx, peers == nil), v}
	asking.Wait()
	origins, lists := c.askOrigins(ctx, v.Origins)
	drains, err := c.controller.Drains(ctx)
	h := operator.Handover{Status: c.surveyOf(time.Now(), s, origins, lists).withDrains(drains, err), Doubts: []operator.Doubt{}}
	h.Doubts = append(h.Doubts, s.doubtsWithoutWitness(name, missed)...)
	h.Doubts = append(h.Doubts, s.doubtsOfCertificates(name)...)

	link := slices.IndexFunc(s.Links, func(l controller.Link) bool { return l.Name == name })
	edge := slices.IndexFunc(s.Edges, func(e controller.Edge) bool { return e.Name == name })
	switch {
	case peers != nil:
		if _, answers := contacts[name]; !answers { // it may serve anyone
			contacts[name] = s.served(h.Status.Cameras, name)
		}
		h.Doubts = append(h.Doubts, unheard(name, peers, contacts)...)
	case link >= 0:
		for _, shard := range s.Links {
			if shard.Name == name {
				h.Doubts = slices.Concat(h.Doubts, s.doubtsOfStranding(shard), s.doubtsWithoutLink(shard))
			}
		}
	case edge >= 0:
		h.Doubts = append(h.Doubts, doubtsWithoutEdge(s.Edges[edge], h.Status)...)
	default:
		return nil, refuse(http.StatusNotFound, "the controllers know of no edge, controller, origin or link %q", name)
	}
	return h, nil
}

// askEach leaves out the nodes that do not answer.
func askEach(ctx context.Context, nodes []string, ask func(context.Context, string) ([]string, error)) map[string][]string {
	answers := map[string][]string{}
	var asking sync.WaitGroup
	var mu sync.Mutex // guards answers
	for _, node := range nodes {
		asking.Go(func() {
			if answer, err := ask(ctx, node); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[node] = answer
			}
		})
	}
	asking.Wait()
	return answers
}

func (c *console) originContacts(ctx context.Context, name string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, catalog.OffAirAfter+surveyTime)
	defer cancel()
	origin, _ := c.node.Venue().Origin(name)
	err = httpcall.Get(ctx, c.origins, "https://"+origin.Address+"/v1/contacts", ingest.MaxAnswerBytes, &names)
	return names, err
}

// served names all that a controller or an origin could be serving.
func (s snapshot) served(cameras []operator.Camera, node string) (names []string) {
	for _, e := range s.Edges {
		if e.Alive {
			names = append(names, e.Name)
		}
	}
	for _, camera := range cameras {
		if _, isOrigin := s.venue.Origin(node); isOrigin && camera.OnAir {
			names = append(names, venue.EncoderOf(camera.Name))
		}
	}
	return names
}

// unheard finds the contacts of one node that any of its peers lacks.
func unheard(stopping string, peers []string, contacts map[string][]string) (doubts []operator.Doubt) {
	needed := slices.Compact(slices.Sorted(slices.Values(contacts[stopping])))
	for _, peer := range peers {
		for _, contact := range needed {
			if contact != peer && !slices.Contains(contacts[peer], contact) {
				doubts = append(doubts, operator.Doubt{Nodes: []string{peer, contact}, OfHeir: true, Why: fmt.Sprintf("%s could not take over: it does not hear %s", peer, contact)})
			}
		}
	}
	return doubts
}

// missedWitnesses asks the controllers that would remain, if the node that stops is a witness.
func (c *console) missedWitnesses(ctx context.Context, stopping string) map[string][]string {
	v := c.node.Venue()
	if !slices.ContainsFunc(v.Witnesses(), func(w venue.Witness) bool { return w.Node == stopping }) {
		return nil
	}
	var others []string
	for _, other := range v.Controllers {
		if other.Name != stopping {
			others = append(others, other.Name)
		}
	}
	return askEach(ctx, others, c.controller.MissedWitnesses)
}

// doubtsWithoutWitness finds the witnesses that the status counts as well, though another controller misses them.
func (s snapshot) doubtsWithoutWitness(stopping string, missed map[string][]string) (doubts []operator.Doubt) {
	for _, peer := range s.venue.Controllers {
		for _, witness := range slices.Sorted(slices.Values(missed[peer.Name])) {
			if witness != stopping && s.Witnesses[stopping] == nil && s.Witnesses[witness] == nil {
				doubts = append(doubts, operator.Doubt{Nodes: []string{peer.Name, witness}, Why: fmt.Sprintf("%s does not reach the witness %s", peer.Name, witness)})
			}
		}
	}
	return doubts
}

// doubtsOfCertificates names the other edges that live on their open connections alone. A handover needs new ones, to them or from them.
// An edge that no fan uses hands nothing over.
func (s snapshot) doubtsOfCertificates(stopping string) (doubts []operator.Doubt) {
	for _, e := range s.Edges {
		if e.Name == stopping && !e.HearsPhones {
			return nil
		} else if e.Name != stopping && e.Lapsed {
			doubts = append(doubts, operator.Doubt{Nodes: []string{e.Name}, Why: e.Name + " has a certificate that is outside its dates: renew it, and reload"})
		}
	}
	return doubts
}

// doubtsWithoutEdge has none for an edge that no fan uses, and leaves a drained one to its Dependents. Any other may have fans on subnets that
// no other edge reaches, and nothing shows that until they try. A drain has them try safely: a phone keeps its connection until the next is welcomed.
func doubtsWithoutEdge(stopping controller.Edge, status operator.Status) []operator.Doubt {
	drained := func(e operator.Edge) bool { return e.Name == stopping.Name && e.State == operator.Draining }
	if !stopping.HearsPhones || slices.ContainsFunc(status.Edges, drained) {
		return nil
	}
	return []operator.Doubt{{Nodes: []string{stopping.Name}, Why: fmt.Sprintf(
		"nothing shows that all fans of %s can reach another edge: run `kestrel drain %[1]s`, which moves them only if they can, and ask again", stopping.Name)}}
}

// doubtsOfStranding counts the fans that know of no link but a shared one. Such a link is their network, where one with its own
// address is only one of the servers that they can dial.
func (s snapshot) doubtsOfStranding(stopping controller.Link) []operator.Doubt {
	stranded := 0
	for _, r := range s.Reports {
		if len(r.Paths) == 1 && r.Paths[0].Link == stopping.Status.Link {
			stranded++
		}
	}
	if listed, _ := s.venue.Link(stopping.Name); !listed.Shared() || stranded == 0 {
		return nil
	}
	return []operator.Doubt{{Nodes: []string{stopping.Name}, Why: fmt.Sprintf("%d of the fans of %s have shown no other link", stranded, stopping.Name)}}
}

// doubtsWithoutLink shares each fan evenly among its other links that work. It passes over those who reach no other at all, and those
// who alone fail to reach one, or a full house could never spare any link. A drain counts them.
func (s snapshot) doubtsWithoutLink(stopping controller.Link) (doubts []operator.Doubt) {
	hears, room, unreachable := map[plan.EdgeID]bool{}, map[plan.LinkID]float64{}, s.unreachable()
	for _, e := range s.Edges {
		hears[e.ID] = e.HearsPhones
	}
	works := func(l controller.Link) bool { return l.Alive && hears[l.Edge] && !unreachable[l.Status.Link] }
	for _, l := range s.Links {
		if works(l) && l.Status.Link != stopping.Status.Link {
			room[l.Status.Link] = float64(l.Status.BookableKbps / s.venue.Ladder[0])
		}
	}
	fans, needed := map[plan.LinkID]float64{}, map[plan.LinkID]bool{}
	for _, r := range s.Reports {
		moves := slices.ContainsFunc(r.Paths, func(p plan.Path) bool { return p.Link == stopping.Status.Link && p.State == plan.Up })
		others := slices.DeleteFunc(slices.Clone(r.Paths), func(p plan.Path) bool { return room[p.Link] == 0 })
		if len(others) == 0 {
			others = r.Paths
		}
		for _, p := range others {
			fans[p.Link], needed[p.Link] = fans[p.Link]+1/float64(len(others)), needed[p.Link] || moves
		}
	}
	for _, l := range s.Links {
		id, why := l.Status.Link, "no phone has been heard there"
		if works(l) {
			why = fmt.Sprintf("it has room for %.0f at the lowest rung, and would have %.0f", room[id], math.Ceil(fans[id]))
		}
		if needed[id] && fans[id] > room[id] && id != stopping.Status.Link {
			doubts = append(doubts, operator.Doubt{Nodes: []string{l.Name}, Why: fmt.Sprintf("%s could not take the fans of %s: %s", l.Name, stopping.Name, why)})
		}
	}
	return doubts
}
