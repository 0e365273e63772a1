package operator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// inService is a venue with the given number of controllers, two origins and two links, and its status while all is well.
func inService(controllers int) (v *venue.Venue, s Status) {
	v = venue.Default()
	for i := range controllers {
		name := fmt.Sprint("c", i)
		v.Controllers, s.Controllers = append(v.Controllers, venue.Controller{Name: name}), append(s.Controllers, Replica{Name: name, Healthy: true})
	}
	v.Origins, s.Origins = []venue.Origin{{Name: "o0"}, {Name: "o1"}}, []Origin{{Name: "o0", Healthy: true}, {Name: "o1", Healthy: true}}
	v.Links, s.Links = []venue.Link{{Name: "L0"}, {Name: "L1"}}, []Link{{Name: "L0", State: Up}, {Name: "L1", State: Degraded}}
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
		{controllers: 3, stop: "L9", refusal: `no controller, origin or link "L9"`},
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
		{controllers: 3, stop: "L0", away: "L1", refusal: "the last link"},
		{controllers: 3, trouble: func(s *Status) { s.Links = append(s.Links, Link{Name: "removed", State: Down}) }, stop: "L0"},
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
