package main

import (
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestDroppingRootsEndsNoTicketsOfOpenDoorsUnasked(t *testing.T) {
	r := rig.New(t, 1, nil)
	for _, c := range []struct{ replace, open, asked, refused bool }{{open: true}, {replace: true}, {open: true, refused: true}, {open: true, asked: true}} {
		if r.Venue.Doors.Open = c.open; c.replace {
			rig.Must(t, trust.RotateRoots(r.Dir(node.AuthorityFolder)))
		}
		err := (&initCmd{Out: r.Dir(""), DropOldRoots: true, EndTickets: c.asked}).checkLosses(r.Venue, r.Venue)
		if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "--end-tickets") {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
