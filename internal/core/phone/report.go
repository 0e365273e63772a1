package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/paths"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// reportWithin is the longest time between two reports. A report that is half due rides with a subscription. This is a little
// over a slot, so that every fourth report finds the next segment's subscription, and needs no write of its own.
const reportWithin = plan.Slot + plan.Slot/16

// restingReport takes its place while the phone is calm, or the fan waits at overloaded links, or uses only one of them.
// The controller keeps a report though the next one is lost.
const restingReport = 2 * reportWithin

// reporter sends each report through another link, so no one link can keep a viewer out of the plan.
type reporter struct {
	sentAt   time.Duration
	turn     int        // the place of the path that took the last one
	inPlan   bool       // the controller may take the fan to be watching
	speed    plan.Speed // in the last one
	admitted bool       // the fan counts as already watching
	// held and top are the last one's Held and MaxRung. calm counts those since the phone last had news, or little in hand.
	held, top plan.Rung
	calm      int
	// seated counts the last ones on end in which it played with no plan. It is admitted only once each link has heard it start.
	seated int
	// waited adds up all the stalls that are over, and told is how much waiting has been reported.
	waited, told time.Duration
}

// welcomed has an Idle report sent again. That is the phone's goodbye, and may have gone into a dead connection.
func (r *reporter) welcomed() { r.inPlan = r.turn > 0 }

// note finds whether the phone is still calm. One that is near the camera never is.
func (r *reporter) note(now time.Duration, ps *paths.Set, v *viewing, top plan.Rung) {
	troubled := func(a *paths.Path) bool { return a.Grade != paths.Good }
	if !r.admitted || r.top != top || r.held != ps.Granted(now).Grant.Rung || ps.LiveDelay() <= proto.NeededWithin || v.InHand(now) < proto.MostQuiet || slices.ContainsFunc(ps.All, troubled) {
		r.calm = 0
	}
}

// carrier is the path that is to take a report now, or nil. A change in what the fan needs is told at once, since another may be waiting for the room.
func (r *reporter) carrier(c *clock.Clock, ps *paths.Set, wants bool, speed plan.Speed) *paths.Path {
	if !wants && !r.inPlan {
		return nil
	}
	var next *paths.Path
	within, resting := reportWithin, ps.Resting()
	if r.calm > 1 || resting || ps.Sole(c.Now) != nil {
		within = restingReport
	}
	for i := range ps.Used() {
		a := ps.Used()[(r.turn+1+i)%len(ps.Used())]
		switch {
		case !a.IsConnected() || !a.Rests && (resting || a.Grade > ps.Best()):
		case a.Subscribes() && (speed != r.speed || c.Now >= r.sentAt+within-reportWithin+plan.Slot/2):
			return a
		case next == nil:
			next = a
		}
	}
	if wants != r.inPlan || speed != r.speed || c.Reached(r.sentAt+reportWithin) && c.Reached(r.sentAt+within) { // it looks again in a slot, and may no longer be calm
		return next
	}
	return nil
}

// report makes and seals one. seated says that the fan plays with no plan, and stalled is for how long the fan has now been waiting.
func (r *reporter) report(c *clock.Clock, config Config, wants, seated bool, s Status, top plan.Rung, stalled time.Duration) *proto.Report {
	report := plan.Report{
		MaxRung: top, Speed: s.Speed, Held: s.Grant.Rung, Paths: s.Paths,
		BufferMs: int(s.Buffer.Milliseconds()), WaitedMs: int(max(0, r.waited+stalled-r.told).Milliseconds()),
	}
	if r.seated++; !seated {
		r.seated = 0
	}
	r.admitted = wants && (r.admitted || r.seated > plan.MaxPaths || s.Plan.Epoch != 0 && !s.Grant.Waiting)
	if r.admitted {
		report.Phase = plan.Playing
	} else if wants {
		report.Phase = plan.Starting
	}
	if secret, _ := proto.SplitTicket(config.Ticket); secret != "" {
		report.Seal = proto.SealOf(report, secret, config.ZeroMs+c.Now.Milliseconds())
	}
	r.sentAt, r.turn, r.inPlan, r.speed, r.told = c.Now, r.turn+1, wants, s.Speed, r.waited+stalled
	r.held, r.top, r.calm = report.Held, top, r.calm+1
	c.Reached(c.Now + reportWithin)
	return &proto.Report{Stamp: c.Now, Report: report}
}
