package controller_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// c1 stands in for a release before v0.6.0, which names no version.
func TestControllersOfDifferentReleasesRefuseEachOther(t *testing.T) {
	const refusal = "the controllers run different releases"
	h := smallHall(t, 3)
	listener, err := inbound.Port{Strangers: 8, TLS: h.Keys("c1").ServerTLS(trust.Controller)}.Listen(h.venue.Controllers[1].Peer)
	h.must(err)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{"Name": "c1"}`)) })}
	defer server.Close()
	go func() { _ = inbound.Serve(server, listener) }()
	h.start("c0")
	h.awaitWaiting("c0", "c1 runs but cannot say what it holds ("+refusal)

	client := &http.Client{Transport: &http.Transport{TLSClientConfig: h.Keys("c1").ClientTLS(trust.Controller)}}
	defer client.CloseIdleConnections()
	answer, err := httpcall.Do(t.Context(), client, http.MethodPost, "https://"+h.venue.Controllers[0].Peer+"/kestrel/replica", nil, 1<<10)
	if err != nil || !strings.Contains(string(answer.Bytes), refusal) {
		t.Errorf("its question is answered with %s: %v", answer.Bytes, err)
	}
}
