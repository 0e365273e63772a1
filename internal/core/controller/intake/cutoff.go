package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A fan who has lost every link cannot report its stall, so the worst fault would look like an empty hall. When a viewer's
// report expires, it has either left or been cut off:
//
//   - It has left if it said so, or if an edge saw it hang up.
//   - Otherwise its links have died, or hold a connection on which nothing comes. It is cut off.
//
// It stays cut off until it reports again, or reaches an edge in some other way (callers.go). Nobody sees it leave meanwhile, so it is
// taken to have left if it does not return once something has shown that it could. An edge's word that a link is up does not show that.
// There are two signs that do: other phones reach the link, and an edge that fell silent with it is heard again.
//
// Either is enough, unless the controller has seen a crowd fall silent at once. That shows a fault, perhaps of only a part of the link.
// It then takes both signs, or the return of most of that crowd.
//
// This is only counted for operators, and no plan depends on it.
const (
	// returnsWithin is how long a phone can take to find a link that works again: about two of its longest handshakes.
	returnsWithin = 15 * time.Second
	// givesUpAfter is how long a fan is taken to go on trying.
	givesUpAfter = 15 * time.Minute
	// LeastCrowd is how many phones must lose a link before that is taken for its fault and not theirs.
	LeastCrowd = 3
	// A crowd is also one in crowdShare of the link's phones. At that pace a stand would empty in half a minute, which none does on foot.
	crowdShare = 10
)

// Outage is the viewers that fell silent together, on one link and at one edge.
type Outage struct {
	Link plan.LinkID
	Edge plan.EdgeID
	// Since is when the first was last heard, and UnreachableAt when the link last seemed out of their reach.
	Since, UnreachableAt time.Duration
	// Died says that the edge fell silent with them, however briefly.
	Died bool
	// InGap says that the controller was then missing some of the venue (gap.go), so they may have hung up unseen.
	InGap bool
	// Lost counts all that it took, and Spared the phones that still reported over the link, at any edge.
	Lost, Spared int
	// Away are those that have not returned.
	Away []Absence
}

// Absence is a viewer that is cut off.
type Absence struct {
	Viewer plan.ViewerID
	Links  []plan.LinkID // that it was using
}

func (o *Outage) route() route { return route{o.Link, o.Edge} }

// CutOff counts the viewers that were watching when they lost their last link, as of the last Sweep.
func (in *Intake) CutOff() (count int) {
	for _, o := range in.outages {
		count += len(o.Away)
	}
	return count
}

// CutOffFrom counts them by each link that they were using.
func (in *Intake) CutOffFrom() map[plan.LinkID]int {
	counts := map[plan.LinkID]int{}
	for _, o := range in.outages {
		for _, a := range o.Away {
			for _, link := range a.Links {
				counts[link]++
			}
		}
	}
	return counts
}

func (e *entry) linksInUse() (links []plan.LinkID) {
	for _, p := range e.report.Paths {
		if p.State == plan.Up || p.State == plan.Elsewhere {
			links = append(links, p.Link)
		}
	}
	return links
}

// noteHangUp keeps an edge's word until the viewer's report expires. By then that edge may have stopped, or lost the link.
func (in *Intake) noteHangUp(viewer plan.ViewerID, at route) {
	if e := in.viewers[viewer]; e != nil && e.via == at {
		e.leftAt = in.lastBatch
	}
}

// hasLeft judges a viewer whose report has expired.
func (in *Intake) hasLeft(now time.Duration, e *entry) bool {
	sawHangUp := func(id plan.LinkID) bool {
		l := in.link(id)
		if l == nil || !l.Alive(now) || in.sender(id).since > e.sent { // a newer sender has never had the viewer
			return false
		}
		return !sealed(e.report) || !in.connected(id, e.viewer) // a stock player that has stopped may keep its connection
	}
	hungUp := e.leftAt > max(0, e.sent-plan.Slot) // its last report may be taken in just after that news
	return e.report.Phase == plan.Idle || hungUp || in.saidGoodbye(e.viewer, e.via.edge, e.sent) || sawHangUp(e.via.link) ||
		slices.ContainsFunc(e.report.Paths, func(p plan.Path) bool { return p.State == plan.Up && sawHangUp(p.Link) })
}

// noteAbsences forgets those that are over, and adds those among the viewers whose reports have just expired, which are sorted. A link
// accounts for no more than its quota, since a stolen one may make viewers up.
func (in *Intake) noteAbsences(now time.Duration, expired []*entry) {
	hasReported := func(a Absence) bool {
		_, justNow := slices.BinarySearchFunc(expired, a.Viewer, func(e *entry, viewer plan.ViewerID) int { return cmp.Compare(e.viewer, viewer) })
		return justNow || in.viewers[a.Viewer] != nil
	}
	byLink, newest := map[plan.LinkID]int{}, map[route]*Outage{}
	in.outages = slices.DeleteFunc(in.outages, func(o *Outage) bool {
		if o.Away = slices.DeleteFunc(o.Away, hasReported); !in.couldReturn(now, o) {
			o.UnreachableAt = now
		}
		over := len(o.Away) == 0 || now-o.UnreachableAt > returnsWithin || now-o.Since > givesUpAfter
		if !over {
			byLink[o.Link], newest[o.route()] = byLink[o.Link]+len(o.Away), o
		}
		return over
	})
	for _, e := range expired {
		via, o := in.word(e.via), newest[e.via]
		if byLink[via.Link] >= Quota(via.Serves) || in.hasLeft(now, e) {
			continue
		}
		if o == nil || e.sent-o.Since > reportLife {
			o = &Outage{Link: via.Link, Edge: via.Edge, Since: e.sent}
			in.outages, newest[e.via] = append(in.outages, o), o
		}
		byLink[via.Link]++
		o.Away, o.Lost = append(o.Away, Absence{e.viewer, e.linksInUse()}), o.Lost+1
		o.UnreachableAt, o.Spared = now, in.reportingOver(via.Link)
		o.Died = !via.Alive(now) || in.edges[via.Edge].backAt > e.sent
	}
	in.markGap() // a leader that cannot plan notes its outages late
}

// couldReturn tells whether anything shows that those who are still away have a way back.
func (in *Intake) couldReturn(now time.Duration, o *Outage) bool {
	l := cmp.Or(in.link(o.Link), in.word(o.route()))
	if l == nil || !l.Alive(now) {
		return false
	}
	reached, edgeIsBack := l.reporting > 0, o.Died && in.edges[o.Edge].Alive(now)
	if o.showsFault() {
		return reached && edgeIsBack || 2*len(o.Away) < o.Lost
	}
	return reached || edgeIsBack
}

// showsFault tells whether a crowd was seen to fall silent.
func (o *Outage) showsFault() bool {
	return !o.InGap && o.Lost >= LeastCrowd && o.Lost*crowdShare >= o.Lost+o.Spared
}

// reportingOver counts the reports that are held and came over a link, through any edge.
func (in *Intake) reportingOver(link plan.LinkID) (count int) {
	for i, _ := in.find(route{link: link}); i < len(in.links) && in.links[i].Link == link; i++ {
		count += int(in.links[i].reporting)
	}
	return count
}
