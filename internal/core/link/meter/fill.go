package meter

import "github.com/kestrel-fabric/kestrel/internal/core/plan"

// Fill sums up the paths that are in use: those that have all that they can take for now. It counts one path for each viewer.
type Fill struct {
	wire *Wire
	// So many viewers may be slow on purpose. They cannot show that the wire is crowded, and a link that is well behind
	// tries that many more before it blames the wire.
	liars, paths int
	// wanted is the sum of the others' rates, and flowing that of the paths which are not held up.
	wanted, flowing plan.Kbps
	// Full says that they should fill the wire.
	Full bool
}

// Fill starts a sum.
func (w *Wire) Fill(liars int) Fill { return Fill{wire: w, liars: liars} }

// Add counts a path that has no room. No one phone can fill the wire, nor take more than its socket is given or its window allows, and one
// that is not reading takes none of it.
func (f *Fill) Add(p *Path) {
	if p.Choked() {
		return
	}
	carried := f.wire.carried
	kbps := min(p.kbps, p.reading.windowKbps(), carried/4, plan.RateOf(mostUnsentBytes, unsentTime+f.wire.Late()))
	if f.paths++; f.paths > f.liars {
		f.wanted += kbps
	}
	if p.flowing() && (f.paths > f.liars || f.wire.lag() < slowAfter/2) {
		f.flowing += kbps
		f.Full = f.flowing >= carried*fillPercent/100+carried*plan.Kbps(f.wire.lag())/plan.Kbps(slowAfter)
	}
}
