package controller_test

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// namesake is a process with the number of L0's edge. It keeps dialling c0, as an edge does.
type namesake struct {
	mu sync.Mutex
	// tables has the dates of the plans that gave it a link.
	tables     []time.Duration
	dismissals int
}

func (h *hall) startNamesake(name, host string, zero time.Time) *namesake {
	n, config := &namesake{}, h.keysOf(trust.Identity{Role: trust.Link, Name: name}).ClientTLS(trust.Controller)
	talk := func(conn *tls.Conn) {
		ctx, cancel := context.WithCancel(h.t.Context())
		defer cancel()
		go func() {
			defer conn.NetConn().Close()
			_, _ = conn.Write(proto.AppendFramed(nil, &proto.Join{Version: proto.Version, Clock: time.Since(zero)}))
			for ok := true; ok; ok = sleep.For(ctx, plan.Slot/2) {
				_, _ = conn.Write(proto.AppendFramed(nil, &proto.Batch{Clock: time.Since(zero)}))
			}
		}()
		_ = proto.ReadControl(conn, n.hear)
	}
	go func() {
		for sleep.For(h.t.Context(), plan.Slot) {
			if conn, err := tls.DialWithDialer(&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(host)}}, "tcp", h.venue.Controllers[0].Address, config); err == nil {
				talk(conn)
			}
		}
	}()
	return n
}

func (n *namesake) hear(m proto.Message) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if change, is := m.(*proto.Change); is && len(change.Tables) > 0 {
		n.tables = append(n.tables, change.Born)
	} else if is && change.Dismissed {
		n.dismissals++
	}
	return nil
}

func (n *namesake) heard() (tables []time.Duration, dismissals int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.tables), n.dismissals
}

func TestARenamedEdgeNeverHoldsGrantsUnderBothNames(t *testing.T) {
	h, zero := smallHall(t, 1).open(), time.Now()
	h.links[0].stop()
	old := h.startNamesake("old-name", "127.0.0.1", zero)
	h.await("the old process serves while it is alone", func() bool { tables, _ := old.heard(); return len(tables) > 0 })
	renamed := h.startNamesake("L0", "127.0.0.1", zero)
	h.await("the listed one takes over", func() bool { tables, _ := renamed.heard(); return len(tables) > 3 })
	before, _ := old.heard()
	after, _ := renamed.heard()
	if last := slices.Max(before); last+plan.GrantLife > after[0] {
		t.Fatalf("the old process has grants from %v, and the new one from %v", last, after[0])
	}
	h.await("the old one is dismissed", func() bool { _, dismissals := old.heard(); return dismissals > 0 })
}

func TestAMovedEdgeDisplacesTheProcessOnItsOldMachine(t *testing.T) {
	h, zero := smallHall(t, 1).open(), time.Now()
	h.links[0].stop()
	old := h.startNamesake("L0", "127.0.0.2", zero)
	h.await("the old process serves while it is alone", func() bool { tables, _ := old.heard(); return len(tables) > 0 })
	moved := h.startNamesake("L0", "127.0.0.1", zero)
	h.await("the new one has had plans", func() bool { tables, dismissals := moved.heard(); return len(tables)+dismissals > 16 })
	if tables, _ := moved.heard(); len(tables) == 0 {
		t.Error("the process on the listed machine is still dismissed")
	}
}
