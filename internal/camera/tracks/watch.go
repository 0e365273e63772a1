package tracks

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/asticode/go-astits"

	"github.com/kestrel-fabric/kestrel/internal/camera/matroska"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// Watch follows what the pictures of a track say of themselves, whatever has carried them. It must be given exactly what the decoder is.
type Watch struct {
	codec astits.StreamType
	// lengthBytes is the size of the length before each NAL unit, or 0 if start codes part them.
	lengthBytes int
	parameters  [][]byte // the container's, until a picture has taken them
	sps         *look    // nil until one has come
	transfer    uint8    // as in a preamble
	times       timeWatch
}

// WatchOf takes ffmpeg's name of a codec, or Matroska's. It is nil for those whose decoders keep no old tags.
func WatchOf(codec string) *Watch {
	switch codec {
	case "h264", matroska.H264:
		return &Watch{codec: astits.StreamTypeH264Video}
	case "hevc", matroska.HEVC:
		return &Watch{codec: astits.StreamTypeH265Video}
	case "mpeg2video", matroska.MPEG2:
		return &Watch{codec: astits.StreamTypeMPEG2Video}
	}
	return nil
}

// Parameters takes in those that the container holds: units with start codes, or a configuration record of ISO 14496-15.
func (w *Watch) Parameters(record []byte) {
	const avcLengthAt, hevcLengthAt = 4, 21
	list := func(count int) {
		for ; count > 0 && len(record) > 0; count-- {
			w.parameters = append(w.parameters, cutUnit(&record, 2))
		}
	}
	switch w.lengthBytes, w.parameters, record = 0, nil, slices.Clone(record); {
	case bytes.HasPrefix(record, startCode), bytes.HasPrefix(record, []byte{0, 0, 0, 1}):
		w.parameters = unitsIn(record)
	case w.codec == astits.StreamTypeH264Video && len(record) > avcLengthAt:
		w.lengthBytes, record = int(record[avcLengthAt]&3)+1, record[avcLengthAt+1:]
		list(cutNumber(&record, 1) & 0x1f)
		list(cutNumber(&record, 1))
	case w.codec == astits.StreamTypeH265Video && len(record) > hevcLengthAt:
		w.lengthBytes, record = int(record[hevcLengthAt]&3)+1, record[hevcLengthAt+1:]
		for range cutNumber(&record, 1) {
			cutNumber(&record, 1) // the type of this list's units
			list(cutNumber(&record, 2))
		}
	}
	said, _ := readPreamble(w.codec, slices.Values(w.parameters))
	w.hear(said)
}

// Picture takes in the next one, and gives its tags and its captions. The tags are not known until parameters have come.
func (w *Watch) Picture(coded []byte) (_ Colours, captions []byte, known bool) {
	said, _ := w.read(coded)
	return w.look().Colours, said.captions(), w.sps != nil
}

func (w *Watch) units(coded []byte) iter.Seq[[]byte] {
	if w.lengthBytes > 0 {
		return countedUnits(coded, w.lengthBytes)
	}
	return startCodeUnits(coded)
}

// read needs a picture only up to its first slice. It tells whether the decoder must start again there: ffmpeg's keep the last tags when new
// parameters have none, and one of progressive pictures has no deinterlacer.
func (w *Watch) read(coded []byte) (said preamble, changed bool) {
	said, _ = readPreamble(w.codec, w.units(coded))
	was, known := w.look(), w.sps != nil
	w.hear(said)
	return said, known && w.look() != was
}

func (w *Watch) hear(said preamble) {
	if said.sps != nil {
		w.times.vui = said.vui
	}
	// A message may come or go, though the parameters are not repeated.
	if sps := cmp.Or(said.sps, w.sps); sps != nil && (said.key || said.transfer != 0 || w.sps == nil || *sps != *w.sps) {
		w.sps, w.transfer = sps, said.transfer
	}
}

func (w *Watch) look() (l look) {
	if w != nil && w.sps != nil {
		l = *w.sps
		l.Transfer = cmp.Or(w.transfer, l.Transfer)
	}
	return l
}

// see is Watch.read for the picture that plays. It passes on the captions and the capture time in that.
func (o *outputs) see(stamp time.Duration, coded []byte) (said preamble, changed bool) {
	said, changed = o.watch.read(coded)
	if at := o.watch.times.filmed(o.watch.codec, said, time.Now()); !at.IsZero() && o.Mark != nil {
		o.Mark(timeline.Mark{Stamp: stamp, Filmed: at})
	}
	if data := said.captions(); data != nil && o.Captions != nil {
		o.Captions(stamp, data)
	}
	return said, changed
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
