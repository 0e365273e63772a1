package controller

import (
	"encoding/json"
	"runtime"
	runtimemetrics "runtime/metrics"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

// This is the work that can wait until a plan has left. Beside a solve, it would make that take up to three times as long.

const (
	// partsLeaveIn is how long a stadium's parts take to leave.
	partsLeaveIn = 80 * time.Millisecond
	// wholeEvery is how often a whole plan is written to the records.
	wholeEvery = 10
)

// collectEarly collects garbage now if the runtime might otherwise choose the next solve for it.
func collectEarly() {
	heap := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	runtimemetrics.Read(heap)
	if live, goal, used := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64(); used > live/2+goal/2 {
		runtime.GC()
	}
}

// wholePlan is a record.Grants, written without a map for every viewer.
type wholePlan struct {
	record.Grants
	Text json.RawMessage `json:"grants"`
}

func describeWhole(p plan.Plan, names map[plan.LinkID]string) wholePlan {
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
				keys[s.Link], _ = json.Marshal(names[s.Link]) // a string cannot fail
			}
			text = strconv.AppendInt(append(append(text, keys[s.Link]...), ':'), int64(s.Kbps), 10)
		}
		text = append(text, "}}"...)
	}
	return wholePlan{record.Grants{Epoch: p.ID.Epoch, Slot: p.ID.Slot}, append(text, ']')}
}
