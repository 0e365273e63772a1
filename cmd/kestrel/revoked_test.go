package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// openHall has the edges e0 and e1, and open doors.
func openHall(t *testing.T) (v *venue.Venue, initialise func() error, keysOf func(name string) *trust.Keys) {
	v, dir := venue.Default(), t.TempDir()
	v.Controllers, v.Origins = []venue.Controller{{Name: "c0", Address: "unused:1", Peer: "unused:2"}}, []venue.Origin{{Name: "o0", Address: "unused:3"}}
	v.Links, v.Doors.Open = []venue.Link{{Name: "e0", Public: "unused:4", Kbps: 9000}, {Name: "e1", ID: 1, Public: "unused:5", Kbps: 9000}}, true
	initialise = func() error {
		c := initCmd{Venue: filepath.Join(dir, "venue.yaml"), Out: filepath.Join(dir, "hall"), Unrevoke: true, KeepCertificates: true}
		rig.Must(t, v.Save(c.Venue))
		return c.Run()
	}
	rig.Must(t, initialise())
	return v, initialise, func(name string) *trust.Keys {
		n, err := node.Open(filepath.Join(dir, "hall", name), "")
		rig.Must(t, err)
		return n.Keys
	}
}

func TestInitRefusesToRevokeANameThatNoNodeHasHad(t *testing.T) {
	v, initialise, _ := openHall(t)
	v.Links = v.Links[:1]
	rig.Must(t, initialise())
	rig.Must(t, initialise())
	for _, slip := range []string{"E1", "el"} {
		v.Revoked = []string{slip}
		if err := initialise(); err == nil || !strings.Contains(err.Error(), slip) || !strings.Contains(err.Error(), "[e1]") {
			t.Errorf("for %s it says: %v", slip, err)
		}
	}
	v.Revoked = []string{"e1"}
	rig.Must(t, initialise())
}

func TestARevokedEdgesTicketsStayEndedWhenItIsLetBack(t *testing.T) {
	v, initialise, keysOf := openHall(t)
	ticket := func(edge string) string {
		ticket, err := keysOf(edge).WalkInTicket(1, time.Now())
		rig.Must(t, err)
		return ticket
	}
	both, ended, others := v.Links, ticket("e1"), ticket("e0")
	v.Links, v.Revoked = both[:1], []string{"e1"}
	rig.Must(t, initialise())
	v.Links, v.Revoked = both, nil
	rig.Must(t, initialise())
	rig.Must(t, initialise())
	for ticket, good := range map[string]bool{ended: false, others: true, ticket("e1"): true} {
		if _, err := keysOf("e0").CheckTicket(ticket, time.Now()); err == nil != good {
			t.Errorf("a ticket should be good: %v, and has the error %v", good, err)
		}
	}
}
