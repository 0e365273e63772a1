package passthrough

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// deadTime is for how long a picture may send nothing while others do.
const deadTime = 1500 * time.Millisecond

// flowing is the encoder's pictures that are coming now, the smallest first.
func (c *Cutter) flowing() []*picture {
	all := slices.DeleteFunc(slices.Collect(maps.Values(c.pictures)), func(p *picture) bool { return p.stream == Derived || !c.flows(p) })
	return slices.SortedFunc(slices.Values(all), func(a, b *picture) int {
		return cmp.Or(a.width*a.height-b.width*b.height, cmp.Compare(a.rate(), b.rate()), a.stream-b.stream, a.newest.Track-b.newest.Track)
	})
}

func (c *Cutter) flows(p *picture) bool {
	return !p.newest.ends && c.newest.Sub(p.newest.Arrived) < deadTime
}

// surveyed tells whether any pictures flow, and all that do have done so for a while. An encoder's streams do not begin or end at one instant.
func (c *Cutter) surveyed() bool {
	all := c.flowing()
	return len(all) > 0 && !slices.ContainsFunc(all, func(p *picture) bool { return p.run < surveyTime })
}

// arrange gives the pictures their rungs anew if one has come, or the lead has gone. That begins a new take, so a higher rung that has
// gone is only missing.
func (c *Cutter) arrange() {
	if !c.surveyed() {
		return
	}
	all := c.flowing()
	known := !slices.ContainsFunc(all, func(p *picture) bool { return !slices.Contains(c.known, p) })
	if known && c.newest.Sub(c.lead.newest.Arrived) < deadTime {
		return
	}
	if len(all) != len(c.Rates) {
		c.Warn("the encoder does not send as many pictures as passthrough_kbps lists: make the two agree", "sends", all, "passthrough_kbps", c.Rates)
	}
	pictures, rates := match(all, c.Rates)
	c.known, c.rungs, c.lead = all, make([]*picture, len(c.Ladder)), pictures[0]
	for i, p := range pictures {
		if c.rungs[slices.Index(c.Ladder, rates[i])] = p; len(all) == len(c.Rates) {
			p.listed = rates[i]
		}
	}
	c.drop()
	c.lead.frames = slices.DeleteFunc(c.lead.frames, func(f Frame) bool { return !f.Arrived.After(c.cut) })
	if c.derives = c.rungs[0] == nil; c.derives {
		for _, f := range c.lead.frames {
			c.Out.Derive(f, c.lead.step)
		}
	}
}

// match pairs pictures and rates in their order. Of the longer list it leaves out those without which the bitrates agree best.
func match(pictures []*picture, rates []plan.Kbps) ([]*picture, []plan.Kbps) {
	if len(pictures) > len(rates) {
		return closest(pictures, len(rates), func(p *picture, i int) float64 { return distance(p, rates[i]) }), rates
	}
	return pictures, closest(rates, len(pictures), func(rate plan.Kbps, i int) float64 { return distance(pictures[i], rate) })
}

func distance(p *picture, rate plan.Kbps) float64 {
	return math.Abs(math.Log(float64(cmp.Or(p.listed, p.rate())) / float64(rate)))
}

// closest picks so many items in their order, whose costs at their places have the least sum.
func closest[T any](items []T, count int, cost func(item T, place int) float64) []T {
	type pick struct {
		items []T
		cost  float64
	}
	best := make([]pick, count+1) // by length, of the items so far
	for seen, item := range items {
		for n := min(seen+1, count); n > 0; n-- {
			if sum := best[n-1].cost + cost(item, n-1); n == seen+1 || sum < best[n].cost {
				best[n] = pick{append(slices.Clone(best[n-1].items), item), sum}
			}
		}
	}
	return best[count].items
}

// judge holds a picture's bitrate against its rung's, by which the plan books the links.
func (c *Cutter) judge(p *picture) {
	if p.counted < rateTime {
		return
	}
	p.kbps = 0
	p.kbps, p.bytes, p.counted = p.rate(), 0, 0
	if rung := slices.Index(c.rungs, p); rung >= 0 && p.stream != Derived {
		if want := c.PictureKbps(rung); p.kbps > want*5/4 || p.kbps < want/2 {
			c.Warn("a picture's bitrate is far from its rung's: set the encoder to a constant bitrate of set_kbps", "picture", p, "rung_kbps", c.Ladder[rung],
				"set_kbps", want, "measured_kbps", p.kbps)
		}
	}
}

// fits is false for a higher rung that has far more than the plan has booked for it, or nearly more than an origin takes.
func (c *Cutter) fits(rung int) bool {
	p := c.rungs[rung]
	return p.kbps <= c.Ladder[rung]*3/2 && p.sent < c.Ladder[rung].Bytes(plan.SegmentTime)*29/10
}
