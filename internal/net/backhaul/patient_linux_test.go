package backhaul

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// slowNode answers a call with no body only when it is let, and counts its calls and its connections.
type slowNode struct {
	*httptest.Server
	let          chan struct{}
	calls, conns atomic.Int64
}

func newSlowNode(t *testing.T) *slowNode {
	n := &slowNode{let: make(chan struct{})}
	n.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.calls.Add(1); r.ContentLength == 0 {
			<-n.let
		}
		_, _ = io.WriteString(w, "answer")
	}))
	n.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			n.conns.Add(1)
		}
	}
	n.StartTLS()
	t.Cleanup(n.Close)
	return n
}

func TestALateNodeGetsOnePollAtATimeAndEveryOtherCall(t *testing.T) {
	n := newSlowNode(t)
	client := &http.Client{Transport: NewPatient(n.Client().Transport.(*http.Transport))}
	call := func(ctx context.Context, body string) error {
		r, _ := http.NewRequestWithContext(ctx, http.MethodPost, n.URL, strings.NewReader(body))
		answer, err := client.Do(r)
		if err == nil {
			_, err = io.ReadAll(answer.Body)
			_ = answer.Body.Close()
		}
		return err
	}
	ctx, giveUp := context.WithCancel(t.Context())
	go func() {
		for n.calls.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		giveUp()
	}()
	if call(ctx, "") == nil {
		t.Fatal("a call that was given up has an answer")
	}
	for range 5 {
		ctx, giveUp := context.WithTimeout(t.Context(), ackTime/2)
		_ = call(ctx, "")
		giveUp()
	}
	if calls, conns := n.calls.Load(), n.conns.Load(); calls != 1 || conns != 1 {
		t.Errorf("the node has had %d calls on %d connections", calls, conns)
	}
	if err := call(t.Context(), "a write"); err != nil {
		t.Errorf("a call of another kind: %v", err)
	}
	close(n.let)
	if err := call(t.Context(), ""); err != nil || n.conns.Load() != 2 {
		t.Errorf("once it answers, it has had %d connections: %v", n.conns.Load(), err)
	}
}
