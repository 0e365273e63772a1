package drill

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const maxProfileBytes = 1 << 28

// ask fetches a page of a node's ops endpoint.
func (h *Hall) ask(ctx context.Context, name, page string) ([]byte, error) {
	p := h.site.places[name]
	client := http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return p.space.Dial(ctx, netip.Addr{}, address)
		},
	}}
	answer, err := httpcall.Do(ctx, &client, http.MethodGet, "http://"+p.address(p.ports.ops)+page, nil, maxProfileBytes)
	if err != nil {
		return nil, err
	}
	return answer.Bytes, answer.Err()
}

func (h *Hall) awaitReady(ctx context.Context, name, role string) error {
	var why error
	for {
		err := h.probe(ctx, name, role)
		if err == nil {
			return nil
		}
		if why == nil || ctx.Err() == nil {
			why = err
		}
		if !sleep.For(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%w; %s was not ready: %w", context.Cause(ctx), name, why)
		}
	}
}

func (h *Hall) probe(ctx context.Context, name, role string) error {
	if h.Rival == nil || role != string(trust.Link) {
		_, err := h.ask(ctx, name, "/readyz")
		return err
	}
	edge, _ := h.Venue.Edge(name)
	conn, err := h.site.places[name].space.Dial(ctx, netip.Addr{}, edge.Public)
	if err != nil {
		return err
	}
	return conn.Close()
}
