package node

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestAReloadGoesByWhereTheNodeReallyListens(t *testing.T) {
	out, v := t.TempDir(), hall(1)
	mustInit(t, v, out)
	n, address, opened := mustOpen(t, out, "L0"), "an interface", []string{}
	listener, err := n.ListenBy(func(*venue.Venue) string { return address }, func(address string) (net.Listener, error) {
		if address == "taken" {
			return nil, errors.New("in use")
		}
		opened = append(opened, address)
		return net.Listen("tcp", "127.0.0.1:0")
	})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()

	address = "all interfaces" // the machine has lost the first
	if err := n.Reload(); err != nil {
		t.Fatal(err)
	}
	keys := n.Keys.Digest()
	address, v.Links[0].Public = "taken", "moved:1"
	mustInit(t, v, out)
	if err := n.Reload(); err == nil || !bytes.Equal(n.Keys.Digest(), keys) {
		t.Errorf("it takes the certificate of an address that it cannot have: %v", err)
	}
	if want := []string{"an interface", "all interfaces", "all interfaces"}; !slices.Equal(opened, want) {
		t.Errorf("it listened on %q, want %q", opened, want)
	}
}
