package meter

import "github.com/kestrel-fabric/kestrel/internal/core/plan"

// Fill sums up the paths that are in use: those that have all that they can take for now.
type Fill struct {
	wire  *Wire
	free  int // paths that are yet to be left out of flowing
	paths int
	// wanted is the sum of their rates, and flowing that of those which are not held up.
	wanted, flowing plan.Kbps
	// Full says that they should fill the wire.
	Full bool
}

// Fill starts a sum. So many paths may be slow on purpose, so a link that is well behind tries that many more before
// it blames the wire.
func (w *Wire) Fill(liars int) Fill {
	if w.lag() < slowAfter/2 {
		liars = 0
	}
	return Fill{wire: w, free: liars}
}

// Add counts a path that has no room. No one phone can fill the wire, nor take more than its socket is given, and one
// that is not reading takes none of it.
func (f *Fill) Add(p *Path) {
	if p.Choked() {
		return
	}
	carried := f.wire.carried
	kbps := min(p.kbps, carried/4, plan.RateOf(mostUnsentBytes, unsentTime+f.wire.Late()))
	f.paths, f.wanted = f.paths+1, f.wanted+kbps
	if f.free--; f.free < 0 && p.flowing() {
		f.flowing += kbps
		f.Full = f.flowing >= carried*fillPercent/100+carried*plan.Kbps(f.wire.lag())/plan.Kbps(slowAfter)
	}
}
