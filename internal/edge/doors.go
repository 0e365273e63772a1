package edge

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// A device needs one ticket for each of its browsers and apps.
	deviceTickets, deviceTicketEvery = 4, 10 * time.Minute
	// leastTickets is for a link that is too small to have a crowd of its own.
	leastTickets = 60
)

// door bounds the tickets that an edge makes for one link. Addresses that ask for no more than a device needs share one allowance, and
// the rest share another. So a flood from a few addresses competes only with the crowds that are behind routers.
type door struct {
	mu               sync.Mutex // guards the rest
	perMinute        int
	devices, routers *rate.Limiter
}

// admits takes a ticket from an allowance of so many a minute, if it has one.
func (d *door) admits(address *rate.Limiter, perMinute int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if every := rate.Limit(perMinute) / 60; perMinute != d.perMinute {
		d.perMinute, d.devices, d.routers = perMinute, rate.NewLimiter(every, perMinute), rate.NewLimiter(every, perMinute)
	}
	return address.Tokens() >= 1 && d.devices.Allow() && address.Allow() || d.routers.Allow()
}

// serveTicket answers discovery.TicketPattern.
func (l *link) serveTicket(w http.ResponseWriter, r *http.Request) {
	v := l.node.Venue()
	answer := func(status int, entry discovery.Entry) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(entry) // fails only if the phone has gone
	}
	if !v.Doors.Open {
		answer(http.StatusForbidden, discovery.Entry{Error: "the doors are not open: ask the venue for a ticket", SignIn: v.Doors.SignIn})
		return
	}
	listed := l.node.Topology().Link(l.id)
	start, kbps := l.id, l.told()*plan.Kbps(max(1, listed.Shard.Count)) // one address may bring all of a link's phones
	if !listed.Shared {
		start, kbps = spread(v.Links, l.id)
	}
	if !l.door.admits(socketOf(r).caller.tickets, cmp.Or(v.Doors.TicketsPerMinute, max(leastTickets, int(kbps/v.Ladder[0])))) {
		l.refusals.refuse(refusedTicket)
		w.Header().Set("Retry-After", retrySeconds)
		answer(http.StatusTooManyRequests, discovery.Entry{Error: "too many tickets have been asked for here: try again in a moment"})
		return
	}
	ticket, err := l.node.Keys.WalkInTicket(l.walkIns.Add(1), time.Now())
	if err != nil {
		answer(http.StatusInternalServerError, discovery.Entry{Error: err.Error()})
		return
	}
	l.metrics.madeTickets.Inc()
	l.admission.refund() // a browser opens about one connection that it never uses
	answer(http.StatusOK, discovery.Entry{Ticket: ticket, Start: start})
}

// spread picks one of the links that have addresses of their own, with odds by its rate, and adds up those rates. One address may
// bring the whole house to any one of them.
func spread(links []venue.Link, own plan.LinkID) (start plan.LinkID, total plan.Kbps) {
	start = own
	for _, l := range links {
		if !l.Shared() && l.Kbps > 0 {
			if total += l.Kbps; rand.N(total) < l.Kbps {
				start = l.ID
			}
		}
	}
	return start, total
}
