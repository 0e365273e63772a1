package proto

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestADemandALevelAndACensusReadBack(t *testing.T) {
	demand := &plan.Demand{Viewers: 40, Playing: 9, Granted: 8}
	for i := range demand.Air {
		demand.Air[i] = plan.Air(10 + i*i*9000)
	}
	messages := []Message{
		&Batch{Links: []LinkBatch{{Status: plan.Status{Demand: demand}, Summed: 39, Reclaimed: []plan.Report{{Viewer: 4}}}, {}}},
		&Orders{CensusGap: 2, Tables: []Table{{
			Level:     &plan.Level{Link: 3, Time: 1, Air: 2, Usual: plan.AllAir, Kbps: 4, LowestOnly: true},
			Estimates: Estimates{Displaced: []plan.ViewerID{5}, Roamers: []plan.ViewerID{6}},
		}}},
		&Census{Clock: time.Second, Links: []LinkCensus{{
			Link: 3, Gap: 1, Reports: []plan.Report{{Viewer: 7}}, Dealt: []Dealt{{Rung: 2, Base: 1, Waiting: true, Kbps: 2400}}, Tallies: []plan.Tally{{Viewer: 7}},
		}}},
	}
	wantMessages(t, frameOf(messages...), messages...)
	if _, err := messagesOf(frameOf(&Census{Links: []LinkCensus{{Reports: []plan.Report{{}}}}})); err == nil {
		t.Error("a report with no entry for its grant is read")
	}
}
