package record

import (
	"encoding/json"
	"strconv"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Whole tells whether a plan is one of those whose grants are written. The leader and the edges must agree.
func Whole(id plan.ID) bool { return id.Slot%10 == 1 }

// wholePlan is a Grants, written without a map for every viewer.
type wholePlan struct {
	Grants
	Text json.RawMessage `json:"grants"`
}

// WholePlan is the Grants line of a plan's grants, which an edge has derived unless its name is empty.
func WholePlan(edge string, p plan.Plan, nameOf func(plan.LinkID) string) Line {
	keys := map[plan.LinkID][]byte{}
	text := append(make([]byte, 0, 72*len(p.Grants)), '[')
	for i, g := range p.Grants {
		if i > 0 {
			text = append(text, ',')
		}
		text = strconv.AppendUint(append(text, `{"viewer":`...), uint64(g.Viewer), 10)
		text = strconv.AppendInt(append(text, `,"rung":`...), int64(g.Rung), 10)
		text = append(text, `,"split_kbps":{`...)
		for j, s := range g.Split {
			if j > 0 {
				text = append(text, ',')
			}
			if keys[s.Link] == nil {
				keys[s.Link], _ = json.Marshal(nameOf(s.Link)) // a string cannot fail
			}
			text = strconv.AppendInt(append(append(text, keys[s.Link]...), ':'), int64(s.Kbps), 10)
		}
		text = append(text, "}}"...)
	}
	return wholePlan{Grants{Edge: edge, Epoch: p.ID.Epoch, Slot: p.ID.Slot}, append(text, ']')}
}
