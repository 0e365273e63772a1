package deploy

import (
	"net"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestNodesThatAreGivenOneAddressListenAtNoOther(t *testing.T) {
	h := securityHall(t, func(v *venue.Venue) { v.Origins[0].Ops = "localhost" + venue.PortOf(v.Origins[0].Ops) })
	securityServe(h, "c0", "o0", "o1", "L0")
	c, o, l := h.venue.Controllers[0], h.venue.Origins[0], h.venue.Links[0]
	for _, address := range []string{c.Address, c.Peer, c.Console, c.Ops, o.Address, o.Ops, l.Public, l.Address, l.Ops} {
		if conn, err := net.Dial("tcp", "127.0.0.2"+venue.PortOf(address)); err == nil {
			conn.Close()
			t.Errorf("the port of %s is open at 127.0.0.2", address)
		}
	}
}
