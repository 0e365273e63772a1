package phone

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// This is the only place where a phone chooses a rung. It takes the granted one, which is fair, unless its links say that they
// have no room for that at present, or it would keep its own fan waiting.

const (
	// settleTime is how long after a tap, a move or the loss of a path a viewer is in the steady state of promise 5. It then
	// goes no more than one rung under its base.
	settleTime = 10 * time.Second
)

// startWithin is how long a fan who is waiting may wait for the bytes of a key frame.
var startWithin = knob.D("startWithin", 40)
var startRTT = time.Duration(knob.F("startRTT", 0))

// Choice is a segment's rung, and how the phone came by it.
type Choice struct {
	Rung      plan.Rung
	Requested time.Duration
	// Plan and GrantedRung are of the grant held at Requested, and zero if there was none.
	Plan        plan.ID
	GrantedRung plan.Rung
}

type chooser struct {
	sizes     sizes
	rungs     int           // as in Config
	turn      proto.Ceiling // this phone's place among those that share a ceiling, at time zero
	settledAt time.Duration
}

func newChooser(config Config) chooser {
	return chooser{sizes: sizes{keyPercent: 200, otherPercent: 90}, rungs: config.Rungs, turn: proto.Ceiling(config.Seed % 100)}
}

func (c *chooser) disturb(now time.Duration) { c.settledAt = now + settleTime }

// top is the highest rung that the screen wants, and that there is.
func (c *chooser) top() plan.Rung {
	return plan.Rung(max(1, min(len(c.sizes.ladder), cmp.Or(c.rungs, plan.MaxRungs))) - 1)
}

func (c *chooser) choose(now time.Duration, ps *paths, v *viewing, aim time.Duration) Choice {
	granted := ps.granted(now)
	choice := Choice{Requested: now, Plan: granted.Plan, GrantedRung: granted.Grant.Rung}
	if !ps.planned() {
		return choice
	}
	rung, floor := min(granted.Grant.Rung, c.top(), c.ceiling(now, ps, granted.Grant)), plan.Rung(0)
	inHand := v.inHand(now)
	switch {
	case now >= c.settledAt && v.stalls+v.stalled(now) < leaveAfter:
		floor = min(granted.Grant.Base, granted.Grant.Rung, c.top()) - 1
	case inHand == 0:
		for rung > 0 && ps.reach().Time(c.sizes.of(rung, 0, media.AllSlices)) > max(startWithin, ps.all[0].status.RoundTrip*startRTT/100) {
			rung--
		}
	case inHand < aim/3:
		rung--
	}
	choice.Rung = max(rung, floor, 0)
	return choice
}

// ceiling is the highest rung that the links have room for, each by its share of the grant. The share of a path that is down
// falls on the others, and counts as two rungs less unless one has room to spare. Phones take turns at rounding up.
func (c *chooser) ceiling(now time.Duration, ps *paths, g plan.Grant) plan.Rung {
	var sum, shares proto.Ceiling
	roomy := slices.ContainsFunc(ps.all, func(a *path) bool {
		return a.grade == good && a.status.Ceiling == proto.NoCeiling && a.kbps().Bytes(media.PartTime) > c.sizes.nominal(g.Rung)
	})
	for _, a := range ps.all {
		share, ceiling := proto.Ceiling(g.On(a.Link)), min(a.status.Ceiling, proto.CeilingAt(g.Rung))
		if a.grade == down && roomy {
			ceiling = proto.CeilingAt(g.Rung)
		} else if a.grade == down {
			ceiling = proto.CeilingAt(max(0, g.Rung-2))
		}
		sum, shares = sum+share*ceiling, shares+share
	}
	turn := (c.turn + proto.Ceiling(now/time.Second)) % proto.CeilingAt(1)
	return plan.Rung((sum/max(shares, 1) + turn) / proto.CeilingAt(1))
}

// prefers tells whether a segment that plays after some lead should begin again at a rung. That must take fewer bytes than going
// on, and be no later, supposing that the paths bring half of what they can.
func (c *chooser) prefers(rung plan.Rung, s *segment, lead time.Duration, ps *paths) bool {
	needs := func(s *segment) (lead time.Duration) {
		for i := range media.Parts {
			lead = max(lead, (ps.reach()/2).Time(c.sizes.lacking(s, i+1))-time.Duration(i)*media.PartTime)
		}
		return lead
	}
	fresh, refused := &segment{Choice: Choice{Rung: rung}}, !s.parts[0].Whole && !ps.planned()
	return rung < s.Rung && (refused ||
		c.sizes.lacking(fresh, media.Parts) < c.sizes.lacking(s, media.Parts) && needs(fresh) <= max(lead-rescueLead, needs(s)))
}

// sizes foretells the length of parts from the last ones, as percentages of the nominal length of a part.
type sizes struct {
	ladder                   plan.Ladder
	keyPercent, otherPercent int
}

func (z *sizes) nominal(rung plan.Rung) int {
	if len(z.ladder) == 0 {
		return 0
	}
	return z.ladder[min(rung, z.ladder.Top())].Bytes(media.PartTime)
}

var learnOn = knob.On("learn")

func (z *sizes) learn(h *media.Header) {
	if !learnOn {
		return
	}
	if percent := h.Bytes * 100 / max(z.nominal(h.Ref.Rung), 1); h.Index == 0 {
		z.keyPercent = percent
	} else {
		z.otherPercent = (z.otherPercent + percent) / 2
	}
}

// of is about how long some slices of a part are.
func (z *sizes) of(rung plan.Rung, index int, some media.Slices) int {
	percent := z.otherPercent
	if index == 0 {
		percent = z.keyPercent
	}
	return z.nominal(rung) * percent / 100 * some.Len() / media.SlicesPerPart
}

// lacking is about how many bytes are yet to come of a segment's first few parts.
func (z *sizes) lacking(s *segment, parts int) (bytes int) {
	for i := range parts {
		bytes += z.of(s.Rung, i, ^s.parts[i].Have)
	}
	return bytes
}
