package tracks

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/asticode/go-astits"
)

const (
	// stampCycle is when the stamps of MPEG-TS wrap, once hideWrap has had them.
	stampCycle = (1 << 32) * time.Millisecond / 90
	// maxPictureBytes is more than any picture that an origin takes.
	maxPictureBytes = 16 << 20
)

// Since is the time from one stamp to another, across a wrap.
func Since(from, to time.Duration) time.Duration {
	d := to - from
	return d - d.Round(stampCycle)
}

// Coded is one picture of H.264, as its encoder made it.
type Coded struct {
	Track    int // tells a stream's pictures apart
	PTS, DTS time.Duration
	Arrived  time.Time // when its first bytes did
	// Units are its NAL units. It has none if some of it, or of the pictures just before it, was lost.
	Units [][]byte
}

// assembler gathers the pictures of some tracks of MPEG-TS.
//
// Nothing there marks a picture's end but the start of the next. Yet a muxer stuffs only the last packet of a PES, and nearly all give each
// picture one. So once a track has shown that of some pictures, and for as long as it never shows otherwise, a stuffed packet ends one.
// A muxer may split only what is large, so a picture that is longer than any so far still waits for the next.
type assembler struct {
	give   func(_ Coded, bytes []byte, lost bool) error // which gets no Units, and may keep the bytes
	tracks map[uint16]*assembly
}

// provenEnds is how many pictures must have ended so.
const provenEnds = 8

type assembly struct {
	Coded
	seen, begun, lost bool
	pes               []byte
	count             byte // of the last packet
	stuffed           bool // likewise
	full              bool // its PES is as long as one can say that it is, so the picture may go on in another
	ends              int  // how many stuffed packets have ended a picture. It is negative once one has not.
	longest           int  // of the pictures that have been given up
}

// list says which tracks to gather.
func (a *assembler) list(pids ...uint16) {
	listed := map[uint16]*assembly{}
	for _, pid := range pids {
		listed[pid] = cmp.Or(a.tracks[pid], &assembly{Coded: Coded{Track: int(pid)}})
	}
	a.tracks = listed
}

// take gives up the picture before a packet, if that has not been.
func (a *assembler) take(p packet) (_ *assembly, err error) {
	const hasPayload, counter, lengthAt = 0x10, 0x0f, 4
	t := a.tracks[p.pid()]
	if t == nil || p[3]&hasPayload == 0 {
		return nil, nil
	}
	// A packager may count anew at a key frame.
	skips, starts := t.seen && (p[3]-t.count)&counter != 1 && !(p.startsUnit() && p.isKey()), p.startsUnit() && p.hasStamps()
	if t.stuffed && !skips && !starts {
		t.ends, t.lost = -1, t.lost || !t.begun
	} else if t.stuffed && starts && t.ends >= 0 {
		t.ends = min(t.ends+1, provenEnds)
	}
	body := p.payload()
	if p.startsUnit() && len(body) > ptsAt { // a large picture may have several PES, of which only the first has stamps
		t.full, body = body[lengthAt] == 0xff, body[min(len(body), ptsAt+int(body[ptsAt-1])):]
	}
	t.seen, t.count, t.stuffed, t.lost = true, p[3], p.isStuffed() && !t.full, t.lost || skips || len(t.pes) > maxPictureBytes
	if starts {
		err = a.finish(t)
		p.hideWrap()
		pts, dts := p.stamps()
		t.PTS, t.DTS, t.Arrived, t.begun = time.Duration(pts)*time.Millisecond/90, time.Duration(dts)*time.Millisecond/90, time.Now(), true
	}
	if t.begun && len(t.pes) <= maxPictureBytes {
		t.pes = append(t.pes, body...)
	}
	return t, err
}

// settle gives up the picture that the packet which was taken last has ended, if it has.
func (a *assembler) settle(t *assembly) error {
	if t == nil || !t.stuffed || t.ends < provenEnds || len(t.pes) > t.longest {
		return nil
	}
	return a.finish(t)
}

func (a *assembler) finish(t *assembly) error {
	if !t.begun {
		return nil
	}
	bytes, lost := slices.Clone(t.pes), t.lost
	if t.pes, t.begun, t.lost = t.pes[:0], false, false; !lost {
		t.longest = max(t.longest, len(bytes))
	}
	return a.give(t.Coded, bytes, lost)
}

// flush gives up the last pictures of tracks that have come to their end.
func (a *assembler) flush() (err error) {
	for _, t := range a.tracks {
		err = cmp.Or(err, a.finish(t))
	}
	return err
}

func unitsIn(picture []byte) (units [][]byte) {
	for unit := range startCodeUnits(picture) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}

// isOnePicture tells whether some bytes begin with a unit, and have just one that begins a picture.
func isOnePicture(codec astits.StreamType, coded []byte) bool {
	firsts := 0
	for unit := range startCodeUnits(coded) {
		var said preamble
		if len(unit) > 2 && unit[0] < firstStreamID {
			unitReaders[codec](unit, &said)
		}
		if said.first {
			firsts++
		}
	}
	return firsts == 1 && bytes.HasPrefix(bytes.TrimLeft(coded, "\x00"), []byte{1})
}

func (p packet) hasStamps() bool {
	pes := p.payload()
	return len(pes) > flagsAt && pes[flagsAt]&0x80 != 0
}

// isStuffed tells whether its adaptation field is longer than its flags and a clock reference need.
func (p packet) isStuffed() bool {
	const hasAdaptation, hasClock, clockBytes, hasOthers = 0x20, 0x10, 6, 0x0f
	length, flags := int(p[4]), p[5]
	return p[3]&hasAdaptation != 0 && (length == 0 || flags == 0 || flags&hasOthers == 0 && length > 1+clockBytes*int(flags&hasClock/hasClock))
}
