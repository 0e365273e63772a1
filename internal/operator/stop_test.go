package operator

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func link(name string, state State) Link { return Link{Service: Service{Name: name, State: state}} }

// inService is a venue with the given number of controllers, two origins and two links, and its status while all is well.
func inService(controllers int) (v *venue.Venue, s Status) {
	v = venue.Default()
	for i := range controllers {
		name := fmt.Sprint("c", i)
		v.Controllers, s.Controllers = append(v.Controllers, venue.Controller{Name: name}), append(s.Controllers, Replica{Name: name, Healthy: true})
	}
	v.Origins, s.Origins = []venue.Origin{{Name: "o0"}, {Name: "o1"}}, []Origin{{Name: "o0", Healthy: true}, {Name: "o1", Healthy: true}}
	v.Links, s.Links = []venue.Link{{Name: "L0", Kbps: 9000}, {Name: "L1", Kbps: 9000}}, []Link{link("L0", Up), link("L1", Degraded)}
	return v, s
}

func TestCanStop(t *testing.T) {
	c1Down := func(s *Status) { s.Controllers[1].Healthy = false }
	o1Down := func(s *Status) { s.Origins[1].Healthy = false }
	o1Copies := func(s *Status) { s.Origins[1].Unready = "has yet to copy" }
	for _, c := range []struct {
		controllers         int
		trouble             func(*Status)
		stop, away, refusal string
	}{
		{controllers: 3, stop: "c0"},
		{controllers: 3, stop: "o0"},
		{controllers: 3, stop: "L0"},
		{controllers: 3, stop: "L9", refusal: `no edge, controller, origin or link "L9"`},
		{controllers: 1, stop: "c0", refusal: "0 of 1 controllers"},
		{controllers: 3, trouble: c1Down, stop: "c1"},
		{controllers: 3, trouble: c1Down, stop: "L0", refusal: "c1 is out of service"},
		{controllers: 3, trouble: c1Down, stop: "L0", away: "c1"},
		{controllers: 3, trouble: c1Down, stop: "c0", away: "c1", refusal: "1 of 3 controllers"},
		{controllers: 3, stop: "c0", away: "c1", refusal: "1 of 3 controllers"},
		{controllers: 5, trouble: c1Down, stop: "c0", refusal: "c1 is out of service"},
		{controllers: 5, trouble: c1Down, stop: "c0", away: "c1"},
		{controllers: 5, trouble: c1Down, stop: "c0", away: "c1 c2", refusal: "2 of 5 controllers"},
		{controllers: 3, trouble: o1Down, stop: "o0", away: "o1", refusal: "the last origin"},
		{controllers: 3, trouble: func(s *Status) { s.Origins[0].SoleCopies = 2 }, stop: "o0", refusal: "only copy of 2"},
		{controllers: 3, trouble: func(s *Status) { s.Origins[0].SoleCopies = 2 }, stop: "o1"},
		{controllers: 3, trouble: o1Copies, stop: "o0", refusal: "has yet to copy"},
		{controllers: 3, trouble: o1Copies, stop: "o1"},
		{controllers: 3, trouble: o1Copies, stop: "L0"},
		{controllers: 3, trouble: func(s *Status) { s.Links[1].State = Draining }, stop: "L0", refusal: "L1 is out of service: draining"},
		{controllers: 3, trouble: func(s *Status) { s.Links[1] = link("old-name", Down) }, stop: "c0", refusal: "L1 is out of service: the controllers do not know"},
		{controllers: 3, stop: "L0", away: "L1", refusal: "the last link"},
		{controllers: 3, trouble: func(s *Status) { s.Links = append(s.Links, link("removed", Down)) }, stop: "L0"},
	} {
		v, status := inService(c.controllers)
		if c.trouble != nil {
			c.trouble(&status)
		}
		err := status.canStop(v, c.stop, strings.Fields(c.away))
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("stopping %s without %q in %+v: got %v, want %q", c.stop, c.away, status, err, c.refusal)
		}
	}
}

func TestCanStopOnEdges(t *testing.T) {
	for _, c := range []struct {
		e0, e1              Service
		stop, away, refusal string
	}{
		{e0: Service{State: Up}, e1: Service{State: Up}, stop: "e0"},
		{e0: Service{State: Up}, e1: Service{State: Down}, stop: "e1"},
		{e0: Service{State: Up}, e1: Service{State: Down}, stop: "c0", refusal: "e1 is out of service: down"},
		{e0: Service{State: Up}, e1: Service{State: Overloaded}, stop: "e0", refusal: "e1 is out of service: overloaded"},
		{e0: Service{State: Up}, e1: Service{State: Up}, stop: "e0", away: "e1", refusal: "the last edge"},
		{e0: Service{State: Draining, Drain: new(true), SafeToStop: true}, e1: Service{State: Up}, stop: "e0"},
		{e0: Service{State: Draining, Drain: new(true)}, e1: Service{State: Up}, stop: "e0", refusal: "has not finished"},
		{e0: Service{State: Draining, Dependents: 2}, e1: Service{State: Up}, stop: "e0", refusal: "2 of its viewers"},
		{e0: Service{State: Draining, Drain: new(true), Dependents: 2}, e1: Service{State: Up}, stop: "e0", refusal: "2 of its viewers"},
	} {
		v, status := inService(3)
		v.Edges, v.Links = []venue.Edge{{Name: "e0"}, {Name: "e1"}}, []venue.Link{{Name: "L0", Subnets: []string{"::/0"}}}
		c.e0.Name, c.e1.Name = "e0", "e1"
		status.Edges, status.Links = []Edge{{Service: c.e0}, {Service: c.e1}}, []Link{link("L0", Unreachable)} // a dead wire holds up no node
		err := status.canStop(v, c.stop, strings.Fields(c.away))
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestCanStopARoom(t *testing.T) {
	v, status := inService(3)
	v.Links = []venue.Link{{Name: "L0", Subnets: []string{"::/0"}}}
	v.Rooms = []venue.Room{{Name: "north", Nodes: []string{"c0", "o0", "e0", "e1"}}, {Name: "south", Nodes: []string{"c1", "c2", "o1", "e2"}}}
	for _, name := range []string{"e0", "e1", "e2"} {
		v.Edges, status.Edges = append(v.Edges, venue.Edge{Name: name, Kbps: 10_000}), append(status.Edges, Edge{Service: Service{Name: name, State: Up}})
	}
	for _, c := range []struct {
		stop    string
		sent    plan.Kbps
		refusal string
	}{
		{stop: "north", sent: 10_000},
		{stop: "e0 e1", sent: 10_000},
		{stop: "e0", sent: 20_000},
		{stop: "north", sent: 11_000, refusal: "the edges that would be left can send 10"},
		{stop: "south", refusal: "no majority"},
		{stop: "e0 e2", refusal: "one at a time"},
		{stop: "north o1", refusal: "one at a time"},
	} {
		status.Edges[0].SentKbps = c.sent
		nodes := nodesOf(v, strings.Fields(c.stop))
		err := checkTogether(v, nodes)
		for _, node := range nodes {
			err = cmp.Or(err, status.canStop(v, node, nodes))
		}
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestCanStopLeavesEnoughWitnesses(t *testing.T) {
	v, _ := inService(3)
	for i := range v.Controllers {
		v.Controllers[i].Address = fmt.Sprintf("server%d:7100", i)
	}
	v.Feeds = []venue.Feed{{Name: "main", Host: "truck"}, {Name: "side", Host: "roof"}}
	for _, c := range []struct {
		down, stop, away string
		refused          bool
	}{
		{stop: "e0 c0 o0"},
		{down: "encoder", stop: "e0 c0 o0", refused: true},
		{down: "encoder", stop: "e0 o0"},
		{down: "encoder", stop: "c0", away: "encoder"},
		{down: "encoder", stop: "c0", away: "camera@main"},
		{down: "encoder", stop: "c0", away: "camera@side", refused: true},
		{down: "encoder c0", stop: "c0"},
		{stop: "c0 c1", refused: true},
	} {
		var s Status
		for _, w := range v.Witnesses() {
			if s.Witnesses = append(s.Witnesses, Witness{Name: w.Node}); strings.Contains(c.down, w.Node) {
				s.Witnesses[len(s.Witnesses)-1].Fault = "no answer"
			}
		}
		if err := s.witnessesRemain(v, strings.Fields(c.stop), strings.Fields(c.away)); (err != nil) != c.refused {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestAnEdgeThatHasLeftTheVenueNeedNotTakeOver(t *testing.T) {
	v, status := inService(3)
	v.Edges, v.Links = []venue.Edge{{Name: "e0"}, {Name: "e1"}}, nil
	for _, name := range []string{"e0", "e1", "removed"} {
		status.Edges = append(status.Edges, Edge{Service: Service{Name: name, State: Up}})
	}
	for _, c := range []struct {
		stop, doubted string
		refused       bool
	}{{"e0", "removed", false}, {"e0", "e1", true}, {"c0", "removed", true}} { // the last may be a new one, which the operator's file lacks
		h := Handover{status, []Doubt{{Nodes: []string{c.doubted}, Why: "why"}}}
		if err := h.doubts(v, c.stop, nil); (err != nil) != c.refused {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestCanStopCountsAWitnessWithTwoNamesOnce(t *testing.T) {
	v, s := inService(3)
	for twin, refused := range map[string]bool{"": false, "c0": true} {
		s.Witnesses = []Witness{{Name: "c0"}, {Name: "c1"}, {Name: "c2"}, {Name: "o0", Twin: twin}, {Name: "o1"}, {Name: "o2"}}
		if err := s.witnessesRemain(v, []string{"c1", "o1"}, nil); (err != nil) != refused {
			t.Errorf("with the twin %q it says %v", twin, err)
		}
	}
}
