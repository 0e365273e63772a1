package parts

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

func TestEveryPathOfAViewerGetsItsGrantOnce(t *testing.T) {
	reports := []plan.Report{
		{Viewer: 1, Paths: []plan.Path{{Link: 0}, {Link: 2, State: plan.Down}}},
		{Viewer: 3, Paths: []plan.Path{{Link: 2}, {Link: 2}, {Link: 0, State: plan.Down}}},
	}
	p := plan.Plan{Grants: []plan.Grant{{Viewer: 1, Split: []plan.Share{{Link: 0, Kbps: 800}}}, {Viewer: 3, Waiting: true}}}
	parts := Divide(p, Seat(reports), plan.Plan{})
	for link, want := range map[plan.LinkID][]plan.Grant{0: p.Grants[:1], 1: nil, 2: p.Grants, 7: nil} {
		if got := parts.Orders(plan.EdgeID(link), topology.New(topology.Own(link, 1000))).Table(link).Grants; !reflect.DeepEqual(got, want) {
			t.Errorf("link %d gets %+v, want %+v", link, got, want)
		}
	}
}

// Viewers come, go and move, links change hands, and some plans are never sent. Orders.ChangeFrom is the plain way to the same.
func TestChangesAddUpToTheWholePartAndSayNoMore(t *testing.T) {
	const links, edge = 4, 0
	var all []topology.Link
	for id := range plan.LinkID(links) {
		all = append(all, topology.Link{ID: id, Kbps: 1000, Edges: []plan.EdgeID{0, 1}, Shared: true})
	}
	venue, random := topology.New(all...), rand.New(rand.NewPCG(1, 1))
	rarely := func() int { return random.IntN(8) / 7 }
	var told Told
	var last plan.Plan
	held := &proto.Orders{}
	for slot := range uint64(2000) {
		p, reports := plan.Plan{ID: plan.ID{Epoch: 1, Slot: slot + 1}}, []plan.Report(nil)
		for viewer := range plan.ViewerID(12) {
			if rarely() == 0 {
				paths := []plan.Path{{Link: plan.LinkID(viewer) % links}, {Link: plan.LinkID(int(viewer)/3+rarely()) % links, State: plan.PathState(random.IntN(2))}}
				reports = append(reports, plan.Report{Viewer: viewer, Paths: paths})
				p.Grants = append(p.Grants, plan.Grant{Viewer: viewer, Rung: plan.Rung(rarely()), Waiting: viewer%4 == 0 && rarely() == 0})
			}
		}
		for id := range plan.LinkID(links) {
			p.Senders = append(p.Senders, plan.Sender{Link: id, Edge: plan.EdgeID(rarely()), Pending: rarely() == 1})
		}
		parts, follows := Divide(p, Seat(reports), last), held.ID == last.ID
		if last = p; rarely() == 1 {
			continue
		}
		change, whole := parts.Change(edge, venue, &told), parts.Orders(edge, venue)
		if want := whole.ChangeFrom(held); follows && !reflect.DeepEqual(change, want) && len(whole.Tables) > 0 {
			t.Fatalf("slot %d: the change is %+v, want %+v", slot, change, want)
		}
		var err error
		sameGrants := func(a, b proto.Table) bool { return slices.EqualFunc(a.Grants, b.Grants, plan.Grant.Equal) }
		if held, err = change.Apply(held); err != nil || !slices.EqualFunc(held.Tables, whole.Tables, sameGrants) || !slices.Equal(held.Senders, whole.Senders) {
			t.Fatalf("slot %d: the edge holds %+v, want %+v (%v)", slot, held, whole, err)
		}
	}
}
