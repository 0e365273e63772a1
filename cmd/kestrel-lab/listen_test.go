package main

import (
	"net/netip"
	"testing"

	"github.com/alecthomas/kong"
)

// Whoever reaches that port gets a ticket.
func TestTheDemoIsKeptToThisMachineUnlessAsked(t *testing.T) {
	var c upCmd
	if err := kong.ApplyDefaults(&c); err != nil {
		t.Fatal(err)
	}
	if at, err := netip.ParseAddrPort(c.Listen); err != nil || !at.Addr().IsLoopback() {
		t.Errorf("it listens on %s", c.Listen)
	}
}
