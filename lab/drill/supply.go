package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Supply is a drill of the way from the origins to the links. Once the hall has filled, the origins' wires are narrowed to three times
// what they send, and the first link, which is at the top of the tree, is given a lasting fault. Both origins then stop or sag, four
// times. These faults are not the scenario's, so the judge has nothing to say of such an evening: use Conclude here.
type Supply struct {
	// Relay is one of RelayFaults.
	Relay string

	usual, before plan.Kbps // what the origins sent before the relay's fault, and after it
	after         []plan.Kbps
}

// RelayFaults are what can be wrong with the first link: nothing; it is killed; it can send the backhaul a third of what it did; it
// can take in a third; or it is cut from the origins alone.
var RelayFaults = []string{"well", "dead", "slow", "narrow", "cut"}

// SupplyDurationS is how long the evening must last.
const SupplyDurationS = 130

const (
	narrowAtS, firstFaultS = 24, 36
	// The origins' load is measured over loadS, which ends settleS after a fault does.
	loadS, settleS = 6, 17
	// A fan plays again when it has no more gaps of leastGapS, which must be so recoverS after a fault.
	leastGapS, recoverS = 0.5, 5
	mostLoad            = 1.5
)

type originFault struct {
	stop      bool // or else their wires carry half of the usual load
	atS, forS float64
}

func (f originFault) String() string {
	return fmt.Sprintf("the origins %s for %.0f s", map[bool]string{true: "stop", false: "sag"}[f.stop], f.forS)
}

var originFaults = []originFault{{true, firstFaultS, 2}, {false, 55, 2}, {true, 74, 10}, {false, 101, 10}}

// strike applies the faults.
func (s *Supply) strike(ctx context.Context, h *Hall, clock cue.Clock) error {
	var origins []string
	for i := range h.Scenario.Origins {
		origins = append(origins, scenario.OriginName(i))
	}
	first := h.Scenario.Links[0].ID
	relay := h.site.places[first]
	if relay.downlink == nil {
		return errUnshaped
	}
	sent := func() (bytes [3]int64) {
		for _, name := range origins {
			bytes[0] += h.site.places[name].uplink.SentBytes()
		}
		bytes[1], bytes[2] = relay.uplink.SentBytes(), relay.downlink.SentBytes()
		return bytes
	}
	// measure gives the rates out of the origins, out of the relay and into it.
	measure := func(toS float64) (rates [3]plan.Kbps) {
		clock.Reach(ctx, toS-loadS)
		before := sent()
		clock.Reach(ctx, toS)
		for i, bytes := range sent() {
			rates[i] = plan.RateOf(int(bytes-before[i]), scenario.Duration(loadS))
		}
		return rates
	}
	setWires := func(timesUsual float64) (err error) {
		for _, name := range origins {
			err = errors.Join(err, h.site.places[name].uplink.Narrow(plan.Kbps(timesUsual*float64(s.usual))/plan.Kbps(len(origins))))
		}
		return err
	}
	signal := func(signal syscall.Signal) {
		for _, name := range origins {
			h.nodes[name].signal(signal)
		}
	}

	rates := measure(narrowAtS)
	s.usual = rates[0]
	err := setWires(3)
	switch s.Relay {
	case "dead":
		h.nodes[first].kill()
	case "slow":
		err = errors.Join(err, relay.uplink.Narrow(rates[1]/3))
	case "narrow":
		err = errors.Join(err, relay.downlink.Narrow(rates[2]/3))
	case "cut":
		_, cutErr := h.cut(first, string(trust.Origin)+"s")
		err = errors.Join(err, cutErr)
	}
	s.before = measure(firstFaultS)[0]
	for _, f := range originFaults {
		if err != nil || !clock.Reach(ctx, f.atS) {
			break
		}
		fmt.Fprintf(h.Progress, "%6.1f s  %v\n", f.atS, f)
		if f.stop {
			signal(syscall.SIGSTOP)
		} else {
			err = setWires(0.5)
		}
		clock.Reach(ctx, f.atS+f.forS)
		signal(syscall.SIGCONT)
		err = errors.Join(err, setWires(3))
		s.after = append(s.after, measure(f.atS + f.forS + settleS)[0])
	}
	return err
}

// Conclude says how the fans and the origins' load came through each fault, and fails unless both recovered from all.
func (s *Supply) Conclude(dir string, w io.Writer) error {
	run, err := judge.Load(dir)
	if err != nil {
		return err
	}
	gaps := run.Gaps(leastGapS)
	// stalled counts the fans with a gap that reaches into a stretch of time, and tells when the last of those gaps ended.
	stalled := func(fromS, toS float64) (fans int, lastS float64) {
		seen := map[plan.ViewerID]bool{}
		for _, gap := range gaps {
			if gap.ToS > fromS && gap.FromS < toS {
				seen[gap.Viewer], lastS = true, max(lastS, gap.ToS)
			}
		}
		return len(seen), lastS
	}
	fans, _ := stalled(narrowAtS, firstFaultS)
	fmt.Fprintf(w, "The origins sent %d kbit/s. With the relay %s they sent %d, and %d fans stalled.\n", s.usual, s.Relay, s.before, fans)
	for i, after := range s.after {
		f := originFaults[i]
		endS := f.atS + f.forS
		fans, lastS := stalled(f.atS, endS+settleS)
		late, _ := stalled(endS+recoverS, endS+settleS)
		fmt.Fprintf(w, "When %v, %d fans stall. All play %.1f s after it, and %d are late. The origins then send %d kbit/s.\n",
			f, fans, max(0, lastS-endS), late, after)
		if late > 0 || float64(after) > mostLoad*float64(s.before) {
			err = errors.Join(err, fmt.Errorf("with the relay %s, the hall does not recover when %v", s.Relay, f))
		}
	}
	if len(s.after) < len(originFaults) {
		err = errors.Join(err, errors.New("the drill ended early"))
	}
	return err
}
