package intake

import (
	"testing"
	"time"
)

// afterAStop has heard edge 1 for 400 ms longer than edge 0, and nobody from then until 6.6 s. So only edge 0's connection has timed out.
func afterAStop() *Intake {
	in := new(Intake)
	for now := time.Second; now <= 5*time.Second; now += 500 * ms {
		in.take(now, in.from(0, now), nil)
		in.take(now+400*ms, in.from(1, now+400*ms), nil)
	}
	in.Drop(0)
	in.take(6600*ms, in.from(1, 6600*ms), nil)
	return in
}

func TestAControllerWaitsForTheEdgesThatAShortStopHasCutOff(t *testing.T) {
	in := afterAStop()
	if in.Summary(6800*ms, 2).Settled {
		t.Error("it plans while an edge dials again")
	}
	if in.hear(7000*ms, 0, Edge{Contact: Contact{Sent: 7000 * ms}}); in.Summary(7000*ms, 2).Settled {
		t.Error("it plans before it has taken in that edge's reports")
	}
	if in.TakeReports(0, nil); !in.Summary(7010*ms, 2).Settled {
		t.Error("it waits though all are back")
	}
}

func TestAnEdgeThatDiesInAShortStopHoldsUpPlansOnlyOnce(t *testing.T) {
	in := afterAStop()
	for now := 7500 * ms; now < 12*time.Second; now += 900 * ms {
		if in.take(now, in.from(1, now), nil); !in.Summary(now+200*ms, 2).Settled {
			t.Errorf("at %v it still waits", now+200*ms)
		}
	}
}

// Edge 0 is killed, edge 1 sends one more batch, and then the machine stands still.
func TestAnEdgeThatDiedBeforeAShortStopHoldsUpNoPlan(t *testing.T) {
	for _, diedBefore := range []time.Duration{100 * ms, 400 * ms, 900 * ms, 2900 * ms} {
		in := new(Intake)
		for now := time.Second; now <= 6*time.Second; now += 500 * ms {
			if now < 6*time.Second-diedBefore {
				in.take(now, in.from(0, now), nil)
			} else if !in.edges[0].Gone {
				in.Drop(0)
			}
			in.take(now, in.from(1, now), nil)
		}
		if in.take(7200*ms, in.from(1, 7200*ms), nil); !in.Summary(7300*ms, 2).Settled {
			t.Errorf("it waits for an edge that died %v before the stop", diedBefore)
		}
	}
}
