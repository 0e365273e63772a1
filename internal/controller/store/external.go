package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/status"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// external is an etcd cluster that someone else runs, and whose disks are theirs to look after.
//
// etcd's client spreads calls over all endpoints, a paused one too, so every third call would time out. This keeps a
// client for each endpoint instead, and stays with one until a call to it fails.
type external struct {
	clients []*clientv3.Client
	turn    atomic.Uint64
	// failures counts the calls that have failed since the last that did not.
	failures atomic.Int64
	// cause is gRPC's word on the last of those. etcd's client gives only "deadline exceeded" for a certificate that is refused.
	cause atomic.Pointer[error]
}

// External uses an existing etcd cluster.
func External(config venue.Etcd) (*Store, error) {
	shared := clientv3.Config{
		Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 2 * time.Second,
		})},
		MaxCallSendMsgSize: 2 * partBytes,
	}
	if config.CA != "" || config.Cert != "" {
		var err error
		if shared.TLS, err = (transport.TLSInfo{TrustedCAFile: config.CA, CertFile: config.Cert, KeyFile: config.Key}).ClientConfig(); err != nil {
			return nil, fmt.Errorf("etcd: %w", err)
		}
	}
	e := &external{}
	shared.DialOptions = append(shared.DialOptions, grpc.WithChainUnaryInterceptor(e.noteCause))
	for _, endpoint := range config.Endpoints {
		shared.Endpoints = []string{endpoint}
		client, err := clientv3.New(shared)
		if err != nil {
			e.close()
			return nil, fmt.Errorf("etcd.endpoints: %s: %w", endpoint, err)
		}
		e.clients = append(e.clients, client)
	}
	return newStore(e, config.Prefix), nil
}

func (e *external) noteCause(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := call(ctx, method, request, reply, conn, options...)
	if err != nil {
		e.cause.Store(&err)
	}
	return err
}

func (e *external) run(ctx context.Context) error {
	<-ctx.Done()
	e.close()
	return nil
}

func (e *external) close() {
	for _, client := range e.clients {
		client.Close()
	}
}

func (e *external) call(ctx context.Context, f func(context.Context, clientv3.KV) error) error {
	turn := e.turn.Load()
	err := f(clientv3.WithRequireLeader(ctx), e.clients[turn%uint64(len(e.clients))])
	if err == nil {
		e.failures.Store(0)
	} else if e.turn.CompareAndSwap(turn, turn+1) {
		e.failures.Add(1)
	}
	return err
}

func (e *external) waiting() error {
	if e.failures.Load() >= int64(len(e.clients)) {
		err := errors.New("no endpoint of etcd answers, or etcd has no leader")
		if cause := e.cause.Load(); cause != nil {
			err = fmt.Errorf("%w: %s", err, status.Convert(*cause).Message())
		}
		return err
	}
	return nil
}

func (*external) wonTerm() uint64          { return 0 }
func (*external) campaign(context.Context) {}
func (*external) yield(context.Context)    {}
