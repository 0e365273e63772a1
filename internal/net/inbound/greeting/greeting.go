// Package greeting bounds a peer's first words: a TLS handshake, or the header of its answer to an upgrade. The libraries
// that read those would gather far more than any honest peer sends, and net/http's ReadResponse has no bound at all.
package greeting

import (
	"errors"
	"net"
)

// MaxBytes is ample: a caller's side of a handshake is about 3 kB with its certificate, and an upgrade's answer 200 bytes.
const MaxBytes = 16 << 10

var errTooLong = errors.New("the peer's greeting is too long")

// Conn is a connection that begins with a greeting.
type Conn struct {
	net.Conn
	heard int
	over  bool
}

// Over lifts the bound. It must not be called during a Read.
func (c *Conn) Over() { c.over = true }

func (c *Conn) Read(b []byte) (int, error) {
	switch {
	case c.over:
		return c.Conn.Read(b)
	case c.heard == MaxBytes:
		return 0, errTooLong
	}
	n, err := c.Conn.Read(b[:min(len(b), MaxBytes-c.heard)])
	c.heard += n
	return n, err
}
