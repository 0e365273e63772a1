package playlist

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// HLS states when a segment began by EXT-X-PROGRAM-DATE-TIME, and DASH by a prft box at its start.

// parseDate gives zero for one that is malformed. Packagers write the zone with or without a colon.
func parseDate(text string) time.Time {
	at, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		at, _ = time.Parse("2006-01-02T15:04:05.999999999Z0700", text)
	}
	return at
}

// mark states the times of the next segments that play.
func (f *Follower) mark(segments []segment) {
	for _, s := range segments {
		if !s.filmed.IsZero() && f.Mark != nil {
			f.Mark(timeline.Mark{Stamp: f.marked, Filmed: s.filmed, FromStart: true})
		}
		f.marked += s.length
	}
}

// markBytes is how far into a segment its prft box is looked for, and into an init segment its time scale.
const markBytes = 1024

// boxMarker reads the starts of one track's segments.
type boxMarker struct {
	mark  func(timeline.Mark)
	scale float64
}

func (b *boxMarker) see(start []byte) {
	start, _, _ = bytes.Cut(start, []byte("mdat"))
	if _, box, _ := bytes.Cut(start, []byte("mdhd")); len(box) >= 24 {
		b.scale = float64(binary.BigEndian.Uint32(box[12+8*(box[0]&1):]))
	}
	if _, box, _ := bytes.Cut(start, []byte("prft")); len(box) >= 24 && b.scale > 0 && b.mark != nil {
		ticks := binary.BigEndian.Uint64(box[16:])
		if box[0] == 0 {
			ticks >>= 32
		}
		b.mark(timeline.Mark{Stamp: time.Duration(float64(ticks) / b.scale * float64(time.Second)), Filmed: timeline.TimeOfNTP(binary.BigEndian.Uint64(box[8:]))})
	}
}
