package console

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/controller"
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
		return s.Planned // the links know
	}
	return s.hallUnknown() != ""
}

// hallUnknown says why this controller's figures on viewers and links cannot be trusted, and is empty if they can.
func (s snapshot) hallUnknown() string {
	var answer, hear int
	for _, r := range s.Replicas {
		if r.Answers {
			answer++
		}
		if r.Answers && !r.Deaf {
			hear++
		}
	}
	switch {
	case !s.Deaf:
		return ""
	case s.Returning:
		return "this controller has only just started or woken"
	case hear > 0:
		return "this controller does not hear the links, though another does"
	case slices.ContainsFunc(s.Links, func(l controller.Link) bool { return l.Alive }):
		return "the links have only just been heard"
	case answer <= len(s.Replicas)/2:
		return "this controller hears no link and no majority, so it may be the one that is cut off"
	}
	return "" // a majority agrees that every link is down
}
