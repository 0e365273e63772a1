package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

func hall(links int) *venue.Venue {
	v := venue.Default()
	v.Controllers = []venue.Controller{{Name: "c0", Address: "c0:1", Peer: "c0:2"}}
	v.Origins = []venue.Origin{{Name: "o0", Address: "o0:1"}}
	for i := range links {
		v.Links = append(v.Links, venue.Link{Name: fmt.Sprint("L", i), ID: plan.LinkID(i), Kbps: 1000, Public: fmt.Sprintf("l%d:1", i)})
	}
	return v
}

func mustInit(t testing.TB, v *venue.Venue, out string) *trust.Authority {
	t.Helper()
	authority, err := Init(v, out)
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func mustOpen(t *testing.T, out, name string) *Node {
	t.Helper()
	n, err := Open(filepath.Join(out, name), "")
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestAVenueIsFoundedOnce(t *testing.T) {
	out := t.TempDir()
	ticket, _ := mustInit(t, hall(1), out).Ticket("1", time.Hour)
	mark := filepath.Join(out, "c0", DataFolder, FoundingMark)
	if err := os.Remove(mark); err != nil {
		t.Fatalf("the first Init left no mark: %v", err)
	}
	mustInit(t, hall(2), out)
	if _, err := os.Stat(mark); err == nil {
		t.Error("adding a link founded the cluster again")
	}
	if _, err := mustOpen(t, out, "L1").Keys.VerifyTicket(ticket, time.Now()); err != nil {
		t.Errorf("the new link has another authority: %v", err)
	}
	if err := os.RemoveAll(filepath.Join(out, AuthorityFolder)); err != nil {
		t.Fatal(err)
	}
	if _, err := Init(hall(2), out); err == nil {
		t.Error("a missing authority was replaced")
	}
}

func TestABadReloadChangesNothing(t *testing.T) {
	out := t.TempDir()
	mustInit(t, hall(2), out)
	n := mustOpen(t, out, "L1")
	before := n.Venue()
	for name, change := range map[string]func(*venue.Venue){
		"leaves the node out": func(v *venue.Venue) { v.Links = v.Links[:1] },
		"renumbers it":        func(v *venue.Venue) { v.Links[1].ID = 9 },
		"changes the ladder":  func(v *venue.Venue) { v.Ladder = plan.Ladder{1} },
		"has a mistake":       func(v *venue.Venue) { v.Origins = nil },
	} {
		v := hall(2)
		change(v)
		if err := v.Save(filepath.Join(out, "L1", VenueFile)); err != nil {
			t.Fatal(err)
		}
		if n.Reload() == nil || n.Venue() != before {
			t.Errorf("a file that %s was loaded", name)
		}
	}
}

func TestOpsAndSystemdFollowTheRole(t *testing.T) {
	v, out := hall(1), t.TempDir()
	v.Links[0].Ops = freeport.Address(t)
	mustInit(t, v, out)
	await := listenAsSystemd(t)
	want := func(path string, status int, text string) {
		t.Helper()
		response, err := http.Get("http://" + v.Links[0].Ops + path)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != status || !strings.Contains(string(body), text) {
			t.Errorf("%s is %s: %s", path, response.Status, body)
		}
	}

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	err := mustOpen(t, out, "L0").Run(ctx, func(ctx context.Context, n *Node) error {
		var ready atomic.Bool
		n.ReadyWhen(func() error {
			if !ready.Load() {
				return errors.New("no majority")
			}
			return nil
		})
		await("WATCHDOG=1\nSTATUS=no majority")
		want("/healthz", http.StatusOK, "alive")
		want("/readyz", http.StatusServiceUnavailable, "no majority")
		want("/debug/pprof/heap", http.StatusNotFound, "profiling")

		v.Profiling = true
		mustInit(t, v, out)
		_ = syscall.Kill(os.Getpid(), syscall.SIGHUP)
		ready.Store(true)
		for await("READY=1"); !n.Venue().Profiling; await("READY=1") {
		}
		want("/readyz", http.StatusOK, "ready")
		want("/metrics", http.StatusOK, `kestrel_ready{node="L0",role="link"} 1`)
		want("/debug/pprof/heap", http.StatusOK, "")

		pump := n.Loop("the pump")
		pump.missed.Store(stuckAfter)
		if notice := await("the pump has been stuck"); strings.Contains(notice, "WATCHDOG") {
			t.Errorf("a stuck node fed the watchdog: %q", notice)
		}
		for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
			want(path, http.StatusServiceUnavailable, "the pump has been stuck")
		}
		pump.Rest()
		want("/healthz", http.StatusOK, "alive")

		stop()
		await("WATCHDOG=1\nSTOPPING=1")
		want("/readyz", http.StatusServiceUnavailable, "stopping")
		return ctx.Err()
	})
	if err != nil {
		t.Errorf("a node that was told to stop failed: %v", err)
	}
}

// listenAsSystemd returns a function that waits for a notice with the given text in it.
func listenAsSystemd(t *testing.T) func(text string) string {
	name := fmt.Sprint("@kestrel-test-", os.Getpid())
	socket, err := net.ListenPacket("unixgram", name)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	t.Setenv("NOTIFY_SOCKET", name)
	_ = socket.SetDeadline(time.Now().Add(time.Minute))
	return func(text string) string {
		t.Helper()
		for notice := make([]byte, 1024); ; {
			n, _, err := socket.ReadFrom(notice)
			if err != nil {
				t.Fatalf("waiting for %q: %v", text, err)
			}
			if strings.Contains(string(notice[:n]), text) {
				return string(notice[:n])
			}
		}
	}
}

func BenchmarkInitOfAStadium(b *testing.B) {
	for b.Loop() {
		mustInit(b, hall(666), b.TempDir())
	}
}
