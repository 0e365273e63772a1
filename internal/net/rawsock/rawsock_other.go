//go:build !linux

package rawsock

import (
	"errors"
	"os"
	"time"
)

// offerWithin stands in for a write that does not wait. A deadline that had passed would stop the write untried.
const offerWithin = 20 * time.Millisecond

// Offer writes as much as the kernel has room for now.
func (c *Conn) Offer(b []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(offerWithin))
	n, err := c.Write(b)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return n, err
}

// Unread is false where the kernel cannot be asked.
func (c *Conn) Unread() bool { return false }
