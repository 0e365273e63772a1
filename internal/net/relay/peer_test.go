package relay

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

// A parent may be stolen. This one answers with a megabyte of tiny fields, which would take 25 to parse.
func TestAParentsAnswerHasABoundedHeader(t *testing.T) {
	parent := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for i := range 100_000 {
			w.Header().Set(fmt.Sprint("F", i), "")
		}
		w.WriteHeader(http.StatusSwitchingProtocols)
	}))
	defer parent.Close()
	peer := Peer{Address: parent.Listener.Addr().String(), TLS: &tls.Config{InsecureSkipVerify: true}}
	conn, _, err := peer.connect(t.Context())
	if err == nil {
		conn.Close()
		t.Error("it has read the whole header")
	}
}
