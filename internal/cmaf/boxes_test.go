package cmaf

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func words(words ...uint32) (b []byte) {
	for _, word := range words {
		b = binary.BigEndian.AppendUint32(b, word)
	}
	return b
}

func box(name string, contents ...[]byte) []byte {
	body := slices.Concat(contents...)
	return slices.Concat(words(uint32(8+len(body))), []byte(name), body)
}

// ffmpeg and most other packagers say once, in the tfhd, that frames are not key frames, and make an exception of the first
// in the trun. A whole segment must keep its frames when an origin cuts it into parts.
func TestASplitSegmentStillOpensWithAFrameThatIsMarkedAsAKeyFrame(t *testing.T) {
	const frames, frameBytes, notKey, key = 60, 6, 0x0101_0000, 0x0200_0000
	moof := func(dataOffset int) []byte {
		return box("moof", box("mfhd", words(0, 1)), box("traf",
			box("tfhd", words(0x02_0038, 1, 3000, frameBytes, notKey)),
			box("tfdt", words(0, 0)),
			box("trun", words(0x00_0005, frames, uint32(dataOffset), key))))
	}
	segment := slices.Concat(moof(len(moof(0))+8), box("mdat", []byte{0, 0, 0, 2, 0x65, 0}, slices.Repeat([]byte{0, 0, 0, 2, 0x41, 0}, frames-1)))

	h := header(t)
	if _, err := h.Check(segment, 0, media.Parts); err != nil {
		t.Fatal(err)
	}
	parts, err := h.Split(segment, 0)
	var first fmp4.Parts
	if err == nil {
		err = first.Unmarshal(parts[0])
	}
	if err != nil {
		t.Fatal(err)
	}
	if samples := first[0].Tracks[0].Samples; samples[0].IsNonSyncSample || !samples[1].IsNonSyncSample {
		t.Errorf("marked as key frames: the first %v, the second %v", !samples[0].IsNonSyncSample, !samples[1].IsNonSyncSample)
	}
}

func TestBoxesThatLieAboutTheirSizesAreRefused(t *testing.T) {
	circle := slices.Concat(box("free"), words(1), []byte("free"), words(0xffff_ffff, 0xffff_fff8))
	endless := slices.Concat(words(1), []byte("trun"), words(0, 28, 1, 0xffff_fffe, 0))
	fragment := func(inside ...[]byte) []byte {
		return box("moof", box("mfhd", words(0, 1)), box("traf", box("tfhd", words(0x02_0018, 1, 3000, 6)), box("tfdt", words(0, 0)), slices.Concat(inside...)))
	}
	// Sixty runs of one frame, each of which is the same 60 kB.
	shared := func(dataOffset int) []byte {
		return fragment(slices.Repeat(box("trun", words(0x201, 1, uint32(dataOffset), 60_004)), 60))
	}
	for name, segment := range map[string][]byte{
		"a size that leads back to the start": circle,
		"four billion frames with no bytes":   fragment(endless),
		"the same beside the fragment":        slices.Concat(fragment(), endless),
		"frames that share their bytes":       slices.Concat(shared(len(shared(0))+8), box("mdat", words(60_000), []byte{0x65}, make([]byte, 59_999))),
		"a million boxes":                     slices.Concat(cmaftest.Segment{}.Bytes(), slices.Repeat(box("free"), 1<<20)),
	} {
		if _, err := header(t).Check(segment, 0, media.Parts); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for name, init := range map[string][]byte{
		"a size that leads back to the start": circle,
		"four billion frames as user data":    slices.Concat(box("ftyp", words(0, 0)), box("moov", box("mvhd", make([]byte, 100)), box("udta", endless))),
	} {
		if _, err := ParseHeader(init); !errors.Is(err, ErrMalformed) {
			t.Errorf("a header with %s: got %v", name, err)
		}
	}
}

func TestABoxMayGiveItsSizeInEveryWay(t *testing.T) {
	for _, last := range [][]byte{slices.Concat(words(1), []byte("free"), words(0, 16)), slices.Concat(words(0), []byte("free"), words(7))} {
		if _, err := header(t).Check(slices.Concat(cmaftest.Segment{}.Bytes(), last), 0, media.Parts); err != nil {
			t.Error(err)
		}
	}
}
