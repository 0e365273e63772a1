package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/deploy"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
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

// Edges that had two numbers for one link were granted more than it carries.
func TestALinkKeepsItsNumberOfSendersUnlessAnotherIsAskedFor(t *testing.T) {
	source, out := filepath.Join(t.TempDir(), "venue.yaml"), t.TempDir()
	for _, c := range []struct {
		kbps, senders  string
		asked, refused bool
		want           int
	}{
		{kbps: "4000000", senders: "0", want: 4},
		{kbps: "1500000", senders: "0", want: 4},
		{kbps: "6000000", senders: "0", want: 4},
		{kbps: "6000000", senders: "4", want: 4},
		{kbps: "6000000", senders: "1", refused: true, want: 4},
		{kbps: "6000000", senders: "1", asked: true, want: 1},
		{kbps: "6000000", senders: "0", want: 1},
		{kbps: "6000000", senders: "0", asked: true, want: 6},
		{kbps: "6000000", senders: "0", want: 6},
	} {
		text := strings.NewReplacer("kbps: 300000 #", "kbps: "+c.kbps+" #", "senders: 0", "senders: "+c.senders).Replace(string(deploy.VenueFile))
		rig.Must(t, os.WriteFile(source, []byte(text), 0o600))
		err := (&initCmd{Venue: source, Out: out, KeepCertificates: true, ChangeSenders: c.asked}).Run()
		if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "--change-senders") {
			t.Fatalf("%+v: got %v", c, err)
		}
		v, err := venue.Load(filepath.Join(out, "e0", node.VenueFile))
		rig.Must(t, err)
		if got := len(v.Topology().Shards(0)); got != c.want {
			t.Errorf("%+v: an edge is told of %d", c, got)
		}
	}
}
