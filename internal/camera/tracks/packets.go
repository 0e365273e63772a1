package tracks

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/asticode/go-astits"
)

// PacketColours follows the colour tags of a track whose pictures come whole, as any container stores them. It must be given
// exactly what the decoder is.
type PacketColours struct {
	codec astits.StreamType
	// lengthBytes is the size of the length before each NAL unit, or 0 if start codes part them.
	lengthBytes int
	told
}

// WatchPackets takes ffmpeg's name of a codec. It is nil for those whose decoders keep no old tags.
func WatchPackets(codec string) *PacketColours {
	known := map[string]astits.StreamType{"h264": astits.StreamTypeH264Video, "hevc": astits.StreamTypeH265Video, "mpeg2video": astits.StreamTypeMPEG2Video}
	if streamType, ok := known[codec]; ok {
		return &PacketColours{codec: streamType}
	}
	return nil
}

// Parameters takes in those that the container holds: units with start codes, or a configuration record of ISO 14496-15.
func (w *PacketColours) Parameters(record []byte) {
	const avcLengthAt, hevcLengthAt = 4, 21
	var said preamble
	list := func(count int) {
		for ; count > 0 && len(record) > 0; count-- {
			if unit := cutUnit(&record, 2); len(unit) > 0 {
				unitReaders[w.codec](unit, &said)
			}
		}
	}
	switch w.lengthBytes = 0; {
	case bytes.HasPrefix(record, startCode), bytes.HasPrefix(record, []byte{0, 0, 0, 1}):
		said, _ = readPreamble(w.codec, startCodeUnits(record))
	case w.codec == astits.StreamTypeH264Video && len(record) > avcLengthAt:
		w.lengthBytes, record = int(record[avcLengthAt]&3)+1, record[avcLengthAt+1:]
		list(cutNumber(&record, 1) & 0x1f)
	case w.codec == astits.StreamTypeH265Video && len(record) > hevcLengthAt:
		w.lengthBytes, record = int(record[hevcLengthAt]&3)+1, record[hevcLengthAt+1:]
		for range cutNumber(&record, 1) {
			cutNumber(&record, 1) // the type of this list's units
			list(cutNumber(&record, 2))
		}
	}
	w.hear(said)
}

// Picture takes in the next one, and gives its tags and its captions. The tags are not known until parameters have come.
func (w *PacketColours) Picture(coded []byte) (_ Colours, captions []byte, known bool) {
	units := startCodeUnits(coded)
	if w.lengthBytes > 0 {
		units = countedUnits(coded, w.lengthBytes)
	}
	said, _ := readPreamble(w.codec, units)
	if said.key || said.transfer != 0 { // a message may come or go, though the parameters are not repeated
		said.sps = cmp.Or(said.sps, w.sps)
	}
	if w.hear(said); w.sps == nil {
		return Colours{}, nil, false
	}
	return w.colours(), said.captions(), true
}

func countedUnits(b []byte, lengthBytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for more := true; more && len(b) > 0; {
			more = yield(cutUnit(&b, lengthBytes))
		}
	}
}

// cutUnit takes a length and so many bytes from the front of b, or as many as it has.
func cutUnit(b *[]byte, lengthBytes int) (unit []byte) {
	length := cutNumber(b, lengthBytes)
	length = min(length, len(*b))
	unit, *b = (*b)[:length], (*b)[length:]
	return unit
}

func cutNumber(b *[]byte, size int) (n int) {
	for ; size > 0 && len(*b) > 0; size-- {
		n, *b = n<<8|int((*b)[0]), (*b)[1:]
	}
	return n
}
