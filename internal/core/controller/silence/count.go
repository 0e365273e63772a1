package silence

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// LeastCrowd is how many phones must lose a link before that is taken for its fault and not theirs.
	LeastCrowd = 3
	// A crowd is also one in crowdShare of the link's phones. At that pace a stand would empty in half a minute, which none does on foot.
	crowdShare = 10
)

// Count has each silent fan once.
type Count struct {
	// CutOff are those for whom a fault shows: nothing has shown a way back, or they are of a crowd that is still away.
	CutOff int
	// Unheard are the rest, of whom nothing is known. Some are in any full hall, since fans walk out of reach.
	Unheard int
}

func (c Count) add(cutOff bool) Count {
	if cutOff {
		c.CutOff++
	} else {
		c.Unheard++
	}
	return c
}

// Count counts them in all, and by each link that they were using.
func (b *Book) Count(now time.Duration) (all Count, byLink map[plan.LinkID]Count) {
	byLink = map[plan.LinkID]Count{}
	for _, group := range b.groups(now) {
		away := slices.DeleteFunc(slices.Clone(group), func(s *noted) bool { return b.standing[s.Viewer] != s })
		crowd := len(group) >= LeastCrowd && len(group)*crowdShare >= group[0].Among && 2*len(away) >= len(group)
		for _, s := range away {
			reached := spellOf(b.links, s.Link).workedFrom > s.At
			edgeIsBack := !s.EdgeSpoke && spellOf(b.edges, s.Edge).workedFrom > s.At
			cutOff := !reached && !edgeIsBack
			if crowd { // the fault may be of only a part of the link
				cutOff = !reached || !edgeIsBack
			}
			all = all.add(cutOff)
			for _, link := range s.Links {
				byLink[link] = byLink[link].add(cutOff)
			}
		}
	}
	return all, byLink
}

// groups has those that began together on one link, for the links on which any stands.
func (b *Book) groups(now time.Duration) (groups [][]*noted) {
	if len(b.standing) == 0 {
		return nil
	}
	onLink := map[plan.LinkID][]*noted{}
	for _, s := range b.standing {
		onLink[s.Link] = nil
	}
	for viewer, all := range b.silences {
		for _, s := range all {
			if others, stands := onLink[s.Link]; stands && now-s.At <= KeptFor && (!s.Mistaken || b.standing[viewer] == s) {
				onLink[s.Link] = append(others, s)
			}
		}
	}
	for _, rest := range onLink {
		slices.SortFunc(rest, func(a, b *noted) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(b.Among, a.Among)) })
		for len(rest) > 0 {
			n := 1
			for n < len(rest) && rest[n].At-rest[0].At < longestPause+plan.Slot/2 {
				n++
			}
			groups, rest = append(groups, rest[:n]), rest[n:]
		}
	}
	return groups
}
