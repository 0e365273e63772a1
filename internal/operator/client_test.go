package operator_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// The first two controllers say nothing. The caller gives up before each could have had its 3 s in turn.
func TestSilentControllersDoNotHoldUpTheStatus(t *testing.T) {
	var last net.Listener
	r := rig.New(t, 1, func(v *venue.Venue) {
		v.Controllers = nil
		for i := range 3 {
			console, err := new(net.ListenConfig).Listen(t.Context(), "tcp", freeport.Address(t))
			rig.Must(t, err)
			t.Cleanup(func() { _ = console.Close() })
			c := venue.Controller{Name: fmt.Sprint("c", i), Address: freeport.Address(t), Peer: freeport.Address(t), Console: console.Addr().String()}
			last, v.Controllers = console, append(v.Controllers, c)
		}
	})
	server := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(operator.Status{Leader: "c2"})
	})}
	defer server.Close()
	listener := tls.NewListener(last, r.Keys("c2").ServerTLS(trust.Operator))
	go func() { _ = server.Serve(listener) }()
	n, err := node.Open(r.Dir(node.OperatorFolder), "")
	rig.Must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if status, err := operator.NewClient(n).Status(ctx); err != nil || status.Leader != "c2" {
		t.Errorf("got %+v, %v", status, err)
	}
}
