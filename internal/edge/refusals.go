package edge

import (
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// refusal is why someone who has shown no ticket was turned away.
type refusal int

const (
	refusedAnswer  refusal = iota // with 503, since the wire had no room for it in time
	refusedDial                   // before its handshake, since its address connects too often
	refusedPlace                  // the lobby was full
	refusedBytes                  // its address has used up even the allowance for errors
	refusedAddress                // it is in no link's subnets
	refusedTicket                 // open doors have made too many
)

var refusalNames = [...]string{refusedAnswer: "busy", refusedDial: "dials", refusedPlace: "places", refusedBytes: "bytes", refusedAddress: "unplaced", refusedTicket: "tickets"}

// refusalLogEvery keeps strangers from filling the log.
const refusalLogEvery = 10 * time.Second

// refusals counts and logs each kind.
type refusals [len(refusalNames)]struct {
	count atomic.Int64
	log   rate.Sometimes
}

func newRefusals() *refusals {
	var r refusals
	for why := range r {
		r[why].log.Interval = refusalLogEvery
	}
	return &r
}

func (r *refusals) refuse(why refusal) {
	total := r[why].count.Add(1)
	r[why].log.Do(func() { slog.Warn("the link is turning visitors away", "reason", refusalNames[why], "total", total) })
}
