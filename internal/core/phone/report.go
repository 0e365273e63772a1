package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// linger is how long a fan keeps a place in the plan after a replay has ended. Most tap again within it, and
	// then start on a grant, while their neighbours are spared a climb and a drop.
	linger = 4 * time.Second
	// reportToAllFor is how long every link gets a copy of each report, once the home link is suspected.
	reportToAllFor = 30 * time.Second
	// plannedWithin is how long after a report a link may still hold a plan that was made without it: the report waits up
	// to a slot for its batch, and the plan before that stays fresh for a grant's life.
	plannedWithin = plan.Slot + plan.GrantLife
	// reportSoon gathers changes that come together into one early report.
	reportSoon = 10 * time.Millisecond
)

// reporter is the state of a phone's reports.
type reporter struct {
	home     *path         // takes the reports, and brings the grants
	allUntil time.Duration // until when every link that has a plan takes the reports too
	reportAt time.Duration
	reported time.Duration // when the last one left
	inPlan   bool          // the last one was not Idle
	admitted bool          // the fan counts as already watching
	waited   time.Duration // in waits that have ended since the last one
}

// wants tells whether the phone wants a place in the plan.
func (p *Phone) wants() bool {
	return p.viewing.name != "" && (!p.viewing.ended || p.now < p.viewing.due+linger)
}

// waiting is for how long since the last report the fan has been waiting.
func (p *Phone) waiting() time.Duration {
	if p.viewing.name == "" || p.viewing.ended {
		return 0
	}
	return max(0, p.now-max(p.viewing.due, p.reported))
}

func (p *Phone) report() {
	wants := p.wants()
	p.admitted = p.admitted && wants
	if !wants && !p.inPlan {
		return
	}
	if p.now >= p.reportAt || wants != p.inPlan {
		if p.chooseHome(); p.home == nil {
			return
		}
		_, grant := p.grant()
		r := plan.Report{
			MaxRung: p.topRung(), Held: grant.Rung, Paths: p.describePaths(),
			BufferMs: int(p.buffer().Milliseconds()), WaitedMs: int((p.waited + p.waiting()).Milliseconds()),
		}
		if p.admitted {
			r.Phase = plan.Playing
		} else if wants {
			r.Phase = plan.Starting
		}
		if secret, _ := proto.SplitTicket(p.config.Ticket); secret != "" {
			r.Seal = proto.SealOf(r, secret, p.config.ZeroMs+p.now.Milliseconds())
		}
		p.send(p.home, &proto.Report{Stamp: p.now, Report: r})
		p.noteOmissions()
		p.copyReport(r)
		p.inPlan, p.waited, p.reported = wants, 0, p.now
		every := proto.ReportEvery(p.home.tick.Overloaded)
		if p.reportAt += every; p.reportAt <= p.now || p.reportAt > p.now+every {
			p.reportAt = p.now + every
		}
	}
	p.wakeAt(p.reportAt)
}

// noteOmissions finds out that the home link is losing reports. The controller gives a grant to every link that a report
// names, so a plan that omits the viewer shows a loss, provided that it was made after such a report was due to arrive.
// A path's named is since when the phone has reported without a break, while the path was up and its link had a plan.
// So a tap, a new path, a stop of the network or of the phone, and a time with no controller each start it afresh.
func (p *Phone) noteOmissions() {
	unbroken := p.inPlan && p.now <= p.reported+proto.ReportEvery(p.home.tick.Overloaded)+plan.Slot
	for _, a := range p.paths {
		if !unbroken || !p.up(a) || !a.tick.Planned {
			a.named = p.now
		} else if a.omitted >= max(a.named+plannedWithin, p.reported) {
			p.reportToAll()
		}
	}
}

// copyReport keeps the home link from being the only way to the controller, once it is suspected. And a link whose grant
// differs from the home link's is asked again, so that the phone goes by a higher one for no longer than it stands.
func (p *Phone) copyReport(r plan.Report) {
	r.WaitedMs = 0 // waits are added up
	for _, a := range p.paths {
		differs := p.holdsGrant() && level(a.granted.Grant) != level(p.home.granted.Grant)
		if a != p.home && p.up(a) && a.tick.Planned && (differs || p.now < p.allUntil) {
			p.send(a, &proto.Report{Stamp: p.now, Report: r})
		}
	}
}

// reportToAll is for when the home link seems to be losing reports, or to be behind.
func (p *Phone) reportToAll() { p.allUntil = p.now + reportToAllFor }

// chooseHome stays with a trusted link that hears from the controller. If no link hears from it, the reports go to each in turn.
func (p *Phone) chooseHome() {
	if planned := slices.DeleteFunc(p.usable(1), p.distrusts); len(planned) > 0 {
		if !slices.Contains(planned, p.home) {
			p.home = slices.MaxFunc(planned, func(a, b *path) int { return int(a.kbps() - b.kbps()) })
		}
		return
	}
	connected := slices.DeleteFunc(slices.Clone(p.paths), func(a *path) bool { return !a.connected() })
	if len(connected) == 0 {
		p.home = nil
		return
	}
	p.home = connected[(slices.Index(connected, p.home)+1)%len(connected)]
}
