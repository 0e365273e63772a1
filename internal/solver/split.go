package solver

import "github.com/kestrel-fabric/kestrel/internal/plan"

// ideal is the split of a viewer that has its links to itself: in proportion to the ceilings, so that all paths finish
// a segment together, but with enough on a weak path to keep it in use. The ceilings must add up to rate or more.
func (v *viewer) ideal(rate kbps) split {
	var ideal, headroom split
	rest := rate
	for p := range v.paths {
		ideal[p] = min(spare(rate), v.ceiling[p]/4)
		headroom[p] = v.ceiling[p] - ideal[p]
		rest -= ideal[p]
	}
	for p, more := range divide(rest, &headroom) {
		ideal[p] += more
	}
	return ideal
}

// toward divides amount among the paths that have less than target, which must add up to the shares and amount or more.
// Each path's first kbit/s come before the rest: a spare share on a full link must be claimed before others take
// the room for a lower rung, or it would shrink with every plan.
func (v *viewer) toward(target *split, first, amount kbps) split {
	var parts, lack split
	for p := range v.paths {
		lack[p] = max(target[p]-v.share[p], 0)
		parts[p] = min(lack[p], max(first-v.share[p], 0), amount)
		lack[p] -= parts[p]
		amount -= parts[p]
	}
	for p, more := range divide(amount, &lack) {
		parts[p] += more
	}
	return parts
}

// divide splits amount exactly, in proportion to weights that add up to amount or more. No part exceeds its weight.
func divide(amount kbps, weights *split) split {
	var sum kbps
	for _, w := range weights {
		sum += w
	}
	if sum == amount {
		return *weights
	}
	var parts split
	ratio := int64(amount) << 32 / int64(sum)
	for p, w := range weights {
		parts[p] = kbps(int64(w) * ratio >> 32)
		amount -= parts[p]
	}
	for p := 0; amount > 0 && p < plan.MaxPaths; p++ {
		rounding := min(amount, weights[p]-parts[p])
		parts[p] += rounding
		amount -= rounding
	}
	return parts
}
