package media_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func pieceOf(p media.Part, link plan.LinkID, run media.Slices) media.Piece {
	from, to := run.Span(p.Bytes)
	return media.Piece{Link: link, Slices: run, Video: slices.Clone(p.Video[from:to])}
}

func joined(j *media.Joiner) (video []byte) {
	for _, p := range j.Pieces {
		video = append(video, p.Video...)
	}
	return video
}

func TestAPieceFitsOnlyItsPartAndItsPlace(t *testing.T) {
	for _, length := range []int{1, 31, 63, 4096, 4097, 200_001} {
		parts, _ := partsOf(128, length)
		part := parts[1]
		for i := range media.SlicesPerPart {
			good := pieceOf(part, 1, 1<<i)
			if len(good.Video) == 0 {
				continue
			}
			altered, misplaced, long := pieceOf(part, 1, 1<<i), good, good
			altered.Video[len(altered.Video)-1] ^= 1
			misplaced.Video, long.Video = part.Video[:len(good.Video)], append(slices.Clone(good.Video), 0)
			if !good.Fits(&part.Header) || long.Fits(&part.Header) {
				t.Fatalf("%d bytes: slice %d does not fit, or a longer one does", length, i)
			}
			for _, piece := range []media.Piece{altered, misplaced, good} {
				var j media.Joiner
				j.Put(&part.Header, piece)
				j.Put(&part.Header, pieceOf(part, 1, media.AllSlices)) // of which the rest is kept
				wrong := j.Check(partKeys)
				if ok := j.Whole; ok != bytes.Equal(piece.Video, good.Video) || ok != (len(wrong) == 0) || ok && !bytes.Equal(joined(&j), part.Video) || !ok && j.Bytes() > 0 {
					t.Fatalf("%d bytes: with slice %d as %x the part passes: %v, and %d bytes are kept", length, i, piece.Video, ok, j.Bytes())
				}
			}
		}
	}
}

func TestPiecesUnderTwoHeadersAreNotJoined(t *testing.T) {
	parts, _ := partsOf(128, 128)
	var j media.Joiner
	j.Put(&parts[0].Header, pieceOf(parts[0], 1, 0xffff))
	if kept := j.Put(&parts[1].Header, pieceOf(parts[1], 2, media.AllSlices)); kept > 0 || j.Have != 0xffff {
		t.Errorf("it kept %d bytes of another part", kept)
	}
}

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
