package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A replay gives way only to replays whose makers knew of it (media.Lineage). Those that were made apart, or on either side of a restore,
// do not push each other out. The bounds are then exceeded, until later replays have pushed out both.

// lineage places a replay that is now made here.
func (c *Catalog) lineage(d media.Description) media.Lineage {
	c.made++
	l := media.Lineage{Made: media.Count{Life: c.config.Life, Number: c.made}}
	if d.IsAngle() { // which pushes nothing out by itself
		return l
	}
	for _, t := range slices.SortedFunc(slices.Values(c.kept), byOrder) { // if lives are too many, the oldest are the ones to push out
		made := t.Made()
		switch i := slices.IndexFunc(l.After, func(known media.Count) bool { return known.Life == made.Life }); {
		case isLive(t):
		case i >= 0:
			l.After[i].Number = max(l.After[i].Number, made.Number)
		case len(l.After) < media.MaxLives:
			l.After = append(l.After, made)
		}
	}
	return l
}

// play is what counts as one replay, and expires as one: a take with its twins, and their angles.
type play struct {
	takes []*take // without the angles
	bytes int
	// counts says that it may push others out, since fans are offered it and it is whole on this disk. So nothing saved gives way to
	// what may never be.
	counts bool
}

// plays lists them, the oldest first. It removes the angles whose lead has gone: an origin may hear of one that was saved by a peer which
// had missed the removal. An angle whose lead is not known pushes nothing out, and expires by itself only if no disk can be hiding that lead.
func (c *Catalog) plays() (all []*play) {
	var leads []*take
	angleBytes, known := map[*take]int{}, c.knowsEveryDisk()
	for _, t := range slices.SortedFunc(slices.Values(c.kept), byOrder) {
		switch lead := c.leadOf(t); {
		case isLive(t):
		case lead == nil && t.IsAngle() && !known:
		case lead == nil:
			leads = append(leads, t)
		case !isKept(lead):
			c.raise(t, media.Description{Removal: lead.Removal})
		default:
			if c.followTwin(t, lead); t.whole() {
				angleBytes[lead] += t.size
			}
		}
	}
	playOf := map[*take]*play{}
	for _, t := range leads {
		first := c.twinsOf(t)[0]
		if playOf[first] == nil {
			playOf[first] = &play{}
			all = append(all, playOf[first])
		}
		p := playOf[first]
		p.takes, p.bytes = append(p.takes, t), p.bytes+t.size+angleBytes[t]
		p.counts = p.counts || t.whole() && !t.IsAngle() && !c.held(t)
	}
	return all
}

// surplus lists the plays for which some bounds leave no room after those that are newer than each of their takes. The newest always stays.
func surplus(plays []*play, bounds media.Bounds) []*play {
	byLife := map[uint64][]numbered{}
	for _, p := range plays {
		for _, t := range p.takes {
			made := t.Made()
			byLife[made.Life] = append(byLife[made.Life], numbered{p, made.Number})
		}
	}
	pushedOut := map[*play]int{} // counts its takes
	for life, own := range byLife {
		newer, replays, bytes := madeAfter(plays, life), 0, 0
		for _, t := range slices.SortedFunc(slices.Values(own), highestFirst) {
			for ; len(newer) > 0 && newer[0].number >= t.number; newer = newer[1:] {
				replays, bytes = replays+1, bytes+newer[0].bytes
			}
			if replays >= bounds.Replays || replays > 0 && bytes+t.bytes > bounds.Bytes {
				pushedOut[t.play]++
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(plays), func(p *play) bool { return pushedOut[p] < len(p.takes) })
}

// numbered is a play, with a number among one life's replays.
type numbered struct {
	*play
	number uint64
}

func highestFirst(a, b numbered) int { return cmp.Compare(b.number, a.number) }

// madeAfter lists the plays that count, each with the newest of a life's replays that all its takes follow, the highest first.
func madeAfter(plays []*play, life uint64) (all []numbered) {
	for _, p := range plays {
		after := uint64(math.MaxUint64)
		for _, t := range p.takes {
			after = min(after, t.MadeAfter(life))
		}
		if p.counts && after > 0 {
			all = append(all, numbered{p, after})
		}
	}
	slices.SortFunc(all, highestFirst)
	return all
}
