package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// helloWithin is how long a connection may take to send a whole request.
const helloWithin = 10 * time.Second

// idleProbes find a phone that has left the hall while it was not watching, within 40 s. Statuses find one that was watching sooner.
var idleProbes = net.KeepAliveConfig{Enable: true, Idle: 20 * time.Second, Interval: 5 * time.Second, Count: 4}

// serve accepts phones until ctx ends.
func (e *edge) serve(ctx context.Context, siteOf func(*link) *http.ServeMux) error {
	me, _ := e.node.Venue().Edge(e.node.Name) // phones look for another address only once an edge has been away, so that takes a restart
	public := func(v *venue.Venue) string { return v.ListenForFans(me) }
	listener, err := e.node.ListenBy(public, e.listen)
	if err != nil {
		return err
	}
	return e.serveOn(ctx, listener, siteOf)
}

func (e *edge) listen(address string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{KeepAliveConfig: idleProbes}).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listening for phones: %w", err)
	}
	wanted := e.node.Venue().CongestionControl
	if err := rawsock.Choose(listener.(*net.TCPListener), wanted); err != nil {
		slog.Warn("the kernel does not offer this congestion control, so the edge uses the machine's default. "+
			"With Cubic, a path that loses 2% of its packets over a round trip of 70 ms carries only about 1.4 Mbit/s",
			"wanted", wanted, "remedy", "install kestrel-link.sysctl", "error", err)
	}
	dscp, _ := e.node.Venue().DSCP.Number()
	if err := rawsock.Mark(listener.(*net.TCPListener), dscp); err != nil {
		return nil, errors.Join(fmt.Errorf("marking packets to phones: %w", err), listener.Close())
	}
	return listener, nil
}

func (e *edge) serveOn(ctx context.Context, listener net.Listener, siteOf func(*link) *http.ServeMux) error {
	crowded := int64(e.mostFiles / 2)
	byLink := func(w http.ResponseWriter, r *http.Request) {
		if socketOf(r).asked(); r.URL.Path != proto.PathURL {
			socketOf(r).transcript.Forget()
		}
		l, network := socketOf(r).link.serving(r), e.node.Topology()
		if network.HasRadios() && network.Whole(e.linkOf(socketOf(r).from).id) != network.Whole(l.id) { // a stock player has roamed
			w.Header().Set("Connection", "close")
		}
		if e.open.Load() > crowded && !isKeptOpen(r) { // a browser would keep each of its connections for a minute
			w.Header().Set("Connection", "close")
		}
		l.mounted.Do(func() { l.mount(siteOf) })
		l.handler.ServeHTTP(w, r)
	}
	server := &http.Server{
		Handler: http.HandlerFunc(byLink), ConnContext: withSocket, ConnState: e.connChanged, ReadTimeout: helloWithin, IdleTimeout: time.Minute,
	}
	closed := make(chan struct{})
	defer context.AfterFunc(ctx, func() {
		defer close(closed)
		e.stopServing(server, listener)
	})()
	config := e.node.Keys.PhoneTLS().Clone()
	config.DynamicRecordSizingDisabled, config.CurvePreferences = true, keyExchanges
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		s := hello.Conn.(*socket)
		if !s.beginExchange() {
			return nil, net.ErrClosed
		}
		own := config.Clone()
		own.KeyLogWriter = &s.transcript
		return own, nil
	}
	if err := inbound.Serve(server, tls.NewListener(&sockets{Listener: listener, edge: e}, config)); ctx.Err() == nil {
		return err
	}
	<-closed
	return nil
}

// isKeptOpen tells whether a request is of a kind that would only be followed by a new handshake.
func isKeptOpen(r *http.Request) bool {
	return r.URL.Path == proto.PathURL || strings.HasPrefix(r.URL.Path, "/hls/") || r.URL.Query().Get("after") != ""
}

func (l *link) mount(siteOf func(*link) *http.ServeMux) {
	mux := http.NewServeMux()
	if l.placed() {
		mux = siteOf(l)
	} else {
		mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(discovery.RefusalHeader, discovery.Unplaced)
			http.Error(w, l.refuseUnplaced(r).Error(), http.StatusForbidden)
		})
	}
	mux.HandleFunc("GET "+proto.PathURL, l.servePath)
	l.handler = mux
}

// refuseUnplaced is for an address that no plan could make room for.
func (l *link) refuseUnplaced(r *http.Request) error {
	l.refusals.refuse(refusedAddress)
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return fmt.Errorf("join the venue's network to watch: %s is in no link's subnets", host)
}

// connChanged ends a stock player's path once its connection carries HTTP no more.
func (e *edge) connChanged(conn net.Conn, state http.ConnState) {
	s := socketUnder(conn)
	e.open.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1, http.StateHijacked: -1}[state])
	s.paid.Store(false) // any answer is over
	if (state == http.StateClosed || state == http.StateHijacked) && s.stock != nil {
		s.endStock()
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
