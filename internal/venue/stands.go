package venue

import (
	"fmt"
	"path"
	"slices"
)

// MaxSeats is several times the largest venue's.
const MaxSeats = 2_000_000

// Stand is some seats, whose fans are spread over some links. Only `kestrel plan` reads it.
type Stand struct {
	Name  string `yaml:"name" venue:"prose"`
	Seats int    `yaml:"seats"`
	// Links has their names, in which * stands for any characters.
	Links []string `yaml:"links,flow"`
}

// LinksOf lists a stand's.
func (v *Venue) LinksOf(s Stand) []Link {
	return slices.DeleteFunc(slices.Clone(v.Links), func(l Link) bool {
		return !slices.ContainsFunc(s.Links, func(pattern string) bool { matches, _ := path.Match(pattern, l.Name); return matches })
	})
}

func (m *mistakes) checkStands(v *Venue) {
	names, seats := taken{}, 0
	for i, s := range v.Stands {
		key := fmt.Sprintf("stands[%d].", i)
		if m.claim(key+"name", s.Name, names); s.Name == "" {
			m.add(key+"name", "is missing")
		}
		m.checkRange(key+"seats", s.Seats, 1, max(1, MaxSeats-seats))
		if seats += min(max(0, s.Seats), MaxSeats); len(s.Links) == 0 {
			m.add(key+"links", `has none, want the names of the links that serve it, such as ["east-*"]`)
		}
		for j, pattern := range s.Links {
			if len(v.LinksOf(Stand{Links: []string{pattern}})) == 0 {
				m.add(fmt.Sprintf("%slinks[%d]", key, j), "is %q, which matches no link", pattern)
			}
		}
	}
}
