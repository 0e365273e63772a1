package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/discovery"
)

func TestEachRequestTakesARadioThatWorks(t *testing.T) {
	var dead, unserved atomic.Value
	edge := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch radio, _, _ := strings.Cut(r.RemoteAddr, ":"); radio {
		case dead.Load():
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		case unserved.Load():
			w.Header().Set(discovery.RefusalHeader, discovery.Unplaced)
			http.Error(w, "any words", http.StatusForbidden)
		default:
			fmt.Fprint(w, "{}")
		}
	}))
	defer edge.Close()
	radios := []string{"127.0.0.2", "127.0.0.3"}
	client := &http.Client{Transport: Config{Links: []string{"%" + radios[0], "%" + radios[1]}}.transport()}
	defer client.CloseIdleConnections()
	for name, fault := range map[string]*atomic.Value{"dead": &dead, "on no link": &unserved} {
		for _, radio := range append(radios, "") {
			fault.Store(radio)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			if _, err := (discovery.Client{HTTP: client, URLs: []string{edge.URL}}).Programme(ctx); err != nil {
				t.Errorf("while %s is %s: %v", radio, name, err)
			}
			cancel()
		}
	}
}

func TestAnAppEntersThoughTheFirstEdgeAtTheDoorsAddressHangs(t *testing.T) {
	well := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"ticket": "new"}`) }))
	defer well.Close()
	_, port, _ := net.SplitHostPort(well.Listener.Addr().String())
	hung, err := net.Listen("tcp", "127.0.0.2:"+port)
	if err != nil {
		t.Fatal(err)
	}
	defer hung.Close()
	config := Config{URL: "http://doors.example:" + port}
	_, err = config.enter(t.Context(), func(context.Context, string) ([]string, error) { return []string{"127.0.0.2", "127.0.0.1"}, nil })
	if config.Ticket != "new" {
		t.Errorf("it has no ticket: %v", err)
	}
}

func TestAnAppDoesNotTryEveryAddressOfALostFamilyFirst(t *testing.T) {
	if got := otherFamilySecond([]string{"::1", "::2", "::3", "127.0.0.1"}); got[0] != "::1" || got[1] != "127.0.0.1" {
		t.Errorf("the order is %v", got)
	}
}
