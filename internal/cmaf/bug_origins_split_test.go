package cmaf

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func originsWords(words ...uint32) (b []byte) {
	for _, word := range words {
		b = binary.BigEndian.AppendUint32(b, word)
	}
	return b
}

func originsBox(name string, contents ...[]byte) []byte {
	body := slices.Concat(contents...)
	return slices.Concat(originsWords(uint32(8+len(body))), []byte(name), body)
}

// ffmpeg and most other packagers say once, in the tfhd, that frames are not key frames, and make an exception of the first
// in the trun. docs/video-in.md says of a whole segment: "Its frames stay the same".
func TestBugASplitSegmentStillOpensWithAFrameThatIsMarkedAsAKeyFrame(t *testing.T) {
	if knownbug.Fails(t, "D20") {
		return
	}
	const frames, frameBytes, notKey, key = 60, 6, 0x0101_0000, 0x0200_0000
	moof := func(dataOffset int) []byte {
		return originsBox("moof", originsBox("mfhd", originsWords(0, 1)), originsBox("traf",
			originsBox("tfhd", originsWords(0x02_0038, 1, 3000, frameBytes, notKey)),
			originsBox("tfdt", originsWords(0, 0)),
			originsBox("trun", originsWords(0x00_0005, frames, uint32(dataOffset), key))))
	}
	segment := slices.Concat(moof(len(moof(0))+8), originsBox("mdat", []byte{0, 0, 0, 2, 0x65, 0}, slices.Repeat([]byte{0, 0, 0, 2, 0x41, 0}, frames-1)))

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
