package controller

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

func TestAWholePlanReadsBackAsItsRecord(t *testing.T) {
	p := plan.Plan{ID: plan.ID{Epoch: 2, Slot: 7}, Grants: []plan.Grant{
		{Viewer: 1, Waiting: true},
		{Viewer: 1 << 63, Rung: 2, Split: []plan.Share{{Link: 0, Kbps: 400}, {Link: 9, Kbps: 2000}}},
	}}
	want := record.Grants{Epoch: 2, Slot: 7, Grants: []record.Grant{
		{Viewer: 1, SplitKbps: map[string]plan.Kbps{}},
		{Viewer: 1 << 63, Rung: 2, SplitKbps: map[string]plan.Kbps{"L0": 400, `"north"`: 2000}},
	}}
	var got record.Grants
	text, err := json.Marshal(describeWhole(p, map[plan.LinkID]string{0: "L0", 9: `"north"`}))
	if err != nil || json.Unmarshal(text, &got) != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %s, %v", text, err)
	}
}
