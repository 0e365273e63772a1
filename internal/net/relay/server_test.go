package relay

import (
	"context"
	"crypto/tls"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The two have one name, as an edge's old and new process do after a move.
func TestTwoProcessesOfOneEdgeKeepTheirConnections(t *testing.T) {
	if knownbug.Fails(t, "T59-3", "throw each other off") {
		return
	}
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	listener, err := Port(&tls.Config{Certificates: certified.TLS.Certificates}).Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	accepted := make(chan struct{})
	running.Go(func() {
		_ = Serve(ctx, listener, &Server{Accept: func(*Conn) (func(proto.Message), func()) {
			select {
			case accepted <- struct{}{}:
			case <-ctx.Done():
			}
			return func(proto.Message) {}, func() {}
		}})
	})
	for range 2 {
		peer := &Peer{
			Address: listener.Addr().String(), TLS: &tls.Config{InsecureSkipVerify: true}, Lost: func() {},
			Connected: func(*Conn) func(proto.Message) error { return func(proto.Message) error { return nil } },
		}
		running.Go(func() { peer.Run(ctx) })
	}
	for range 6 {
		select {
		case <-accepted:
		case <-ctx.Done():
			return
		}
	}
	t.Error("they throw each other off")
}
