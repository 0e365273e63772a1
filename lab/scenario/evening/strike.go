package evening

import (
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// link is the one a share of the way round the hall.
func (s *script) link(share float64) scenario.Link { return s.Links[int(share*float64(len(s.Links)))] }

// edge counts round the edges.
func (s *script) edge(n int) string { return s.EdgeNames()[n%s.Edges] }

// strike adds a fault that lasts some seconds. In a hall too small or an evening too short to keep a node's faults
// apart, the later one is left out. So is one that would strike a second edge at once.
func (s *script) strike(at, seconds float64, e scenario.Event) {
	const restS = 0.5
	link := slices.IndexFunc(s.Links, func(l scenario.Link) bool { return l.ID == e.Node })
	if link >= 0 && s.Edges > 0 && e.Do != scenario.Rate && e.Do != scenario.Busy {
		e.Node = s.edge(link)
	}
	for _, other := range s.Events {
		same := other.Node == e.Node && e.Node != scenario.Leader && e.Node != scenario.Follower
		if (same || other.IsFault() && s.IsEdge(other.Node) && s.IsEdge(e.Node)) && at < other.EndS()+restS && other.AtS < at+seconds+restS {
			return
		}
	}
	e.ForS = seconds
	s.add(at, e)
}

func kill(node, disk string) scenario.Event {
	return scenario.Event{Do: scenario.Kill, Node: node, Disk: disk}
}
func pause(node string) scenario.Event { return scenario.Event{Do: scenario.Pause, Node: node} }
func cut(node, from string) scenario.Event {
	return scenario.Event{Do: scenario.Cut, Node: node, From: from}
}
func starve(node string, percent float64) scenario.Event {
	return scenario.Event{Do: scenario.Starve, Node: node, Percent: percent}
}
func corrupt(node string) scenario.Event { return scenario.Event{Do: scenario.Corrupt, Node: node} }

// sag leaves a link a share of its rate, and does not tell it.
func sag(link scenario.Link, share float64) scenario.Event {
	if link.IsRadio() && share > 0 { // it loses half as much, since its phones have no other path
		return scenario.Event{Do: scenario.Busy, Node: link.ID, Percent: math.Round(50 * link.Air * (1 - share))}
	}
	return scenario.Event{Do: scenario.Rate, Node: link.ID, Kbps: scaled(link.Kbps, share), Silent: true}
}

// inTurn spreads faults evenly over a stretch of the evening, each lasting a share of its turn.
func (s *script) inTurn(fromS, toS, share float64, faults ...scenario.Event) {
	turn := (toS - fromS) / float64(len(faults))
	for i, e := range faults {
		s.strike(fromS+turn*float64(i)+s.between(0, turn/30), share*turn, e)
	}
}
