package console

import (
	"fmt"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/operator"
)

// A controller that has just started, was paused or is cut off hears nothing, and that looks just like a venue in which
// everything else has died. So silence is reported as a fault only where something else bears it out.

// leader is the holder of the epoch, if it says that it leads, or last spoke before it had made a plan in this epoch.
func (s snapshot) leader() string {
	if slices.ContainsFunc(s.Replicas, func(r controller.Replica) bool {
		return r.Name == s.Leader && r.Answers && r.Waiting == "" && (r.Leading || r.Slot.Plan.Epoch < s.Epoch)
	}) {
		return s.Leader
	}
	return ""
}

// leaderUnknown tells whether there may be a leader that this controller cannot name.
func (s snapshot) leaderUnknown() bool {
	switch {
	case s.leader() != "":
		return false
	case !s.Deaf:
		return s.Planned || s.beyondReach() != "" // the links know, but only those that it hears
	}
	return s.hallUnknown() != ""
}

// hallUnknown says why this controller's figures on viewers and links cannot be trusted, and is empty if they can.
func (s snapshot) hallUnknown() string {
	switch {
	case !s.Deaf:
		return s.partUnknown()
	case s.Returning:
		return "this controller has only just started or woken"
	case slices.ContainsFunc(s.Replicas, func(r controller.Replica) bool { return r.Answers && !r.Deaf }):
		return "this controller does not hear the links, though another does"
	case slices.ContainsFunc(s.Links, func(l controller.Link) bool { return l.Alive }):
		return "the links have only just been heard"
	case !s.reachesMajority():
		return "this controller hears no link and no majority, so it may be the one that is cut off"
	}
	return "" // a majority agrees that every link is down
}

// partUnknown is hallUnknown for a controller that hears some edges. It defers only to one that hears all those and more, so that
// some controller of a majority always answers.
func (s snapshot) partUnknown() string {
	var heard, unheard []string
	for _, e := range s.Edges {
		if e.Alive {
			heard = append(heard, e.Name)
		} else {
			unheard = append(unheard, e.Name)
		}
	}
	for _, r := range s.Replicas {
		missed := slices.IndexFunc(unheard, func(edge string) bool { return slices.Contains(r.Missed, edge) })
		if missed >= 0 && !r.Deaf && !slices.ContainsFunc(heard, func(edge string) bool { return !slices.Contains(r.Hears, edge) }) {
			return fmt.Sprintf("this controller does not hear %s, though %s does", unheard[missed], r.Name)
		}
	}
	switch edge := s.beyondReach(); {
	case edge == "":
		return ""
	case s.Planned:
		return fmt.Sprintf("this controller hears neither %s nor the leader, so it may be the one that is cut off", edge)
	default:
		return fmt.Sprintf("this controller hears neither %s nor a majority, so it may be the one that is cut off; the edges that it hears get no plans", edge)
	}
}

func (s snapshot) reachesMajority() bool {
	answer := 0
	for _, r := range s.Replicas {
		if r.Answers {
			answer++
		}
	}
	return answer > len(s.Replicas)/2
}

// beyondReach names an edge that a majority of the controllers may be planning for, all unheard by this one.
func (s snapshot) beyondReach() string {
	if i := slices.IndexFunc(s.Edges, func(e controller.Edge) bool { return !e.Alive }); i >= 0 && !s.reachesMajority() {
		return s.Edges[i].Name
	}
	return ""
}

// cameras is nil if no origin answers. If this controller may be cut off, so may the origins that it reaches, and a camera that
// is silent there may be on the air at another.
func (s snapshot) cameras(origins []operator.Origin, lists [][]ingest.Status) []operator.Camera {
	if !slices.ContainsFunc(origins, operator.Origin.Answers) {
		return nil
	}
	cameras := camerasOf(s.venue, lists)
	doubted := slices.ContainsFunc(origins, operator.Origin.IsSilent) && s.hallUnknown() != ""
	for i, camera := range cameras {
		if doubted && !camera.OnAir {
			cameras[i].State = operator.NotKnown
		}
	}
	return cameras
}
