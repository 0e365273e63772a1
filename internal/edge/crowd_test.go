package edge

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// A browser opens connections that it never uses, and nothing gives those dials back.
func TestTheDialsThatARouterMayWasteGrowWithItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for links, want := range map[int]bool{1: false, 30: true} {
			a, all := newAdmission(newRefusals()), true
			a.expect(links * usualViewers)
			for range 4500 {
				time.Sleep(time.Second / 150)
				conn, _ := net.Pipe()
				all = a.enter(netip.MustParseAddr("10.0.0.1"), conn) != nil && all
			}
			if all != want {
				t.Errorf("on a link that is %d times the usual, all got in: %v", links, all)
			}
		}
	})
}

func TestAnEdgeThatIsShortOfFilesKeepsNoIdleConnectionOfAPage(t *testing.T) {
	e := newEdge(benchNode(t), time.Now(), &oneSegment{}, 1)
	e.mostFiles = 6
	address, stop := start(t, e.link(0), http.NewServeMux())
	defer stop()
	for open := range 5 {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
		t.Cleanup(client.CloseIdleConnections)
		response, err := client.Head("https://" + address)
		if err != nil {
			t.Fatal(err)
		}
		if _ = response.Body.Close(); response.Close != (open >= 3) {
			t.Errorf("with %d connections open, the next is closed: %v", open, response.Close)
		}
	}
}
