package delta

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func randomPlan(random *rand.Rand, slot uint64) plan.Plan {
	p := plan.Plan{ID: plan.ID{Epoch: 1, Slot: slot}, Grants: []plan.Grant{}}
	for i := range 16 {
		g := plan.Grant{Viewer: plan.ViewerID(i) << 60, Rung: plan.Rung(15 * random.IntN(2)), Base: plan.Rung(random.IntN(2)), Tight: i%3 == 0, Waiting: random.IntN(9) == 0}
		for link := range random.IntN(3) {
			g.Split = append(g.Split, plan.Share{Link: plan.LinkID(link * 65535), Kbps: plan.Kbps(800 + random.IntN(2))})
		}
		if random.IntN(4) > 0 {
			p.Grants = append(p.Grants, g)
		}
	}
	return p
}

func TestChangesRebuildThePlan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var base plan.Plan
	for slot := range uint64(500) {
		next := randomPlan(random, slot)
		record := Encode(base, next)
		id, _ := Base(record)
		if got, err := Apply(base.Grants, record); err != nil || id != base.ID || !reflect.DeepEqual(got, next.Grants) {
			t.Fatalf("got %+v on %v, %v; want %+v", got, id, err, next.Grants)
		}
		base = next
	}
	if record := Encode(base, base); len(record) > 3 {
		t.Errorf("no change takes %d bytes", len(record))
	}
}

func FuzzApply(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	base := randomPlan(random, 1)
	f.Add(Encode(base, randomPlan(random, 2)))
	f.Fuzz(func(t *testing.T, record []byte) {
		grants, err := Apply(base.Grants, record)
		if err != nil {
			return
		}
		whole := Whole(plan.Plan{Grants: grants})
		if again, err := Apply(nil, whole); err != nil || !bytes.Equal(Whole(plan.Plan{Grants: again}), whole) {
			t.Errorf("%+v does not survive being stored: %v", grants, err)
		}
	})
}
