package console

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// snapshot turns what a controller knows into the words of the API.
type snapshot struct {
	controller.Snapshot
	venue *venue.Venue
}

// snapshot copies every report under the lock that the leader needs for its slot, and anyone may ask for the metrics.
// So only one is taken at a time, and the leader never queues behind many.
func (c *console) snapshot(ctx context.Context) snapshot {
	return shared(&c.flights, "snapshot", func() snapshot {
		return snapshot{c.controller.Snapshot(context.WithoutCancel(ctx)), c.node.Venue()}
	})
}

func (s snapshot) status() operator.Status {
	return operator.Status{
		Venue: s.venue.Name, Ladder: s.venue.Ladder, Leader: s.leader(), LeaderUnknown: s.leaderUnknown(), HallUnknown: s.hallUnknown(),
		Slot: operator.Slot{
			Epoch: s.Epoch, Number: max(s.Plan.ID.Slot, s.Slot.Plan.Slot),
			SolveMs: millis(s.Slot.Solve), CommitMs: millis(s.Slot.Commit), TotalMs: millis(s.Slot.Whole), Unconfirmed: s.Slot.Unconfirmed,
		},
		Viewers: s.viewers(), Edges: s.edges(), Links: s.links(), Controllers: s.replicas(), Witnesses: s.witnesses(),
	}
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (s snapshot) replicas() (all []operator.Replica) {
	ownFault := s.Deaf && slices.ContainsFunc(s.Replicas, func(r controller.Replica) bool { return r.Answers && !r.Deaf })
	for _, r := range s.Replicas {
		listed, _ := s.venue.Controller(r.Name)
		replica := operator.Replica{Name: r.Name, Console: listed.Console, Healthy: r.Answers && r.Waiting == ""}
		switch {
		case !r.Answers && (s.Returning || ownFault):
			replica.State = operator.NotKnown
		case !r.Answers:
			replica.State = silent
		case r.Waiting != "":
			replica.State = r.Waiting
		case r.Name == s.leader():
			replica.State = "leading"
		default:
			replica.State = "standing by"
		}
		if replica.Loss = r.Loss; r.Loss != "" {
			replica.State += "; plans and drains may have been lost: " + r.Loss
		}
		all = append(all, replica)
	}
	return all
}

func (s snapshot) witnesses() (all []operator.Witness) {
	for _, name := range slices.Sorted(maps.Keys(s.Witnesses)) {
		w := operator.Witness{Name: name, Twin: s.Twins[name]}
		for _, r := range s.Replicas {
			if slices.Contains(r.Unwitnessed, name) {
				w.MissedBy = append(w.MissedBy, r.Name)
			}
		}
		if err := s.Witnesses[name]; err != nil {
			w.Fault = err.Error()
		}
		all = append(all, w)
	}
	return all
}

// listedViewers is enough examples from which to find what stalled viewers have in common.
const listedViewers = 10

// viewers counts the rungs that phones say they hold, which is the truth with or without a leader.
func (s snapshot) viewers() operator.Viewers {
	ladder := s.venue.Ladder
	all := operator.Viewers{Total: len(s.Reports), Stalling: s.Stalling, CutOff: s.Silent.CutOff, Unheard: s.Silent.Unheard, ByRung: make([]int, len(ladder))}
	for _, r := range s.Reports {
		if r.WaitedMs > 0 {
			all.Waited++
			all.WaitMs += controller.WaitedMs(r)
		}
		if controller.Stalled(r) {
			all.Stalled++
		}
		if slices.ContainsFunc(r.Paths, func(p plan.Path) bool { return s.isUnlocated(p.Link) }) {
			all.Unlocated++
		}
		grant, _ := s.Plan.Grant(r.Viewer)
		grant.Waiting = controller.LacksRoom(r, grant)
		waits := grant.Waiting && !plays(r)
		if starved := waits || controller.Stalled(r); starved && len(all.WithoutVideo) < listedViewers {
			all.WithoutVideo = append(all.WithoutVideo, fmt.Sprint(r.Viewer))
		}
		if waits {
			all.NoCapacity++
			continue
		}
		if all.ByRung[min(r.Held, ladder.Top())]++; grant.Waiting {
			all.Ungranted++
		}
	}
	var phones int
	for _, l := range s.Links {
		if behind := l.Status.Behind; l.Alive {
			phones, all.BehindMs = phones+behind.Phones, all.BehindMs+behind.Phones*behind.MedianMs
			all.FurthestMs = max(all.FurthestMs, behind.P95Ms)
		}
	}
	all.BehindMs /= max(phones, 1)
	return all
}

// plays tells whether a viewer has video. One that the plan has no room for may: a link with bytes to spare still sends it the lowest rung.
func plays(r plan.Report) bool { return r.BufferMs > 0 && r.WaitedMs == 0 }

// whyNoVideo is empty if the plan is to blame. No report says what a viewer watches.
func (s snapshot) whyNoVideo(r plan.Report, grant plan.Grant, cameras []operator.Camera) string {
	var short, off, slow []string
	for _, l := range s.Links {
		if l.Alive && l.Status.Unsupplied && slices.ContainsFunc(r.Paths, func(p plan.Path) bool { return p.Link == l.Status.Link }) {
			short = append(short, l.Name)
		}
	}
	for _, camera := range cameras {
		if !camera.OnAir {
			off = append(off, camera.Name)
		} else if camera.SlowPercent > 0 {
			slow = append(slow, camera.Name)
		}
	}
	switch {
	case short != nil:
		return "it has no video, since too little or none comes from the origins to " + strings.Join(short, " and ")
	case grant.Waiting:
		return ""
	case cameras == nil:
		return "it has no video, and no origin answers"
	case off != nil:
		return "it has no video, and may be watching a camera that is off the air (" + strings.Join(off, ", ") + ")"
	case slow != nil:
		return "it has no video, and may be watching a camera that is falling behind real time (" + strings.Join(slow, ", ") + ")"
	}
	return "it has no video just now, and the controllers do not know why"
}

var pathStates = map[plan.PathState]string{plan.Up: "up", plan.Down: "down", plan.Corrupt: "corrupt", plan.Elsewhere: "elsewhere"}

func (s snapshot) explain(id plan.ViewerID, cameras []operator.Camera) (operator.Viewer, bool) {
	i, reported := slices.BinarySearchFunc(s.Reports, id, func(r plan.Report, id plan.ViewerID) int { return cmp.Compare(r.Viewer, id) })
	grant, granted := s.Plan.Grant(id)
	if !reported || !granted {
		return operator.Viewer{}, false
	}
	var alive []plan.Status
	names := map[plan.LinkID]string{}
	for _, l := range s.Links {
		if names[l.Status.Link] = l.Name; l.Alive {
			alive = append(alive, l.Status)
		}
	}
	report, ladder := s.Reports[i], s.venue.Ladder
	why := solver.Explain(ladder, report, alive, s.Plan)
	viewer := operator.Viewer{ID: id, Rung: grant.Rung, BufferMs: report.BufferMs, Why: string(why.Cause), Paths: []operator.Path{}}
	if report.BufferMs == 0 && report.WaitedMs > 0 {
		viewer.Why = cmp.Or(s.whyNoVideo(report, grant, cameras), viewer.Why)
	}
	if !grant.Waiting {
		viewer.Kbps = ladder[min(grant.Rung, ladder.Top())]
	} else if plays(report) {
		viewer.Kbps = ladder[0]
	}
	for _, p := range report.Paths {
		viewer.Paths = append(viewer.Paths, operator.Path{
			Link: cmp.Or(names[p.Link], fmt.Sprint("#", p.Link)), State: pathStates[p.State], Limits: slices.Contains(why.Links, p.Link),
			SignalKbps: p.SignalKbps, MeasuredKbps: p.MeasuredKbps, ShareKbps: grant.On(p.Link),
		})
	}
	return viewer, true
}
