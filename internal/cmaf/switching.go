package cmaf

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
)

// H.264 keeps a picture's size and coding tools in its parameter sets, and MP4 keeps those in the init segment. So a change of
// rung needs another init segment, which ffmpeg and all that is built on it ignore. But if every key frame repeats its parameter
// sets, and the rungs have the same tracks, time scales and sound, then one init segment serves them all.
//
// MP4 has a name for such a track, avc3, but Apple asks for avc1. So an encoder says that it does this by a brand.

const switchableBrand = "kssw"

// firstBrand is where the compatible brands begin in an ftyp box.
const firstBrand = 16

// MarkSwitchable adds the brand to an init segment, which must open with its ftyp box.
func MarkSwitchable(init []byte) []byte {
	size := binary.BigEndian.Uint32(init)
	return slices.Concat(binary.BigEndian.AppendUint32(nil, size+4), init[4:size], []byte(switchableBrand), init[size:])
}

// Switchable tells whether an init segment has the brand.
func Switchable(init []byte) bool {
	if len(init) < firstBrand || string(init[4:8]) != "ftyp" {
		return false
	}
	end := min(max(int(binary.BigEndian.Uint32(init)), firstBrand), len(init))
	for brand := range slices.Chunk(init[firstBrand:end], len(switchableBrand)) {
		if string(brand) == switchableBrand {
			return true
		}
	}
	return false
}

// ForAnyRung turns the init segment of a switchable take's top rung into one that tells a decoder to heed each key frame.
func ForAnyRung(init []byte) []byte {
	table := max(0, bytes.Index(init, []byte("stsd"))) // avc1 may be a brand too
	return slices.Concat(init[:table], bytes.Replace(init[table:], []byte("avc1"), []byte("avc3"), 1))
}

// CodecsForAnyRung does the same to a Header's Codecs.
func CodecsForAnyRung(codecs string) string { return strings.Replace(codecs, "avc1", "avc3", 1) }
