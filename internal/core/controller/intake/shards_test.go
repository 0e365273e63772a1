package intake

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestALargeBatchComesToTheSameAsItsReportsOneByOne(t *testing.T) {
	together, inTurn, random := sealing(), sealing(), rand.New(rand.NewPCG(1, 2))
	for now := time.Second; now < 6*time.Second; now += plan.Slot {
		via, batch := Link{Status: plan.Status{Link: plan.LinkID(random.IntN(2))}, Contact: Contact{Sent: now}, Serves: 10_000}, make([]plan.Report, 4*shardSize)
		inTurn.take(now, via, nil)
		for i := range batch {
			r := watching(plan.ViewerID(random.IntN(12_000)), 0, 1)
			if r.Phase, r.BufferMs = plan.Phase(random.IntN(3)), i; random.IntN(4) > 0 {
				r = sealedAt(now-time.Duration(random.IntN(900))*ms, r)
			}
			batch[i], r.Paths = r, slices.Clone(r.Paths)
			inTurn.TakeReports(plan.EdgeID(via.Link), []LinkReports{{Link: via.Link, Reports: []plan.Report{r}}})
		}
		together.take(now, via, batch)
		if got := together.Reports(now); len(got) < shardSize || !reflect.DeepEqual(got, inTurn.Reports(now)) || !reflect.DeepEqual(together.links, inTurn.links) {
			t.Fatalf("at %v they differ", now)
		}
	}
}
