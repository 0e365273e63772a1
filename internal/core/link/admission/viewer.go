package admission

import (
	"cmp"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// Headroom is by how much a viewer may outrun real time in the long run, to refill a buffer and have pieces sent twice.
	Headroom = 1.25
	// ReturnsWithin is how long a phone that has hung up may take to connect again. On a faded path, its dials wait behind all
	// that the old connection left in the queue.
	ReturnsWithin = 4 * proto.GiveUpAfter
)

// Viewer is what admission asks of one ticket.
type Viewer interface {
	Seated() *Seat
	// Entitle says at what rate it may take bytes from this link, which may be none, and at what rate from all its links.
	Entitle(now time.Duration, share, rate plan.Kbps)
	// Watches tells whether it wants video.
	Watches(now time.Duration) bool
	// RunsDry tells whether the link has yet to send it a piece that is about to play, and no tap explains that.
	RunsDry(now time.Duration) bool
	// Paused tells whether it takes less than usual for a reason that will pass: it has just tapped, or its camera is off.
	Paused(now time.Duration) bool
	// Newest describes its newest path. It must have one.
	Newest(now time.Duration) Path
	// BegunKbps is the bitrate of the downloads above the lowest rung that it cannot finish at another edge.
	BegunKbps(now time.Duration) plan.Kbps
}

// Path is what one connection is doing.
type Path struct {
	// A Standby has never subscribed. A Scout has named a feed in no viewing, as a phone at another edge does to ask for a camera.
	Phone, Standby, Scout bool
	// Subscribed says that it has a subscription that stands, Tapped that this is under a segment old, and CutOff that its feed may
	// be beyond a partition.
	Subscribed, Tapped, CutOff bool
	// Quiet is how long it has delivered nothing of what it has been given.
	Quiet time.Duration
}

// Seat is what admission keeps of a viewer. Use NewSeat.
type Seat struct {
	// The caller keeps these: the viewer's open Paths, those of them that are Phones, and when the last one ended.
	Paths, Phones int
	HungUpAt      time.Duration

	CameAt time.Duration

	// Bitrate is that of the rung that the viewer is granted, and Rate what the plan has set aside for it, which is less in slow motion.
	// No link can check a speed, so all that the viewer may take goes by its Rate.
	Bitrate, Rate RecentHigh
	// CutTo is its share of the link if that is less than the plan's, and otherwise plan.Unlimited.
	CutTo plan.Kbps
	// Level differs whenever the grant does in a way that the phone should hear of at once.
	Level int

	id        plan.ViewerID
	keptUntil time.Duration // a segment after it last had a share in a plan
	served    bool          // it is entitled to something
	playing   bool          // by its last report
	// elsewhere is the part of its last grant that was on other links.
	elsewhere float64
	// waits says that the last plan to name it had it waiting, while the link was overloaded. It outlasts the plan, which an
	// overloaded link may read too late.
	waits bool
	entry
}

// NewSeat is for a viewer who has just come.
func NewSeat(now time.Duration, id plan.ViewerID) Seat {
	return Seat{id: id, CameAt: now, HungUpAt: -ReturnsWithin}
}

// RecentHigh is the highest of some rates in the time that a subscription can last.
type RecentHigh struct {
	Kbps plan.Kbps
	at   time.Duration
}

func (h *RecentHigh) note(now time.Duration, kbps plan.Kbps) {
	if kbps >= h.Kbps || now > h.at+proto.MostBuffer {
		h.Kbps, h.at = kbps, now
	}
}

// ID is the viewer's.
func (s *Seat) ID() plan.ViewerID { return s.id }

// Served tells whether the viewer is entitled to any video.
func (s *Seat) Served() bool { return s.served }

// Playing is by its last report.
func (s *Seat) Playing() bool { return s.playing }

// Granted tells whether it has had a share in a plan within a segment's time.
func (s *Seat) Granted(now time.Duration) bool { return now < s.keptUntil }

// Newcomer tells whether it has not, and came so lately that the plan may not have heard of it.
func (s *Seat) Newcomer(now time.Duration) bool {
	return !s.Granted(now) && now <= s.CameAt+plan.GrantLife
}

// Hear takes in a report.
func (s *Seat) Hear(r plan.Report) {
	s.playing = r.Phase == plan.Playing
	s.hear(r)
}

// Roamed says that the viewer has come from another radio, where it had a seat, and has no place on this one.
func (s *Seat) Roamed(from *Seat) { s.entry = entry{links: from.links, idle: from.idle} }

// Waits tells whether a viewer that no grant names is to wait.
func (a *Admission) Waits(now time.Duration, s *Seat) bool { return s.waits || a.Refuses(now, s) }

// Entitle gives a viewer what the plan in force says, and always enough for the lowest rung, since this may be its last good
// path. One that the plan does not know, or has waiting, gets nothing only where the link is so full that others wait for it.
// Even there a viewer keeps the lowest rung for a segment after its last grant, so that all buffers share the cost of a short sag.
func (a *Admission) Entitle(now time.Duration, v Viewer) {
	s, lowest := v.Seated(), a.Ladder[0]
	g, granted := a.Ledger.Grant(now, s.id)
	s.Bitrate.note(now, a.Ladder[min(g.Rung, a.Ladder.Top())])
	var all plan.Kbps
	for _, share := range g.Split {
		all += share.Kbps
	}
	if all > 0 {
		s.elsewhere = 1 - float64(g.On(a.ID))/float64(all)
	}
	s.Rate.note(now, max(all, lowest))
	s.Level, s.CutTo = 0, plan.Unlimited
	if share := a.Ledger.Share(g); share < g.On(a.ID) {
		s.CutTo = share
	}
	if granted && g.Waiting {
		s.Level = -1
	} else if granted {
		s.Level = 1 + int(g.Rung)
	}
	s.waits = a.Link.Overloaded() && (g.Waiting || !granted && s.waits)
	full := a.full(now) || a.CrowdsOut(now, s)
	if granted && !g.Waiting {
		s.keptUntil, s.known = now+plan.SegmentTime, true
		s.give(now, planned)
	} else if granted || a.turnsAway(now, s.id) {
		s.class, s.refused, s.known, s.since = min(s.class, placed), true, true, cmp.Or(s.since, now)
	}
	if a.Refuses(now, s) {
		full, s.Level = true, -1
	}
	var share plan.Kbps
	if s.Granted(now) || !full && !s.waits && !a.turnsAway(now, s.id) {
		share = plan.Kbps(max(Headroom*float64(a.Ledger.Share(g))+float64(lowest)/2, Headroom*float64(lowest)))
	}
	s.served = share > 0
	v.Entitle(now, share, s.Rate.Kbps)
}

// full tells whether the plan has viewers waiting for lack of room. A radio that is leaving may have them waiting just because it was
// granted nothing.
func (a *Admission) full(now time.Duration) bool {
	return a.Ledger.TurnsAway(now) && (a.Estimator.Radio != nil && (!a.Link.Leaving(now) || a.Ledger.Granted(now) > 0) || a.bookedUp(now))
}
