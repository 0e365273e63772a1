package cut

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// splice finds all that one camera's takes show of an interval. The first take gives all that it has, and each other one fills what is
// still missing. Takes overlap when a standby encoder runs beside the first.
func splice(takes Origin, wanted interval) (all footage) {
	for _, t := range takes {
		held := t.footage()
		for _, gap := range slices.DeleteFunc(all.gaps(wanted), all.stepsOver) {
			for _, rest := range all.gaps(gap) { // what filled the last gap may reach into this one
				all = all.insert(held.during(rest), rest)
			}
		}
	}
	return all
}

// during is one take's footage from the key frame before an interval to the part that has its end. That includes undated clips between
// dated ones.
func (f footage) during(i interval) footage {
	inside := filter(f, func(c clip) bool { return c.time().overlaps(i) })
	if len(inside) == 0 {
		return nil
	}
	return filter(f, func(c clip) bool { return inside[0].seq <= c.seq && c.seq <= inside.last().seq }).until(i.to)
}

// until leaves out the last parts, as far as they begin at or after an instant.
func (f footage) until(end media.Instant) footage {
	f = slices.Clone(f)
	for len(f) > 0 && f.last().time().to.Add(-media.PartTime) >= end {
		last := &f[len(f)-1]
		if last.parts, last.finished = last.parts-1, false; last.parts == 0 {
			f = f[:len(f)-1]
		}
	}
	return f
}

// insert fills a gap with another take's footage. That begins at a key frame, which may be before the gap, and then replaces what it
// would repeat.
func (f footage) insert(filler footage, gap interval) footage {
	if len(filler) == 0 {
		return f
	}
	at := len(f)
	if after := slices.IndexFunc(f, func(c clip) bool { return c.from >= gap.to }); after >= 0 {
		at = after
	}
	return slices.Concat(f[:at].until(filler[0].from), filler, f[at:])
}
