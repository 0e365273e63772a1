package media_test

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A link that only ever carries a few slices of each part would otherwise spoil them all, and never be found out.
func TestALinkThatSpoilsOneSliceIsFoundOnceThePartHasPassed(t *testing.T) {
	const honest, liar, third = 1, 2, 3
	parts, _ := partsOf(6400)
	part := &parts[0]
	var j media.Joiner
	put := func(link plan.LinkID, some media.Slices) {
		from, to := some.Span(part.Bytes)
		video := slices.Clone(part.Video[from:to])
		if link == liar {
			video[7] ^= 1
		}
		j.Put(&part.Header, media.Piece{Link: link, Slices: some, Video: video})
	}
	want := func(whole bool, wrong ...plan.LinkID) {
		t.Helper()
		if got := j.Check(partKeys); j.Whole != whole || !slices.Equal(got, wrong) {
			t.Fatalf("the part is whole: %v, and the wrong links are %v", j.Whole, got)
		}
	}
	put(liar, 1)
	put(honest, media.AllSlices&^1)
	want(false)
	put(liar, media.AllSlices)
	want(false, liar)
	put(third, media.AllSlices)
	want(true, liar)
}
