package node

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestHealthFollowsTheLoops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, lock := new(Node), make(chan struct{}, 1)
		touch := func() { lock <- struct{}{}; <-lock }
		n.ReadyWhen(func() error { touch(); return errors.New("no majority") })
		n.Loop("the camera").Rest()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go n.checkLoops(ctx)
		go n.Probe(ctx, "the pump", touch)
		readyz := func() string {
			w := httptest.NewRecorder()
			n.whileHealthy(func(w http.ResponseWriter, _ *http.Request) {
				http.Error(w, n.unmet().Error(), http.StatusServiceUnavailable)
			}).
				ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/readyz", nil))
			return w.Body.String()
		}

		if time.Sleep(time.Minute); n.Healthy() != nil {
			t.Errorf("a node that only waits: %v", n.Healthy())
		}
		lock <- struct{}{}
		if got := readyz(); !strings.Contains(got, "has not answered") {
			t.Errorf("/readyz behind a lock that has just stuck: %s", got)
		}
		if time.Sleep(3 * time.Second); !strings.HasPrefix(readyz(), "the pump has been stuck for") {
			t.Errorf("/readyz behind a lock that has been stuck for 6 s: %s", readyz())
		}
		<-lock
		if time.Sleep(time.Second); n.Healthy() != nil {
			t.Errorf("the lock is free again: %v", n.Healthy())
		}
	})
}

// While a process is paused, time passes but no check runs. On waking, a check may come before the loop's next turn.
func TestAPausedNodeResumesHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(Node)
		n.Loop("the pump").Turn()
		time.Sleep(time.Hour)
		go n.checkLoops(t.Context())
		if time.Sleep(time.Second); n.Healthy() != nil {
			t.Error(n.Healthy())
		}
	})
}
