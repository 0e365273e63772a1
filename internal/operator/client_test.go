package operator_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"sync"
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

// c0 is cut off from the others between the read and the write. If only it had the revocation, no undo of theirs could name it.
func TestARevocationThatOneControllerKeepsAloneGoesToTheMajorityToo(t *testing.T) {
	r := rig.New(t, 1, func(v *venue.Venue) {
		v.Controllers = nil
		for i := range 3 {
			c := venue.Controller{Name: fmt.Sprint("c", i), Address: freeport.Address(t), Peer: freeport.Address(t), Console: freeport.Address(t)}
			v.Controllers = append(v.Controllers, c)
		}
	})
	n, err := node.Open(r.Dir(node.OperatorFolder), "")
	rig.Must(t, err)
	var firstID sync.Map
	for _, c := range n.Venue().Controllers {
		listener, err := tls.Listen("tcp", c.Console, r.Keys(c.Name).ServerTLS(trust.Operator))
		rig.Must(t, err)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
			if call.Method == http.MethodGet {
				_, _ = w.Write([]byte(`{"version":1}`))
			} else if id, _ := firstID.LoadOrStore("id", call.FormValue("id")); id != call.FormValue("id") {
				w.WriteHeader(http.StatusBadRequest)
			} else if c.Name == "c0" {
				w.WriteHeader(http.StatusAccepted)
				_, _ = w.Write([]byte(`{"unconfirmed":"no majority","alone":true}`))
			} else {
				w.WriteHeader(http.StatusNoContent)
			}
		})}
		defer server.Close()
		go func() { _ = server.Serve(listener) }()
	}
	if err := operator.NewClient(n).Revoke(t.Context(), 7, true); err != nil {
		t.Errorf("it ends with %v", err)
	}
}
