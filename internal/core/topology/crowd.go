package topology

import (
	"cmp"
	"iter"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Crowd is where the viewers are: how many reach each link, and how many reach each pair. Two links are neighbours if somebody
// reaches both. The zero Crowd is empty.
type Crowd struct {
	links   []linkCrowd // by ID
	reached []plan.LinkID
}

type linkCrowd struct {
	viewers    int
	neighbours []Neighbour
}

// Neighbour is a link that so many viewers reach besides another.
type Neighbour struct {
	Link    plan.LinkID
	Viewers int
}

// Add counts one viewer. A path that is down counts too, since its link may be the one that has just lost its edge.
func (c *Crowd) Add(paths []plan.Path) {
	for _, p := range paths {
		c.addTo(p.Link, 1)
		for _, other := range paths {
			if other.Link != p.Link {
				c.join(p.Link, other.Link)
			}
		}
	}
}

func (c *Crowd) addTo(link plan.LinkID, viewers int) {
	if more := int(link) + 1 - len(c.links); more > 0 {
		c.links = append(c.links, make([]linkCrowd, more)...)
	}
	if c.links[link].viewers == 0 {
		c.reached = append(c.reached, link)
	}
	c.links[link].viewers += viewers
}

// mostNeighbours is far more than a link has in any building. It bounds the work that phones with made-up paths can cause.
const mostNeighbours = 64

func (c *Crowd) join(link, other plan.LinkID) {
	all := c.links[link].neighbours
	if i := slices.IndexFunc(all, func(n Neighbour) bool { return n.Link == other }); i >= 0 {
		all[i].Viewers++
	} else if len(all) < mostNeighbours {
		c.links[link].neighbours = append(all, Neighbour{other, 1})
	}
}

func (c *Crowd) of(link plan.LinkID) linkCrowd {
	if int(link) < len(c.links) {
		return c.links[link]
	}
	return linkCrowd{}
}

// Viewers counts those who reach a link.
func (c *Crowd) Viewers(link plan.LinkID) int { return c.of(link).viewers }

// Neighbours lists a link's, in no order. The list must not be changed.
func (c *Crowd) Neighbours(link plan.LinkID) []Neighbour { return c.of(link).neighbours }

// Nearest lists a link's neighbours, the one that shares the most viewers first.
func (c *Crowd) Nearest(link plan.LinkID) []Neighbour {
	return slices.SortedFunc(slices.Values(c.of(link).neighbours), func(a, b Neighbour) int {
		return cmp.Or(b.Viewers-a.Viewers, cmp.Compare(a.Link, b.Link))
	})
}

// surveySlots spreads a count of the crowd over so many slots, since it takes as long as a solve. Crowds move more slowly.
const surveySlots = 8

// Survey keeps a Crowd up to date from the reports of each slot. The zero Survey is ready for use.
type Survey struct {
	// Crowd is the last count that was finished.
	Crowd
	// Counted is false until the first is.
	Counted bool
	next    Crowd
	turn    plan.ViewerID
}

// Take counts a part of one slot's reports. summed has how many more are on each radio, and reach no other link.
func (s *Survey) Take(reports []plan.Report, summed iter.Seq2[plan.LinkID, int]) {
	for i := range reports {
		if reports[i].Viewer%surveySlots == s.turn {
			s.next.Add(reports[i].Paths)
		}
	}
	if s.turn++; s.turn == surveySlots {
		for link, viewers := range summed {
			s.next.addTo(link, viewers)
		}
		*s = Survey{Crowd: s.next, Counted: true}
	}
}
