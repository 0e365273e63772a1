package controller_test

import (
	"crypto/tls"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

var thief = trust.Identity{Role: trust.Link, Name: "stolen", Edge: stolenLink}

const stolenLink = 9

// lie has a stolen link send every controller this batch until the test ends. Its beat drifts against the slots, so
// in some of them it has the last word.
func (h *hall) lie(b proto.Batch) {
	keys, began := h.keysOf(thief), time.Now()
	var lying sync.WaitGroup
	h.t.Cleanup(lying.Wait)
	for _, c := range h.venue.Controllers {
		lying.Go(func() {
			for pause := func() bool { return sleep.For(h.t.Context(), 110*time.Millisecond) }; pause(); {
				conn, err := tls.Dial("tcp", c.Address, keys.ClientTLS(trust.Controller))
				if err != nil {
					continue
				}
				go func() { _, _ = io.Copy(io.Discard, conn) }()
				for _, err = conn.Write(proto.AppendFramed(nil, &proto.Join{Version: proto.Version})); err == nil && pause(); {
					fresh := b
					fresh.Clock = time.Since(began)
					_, err = conn.Write(proto.AppendFramed(nil, &fresh))
				}
				conn.NetConn().Close()
			}
		})
	}
}

func TestAFalseEpochStopsNeitherFoundingNorReturn(t *testing.T) {
	h := smallHall(t, 3)
	huge := plan.ID{Epoch: 1 << 40, Slot: 1 << 40}
	h.lie(proto.Batch{
		Epoch: huge.Epoch, Slot: huge.Slot, Signature: string(make([]byte, 64)), Starved: true,
		Status: plan.EdgeStatus{Accepted: huge}, Links: []proto.LinkBatch{{Status: plan.Status{Link: stolenLink, Accepted: huge}}},
	})
	h.open()
	h.kill(h.names()...)
	h.open()

	h.kill(h.names()...)
	lost := h.links[0].state().table.ID
	h.forgetPlans()
	h.wipe(h.names()...)
	for i := 1; i < len(h.links); i++ { // so that one link alone knows the epoch
		h.restartLink(i)
	}
	h.open()
	if got := h.links[0].state().table.ID; got.Epoch <= lost.Epoch || got.Epoch >= huge.Epoch {
		t.Errorf("the new cluster plans %v, and the old one had reached %v", got, lost)
	}
}

func TestForgedReportsTakeNoGrants(t *testing.T) {
	h := smallHall(t, 1).open()
	forged := proto.LinkBatch{Status: plan.Status{Link: stolenLink}}
	for viewer := range plan.ViewerID(6000) { // the first 30 are real
		r := plan.Report{Viewer: viewer, Phase: plan.Playing, MaxRung: 5, Paths: []plan.Path{{Link: stolenLink}, {Link: 0}}}
		if viewer < 30 {
			r.Phase = plan.Idle
		}
		if viewer < 15 {
			r.Seal.DateMs = 1 << 46
		}
		forged.Reports = append(forged.Reports, r)
	}
	h.lie(proto.Batch{Links: []proto.LinkBatch{forged}})
	h.await("the lies are in the plan", func() bool { return h.metric("c0", "kestrel_controller_viewers") > 1000 })
	for range 11 {
		h.awaitPlans()
		table := h.links[0].state().table
		for i := range h.crowd.seats[0] {
			viewer := h.crowd.seats[0][i].Viewer // the link writes to the rest of a seat
			if g, _ := table.Grant(viewer); len(g.Split) == 0 {
				t.Fatalf("viewer %d has the grant %+v", viewer, g)
			}
		}
		if len(table.Grants) > 30 {
			t.Fatalf("link 0 was sent %d grants", len(table.Grants))
		}
	}
}

func TestALinkHasOneConnectionAndIsReadAtAPace(t *testing.T) {
	h := smallHall(t, 1).open()
	join := proto.AppendFramed(nil, &proto.Join{Version: proto.Version})
	heard := func(conn *tls.Conn) error { _, err := proto.ReadFramed(conn, nil, proto.MaxControlFrame); return err }

	// This one keeps talking, so only the next connection can end it, and that one never joins.
	first := h.dialAs(thief, "c0")
	batch := proto.AppendFramed(nil, &proto.Batch{})
	_, _ = first.Write(append(join, batch...))
	h.must(heard(first))
	h.dialAs(thief, "c0")
	h.await("the first connection ends", func() bool { _, _ = first.Write(batch); return heard(first) != nil })

	before, began, flood := h.metric("c0", "kestrel_controller_reports_total"), time.Now(), join
	for range 5000 {
		flood = proto.AppendFramed(flood, &proto.Batch{Links: []proto.LinkBatch{{Status: plan.Status{Link: stolenLink}, Reports: make([]plan.Report, 1)}}})
	}
	conn := h.dialAs(thief, "c0")
	go func() { _, _ = conn.Write(flood) }()
	h.awaitPlans()
	h.awaitPlans()
	// The honest links pass on 60 reports a second.
	if taken := h.metric("c0", "kestrel_controller_reports_total") - before; taken > 200+100*time.Since(began).Seconds() {
		t.Errorf("%v reports were taken in %v", taken, time.Since(began))
	}
}

// The edge's plan was signed under roots that have since been dropped, and the store is new.
func TestTheLeaderPassesAnEpochThatAnEdgeCannotProve(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30).open()
	h.lie(proto.Batch{Epoch: 5000, Slot: 9, Signature: string(make([]byte, 64)), Starved: true})
	h.await("the epoch is above the edge's", func() bool { return h.links[0].state().table.ID.Epoch > 5000 })
}
