package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// helloWithin is how long a connection may take to send a whole request.
const helloWithin = 10 * time.Second

// idleProbes find a phone that has left the hall while it was not watching, within 40 s. Statuses find one that was watching sooner.
var idleProbes = net.KeepAliveConfig{Enable: true, Idle: 20 * time.Second, Interval: 5 * time.Second, Count: 4}

// serve accepts phones until ctx ends.
func (l *link) serve(ctx context.Context, mux *http.ServeMux) error {
	me, _ := l.node.Venue().Link(l.node.Name)
	listener, err := (&net.ListenConfig{KeepAliveConfig: idleProbes}).Listen(ctx, "tcp", venue.ListenOn(me.Public))
	if err != nil {
		return fmt.Errorf("listening for phones: %w", err)
	}
	wanted := l.node.Venue().CongestionControl
	if err := rawsock.Choose(listener.(*net.TCPListener), wanted); err != nil {
		slog.Warn("the kernel does not offer this congestion control, so the link uses the machine's default. "+
			"With Cubic, a path that loses 2% of its packets over a round trip of 70 ms carries only about 1.4 Mbit/s",
			"wanted", wanted, "remedy", "install kestrel-link.sysctl", "error", err)
	}
	return l.serveOn(ctx, listener, mux)
}

func (l *link) serveOn(ctx context.Context, listener net.Listener, mux *http.ServeMux) error {
	mux.HandleFunc("GET "+proto.PathURL, l.servePath)
	server := &http.Server{
		Handler: mux, ConnContext: withSocket, ConnState: l.connChanged, ReadTimeout: helloWithin, IdleTimeout: time.Minute,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	config := l.node.Keys.PhoneTLS().Clone()
	config.DynamicRecordSizingDisabled = true
	if err := inbound.Serve(server, tls.NewListener(sockets{listener, l.admission, ctx.Done()}, config)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// connChanged ends a stock player's path once its connection carries HTTP no more.
func (l *link) connChanged(conn net.Conn, state http.ConnState) {
	s := socketUnder(conn)
	s.paid.Store(false) // any answer is over
	if (state == http.StateClosed || state == http.StateHijacked) && s.stock != nil {
		l.tell(func(time.Duration) { l.closeStock(s) })
	}
}

type socketKey struct{}

// withSocket lets a handler find the socket under its connection.
func withSocket(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, socketUnder(conn))
}

func socketUnder(conn net.Conn) *socket {
	return inbound.Accepted(conn).(*tls.Conn).NetConn().(*socket)
}

func socketOf(r *http.Request) *socket { return r.Context().Value(socketKey{}).(*socket) }
