package delta

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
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
	for link := range plan.LinkID(random.IntN(3)) {
		s := plan.Sender{Link: link, Edge: 1, Backup: 65535, Stage: plan.Stage(random.IntN(3))}
		if s.Pending = random.IntN(2) == 0; s.Pending {
			s.Wait = plan.GrantLife
		}
		p.Senders = append(p.Senders, s)
	}
	for link := range plan.LinkID(random.IntN(3)) {
		p.Levels = append(p.Levels, plan.Level{Link: link, Time: plan.AllAir, Air: plan.Air(random.IntN(2)), Usual: 7, Kbps: 950_000, LowestOnly: link > 0})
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
		if got, err := Apply(base, record); err != nil || id != base.ID || !reflect.DeepEqual(got.Grants, next.Grants) || !slices.Equal(got.Senders, next.Senders) || !slices.Equal(got.Levels, next.Levels) {
			t.Fatalf("got %+v on %v, %v; want %+v", got, id, err, next.Grants)
		}
		base = next
	}
	if record := Encode(base, base); len(record) > 3 {
		t.Errorf("no change takes %d bytes", len(record))
	}
}

func TestSeveralRecordsAtOnceRebuildTheLastPlan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		base := randomPlan(random, 0)
		last, records := base, [][]byte{}
		for slot := range 1 + random.Uint64N(10) {
			next := randomPlan(random, slot+1)
			last, records = next, append(records, Encode(last, next))
		}
		if got, err := Apply(base, records...); err != nil || !reflect.DeepEqual(got.Grants, last.Grants) || !slices.Equal(got.Senders, last.Senders) || !slices.Equal(got.Levels, last.Levels) {
			t.Fatalf("got %+v, %v; want %+v", got, err, last)
		}
	}
}

// BenchmarkTakeover replays a stadium's whole plan and ten slots' changes.
func BenchmarkTakeover(b *testing.B) {
	var last plan.Plan
	var records [][]byte
	for slot := range 11 {
		next := plan.Plan{Grants: make([]plan.Grant, 100_000)}
		for i := range next.Grants {
			next.Grants[i] = plan.Grant{Viewer: plan.ViewerID(i) << 40, Split: []plan.Share{{Link: 200, Kbps: 900}, {Link: 300, Kbps: plan.Kbps(200 + (i%25+slot)/25)}, {Link: 400, Kbps: 300}}}
		}
		last, records = next, append(records, Encode(last, next))
	}
	for name, atOnce := range map[string]int{"one by one": 1, "together": len(records)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var p plan.Plan
				for some := range slices.Chunk(records, atOnce) {
					p, _ = Apply(p, some...)
				}
			}
		})
	}
}

func FuzzApply(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	base := randomPlan(random, 1)
	f.Add(Encode(base, randomPlan(random, 2)))
	f.Fuzz(func(t *testing.T, record []byte) {
		next, err := Apply(base, record)
		if err != nil {
			return
		}
		whole := Whole(next)
		if again, err := Apply(plan.Plan{}, whole); err != nil || !bytes.Equal(Whole(again), whole) {
			t.Errorf("%+v does not survive being stored: %v", next, err)
		}
	})
}

func TestSendersAreStoredOnlyWhenTheyChange(t *testing.T) {
	grants := []plan.Grant{{Viewer: 0, Rung: 1, Split: []plan.Share{{Link: 300, Kbps: 1400}}}}
	var base plan.Plan
	for _, senders := range []plan.Senders{{{Link: 300, Edge: 2, Backup: 65535}}, {{Link: 300, Edge: 65535, Backup: 1, Pending: true}, {Link: 301}}, nil} {
		next := plan.Plan{Grants: grants, Senders: senders}
		got, err := Apply(base, Encode(base, next))
		if err != nil || !reflect.DeepEqual(got, next) {
			t.Fatalf("got %+v, %v, want %+v", got, err, next)
		}
		same := Encode(next, next)
		if base, err = Apply(got, same); err != nil || !reflect.DeepEqual(base, next) || len(same) > 2 {
			t.Fatalf("a record of no change has %d bytes, and gives %+v, %v", len(same), base, err)
		}
	}
}
