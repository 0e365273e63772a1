package gateway

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// renewEvery is the least time between two tries to replace a ticket, as on the fan page. Players are told of a refusal meanwhile.
const renewEvery = 30 * time.Second

// keepTicket asks at the doors for a new ticket whenever one from there is refused. One that the gateway was given is never replaced.
func (g *Gateway) keepTicket(ctx context.Context, tickets chan<- string) {
	for g.walksIn && sleep.For(ctx, plan.Slot) {
		if !g.presentViewer().Status().Refused {
			continue
		}
		again := g.config
		again.Ticket = ""
		if _, err := again.enter(ctx, net.DefaultResolver.LookupHost); err != nil {
			slog.Warn("cannot renew the ticket", "error", err)
		} else {
			select {
			case tickets <- again.Ticket:
			case <-ctx.Done():
			}
		}
		g.awaitsTurn.Store(true)
		sleep.For(ctx, renewEvery)
		g.awaitsTurn.Store(false)
	}
}

// use replaces the viewer. The player's next request, or one that is waiting, starts a viewing on the new one.
func (g *Gateway) use(ticket string) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	next, err := g.openViewer(ticket, g.viewer.Edges())
	if err != nil {
		return err
	}
	if g.current != nil {
		g.current.failed.Store(true)
		g.leave()
	}
	g.viewer.Close()
	for len(g.arrivals) > 0 { // the new viewer counts its viewings afresh
		<-g.arrivals
	}
	g.viewer, g.ticket = next, ticket
	return nil
}
