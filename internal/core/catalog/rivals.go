package catalog

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// An origin that is away may have given a short name to another replay than this one has. Links that have heard both tell of it. An operator
// may mean either, so the name then withdraws neither.

// Rival takes in a link's word of such a replay, which an origin has signed.
func (c *Catalog) Rival(s *media.Statement) {
	told := slices.ContainsFunc(c.rivals[s.Feed], func(d media.Description) bool { return d.Take == s.Take })
	if !told && s.Kind == media.Replay && s.Removal == media.Kept && c.find(s.ID) == nil {
		c.rivals[s.Feed] = append(c.rivals[s.Feed], media.Description{Feed: s.Feed, Take: s.Take, Kind: media.Replay, Length: s.Front})
	}
}

// absentRivals lists a feed's replays that only links have told of, while some disk may have them.
func (c *Catalog) absentRivals(feed string) []media.Description {
	if c.knowsEveryDisk() || len(ids(c.feeds[feed])) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.rivals[feed]), func(d media.Description) bool { return c.find(d.ID()) != nil })
}

// clearForAbsent comes before the withdrawal of a replay that is not known here. If that is a rival, the cuts of its name are other plays.
func (c *Catalog) clearForAbsent(id media.ID) {
	if slices.ContainsFunc(c.absentRivals(id.Feed), func(d media.Description) bool { return d.Take == id.Take }) {
		c.clearRivals(&take{Description: media.Description{Feed: id.Feed}})
	}
}
