package link

import (
	"iter"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/link/admission"
	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// host is a Link as its parts see it. admission.Link, schedule.Link and ceiling.Link say what its methods do.
type host struct{ l *Link }

func (h host) Store() schedule.Store          { return h.l.Store }
func (h host) Governor() *overload.Governor   { return h.l.Governor }
func (h host) Claims() loan.Board             { return h.l.Claims }
func (h host) Bookable() plan.Kbps            { return h.l.bookable() }
func (h host) Overloaded() bool               { return h.l.ceiling.LowestOnly() || h.l.Governor.Overloaded() }
func (h host) LowestOnly() bool               { return h.l.lowestOnly() }
func (h host) Leaving(now time.Duration) bool { return h.l.leaving(now) }
func (h host) Close(p *schedule.Path)         { h.l.Closed(pathOf(p)) }

func (h host) Roamers(now time.Duration) (int, plan.Air) { return h.l.roamers(now) }

func (h host) Preface(now time.Duration, to *schedule.Path) {
	if p := pathOf(to); p.hasNews(now) {
		p.tell(now)
	}
}

func (h host) SoloKbps(id plan.ViewerID) plan.Kbps {
	if v := h.l.viewers[id]; v != nil && v.measured != nil {
		return v.measured.SoloKbps().Payload()
	}
	return max(1, h.l.settings.Kbps.Payload()) // it is sent nothing
}

func (h host) Viewer(id plan.ViewerID) admission.Viewer {
	if v := h.l.viewers[id]; v != nil {
		return v
	}
	return nil
}

func (h host) Scheduled(id plan.ViewerID) *schedule.Viewer {
	if v := h.l.viewers[id]; v != nil {
		return &v.Viewer
	}
	return nil
}

func (h host) Viewers() iter.Seq[admission.Viewer] {
	return func(yield func(admission.Viewer) bool) {
		for _, v := range h.l.viewers {
			if !yield(v) {
				return
			}
		}
	}
}

func (h host) Connected() iter.Seq[admission.Viewer] {
	return func(yield func(admission.Viewer) bool) {
		for _, p := range h.l.paths {
			if p.sched.Rate.Newest && !yield(p.viewer) {
				return
			}
		}
	}
}

func (h host) Paths() iter.Seq[*schedule.Path] {
	return func(yield func(*schedule.Path) bool) {
		for _, p := range h.l.paths {
			if p.sched.Oldest && !yield(&p.sched) {
				return
			}
		}
	}
}
