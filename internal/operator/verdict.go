package operator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
)

// Level is how bad a Verdict is.
type Level string

// The levels.
const (
	Good    Level = "good"
	Warn    Level = "warn"    // something is wrong, but fans watch and replays can be cut
	Bad     Level = "bad"     // fans are without video or plans, or no origin is ready
	Unknown Level = "unknown" // the controller that was asked cannot tell
)

// Verdict is a Status in a few words. The API, the console and the terminal all show this one.
type Verdict struct {
	Level Level `json:"level"`
	// Headline says what fans get. It is empty while that is not known.
	Headline string `json:"headline"`
	// Lead says who makes the plans.
	Lead string `json:"lead"`
	// Troubles has all that is wrong, with what fans feel first. Only a Good verdict says that all is well.
	Troubles []string `json:"troubles"`
}

// Judge makes the verdict from the rest of the status.
func (s Status) Judge() Verdict {
	v := Verdict{Level: Good, Lead: fmt.Sprintf("%s leads epoch %d", s.Leader, s.Slot.Epoch), Troubles: []string{}}
	if s.LeaderUnknown {
		v.Level, v.Lead = Unknown, "The leader is not known yet"
	} else if s.Leader == "" {
		v.Level, v.Lead = Bad, "No leader: viewers fall to the lowest rung"
	}
	if s.HallUnknown != "" {
		v.add(Unknown, "viewers and links are not known yet: %s", s.HallUnknown)
	} else {
		v.Headline = s.headline()
		v.judgeViewers(s.Viewers)
		v.judgeEdges(s.Edges)
		v.judgeLinks(s.Links)
	}
	v.judgeCameras(s.Cameras, s.Origins)
	v.judgeOrigins(s.Origins)
	for _, c := range s.Controllers {
		if !c.Healthy && c.State != NotKnown {
			v.add(Warn, "%s unwell", c.Name)
		}
		if c.Loss != "" {
			v.add(Warn, "%s may have lost drains", c.Name)
		}
	}
	for _, w := range s.ailingWitnesses() {
		v.add(Warn, "witness %s unwell", w.Name)
	}
	if s.Unconfirmed != "" {
		v.add(Warn, "changes not yet confirmed")
	}
	if len(s.Certificates) > 0 {
		v.add(Warn, "certificates are outside their dates")
	}
	return v
}

func (s Status) headline() string {
	var fans, kbps int
	for rung, count := range s.Viewers.ByRung[:min(len(s.Viewers.ByRung), len(s.Ladder))] {
		fans, kbps = fans+count, kbps+count*int(s.Ladder[rung])
	}
	words := fmt.Sprintf("%d fans are watching", s.Viewers.Total)
	switch s.Viewers.Total {
	case 0:
		return "Nobody is watching"
	case 1:
		words = "1 fan is watching"
	}
	if fans > 0 {
		words += fmt.Sprintf(" at %.1f Mbit/s", float64(kbps)/float64(fans)/1000)
	}
	if s.Viewers.BehindMs > 0 {
		words += fmt.Sprintf(", %.1f s behind the camera", float64(s.Viewers.BehindMs)/1000)
	}
	return words
}

var severity = map[Level]int{Good: 0, Warn: 1, Unknown: 2, Bad: 3}

func (v *Verdict) add(level Level, format string, args ...any) {
	v.Troubles = append(v.Troubles, fmt.Sprintf(format, args...))
	if severity[level] > severity[v.Level] {
		v.Level = level
	}
}

// mostNamed is how many things of one kind a trouble names. More are only counted.
const mostNamed = 3

// addAll adds one trouble for all the named things of a kind, if there are any.
func (v *Verdict) addAll(level Level, trouble, kind string, names []string) {
	if len(names) > mostNamed {
		v.add(level, "%s: %d %s", trouble, len(names), kind)
	} else if len(names) > 0 {
		v.add(level, "%s: %s", trouble, strings.Join(names, ", "))
	}
}

func (v *Verdict) judgeViewers(viewers Viewers) {
	count := func(level Level, n int, what string) {
		if n > 0 {
			v.add(level, "%d %s", n, what)
		}
	}
	count(Bad, viewers.CutOff, "cut off or gone")
	count(Bad, viewers.Stalled, "stalled")
	if viewers.Stalling > viewers.Stalled {
		level := Warn // a full house always has a few on a poor signal
		if viewers.Stalling*100 > viewers.Total {
			level = Bad
		}
		count(level, viewers.Stalling, fmt.Sprintf("stalled in the last %.0f s", audience.StallsWithin.Seconds()))
	}
	count(Bad, viewers.NoCapacity, "waiting for capacity")
	count(Warn, viewers.Ungranted, "playing without a grant")
	if viewers.Unlocated*10 > viewers.Total { // a few have always only just come
		count(Warn, viewers.Unlocated, "on no known radio")
	}
}

func (v *Verdict) judgeEdges(edges []Edge) {
	const twice = "edge runs twice, stop the old process"
	level, names := Bad, map[string][]string{}
	for _, e := range edges {
		if e.RunsTwice {
			names[twice] = append(names[twice], e.Name)
		}
		if names[e.Condition()] = append(names[e.Condition()], e.Name); e.State != Down {
			level = Warn
		}
	}
	for _, state := range slices.Backward(EdgeStates[1:]) {
		v.addAll(level, "edge "+string(state), "edges", names[string(state)])
	}
	v.addAll(level, "edge "+drained, "edges", names[drained])
	v.addAll(Warn, twice, "edges", names[twice])
}

func (v *Verdict) judgeLinks(links []Link) {
	const unsupplied, lowestOnly, lostFans = "short of video", "lowest rung only", "up, but some fans have not returned"
	names := map[string][]string{}
	for _, l := range links {
		names[l.Condition()] = append(names[l.Condition()], l.Name)
		if l.CutOff > 0 && l.State.IsWell() {
			names[lostFans] = append(names[lostFans], l.Name)
		}
		if l.Unsupplied {
			names[unsupplied] = append(names[unsupplied], l.Name)
		} else if l.LowestOnly {
			names[lowestOnly] = append(names[lowestOnly], l.Name)
		}
	}
	for _, condition := range []string{string(Down), string(Unreachable), lostFans, string(NoPlan), unsupplied, lowestOnly, string(Degraded), string(TakingNoFans), string(Draining), drained} {
		v.addAll(Warn, condition, "links", names[condition])
	}
	isRadio := func(l Link) bool { return l.Radio.Declared > 0 }
	if len(names[string(Idle)]) > 0 && !slices.ContainsFunc(links, func(l Link) bool { return isRadio(l) && l.Phones > 0 }) {
		v.add(Warn, "no phone is on any radio, so nothing shows that the Wi-Fi and its locator work")
	}
}

func (v *Verdict) judgeCameras(cameras []Camera, origins []Origin) {
	var off, unknown, slow, missing, lost, blackedOut []string
	for _, c := range cameras {
		if c.BlackedOut {
			blackedOut = append(blackedOut, c.Name)
		}
		if c.SlowPercent > 0 {
			slow = append(slow, fmt.Sprintf("%s at %d%% speed", c.Name, c.SlowPercent))
		}
		if c.MissingMs > 0 {
			missing = append(missing, fmt.Sprintf("%d s of %s", c.MissingMs/1000, c.Name))
		}
		if c.LostLately {
			lost = append(lost, fmt.Sprintf("%d s of %s", c.LostMs/1000, c.Name))
		}
		if c.State == NotKnown {
			unknown = append(unknown, c.Name)
		} else if !c.OnAir {
			off = append(off, c.Name)
		}
	}
	where := ""
	if slices.ContainsFunc(origins, Origin.IsSilent) {
		where = " at the origins that answer"
	}
	v.addAll(Unknown, "not known to be on the air", "cameras", unknown)
	if cameras != nil && len(off) == len(cameras) {
		v.add(Bad, "no camera is on the air%s", where)
	} else {
		v.addAll(Warn, "off the air"+where, "cameras", off)
	}
	v.addAll(Warn, "blacked out", "cameras", blackedOut)
	v.addAll(Bad, "falling behind real time", "cameras", slow)
	v.addAll(Warn, "footage lost", "cameras", lost)
	v.addAll(Warn, "footage has not arrived", "cameras", missing)
}

func (v *Verdict) judgeOrigins(origins []Origin) {
	level := Bad
	for _, o := range origins {
		if o.Healthy || o.Saving {
			level = Warn
		}
	}
	for _, o := range origins {
		switch {
		case o.Saving:
		case o.Unready != "":
			v.add(level, "%s not ready", o.Name)
		case !o.Healthy:
			v.add(level, "%s unwell", o.Name)
		}
	}
}
