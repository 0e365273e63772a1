package deploy

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/gateway"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The gateway holds a ticket, and asks for none. A web page whose host name has been turned to 127.0.0.1 can read its
// answers, and all that gives such a request away is that name.
func TestBugTheGatewayDoesNotAnswerAnotherSitesPage(t *testing.T) {
	if knownbug.MayFail(t, "S10") {
		return
	}
	h := securityHall(t, nil)
	securityServe(h, "c0", "o0", "o1", "L0")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(t, err)
	config := gateway.Config{URL: "https://" + h.venue.Links[0].Public, Ticket: h.tickets("1")[0], TLS: h.phoneTLS(), Links: []string{"L0"}}
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer cancel()
	serving.Go(func() { _ = gateway.Serve(ctx, listener, config) })

	get := func(host string) error {
		request, _ := http.NewRequest(http.MethodGet, "http://"+listener.Addr().String()+"/", nil)
		request.Host = host
		response, err := (&http.Client{Timeout: 5 * time.Second}).Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", response.Status, body)
		}
		return nil
	}
	rig.Eventually(t, func() error { return get(listener.Addr().String()) })
	if _, port, _ := net.SplitHostPort(listener.Addr().String()); get("elsewhere.example:"+port) == nil {
		t.Error("a gateway on loopback answers a request that was meant for elsewhere.example")
	}
}
