package intake

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// merge makes one report of two, either of which may be false or stale, so that neither takes anything from the other.
// In every field the higher value is the one that asks the solver for more.
func merge(a, b plan.Report) plan.Report {
	switch {
	case a.Phase == plan.Idle:
		return b
	case b.Phase == plan.Idle:
		return a
	}
	return plan.Report{
		Viewer: a.Viewer, Phase: max(a.Phase, b.Phase), MaxRung: max(a.MaxRung, b.MaxRung), Held: max(a.Held, b.Held),
		BufferMs: max(a.BufferMs, b.BufferMs), WaitedMs: max(a.WaitedMs, b.WaitedMs), Paths: mergePaths(a.Paths, b.Paths),
	}
}

// mergePaths lists every link of either list once, as described by the list that gives it the higher ceiling. The
// solver uses only the first plan.MaxPaths that are up, so those come first, from each list in turn.
func mergePaths(a, b []plan.Path) []plan.Path {
	if slices.Equal(a, b) {
		return a
	}
	merged := make([]plan.Path, 0, len(a)+len(b))
	add := func(p plan.Path) {
		if i := slices.IndexFunc(merged, func(m plan.Path) bool { return m.Link == p.Link }); i < 0 {
			merged = append(merged, p)
		} else if p.Ceiling() > merged[i].Ceiling() {
			merged[i] = p
		}
	}
	for next, other := a, b; len(next)+len(other) > 0; next, other = other, next {
		if i := slices.IndexFunc(next, func(p plan.Path) bool { return p.State == plan.Up }); i < 0 {
			next = nil
		} else {
			add(next[i])
			next = next[i+1:]
		}
	}
	for _, p := range slices.Concat(a, b) {
		add(p)
	}
	return merged
}
