package intake

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

func TestABackupIsOfferedASilentSendersLinkAtNoCostToThatSender(t *testing.T) {
	const kbps = 100_000
	v := Venue{topology.New(topology.Link{Kbps: kbps, Edges: []plan.EdgeID{0, 1, 2}, Shared: true}), plan.Ladder{800}}
	var in Intake
	speak := func(now time.Duration, edge plan.EdgeID, lowest plan.Kbps) {
		status := plan.Status{DeclaredKbps: kbps, WireKbps: kbps, LowestKbps: lowest, NeedKbps: lowest * 3 / 2, Guest: edge != 0}
		in.TakeBatch(now, now, edge, &proto.Batch{Links: []proto.LinkBatch{{Status: status}}}, v)
	}
	speak(time.Second, 0, 60_000)
	for missed, want := range []plan.Kbps{1200, 1200, kbps - 1200} {
		now := time.Second + time.Duration(missed)*plan.Slot
		speak(now, 1, 800)
		speak(now, 2, 800)
		e := in.Place(now, plan.Senders{{Edge: 0, Backup: 1}}, func(plan.EdgeID) bool { return false })[0]
		if e.Loans[1] != want || e.Loans[2] != 1200 || e.GuestKbps != 2400 {
			t.Errorf("after %d missed batches the loans are %v, and the sender leaves %d", missed, e.Loans, e.GuestKbps)
		}
	}
}
