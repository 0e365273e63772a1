package tracks

import (
	"cmp"

	"github.com/asticode/go-astits"
)

// joinWatch finds where a recording of MPEG-TS was joined from pieces. Its two decoders run at their own paces, and the pieces may
// have the same stamps. So only here, where the packets are still in order, is it known which sound goes with which pictures.
//
// A piece begins with a key frame whose stamp has jumped. So may any jump, which the tracks need not reach together. It is a join
// only if another muxer wrote it: the count of packets is broken, or the tracks are others.
type joinWatch struct {
	seen      bool
	counts    map[uint16]byte // of each PID's last packet
	recounted bool            // one of them has been broken since the last picture. One alone runs on by chance at every 16th join.
	held      []byte          // the sound that has come since such a break. The next picture tells whose it is.
	// Of the last picture:
	dts     int64
	playing [kinds]stream
}

// count takes in every packet.
func (w *joinWatch) count(p packet) {
	const countMask, hasPayload = 0x0f, 0x10
	if p[3]&hasPayload == 0 || p.pid() == astits.PIDNull {
		return
	}
	last, known := w.counts[p.pid()]
	w.recounted = w.recounted || known && (p[3]-last)&countMask != 1
	w.counts[p.pid()] = p[3]
}

// begins takes in each packet of the pictures, and tells whether it is the first of a further piece.
func (w *joinWatch) begins(p packet, playing [kinds]stream) bool {
	const second = 90_000
	if !p.startsUnit() {
		return false
	}
	last := *w
	_, w.dts = p.stamps()
	w.seen, w.recounted, w.playing = true, false, playing
	step := w.dts - last.dts
	others := !playing[Picture].is(last.playing[Picture]) || !playing[Sound].is(last.playing[Sound])
	// Lost packets break the count too, but never make the stamps go back. With no sound, nothing is lost by taking them for a join.
	mute := playing[Sound].codec == ""
	return last.seen && p.isKey() && (step < 0 && (last.recounted || others) || step > second && (others || last.recounted && mute))
}

// holds takes in each packet of the sound, and tells whether it has kept it, since a piece's sound may come before its first picture.
func (w *joinWatch) holds(p packet, playing [kinds]stream) bool {
	const most = 4 << 20 // which is over 5 s of any sound
	if w.held == nil && w.seen && (w.recounted || !playing[Sound].is(w.playing[Sound])) || w.held != nil && len(w.held) < most {
		w.held = append(w.held, p...)
		return true
	}
	return false
}

func (w *joinWatch) release(o *outputs) (err error) {
	if w.held != nil && o.tracks[Sound] != nil {
		o.unused[Sound] = false
		_, err = o.buffers[Sound].Write(w.held)
	}
	w.held = nil
	return err
}

// part ends a piece before a packet if need be, and tells whether it has kept that packet.
func (w *joinWatch) part(o *outputs, kind Kind, p packet, playing [kinds]stream) (kept bool, err error) {
	switch {
	case kind == Sound && w.holds(p, playing):
		return true, nil
	case kind == Picture && !p.startsUnit():
		return false, nil
	case kind == Picture && w.begins(p, playing):
		err = o.nextPiece(playing)
	}
	return false, cmp.Or(err, w.release(o))
}

// isKey reads the random access indicator.
func (p packet) isKey() bool { return p[3]&0x20 != 0 && p[4] > 0 && p[5]&0x40 != 0 }
