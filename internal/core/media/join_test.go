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
				ok, mixed := j.Check(partKeys)
				if ok != bytes.Equal(piece.Video, good.Video) || mixed || ok && !bytes.Equal(joined(&j), part.Video) || !ok && j.Bytes() > 0 {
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

func TestABadPartFromTwoLinksBlamesNeither(t *testing.T) {
	const honest, liar = 1, 2
	parts, _ := partsOf(6400)
	part, junk := parts[0], pieceOf(parts[0], liar, 0xffff)
	clear(junk.Video)
	var j media.Joiner
	j.Put(&part.Header, junk)
	j.Put(&part.Header, pieceOf(part, honest, media.AllSlices))
	if ok, mixed := j.Check(partKeys); ok || !mixed {
		t.Fatalf("it passes: %v, and is mixed: %v", ok, mixed)
	}
	j.Put(&part.Header, pieceOf(part, honest, media.AllSlices))
	if ok, _ := j.Check(partKeys); !ok || !bytes.Equal(joined(&j), part.Video) {
		t.Error("the honest link's part was not accepted")
	}
}
