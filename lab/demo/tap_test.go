package demo_test

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
)

// tap watches, on the wire, which links a phone tells anything. It sees what the phone's own account would leave out, such as a
// ticket on a dial that was then refused.
type tap struct {
	told sync.Map // by address
}

// longestGoodbye is more than the encrypted records of a TLS handshake that tells nothing: an alert, or a Finished. Any ticket
// is longer, since its signature alone has 64 bytes.
const longestGoodbye = 80

func (t *tap) hasTold(address string) bool {
	_, told := t.told.Load(address)
	return told
}

// dial dials a link for a phone that speaks TLS.
func (a *air) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := a.hall.DialLink(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &tapped{Conn: conn, tell: func() { a.tap.told.Store(address, true) }}, nil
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
