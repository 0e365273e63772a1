package directory

import (
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Rivals gives the signed statements of a feed's replays, if they are of several plays. An origin may know only its own.
func (d *Directory) Rivals(feed string) (statements [][]byte) {
	offered := func(t *Take) bool { return t.Kind == media.Replay && t.Removal == media.Kept && t.signed != nil }
	for _, t := range d.feeds[feed] {
		rival := func(other *Take) bool { return other != t && offered(other) && !d.samePlay(t, other) }
		if offered(t) && slices.ContainsFunc(d.feeds[feed], rival) {
			statements = append(statements, t.signed)
		}
	}
	return statements
}

// AllRivals is Rivals for every feed.
func (d *Directory) AllRivals() (statements [][]byte) {
	for _, feed := range slices.Sorted(maps.Keys(d.feeds)) {
		statements = append(statements, d.Rivals(feed)...)
	}
	return statements
}

func (d *Directory) samePlay(a, b *Take) bool {
	if leadA, leadB := d.kept[a.Shot.Lead], d.kept[b.Shot.Lead]; leadA != nil && leadB != nil {
		a, b = leadA, leadB
	}
	return a == b || a.SameCut(b.Description)
}
