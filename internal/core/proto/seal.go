package proto

import (
	"crypto/sha256"
	"encoding/base64"
	"strconv"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A phone's reports reach the controllers through links, and nothing that a stolen link has been shown can tell the
// phone's report from that link's invention. So a ticket may be written SECRET~TOKEN. The phone
// keeps the secret from the links, and seals each report with it. Controllers work the secret out from the venue's
// seal key.
//
// Both steps are one SHA-256 of a key of fixed length and a message. The hash is cut short, so that it cannot be
// extended, and that makes it a message authentication code at a quarter of HMAC's cost.

const (
	secretBytes = 16
	maxDateMs   = 1 << 47
)

// Secret is the secret of a viewer's tickets.
func Secret(sealKey string, viewer plan.ViewerID) string {
	sum := sha256.Sum256(strconv.AppendUint(append(make([]byte, 0, 64), sealKey...), uint64(viewer), 10))
	var text [22]byte
	base64.RawURLEncoding.Encode(text[:], sum[:secretBytes])
	return string(text[:])
}

// SealOf is the seal of a report that is made at this date. It covers all that a plan is made from. It leaves out the
// viewer, for whom the secret stands, and the waits, which links add up.
func SealOf(r plan.Report, secret string, dateMs int64) plan.Seal {
	r.WaitedMs, r.Seal = 0, plan.Seal{DateMs: dateMs}
	c := sizers.Get().(*coder)
	defer sizers.Put(c)
	c.b = append(c.b[:0], secret...)
	report(c, &r)
	sum := sha256.Sum256(c.b)
	copy(r.Seal.MAC[:], sum[:])
	return r.Seal
}

func seal(c *coder, s *plan.Seal) {
	if upTo(c, &s.DateMs, maxDateMs); s.DateMs > 0 {
		mac := s.MAC[:]
		if blob(c, &mac, len(s.MAC)); c.reading {
			copy(s.MAC[:], mac)
		}
	}
}
