package intake

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestOnlyAReportThatCannotChangeAPlanIsARepeat(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*plan.Report)
		// Whether the changed report is a repeat, and whether it is the second time.
		first, second bool
	}{
		"another buffer and date": {func(r *plan.Report) { r.BufferMs, r.Seal.DateMs = 900, 2 }, true, true},
		"another viewer":          {func(r *plan.Report) { r.Viewer++ }, false, true},
		"another screen":          {func(r *plan.Report) { r.MaxRung++ }, false, true},
		"another speed":           {func(r *plan.Report) { r.Speed++ }, false, true},
		"another rung":            {func(r *plan.Report) { r.Held++ }, false, true},
		"another signal":          {func(r *plan.Report) { r.Paths[1].SignalKbps++ }, false, true},
		"another link":            {func(r *plan.Report) { r.Paths[0].Link++ }, false, true},
		"a path fewer":            {func(r *plan.Report) { r.Paths = r.Paths[:1] }, false, true},
		"a path down":             {func(r *plan.Report) { r.Paths[0].State = plan.Down }, false, false},
		"no grant":                {func(r *plan.Report) { r.Held = 0 }, false, false},
		"a low buffer":            {func(r *plan.Report) { r.BufferMs = plan.LowBufferMs - 1 }, false, false},
		"a wait":                  {func(r *plan.Report) { r.WaitedMs = 1 }, false, false},
		"idle":                    {func(r *plan.Report) { r.Phase = plan.Idle }, false, false},
		"no seal":                 {func(r *plan.Report) { r.Seal = plan.Seal{} }, false, false},
	} {
		s := NewSieve(1)
		repeats := func(change func(*plan.Report)) bool {
			r := plan.Report{Viewer: 7, Phase: plan.Playing, Held: 2, BufferMs: 2000, Paths: []plan.Path{{Link: 3}, {Link: 5}}, Seal: plan.Seal{DateMs: 1}}
			change(&r)
			news, repeats := s.Sift([]LinkReports{{Link: 3, Reports: []plan.Report{r, {Viewer: 99}}}})
			return len(news[0].Reports) == 1 && repeats[0].Reports[0].Viewer == r.Viewer
		}
		usual := func(*plan.Report) {}
		if repeats(usual) || repeats(c.change) != c.first || repeats(c.change) != c.second {
			t.Errorf("%s is sifted wrongly", name)
		}
		if repeats(usual) != (c.first || name == "another viewer") {
			t.Errorf("after %s, the usual report is sifted wrongly", name)
		}
	}
}
