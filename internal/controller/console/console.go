// Package console shows operators what the controllers know: the console's page, the operator's API, and the metrics.
//
// Every controller serves it. Each hears all links and holds the plan, so a standby's figures are the leader's.
package console

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/controller/logkeeper"
	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// The console shares a process with the slot loop, so what strangers can make it hold is small.
const (
	strangers    = 256
	maxBodyBytes = 4 << 10
)

// Controller is what the console needs of the controller that it runs in.
type Controller interface {
	Snapshot(context.Context) controller.Snapshot
	FreshSnapshot(ctx context.Context, phones bool) controller.Snapshot
	Contacts(ctx context.Context, controller string) ([]string, error)
	MissedWitnesses(ctx context.Context, controller string) ([]string, error)
	Drains(context.Context) (map[store.Target]bool, error)
	Drain(context.Context, store.Target) (store.Drain, error)
	SetDrain(context.Context, store.Target, store.Drain) error
	Register() register.Client
}

type console struct {
	node       *node.Node
	controller Controller
	revoker    revoker
	counter    Counter
	origins    *http.Client
	flights    singleflight.Group
	sessions   sessions
	recent     survey // only the one survey in flight touches it
	// unlogged counts the actions that wait for an origin, and the one that is being tried holds depositing.
	unlogged   atomic.Int32
	depositing sync.Mutex
}

// Run runs a controller with its console.
func Run(ctx context.Context, n *node.Node) error {
	c, err := controller.New(n)
	if err != nil {
		return err
	}
	both, ctx := errgroup.WithContext(ctx)
	keeper := logkeeper.New(n)
	both.Go(func() error { keeper.Run(ctx); return nil })
	both.Go(func() error { keeper.AwaitVetting(); return c.Run(ctx) })
	served := &console{node: n, controller: c, revoker: c, counter: c.Counter(), origins: newOriginClient(n)}
	both.Go(func() error { return served.serve(ctx, served.handler()) })
	both.Go(func() error {
		for sleep.For(ctx, plan.Slot) {
			served.sessions.refresh(ctx, c.Register())
		}
		return nil
	})
	return both.Wait()
}

// serve adds the metrics and, if the venue file gives this controller an address for it, serves until ctx ends.
func (c *console) serve(ctx context.Context, handler http.Handler) error {
	n := c.node
	defer c.origins.CloseIdleConnections()
	n.Metrics.MustRegister(c)
	port := inbound.Port{Strangers: strangers, TLS: c.tlsConfig()}
	listener, err := n.Listen(port, func(v *venue.Venue) string { self, _ := v.Controller(n.Name); return self.Console })
	if err != nil {
		return fmt.Errorf("console: %w", err)
	}
	server := &http.Server{Handler: handler, ConnContext: withCallersTurn, ReadTimeout: 5 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := inbound.Serve(server, listener); ctx.Err() == nil {
		return fmt.Errorf("console: %w", err)
	}
	return nil
}

func (c *console) tlsConfig() *tls.Config {
	public, mutual := c.node.Keys.PhoneTLS(), c.node.Keys.ServerTLS(trust.Operator)
	// Without resumption, a session begun under one name cannot be carried over to the other.
	public.SessionTicketsDisabled, mutual.SessionTicketsDisabled = true, true
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == operator.ServerName {
			return mutual, nil
		}
		return public, nil
	}}
}

// document is an answer that is already encoded.
type document struct {
	mediaType string
	bytes     []byte
}

// written stands for one that has been sent.
type written struct{}

// call answers one request with a value for JSON, with a document, with nothing, or with an error.
type call func(w http.ResponseWriter, r *http.Request) (any, error)

func (answer call) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	value, err := answer(w, r)
	*turnOf(r) = callersTurn{began: time.Now(), reused: true}
	status := http.StatusOK
	if err != nil {
		problem, ok := errors.AsType[*operator.Problem](err)
		if !ok {
			problem = &operator.Problem{Status: http.StatusServiceUnavailable, Message: err.Error()}
		}
		status, value = problem.Status, problem
	} else if _, ok := value.(written); ok {
		return
	} else if value == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	} else if u, ok := value.(unconfirmed); ok {
		status, value = u.status, u.value
	} else if d, ok := value.(document); ok {
		w.Header().Set("Content-Type", d.mediaType)
		_, _ = w.Write(d.bytes) // it fails only if the caller has gone
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // it fails only if the caller has gone
}

func refuse(status int, format string, args ...any) error {
	return &operator.Problem{Status: status, Message: fmt.Sprintf(format, args...)}
}

func decode(w http.ResponseWriter, r *http.Request, value any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return refuse(http.StatusBadRequest, "the body is not the JSON of this call: %v", err)
	}
	return nil
}
