package controller_test

import (
	"context"
	"crypto/tls"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// embed runs a controller in this process, where its methods can be called.
func (h *hall) embed(name string) *controller.Controller {
	n, err := node.Open(filepath.Join(h.dir, name), filepath.Join(h.dir, "records"))
	h.must(err)
	c, err := controller.New(n)
	h.must(err)
	var running sync.WaitGroup
	running.Go(func() {
		if err := c.Run(h.t.Context()); err != nil {
			h.t.Error(err)
		}
	})
	h.t.Cleanup(running.Wait)
	return c
}

// keysOf issues a new certificate.
func (h *hall) keysOf(id trust.Identity) *trust.Keys {
	authority, err := trust.OpenAuthority(filepath.Join(h.dir, "authority"))
	h.must(err)
	dir := h.t.TempDir()
	h.must(authority.Issue(dir, id))
	keys, err := trust.Load(dir)
	h.must(err)
	return keys
}

// dialAs connects to a controller's port for links, with a new certificate.
func (h *hall) dialAs(id trust.Identity, name string) *tls.Conn {
	c, _ := h.venue.Controller(name)
	conn, err := tls.Dial("tcp", c.Address, h.keysOf(id).ClientTLS(trust.Controller))
	h.must(err)
	h.t.Cleanup(func() { conn.NetConn().Close() })
	return conn
}

func TestAStandbyKnowsTheHallAndCanDrainALink(t *testing.T) {
	h := smallHall(t, 3).open()
	standby := h.names(h.leader())[0]
	h.kill(standby)
	c := h.embed(standby)
	var s controller.Snapshot
	h.await("the standby knows everything", func() bool {
		s = c.Snapshot(context.Background())
		return len(s.Reports) == 30 && len(s.Plan.Grants) == 30 && s.Slot.Plan.Epoch == s.Epoch &&
			!slices.ContainsFunc(s.Replicas, func(r controller.Replica) bool { return !r.Answers || r.Name == standby && r.Waiting != "" }) &&
			!slices.ContainsFunc(s.Links, func(l controller.Link) bool { return !l.Alive })
	})
	if len(s.Replicas) != 3 || len(s.Links) != 3 || s.Links[1].Name != "L1" {
		t.Errorf("replicas %+v, links %+v", s.Replicas, s.Links)
	}

	drain := func(on bool) bool {
		drain, err := c.Drain(context.Background(), store.OfLink(1))
		drain.On = on
		return err == nil && c.SetDrain(context.Background(), store.OfLink(1), drain) == nil
	}
	h.await("the drain is stored", func() bool { return drain(true) })
	h.links[1].stop()
	h.kill(h.names(standby)[0])
	h.links[1] = startLink(t, filepath.Join(h.dir, "L1"), h.crowd)
	h.await("the link drains in its next life too", func() bool { return h.links[1].state().draining })
	if h.links[0].state().draining {
		t.Error("another link drains")
	}
	h.await("the drain is withdrawn", func() bool { return drain(false) })
	h.await("the link is back", func() bool { return !h.links[1].state().draining })
}

func TestALinkIsToldWhichNeighboursAreUpAndNotDraining(t *testing.T) {
	h := smallHall(t, 1).open()
	told := func(what string, want ...plan.LinkID) {
		plans := len(h.links[1].state().arrivals)
		h.await(what, func() bool {
			s := h.links[1].state()
			return len(s.arrivals) > plans && slices.Equal(s.spares, want)
		})
	}
	told("both neighbours are spares", 2, 0)
	h.links[2].stop()
	told("the one that is down is not", 0)
	h.links[0].mu.Lock()
	h.links[0].core.Stop()
	h.links[0].mu.Unlock()
	told("nor is the one that drains")
}

func TestAnEdgeWithAnotherLadderIsNotHeard(t *testing.T) {
	h := smallHall(t, 1).open()
	for _, ladder := range []plan.Ladder{{1, 2}, h.venue.Ladder} {
		conn := h.dialAs(trust.Identity{Role: trust.Link, Name: "unlisted", Edge: 9}, "c0")
		_, _ = conn.Write(proto.AppendFramed(proto.AppendFramed(nil, &proto.Join{Version: proto.Version, Ladder: ladder}), &proto.Batch{}))
		if answer, _ := io.ReadAll(io.LimitReader(conn, 1)); len(answer) > 0 != slices.Equal(ladder, h.venue.Ladder) {
			t.Errorf("with %v it was answered: %v", ladder, len(answer) > 0)
		}
	}
}

func TestOnlyLinksOfThisVersionAreHeard(t *testing.T) {
	h := smallHall(t, 1).open()
	for _, c := range []struct {
		id      trust.Identity
		version int
		heard   bool
	}{
		{trust.Identity{Role: trust.Origin, Name: "impostor"}, proto.Version, false},
		{trust.Identity{Role: trust.Link, Name: "future", Edge: 8}, proto.Version + 1, false},
		{trust.Identity{Role: trust.Link, Name: "unlisted", Edge: 9}, proto.Version, true},
	} {
		conn := h.dialAs(c.id, "c0")
		_, _ = conn.Write(proto.AppendFramed(proto.AppendFramed(nil, &proto.Join{Version: c.version}), &proto.Batch{}))
		if answer, _ := io.ReadAll(io.LimitReader(conn, 1)); len(answer) > 0 != c.heard {
			t.Errorf("%s: heard is %v, want %v", c.id.Name, !c.heard, c.heard)
		}
	}
}
