package plan

import (
	"cmp"
	"math"
	"slices"
)

// A phone on a radio has one link, so what is fair there is one number: the level, which is the airtime that each viewer may take. A radio's sender
// sums up its viewers as a Demand, the plan gives it a Level, and their grants follow from that at the edge. So the size of a
// plan, and the time to make it, go by the radios and not by their viewers.

// DemandPoints is at how many levels a demand is told.
const DemandPoints = 24

// DemandLevels has 0, and then rises by an even ratio from a 500th of the time, in which the best signal carries a lowest rung, to all of it.
var DemandLevels = func() (levels [DemandPoints]Air) {
	for i := 1; i < DemandPoints; i++ {
		levels[i] = AirFrom(math.Pow(500, float64(i-DemandPoints+1)/(DemandPoints-2)))
	}
	return levels
}()

// Demand sums up the viewers to whom a radio's sender deals grants.
type Demand struct {
	Viewers int
	// Air is the time that they would take at each of the DemandLevels, if none had less than its lowest rung or more than it can use.
	Air [DemandPoints]Air
	// Playing is the part of Air[0] that those who have been watching need, and Granted what all were last dealt.
	Playing, Granted Air
}

// Level is a plan's word on one radio.
type Level struct {
	Link LinkID
	// Time is the level. On a link that is Unlocated it is all that each viewer brings to the budget.
	Time Air
	// The rest is the sender's budget. It may deal out Air, or Usual for the lowest rung and the floors, and no more than Kbps.
	Air, Usual Air
	Kbps       Kbps
	LowestOnly bool
}

// Levels is sorted by link.
type Levels []Level

// Of finds one link's, or is nil.
func (all Levels) Of(link LinkID) *Level {
	i, ok := slices.BinarySearchFunc(all, link, func(l Level, link LinkID) int { return cmp.Compare(l.Link, link) })
	if !ok {
		return nil
	}
	return &all[i]
}
