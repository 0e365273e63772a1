package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Bounds far beyond any venue, which keep every sum of rates and every time.Duration from overflowing.
const (
	maxSeconds  = 7 * 24 * 3600
	maxKbps     = 1_000_000_000
	maxFactor   = 100
	maxReplicas = 9
	maxEdges    = 64
)

// mistakes collects what is wrong with a scenario. One slip in a generator can make a million, so only the first are kept.
type mistakes struct {
	first []string
	more  int
}

func (m *mistakes) add(format string, args ...any) {
	if len(m.first) == 20 {
		m.more++
		return
	}
	m.first = append(m.first, fmt.Sprintf(format, args...))
}

func (m *mistakes) err() error {
	switch {
	case len(m.first) == 0:
		return nil
	case m.more > 0:
		return fmt.Errorf("%s\nand %d more", strings.Join(m.first, "\n"), m.more)
	}
	return errors.New(strings.Join(m.first, "\n"))
}

// field names one field of one entry of a list, or with no list, of the scenario.
type field struct {
	list  string
	index int
	name  string
}

func (f field) String() string {
	if f.list == "" {
		return f.name
	}
	return strings.TrimSuffix(fmt.Sprintf("%s[%d].%s", f.list, f.index, f.name), ".")
}

func within[T ~int | ~float64](m *mistakes, f field, value, least, most T) bool {
	ok := least <= value && value <= most
	if !ok {
		m.add("%v: %v is not between %v and %v", f, value, least, most)
	}
	return ok
}

func oneOf[T ~string](m *mistakes, f field, value T, allowed ...T) {
	if !slices.Contains(allowed, value) {
		m.add("%v: %q is not one of %q", f, value, allowed)
	}
}

// validator holds the names seen so far.
type validator struct {
	mistakes
	*Scenario
	links, radios, feeds map[string]bool
}

// Validate reports every mistake at once, each with its field and its value.
func (s *Scenario) Validate() error {
	v := &validator{Scenario: s, links: map[string]bool{}, radios: map[string]bool{}, feeds: map[string]bool{}}
	within(&v.mistakes, field{name: "duration_s"}, s.DurationS, 0.001, maxSeconds)
	within(&v.mistakes, field{name: "controllers"}, s.Controllers, 1, maxReplicas)
	within(&v.mistakes, field{name: "origins"}, s.Origins, 1, maxReplicas)
	within(&v.mistakes, field{name: "live_delay_s"}, s.LiveDelayS, 0, maxSeconds)
	within(&v.mistakes, field{name: "edges"}, s.Edges, 0, maxEdges)
	v.checkLadder()
	v.checkFeeds()
	v.checkLinks()
	v.checkLocator()
	v.checkViewers()
	v.checkEvents()
	v.checkRooms()
	for i, l := range s.Links {
		within(&v.mistakes, field{"links", i, "senders"}, l.Senders, 0, topology.MaxShards)
	}
	return v.err()
}

func (v *validator) checkLadder() {
	if n := len(v.Ladder); n == 0 || n > plan.MaxRungs {
		v.add("ladder_kbps: %d rungs are not between 1 and %d", n, plan.MaxRungs)
	}
	for i, kbps := range v.Ladder {
		f := field{"ladder_kbps", i, ""}
		if within(&v.mistakes, f, kbps, 1, plan.Unlimited) && i > 0 && kbps <= v.Ladder[i-1] {
			v.add("%v: %d is not above the rung before it, %d", f, kbps, v.Ladder[i-1])
		}
	}
	for i, factor := range v.SizeFactors {
		within(&v.mistakes, field{"size_factors", i, ""}, factor, 0.004, maxFactor) // the least that leaves a byte
	}
	for i, share := range v.PartShares {
		within(&v.mistakes, field{"part_shares", i, ""}, share, 0.001, 1)
	}
	if n, total := len(v.PartShares), sum(v.PartShares); n > 0 && (n != Parts || math.Abs(total-1) > 0.001) {
		v.add("part_shares: %d shares that add up to %.4g are not %d that add up to 1", n, total, Parts)
	}
	v.checkLeastPart()
}

func (v *validator) checkName(f field, name string, taken map[string]bool) {
	if !plan.ValidName(name) {
		v.add("%v: %q is not a name of %s", f, name, plan.NameRule)
	} else if taken[name] {
		v.add("%v: %q is used twice", f, name)
	}
	taken[name] = true
}

func (v *validator) checkFeeds() {
	for i, feed := range v.Feeds {
		v.checkName(field{"feeds", i, "id"}, feed.ID, v.feeds)
		oneOf(&v.mistakes, field{"feeds", i, "kind"}, feed.Kind, Live, Replay)
		if feed.Kind == Replay {
			within(&v.mistakes, field{"feeds", i, "segments"}, feed.Segments, 1, maxSeconds/2)
			within(&v.mistakes, field{"feeds", i, "ready_s"}, feed.ReadyS, 0, maxSeconds)
			within(&v.mistakes, field{"feeds", i, "filmed_s"}, feed.FilmedS, -maxSeconds, maxSeconds)
		}
	}
}

func (v *validator) checkLinks() {
	if n := len(v.Links); n == 0 || n > math.MaxUint16 {
		v.add("links: %d links are not between 1 and %d", n, math.MaxUint16)
	}
	for i, link := range v.Links {
		v.checkName(field{"links", i, "id"}, link.ID, v.links)
		if v.IsController(link.ID) || v.IsOrigin(link.ID) || v.IsEdge(link.ID) {
			v.add("links[%d].id: %q names a controller or an origin, or an edge", i, link.ID)
		}
		within(&v.mistakes, field{"links", i, "kbps"}, link.Kbps, 1, maxKbps)
		within(&v.mistakes, field{"links", i, "delay_ms"}, link.DelayMs, 0, 10_000)
		within(&v.mistakes, field{"links", i, "jitter_ms"}, link.JitterMs, 0, 10_000)
		within(&v.mistakes, field{"links", i, "loss_percent"}, link.LossPercent, 0, 100)
		v.checkRadio(i, link)
	}
}

func (v *validator) checkViewers() {
	for i, viewer := range v.Viewers {
		if viewer.ID != i {
			v.add("viewers[%d].id: %d is not its position in the list", i, viewer.ID)
		}
		v.checkPaths(field{"viewers", i, "paths"}, viewer.Paths)
		if viewer.SignalFactor != nil {
			within(&v.mistakes, field{"viewers", i, "signal_factor"}, *viewer.SignalFactor, 0, maxFactor)
		}
		if viewer.MaxRung != nil && len(v.Ladder) > 0 {
			within(&v.mistakes, field{"viewers", i, "max_rung"}, *viewer.MaxRung, 0, v.Ladder.Top())
		}
	}
}

func (v *validator) checkPaths(f field, paths Paths) {
	if paths == nil {
		v.add("%v: missing", f)
	}
	for _, link := range slices.Sorted(maps.Keys(paths)) {
		if !v.links[link] {
			v.add("%v: %q is not a link", f, link)
		} else if v.radios[link] && len(paths) > 1 {
			v.add("%v: %q is a radio, so it must be the only path", f, link)
		}
		within(&v.mistakes, field{f.list, f.index, f.name + "." + link}, paths[link], 0, maxKbps)
	}
}

func (v *validator) checkEvents() {
	busyUntil, moved, watched := map[string]float64{}, map[int]Paths{}, map[int]bool{}
	for i, e := range v.Events {
		f := field{"events", i, "at_s"}
		if within(&v.mistakes, f, e.AtS, 0, maxSeconds) && i > 0 && e.AtS < v.Events[i-1].AtS {
			v.add("%v: %v is earlier than the event before it, at %v", f, e.AtS, v.Events[i-1].AtS)
		}
		switch e.Do {
		case Watch, Leave, Move:
			v.checkFanEvent(i, e, moved)
			watched[e.Viewer] = watched[e.Viewer] || e.Do == Watch
		case Seek:
			v.checkFanEvent(i, e, moved)
			v.checkSeek(i, e, watched[e.Viewer])
		case Rate, Kill, Pause, Starve, Cut, Corrupt, Busy:
			v.checkFault(i, e, busyUntil)
			v.checkRadioFault(i, e)
		default:
			oneOf(&v.mistakes, field{"events", i, "do"}, e.Do, Watch, Seek, Leave, Move, Rate, Kill, Pause, Starve, Cut, Corrupt, Busy)
		}
	}
}

func (v *validator) checkFanEvent(i int, e Event, moved map[int]Paths) {
	if e.Node != "" {
		v.add("events[%d].node: %q has no place in a %s", i, e.Node, e.Do)
	}
	if (e.Do == Watch || e.Do == Seek && e.Feed != "") && !v.feeds[e.Feed] {
		v.add("events[%d].feed: %q is not a feed", i, e.Feed)
	}
	if !within(&v.mistakes, field{"events", i, "viewer"}, e.Viewer, 0, len(v.Viewers)-1) || e.Do != Move {
		return
	}
	v.checkPaths(field{"events", i, "paths"}, e.Paths)
	before, ok := moved[e.Viewer]
	if !ok {
		before = v.Viewers[e.Viewer].Paths
	}
	if e.Silent && !maps.EqualFunc(before, e.Paths, func(plan.Kbps, plan.Kbps) bool { return true }) {
		v.add("events[%d].paths: %v are not the links of %v, as they must be in a silent move", i, e.Paths, before)
	}
	moved[e.Viewer] = e.Paths
}

func (v *validator) checkFault(i int, e Event, busyUntil map[string]float64) {
	switch {
	case v.links[e.Node] && v.Edges > 0 && e.Do != Rate && e.Do != Busy:
		v.add("events[%d].node: %q is no process in a venue with edges, so only its rate can change", i, e.Node)
	case v.links[e.Node], v.IsEdge(e.Node) && e.Do != Rate:
	case e.Do == Rate || e.Do == Corrupt:
		v.add("events[%d].node: %q is not a link", i, e.Node)
	case !v.IsController(e.Node) && !v.IsOrigin(e.Node):
		v.add("events[%d].node: %q is not a link, a controller or an origin", i, e.Node)
	}
	within(&v.mistakes, field{"events", i, "for_s"}, e.ForS, 0, maxSeconds)
	within(&v.mistakes, field{"events", i, "kbps"}, e.Kbps, 0, maxKbps)
	if e.Do == Starve {
		within(&v.mistakes, field{"events", i, "percent"}, e.Percent, 0.1, 100)
	}
	if e.Do == Kill {
		oneOf(&v.mistakes, field{"events", i, "disk"}, e.Disk, DiskKept, DiskEmpty, DiskOld)
	}
	if e.Do == Cut {
		oneOf(&v.mistakes, field{"events", i, "from"}, e.From, FromAll, FromControllers, FromLinks)
	}
	if e.Node == Leader || e.Node == Follower { // these name a healthy controller, so another one each time
		return
	}
	const rounding = 1e-9
	if until := busyUntil[e.Node]; e.AtS < until-rounding {
		v.add("events[%d].at_s: %v is within another fault of %s, which lasts until %v", i, e.AtS, e.Node, until)
	}
	busyUntil[e.Node] = e.EndS()
}

// checkLeastPart refuses a part that would be cut with no bytes. That means that its segment has ended, so encoders pad theirs.
func (v *validator) checkLeastPart() {
	if len(v.first) > 0 {
		return
	}
	for seq := range max(1, len(v.SizeFactors)) {
		for n := 1; n < Parts; n++ {
			if bytes := v.PartsBytes(seq, 0, n) - v.PartsBytes(seq, 0, n-1); bytes < media.PartAlign {
				v.add("size_factors: part %d of seq %d has %d bytes at the lowest rung, and needs %d", n-1, seq, bytes, media.PartAlign)
				return
			}
		}
	}
}
