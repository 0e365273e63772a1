package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/net/backhaul"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// An edge that cannot reach an origin may still reach another edge that can. That one then carries the connection, and TLS runs from end to end.
// So the edge in between can delay it, but can neither read nor change it, and the origin sees the edge that dialled.

// TunnelPattern is the route of Tunnels.
const TunnelPattern = "GET " + tunnelURL + "{node}"

const (
	tunnelURL = "/v1/tunnel/"
	// carriedQuery marks the request of a connection that is carried.
	carriedQuery = "carried"
	// tunnelOpen is the whole answer of an edge that has reached the node.
	tunnelOpen = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: kestrel-tunnel\r\n\r\n"
)

// Tunnels carries other edges' connections. Each edge has one to each node.
type Tunnels struct {
	// AddressOf is false for a node that they may not be carried to.
	AddressOf func(node string) (string, bool)

	newest sync.Map // has a *context.CancelFunc for the names of each pair
}

func (t *Tunnels) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	address, known := t.AddressOf(r.PathValue("node"))
	if !known {
		http.NotFound(w, r)
		return
	}
	ctx, end := context.WithCancel(r.Context())
	defer end()
	peer, _ := trust.PeerOf(*r.TLS)
	pair := [2]string{peer.Name, r.PathValue("node")}
	if older, had := t.newest.Swap(pair, &end); had {
		(*older.(*context.CancelFunc))()
	}
	defer t.newest.CompareAndDelete(pair, &end)
	far, err := dial(ctx, address)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	context.AfterFunc(ctx, func() { far.Close() })
	backhaul.Tune(far)
	near, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	context.AfterFunc(ctx, func() { near.Close() })
	near.SetDeadline(time.Time{})
	if _, err := io.WriteString(near, tunnelOpen); err != nil {
		return
	}
	go func() {
		defer end()
		_, _ = io.Copy(far, buffered) // the ends tell why
	}()
	_, _ = io.Copy(near, far)
}

// Carrier is an edge that has Tunnels.
type Carrier struct {
	Address string
	TLS     *tls.Config
}

var errNotCarried = errors.New("the edge in between does not reach it either")

// dial returns a connection to a node, on which the caller speaks first.
func (c Carrier) dial(ctx context.Context, node string) (net.Conn, error) {
	tcp, err := dial(ctx, c.Address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	backhaul.Tune(tcp)
	conn, answer := tls.Client(tcp, c.TLS), make([]byte, len(tunnelOpen))
	if _, err = fmt.Fprintf(conn, "GET %s%s HTTP/1.1\r\nHost: kestrel\r\nConnection: Upgrade, close\r\nUpgrade: kestrel-tunnel\r\n\r\n", tunnelURL, node); err == nil {
		_, err = io.ReadFull(conn, answer)
	}
	if err != nil || string(answer) != tunnelOpen {
		tcp.Close()
		return nil, errors.Join(errNotCarried, err)
	}
	return conn, nil
}

func dial(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: answerTime}).DialContext(ctx, "tcp", address)
}
