package solver

// These functions fill in a split through a pointer. Returning one is slower, because the processor stalls on
// copying an array whose elements have just been written.

// ideal sets the split of a viewer that has its links to itself: in proportion to the ceilings, so that all paths
// finish a segment together, but with enough on a weak path to keep it in use. The ceilings must carry rate.
func (v *viewer) ideal(ideal *split, rate kbps) {
	var headroom split
	least, sum := spare(rate), kbps(0)
	for p := range v.paths {
		ideal[p] = min(least, v.ceiling[p]>>2)
		headroom[p] = v.ceiling[p] - ideal[p]
		rate -= ideal[p]
		sum += headroom[p]
	}
	v.divide(ideal, rate, &headroom, sum)
}

// toward sets more to a split of amount among the paths that have less than target. They must lack amount or more.
//
// Every path is brought up to first before the rest is divided. A spare share on a full link must be claimed before
// others take the room for a lower rung, or it would shrink with every plan.
func (v *viewer) toward(more, target *split, first, amount kbps) {
	var lack split
	var sum kbps
	for p := range v.paths {
		whole := max(target[p]-v.share[p], 0)
		more[p] = min(whole, max(first-v.share[p], 0), amount)
		lack[p] = whole - more[p]
		amount -= more[p]
		sum += lack[p]
	}
	v.divide(more, amount, &lack, sum)
}

// divide adds exactly amount to parts, in proportion to weights whose sum is amount or more. No part grows by more
// than its weight.
func (v *viewer) divide(parts *split, amount kbps, weights *split, sum kbps) {
	if amount == 0 {
		return
	}
	// The ratio is rounded up by too little to show in a total, and the last running total is amount itself.
	ratio := (int64(amount)<<32 + int64(sum) - 1) / int64(sum)
	var weight int64
	var given kbps
	for p := range v.paths {
		weight += int64(weights[p])
		total := kbps(weight * ratio >> 32)
		parts[p] += total - given
		given = total
	}
}
