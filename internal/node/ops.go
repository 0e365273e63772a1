package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// maxOpsConnections keeps the endpoint, which has no sign-in, from using up the node's files.
	maxOpsConnections = 64
	// answerTime is the longest that /readyz and /metrics wait for the role, whose lock may be stuck.
	answerTime = 3 * time.Second
)

func (n *Node) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kestrel_ready", Help: "1 while the node is ready.",
			ConstLabels: prometheus.Labels{"node": n.Name, "role": string(n.Keys.Identity().Role)},
		}, func() float64 {
			if n.Ready() != nil {
				return 0
			}
			return 1
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kestrel_certificate_expiry_timestamp_seconds", Help: "When the first of the node's certificates, or their root, runs out.",
		}, func() float64 { return float64(n.Keys.Expires().Unix()) }),
	)
	return registry
}

// serveOps serves metrics, health and profiles until stop is called. The node is not ready once ctx has ended.
//
// It has no sign-in, so it listens only at its host, also if that is a name. The node does not wait for DNS or for an interface.
func (n *Node) serveOps(ctx context.Context) (stop func(), err error) {
	self, _ := n.entryIn(n.Venue())
	if self.ops = cmp.Or(self.ops, n.Ops); self.ops == "" {
		return func() {}, nil
	}
	port := inbound.Port{Strangers: maxOpsConnections}
	listener, err := port.Listen(self.ops)
	if _, unresolved := errors.AsType[*net.DNSError](err); unresolved || errors.Is(err, syscall.EADDRNOTAVAIL) {
		slog.Error("ops stays closed until its host is an address of this machine; 0.0.0.0 stands for all", "node", n.Name, "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("ops: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", n.whileHealthy(inTurn(promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{}))))
	mux.Handle("GET /healthz", n.whileHealthy(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") }))
	mux.Handle("GET /readyz", n.whileHealthy(func(w http.ResponseWriter, _ *http.Request) {
		if ctx.Err() != nil {
			http.Error(w, "stopping", http.StatusServiceUnavailable)
		} else if err := n.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ready")
		}
	}))
	mux.HandleFunc("GET /debug/pprof/", n.whileProfiling(pprof.Index))
	mux.HandleFunc("GET /debug/pprof/profile", n.whileProfiling(pprof.Profile))
	mux.HandleFunc("GET /debug/pprof/trace", n.whileProfiling(pprof.Trace))
	server := &http.Server{Handler: mux, ReadTimeout: 5 * time.Second, IdleTimeout: time.Minute, WriteTimeout: 30 * time.Second}
	open, shut := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		for listener == nil && sleep.For(open, time.Second) {
			listener, _ = port.Listen(self.ops)
		}
		if listener != nil {
			_ = inbound.Serve(server, listener)
		}
	}()
	return func() { shut(); _ = server.Close() }, nil
}

// inTurn serves one request at a time. A request outlasts its connection, so counting those would not bound the work.
func inTurn(handler http.Handler) http.HandlerFunc {
	turn := make(chan struct{}, 1)
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
			handler.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	}
}

// whileHealthy answers for a stuck node itself, so that requests do not pile up behind its lock.
func (n *Node) whileHealthy(serve http.HandlerFunc) http.Handler {
	return http.TimeoutHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := n.Healthy(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		serve(w, r)
	}), answerTime, fmt.Sprintln("the node has not answered in", answerTime))
}

func (n *Node) whileProfiling(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !n.Venue().Profiling {
			http.Error(w, "set profiling: true in the venue file, and reload", http.StatusNotFound)
			return
		}
		serve(w, r)
	}
}
