package tracks

import (
	"bytes"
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

// assembler gathers the pictures of every track of H.264 in MPEG-TS.
type assembler struct {
	give   func(Coded)
	tracks map[uint16]*assembly
}

type assembly struct {
	Coded
	begun bool
	pes   []byte
	count byte // of the last packet
	lost  bool
}

// list follows the tables.
func (a *assembler) list(programmes []programme) {
	listed := map[uint16]*assembly{}
	for _, g := range programmes {
		for _, es := range g.streams {
			if pid := es.ElementaryPID; es.StreamType == astits.StreamTypeH264Video {
				if listed[pid] = a.tracks[pid]; listed[pid] == nil {
					listed[pid] = &assembly{Coded: Coded{Track: int(pid)}}
				}
			}
		}
	}
	a.tracks = listed
}

func (a *assembler) take(p packet) {
	const hasPayload, counter = 0x10, 0x0f
	t := a.tracks[p.pid()]
	if t == nil || p[3]&hasPayload == 0 {
		return
	}
	// A packager may count anew at a key frame.
	t.lost = t.lost || t.begun && (p[3]-t.count)&counter != 1 && !(p.startsUnit() && p.isKey()) || len(t.pes) > maxPictureBytes
	if t.count = p[3]; p.startsUnit() && p.hasStamps() {
		a.finish(t)
		p.hideWrap()
		pts, dts := p.stamps()
		t.PTS, t.DTS, t.Arrived = time.Duration(pts)*time.Millisecond/90, time.Duration(dts)*time.Millisecond/90, time.Now()
	} else if !t.begun || t.lost {
		return
	}
	body := p.payload()
	if p.startsUnit() && len(body) > ptsAt { // a large picture may have several PES, of which only the first has stamps
		body = body[min(len(body), ptsAt+int(body[ptsAt-1])):]
	}
	t.pes, t.begun = append(t.pes, body...), true
}

func (a *assembler) finish(t *assembly) {
	if !t.begun {
		return
	}
	picture := t.Coded
	if !t.lost {
		picture.Units = unitsIn(slices.Clone(t.pes))
	}
	t.pes, t.begun, t.lost = t.pes[:0], false, false
	a.give(picture)
}

func unitsIn(picture []byte) (units [][]byte) {
	for unit := range startCodeUnits(picture) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}

// flush gives up the last pictures of a stream that has come to its end.
func (a *assembler) flush() {
	for _, t := range a.tracks {
		a.finish(t)
	}
}

func (p packet) hasStamps() bool {
	pes := p.payload()
	return len(pes) > flagsAt && pes[flagsAt]&0x80 != 0
}

// codedTag takes the body of a picture's tag of FLV, if that is H.264. Parameters come in a tag of their own, and are given with the next picture.
func (o *outputs) codedTag(decoded time.Duration, body []byte) {
	const avc, headerBytes, beforeLists, lengthBytes, pictureType = 7, 5, 5, 4, 1
	if len(body) <= headerBytes+beforeLists && hasParameters(Picture, body) || len(body) <= headerBytes || body[0]&0x8f != avc {
		return
	}
	rest := slices.Clone(body[headerBytes:])
	if hasParameters(Picture, body) {
		o.parameters, rest = nil, rest[beforeLists:]
		for range 2 { // the SPS, and the PPS
			for range cutNumber(&rest, 1) & 0x1f {
				o.parameters = append(o.parameters, cutUnit(&rest, 2))
			}
		}
	} else if body[1] == pictureType {
		units := slices.AppendSeq(o.parameters, countedUnits(rest, lengthBytes))
		o.parameters = nil
		o.Coded(Coded{PTS: decoded + shownLater(body), DTS: decoded, Arrived: time.Now(), Units: slices.DeleteFunc(units, func(u []byte) bool { return len(u) == 0 })})
	}
}
