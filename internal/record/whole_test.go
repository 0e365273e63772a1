package record

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestAWholePlanReadsBackAsItsRecord(t *testing.T) {
	p := plan.Plan{ID: plan.ID{Epoch: 2, Slot: 7}, Grants: []plan.Grant{
		{Viewer: 1, Waiting: true},
		{Viewer: 1 << 63, Rung: 2, Split: []plan.Share{{Link: 0, Kbps: 400}, {Link: 9, Kbps: 2000}}},
	}}
	want := Grants{Edge: "e1", Epoch: 2, Slot: 7, Grants: []Grant{
		{Viewer: 1, SplitKbps: map[string]plan.Kbps{}},
		{Viewer: 1 << 63, Rung: 2, SplitKbps: map[string]plan.Kbps{"L0": 400, `"north"`: 2000}},
	}}
	var got Grants
	text, err := json.Marshal(WholePlan("e1", p, func(link plan.LinkID) string { return map[plan.LinkID]string{0: "L0", 9: `"north"`}[link] }))
	if err != nil || json.Unmarshal(text, &got) != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %s, %v", text, err)
	}
}
