package parts

import (
	"reflect"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestEveryPathOfAViewerGetsItsGrantOnce(t *testing.T) {
	reports := []plan.Report{
		{Viewer: 1, Paths: []plan.Path{{Link: 0}, {Link: 2, State: plan.Down}}},
		{Viewer: 2, Paths: []plan.Path{{Link: 0}}}, // not in the plan
		{Viewer: 3, Paths: []plan.Path{{Link: 2}, {Link: 2}}},
	}
	p := plan.Plan{Grants: []plan.Grant{{Viewer: 1, Split: []plan.Share{{Link: 0, Kbps: 800}}}, {Viewer: 3, Waiting: true}}}
	parts := Divide(p, reports)
	for link, want := range map[plan.LinkID][]plan.Grant{0: p.Grants[:1], 1: nil, 2: p.Grants, 7: nil} {
		if got := parts.Append(nil, link); !reflect.DeepEqual(got, want) {
			t.Errorf("link %d gets %+v, want %+v", link, got, want)
		}
	}
}
