package ingest

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// pipes is a listener in memory, since a fake clock stands still while a socket is read.
type pipes struct {
	conns  chan net.Conn
	closed sync.Once
}

func (p *pipes) dial() net.Conn {
	near, far := net.Pipe()
	p.conns <- far
	return near
}

func (p *pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *pipes) Close() error   { p.closed.Do(func() { close(p.conns) }); return nil }
func (p *pipes) Addr() net.Addr { return new(net.TCPAddr) }

func TestPartsDoNotOvertakeEachOtherOnTheWayToASlowOrigin(t *testing.T) {
	synctest.Test(t, partsKeepTheirTurns)
}

func partsKeepTheirTurns(t *testing.T) {
	var mu sync.Mutex
	var taken []string
	listeners := map[string]*pipes{}
	serve := func(address string, handler http.HandlerFunc) *httptest.Server {
		listeners[address] = &pipes{conns: make(chan net.Conn)}
		server := &httptest.Server{Listener: listeners[address], Config: &http.Server{Handler: handler}}
		server.StartTLS()
		return server
	}
	quick := serve("127.0.0.1:1", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) })
	slow := serve("127.0.0.1:2", func(w http.ResponseWriter, r *http.Request) {
		part := r.URL.Query().Get("part")
		if part == "0" {
			time.Sleep(100 * time.Millisecond)
		}
		mu.Lock()
		defer mu.Unlock()
		if part != "" {
			taken = append(taken, part+":"+r.URL.Query().Get("sizes"))
		}
		_, _ = w.Write([]byte("{}"))
	})
	defer quick.Close()
	defer slow.Close()
	origins := []venue.Origin{{Name: "quick", Address: "127.0.0.1:1"}, {Name: "slow", Address: "127.0.0.1:2"}}
	c := New(&venue.Venue{Origins: origins}, quick.Client().Transport.(*http.Transport).TLSClientConfig)
	c.DialWith(func(_ context.Context, _, address string) (net.Conn, error) { return listeners[address].dial(), nil })
	defer c.Close()

	var parts []Part
	for sent := range 4 {
		parts = append(parts, Part{make([]byte, 64)})
		if err := c.PutParts(t.Context(), Feed{Name: "main"}, 0, parts, sent); err != nil {
			t.Fatal(err)
		}
	}
	c.calls.Wait()
	mu.Lock()
	defer mu.Unlock()
	if !slices.Equal(taken, []string{"0:64", "1:64,64,64"}) { // those that waited go together
		t.Errorf("the slow origin was sent the parts %v", taken)
	}
}
