package edge

import (
	"crypto/sha256"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// mostChecked is how many tickets make a generation. Two are kept.
const mostChecked = 1 << 16

// checkedTickets spares a ticket that comes again its two signatures, which are a fifth of a resumed handshake. Such a ticket is judged
// as one on an open connection is, so it still ends when it expires, is revoked or loses its signer. The zero value is empty.
type checkedTickets struct {
	mu           sync.Mutex
	newer, older map[[sha256.Size]byte]trust.Pass
}

// check is keys.CheckTicket.
func (c *checkedTickets) check(keys *trust.Keys, token string, now time.Time) (trust.Pass, error) {
	digest := sha256.Sum256([]byte(token))
	if pass, known := c.find(digest); known && keys.Honours(pass, now.Round(0)) { // by the time of day, in case the clock has been put right
		return pass, nil
	}
	pass, err := keys.CheckTicket(token, now)
	if err == nil && pass.Sponsor == nil { // Honours knows nothing of a voucher
		c.keep(digest, pass)
	}
	return pass, err
}

func (c *checkedTickets) find(digest [sha256.Size]byte) (pass trust.Pass, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if pass, known = c.newer[digest]; !known {
		pass, known = c.older[digest]
	}
	return pass, known
}

func (c *checkedTickets) keep(digest [sha256.Size]byte, pass trust.Pass) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newer == nil || len(c.newer) == mostChecked {
		c.newer, c.older = map[[sha256.Size]byte]trust.Pass{}, c.newer
	}
	c.newer[digest] = pass
}
