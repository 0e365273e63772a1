package demo_test

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// tap watches, on the wire, which links a phone tells anything. It sees what the phone's own account would leave out, such as a
// ticket on a dial that was then refused.
type tap struct {
	told sync.Map // of lines
}

// line is one connection to a link.
type line struct {
	address string
	dialled time.Time
}

// longestGoodbye is more than the encrypted records of a TLS handshake that tells nothing: an alert, or a Finished. Any ticket
// is longer, since its signature alone has 64 bytes.
const longestGoodbye = 80

// hasTold counts only connections that were dialled after some time, which may be zero.
func (t *tap) hasTold(address string, after time.Time) bool {
	for l := range t.told.Range {
		if l := l.(line); l.address == address && l.dialled.After(after) {
			return true
		}
	}
	return false
}

// dial dials a link for a phone that speaks TLS.
func (a *air) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if slices.ContainsFunc(a.hall.Venue.Controllers, func(c venue.Controller) bool { return c.Console == address }) {
		return a.hall.Backhaul().Dial(ctx, netip.Addr{}, address)
	}
	l := line{address, time.Now()}
	conn, err := a.hall.DialLink(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &tapped{Conn: conn, tell: func() { a.tap.told.Store(l, true) }}, nil
}

type tapped struct {
	net.Conn
	tell    func()
	pending []byte // of a record that has not all been written
}

func (c *tapped) Write(b []byte) (int, error) {
	const header, encrypted = 5, 23
	for c.pending = append(c.pending, b...); len(c.pending) >= header; {
		length := int(binary.BigEndian.Uint16(c.pending[3:]))
		if c.pending[0] == encrypted && length > longestGoodbye {
			c.tell()
		}
		if len(c.pending) < header+length {
			break
		}
		c.pending = c.pending[header+length:]
	}
	return c.Conn.Write(b)
}
