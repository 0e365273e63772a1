package drill

import (
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// A machine that is short of processor time makes phones and packets wait, and no judge can tell those waits from
// Kestrel's. So the runner measures them itself, and says when a drill's waits and quality do not count.

// ErrOverloaded ends a drill that was told to give up.
var ErrOverloaded = errors.New("the machine could not keep up")

const (
	// A second is overloaded if a machine was this full, a tap this late, or the phones stalled for this share of it. More
	// than a few such seconds may hold the slowest 1% of viewings.
	fullShare, lateMs, stalledShare = 0.95, 100, 0.05
	fewSeconds                      = 2
	// mostLateShare of the delayed packets may be late.
	mostLateShare = 0.02

	// A hall that fits keeps the cores this busy at its peak. It has at most kbpsPerCore on its links for each core, which
	// matters because a machine that is full does not show how much more was wanted of it.
	fittingShare, kbpsPerCore = 0.7, 550_000
)

// load is what the runners measured of their machines, second by second.
type load []record.Machine

func (l load) byPlace() map[int]load {
	byPlace := map[int]load{}
	for _, m := range l {
		byPlace[m.Place] = append(byPlace[m.Place], m)
	}
	return byPlace
}

func (l load) overloadedSeconds() int {
	seconds := map[int64]bool{}
	for _, m := range l {
		if m.BusyCores > fullShare*float64(m.Cores) || m.LateMs > lateMs || m.StalledShare > stalledShare {
			seconds[int64(m.T)] = true
		}
	}
	return len(seconds)
}

func (l load) lateShare() float64 {
	var delayed, late int64
	for _, m := range l {
		delayed, late = delayed+m.DelayedPackets, late+m.LatePackets
	}
	return float64(late) / float64(max(1, delayed))
}

// signs lists the reasons to think that a machine did not keep up.
func (l load) signs() (signs []string) {
	if seconds := l.overloadedSeconds(); seconds > fewSeconds {
		signs = append(signs, fmt.Sprintf("it was full or held the crowd up for %d s", seconds))
	}
	var share float64
	for _, own := range l.byPlace() { // one machine's late packets are not excused by the others' punctual ones
		share = max(share, own.lateShare())
	}
	if share >= mostLateShare {
		signs = append(signs, fmt.Sprintf("%.1f%% of delayed packets were late", 100*share))
	}
	return signs
}

// fittingPart is how much of a hall that did not fit would.
func (l load) fittingPart(hallKbps plan.Kbps) float64 {
	peak, coresAt, cores := 0.0, map[int]int{}, 0
	for _, m := range l {
		peak, coresAt[m.Place] = max(peak, m.BusyCores/float64(m.Cores)), m.Cores
	}
	for _, n := range coresAt {
		cores += n
	}
	const most = 0.8 // even cores that seemed idle did not keep up, as when a host withholds them
	return min(most, fittingShare/peak, float64(cores*kbpsPerCore)/float64(hallKbps))
}

// Size is the size of a hall, as `kestrel-lab scenario` takes it.
type Size struct {
	Seats, Links int
	LinkKbps     plan.Kbps
}

func (s Size) String() string {
	return fmt.Sprintf("%d seats on %d links of %d kbit/s", s.Seats, s.Links, s.LinkKbps)
}

// section is how many links serve one wedge of the hall. It is also the most that a phone reaches.
const section = 3

// Scaled is a hall of about so many seats, each with the same share of the links. It has fewer or more links, in whole
// sections, and they are as fast as these unless the seats do not fill the last section.
func (s Size) Scaled(seats int) Size {
	links := max(min(section, s.Links), (s.Links*seats+section*s.Seats/2)/s.Seats/section*section)
	return Size{seats, links, s.LinkKbps * plan.Kbps(s.Links*seats) / plan.Kbps(s.Seats*links)}
}

// Within is the largest hall of whole sections that has at most so many seats, or else one section with that many.
func (s Size) Within(seats int) Size {
	if each := max(1, section*s.Seats/s.Links); seats > each {
		seats -= seats % each
	}
	return s.Scaled(max(1, seats))
}

// Overload says that a drill's machine could not keep up.
type Overload struct {
	// Signs says how that showed.
	Signs []string
	// Fits is a hall that it probably could.
	Fits Size
}

// Overload is nil if the machines kept up with the scenario, which must be the drill's own.
func (a *Account) Overload(s *scenario.Scenario) *Overload {
	signs := a.machines.signs()
	if len(signs) == 0 {
		return nil
	}
	hallKbps := linksKbps(s)
	played := Size{len(s.Viewers), len(s.Links), hallKbps / plan.Kbps(len(s.Links))}
	return &Overload{signs, played.Within(int(float64(played.Seats) * a.machines.fittingPart(hallKbps)))}
}

func linksKbps(s *scenario.Scenario) (sum plan.Kbps) {
	for _, kbps := range capacities(s) {
		sum += kbps
	}
	return sum
}

func (o *Overload) String() string {
	return fmt.Sprintf("The machine could not keep up (%s), so the waits and the quality do not count. It would fit about %v.",
		strings.Join(o.Signs, ", and "), o.Fits)
}
