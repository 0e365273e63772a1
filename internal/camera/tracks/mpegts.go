package tracks

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/asticode/go-astits"

	"github.com/kestrel-fabric/kestrel/internal/camera/matroska"
)

const (
	packetBytes = astits.MpegTsPacketSize
	syncByte    = 0x47
	// trackPID is the PID of every track that is handed on, since its own could be that of the new tables.
	trackPID = 0x100
)

// packet is one of MPEG-TS.
type packet []byte

func (p packet) pid() uint16      { return binary.BigEndian.Uint16(p[1:]) & 0x1fff }
func (p packet) startsUnit() bool { return p[1]&0x40 != 0 }

func (p packet) setPID(pid uint16) { p[1], p[2] = p[1]&0xe0|byte(pid>>8), byte(pid) }

func (p packet) payload() []byte {
	if hasAdaptation := p[3]&0x20 != 0; hasAdaptation {
		return p[min(5+int(p[4]), len(p)):]
	}
	return p[4:]
}

// Where a PES has its stamps, and the flags that say which of them it has.
const flagsAt, ptsAt, dtsAt, stampBytes = 7, 9, 14, 5

// stamps reads those of a packet that starts a PES.
func (p packet) stamps() (pts, dts int64) {
	pes := p.payload()
	if len(pes) < dtsAt+stampBytes {
		return 0, 0
	}
	read := func(b []byte) int64 {
		return int64(b[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(b[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(b[3:])>>1)
	}
	if pts = read(pes[ptsAt:]); pes[flagsAt]&0x40 == 0 {
		return pts, pts
	}
	return pts, read(pes[dtsAt:])
}

// hideWrap clears the top bit of the 33 in a packet's stamps. ffmpeg counts on past a wrap of all 33, so two decoders
// would disagree if only one had seen it. A wrap of 32 it reports as the jump that it is.
func (p packet) hideWrap() {
	const topBit = 0x08
	pes := p.payload()
	if !p.startsUnit() || len(pes) <= dtsAt {
		return
	}
	if pes[flagsAt]&0x80 != 0 {
		pes[ptsAt] &^= topBit
	}
	if pes[flagsAt]&0x40 != 0 {
		pes[dtsAt] &^= topBit
	}
}

// isTS looks for three packets in a row, since a stream may be joined in the middle of one. Raw pictures can be all sync bytes, but
// such a packet would have neither a payload nor an adaptation field.
func isTS(start []byte) bool {
	for at := 0; at < packetBytes && at+2*packetBytes+3 < len(start); at++ {
		if [3]byte{start[at], start[at+packetBytes], start[at+2*packetBytes]} == [3]byte{syncByte, syncByte, syncByte} &&
			(start[at+packetBytes+3]|start[at+2*packetBytes+3])&0x30 != 0 {
			return true
		}
	}
	return false
}

// readPacket skips whatever is no packet. After any such byte, it takes two packets in a row to be sure of the next.
func readPacket(in *bufio.Reader, p packet) error {
	for need := 1; ; need = packetBytes + 1 {
		next, err := in.Peek(need)
		if err != nil {
			return err
		}
		if next[0] == syncByte && next[need-1] == syncByte {
			_, err := io.ReadFull(in, p)
			return err
		}
		_, _ = in.Discard(1) // it has been peeked at
	}
}

// transport follows one stream of MPEG-TS.
type transport struct {
	*outputs
	tables           tables
	playing          [kinds]stream
	joins            joinWatch
	pictures, sounds assembler
	// whole, unless nil, describes pictures that are handed on as packets.
	whole *Described
	// held has the packets of the picture that is being gathered. If they are not to be whole, it has them only up to the first slice, which
	// adds no delay, and head has their payload.
	held, head []byte
	// given has those of the whole pictures since the last at which a decoder can begin, and repeats counts them.
	given   []byte
	repeats int
}

// watchedCodecs can be handed on so.
var watchedCodecs = map[astits.StreamType]string{
	astits.StreamTypeH264Video: matroska.H264, astits.StreamTypeH265Video: matroska.HEVC, astits.StreamTypeMPEG2Video: matroska.MPEG2,
}

// maxHeadBytes is more than the parameter sets and messages that come before a picture's first slice.
const maxHeadBytes = 64 * packetBytes

func splitTS(in *bufio.Reader, out *outputs) (err error) {
	t := &transport{outputs: out, joins: joinWatch{counts: map[uint16]byte{}}}
	t.pictures.give, t.sounds.give = t.gathered, t.gatheredAAC
	for p := make(packet, packetBytes); err == nil; {
		if err := readPacket(in, p); err != nil {
			if errors.Is(err, io.EOF) && out.Ended != nil || t.whole != nil { // a live stream may have been cut off anywhere, which a decoder conceals
				err = cmp.Or(t.pictures.flush(), err)
			}
			return cmp.Or(t.joins.release(out), err)
		}
		if t.joins.count(p); t.tables.read(p) {
			in = t.tables.measure(in)
			err = t.choose()
		}
		sound, _ := t.sounds.take(p) // gatheredAAC never fails
		_ = t.sounds.settle(sound)
		gathering, failure := t.pictures.take(p)
		if err = cmp.Or(err, failure); err == nil {
			err = cmp.Or(t.route(p), t.pictures.settle(gathering))
		}
	}
	return err
}

// choose follows the tables.
func (t *transport) choose() error {
	chosen, err := t.tables.choose(t.playing, t.Sound, t.SoundAlone)
	picture := chosen[Picture]
	if picture.codec != "" && t.Pictured != nil {
		t.Pictured()
	}
	if err == nil && !picture.is(t.playing[Picture]) {
		if t.whole != nil {
			err = t.pictures.flush()
		}
		codec := watchedCodecs[picture.StreamType]
		if t.whole, t.watch, t.held, t.head, t.given, t.repeats = nil, WatchOf(codec), nil, nil, nil, 0; codec != "" && t.Live && t.Coded == nil {
			t.whole, err = &Described{Track: matroska.Track{Codec: codec}, Name: picture.codec}, cmp.Or(err, t.end(Picture))
			t.pictures.list(picture.ElementaryPID)
		} else if err == nil {
			err = t.follow(Picture, t.playing[Picture], picture)
		}
	}
	if err == nil {
		err = t.follow(Sound, t.playing[Sound], chosen[Sound])
	}
	if t.playing = chosen; t.whole == nil {
		t.pictures.list(t.passed()...)
	}
	t.listAAC()
	return err
}

// passed is the PIDs whose pictures are Coded.
func (t *transport) passed() (pids []uint16) {
	for _, g := range t.tables.programmes {
		for _, es := range g.streams {
			if t.Coded != nil && es.StreamType == astits.StreamTypeH264Video {
				pids = append(pids, es.ElementaryPID)
			}
		}
	}
	return pids
}

// gathered takes a picture from the assembler.
func (t *transport) gathered(c Coded, coded []byte, lost bool) error {
	if t.Coded != nil {
		if !lost {
			c.Units = unitsIn(coded)
		}
		t.Coded(c)
	}
	if t.whole == nil {
		return nil
	}
	if !lost && !isOnePicture(t.watch.codec, coded) {
		return t.leaveToDecoder()
	}
	if said, _ := readPreamble(t.watch.codec, startCodeUnits(coded)); said.opens || len(t.given) > maxPictureBytes {
		t.given, t.repeats = t.given[:0], 0
	}
	t.given, t.repeats, t.held = append(t.given, t.held...), t.repeats+1, t.held[:0]
	return t.packet(Picture, Packet{Track: t.whole, Stamp: c.PTS, Bytes: coded})
}

// leaveToDecoder has ffmpeg find the pictures from here on, since the muxer does not begin a PES with stamps at each, or not only there.
// The new decoder needs the pictures that the next ones are coded from, so it gets those again.
func (t *transport) leaveToDecoder() error {
	held, given, repeats := t.held, t.given, t.repeats
	if t.whole, t.held, t.given = nil, nil, nil; t.tracks[Picture] == nil {
		given, repeats = nil, 0
	}
	err := t.open(Picture, t.playing[Picture], repeats)
	if err == nil {
		_, err = t.buffers[Picture].Write(given)
	}
	for ; len(held) > 0 && err == nil; held = held[packetBytes:] {
		err = t.pass(Picture, held[:packetBytes])
	}
	return err
}

// route takes a packet to its track, if that plays.
func (t *transport) route(p packet) error {
	kind := Kind(slices.IndexFunc(t.playing[:], func(s stream) bool { return s.codec != "" && s.ElementaryPID == p.pid() }))
	if kind < 0 {
		return nil
	}
	p.hideWrap()
	p.setPID(trackPID)
	if kind == Picture && t.Read != nil && p.startsUnit() {
		_, dts := p.stamps()
		t.Read(time.Duration(dts) * time.Millisecond / 90)
	}
	if t.Ended != nil {
		if kept, err := t.joins.part(t.outputs, kind, p, t.playing); kept || err != nil {
			return err
		}
	}
	if kind == Picture && t.whole != nil {
		if len(t.held) < 2*maxPictureBytes {
			t.held = append(t.held, p...)
		}
		// There may never be any stamps, or this goes on with a picture that has been handed on.
		if p.startsUnit() && !p.hasStamps() && (t.tracks[Picture] == nil || len(t.held) == packetBytes) {
			return t.leaveToDecoder()
		}
		return nil
	}
	return t.pass(kind, p)
}

// pass hands a packet on as it is.
func (t *transport) pass(kind Kind, p packet) error {
	if kind == Picture && t.watch != nil && (len(t.held) > 0 || p.startsUnit()) {
		t.held, t.head = append(t.held, p...), append(t.head, p.payload()...)
		if _, sliceDue := readPreamble(t.watch.codec, startCodeUnits(t.head)); sliceDue && len(t.held) < maxHeadBytes {
			return nil
		}
		pts, _ := packet(t.held[:packetBytes]).stamps()
		_, changed := t.see(time.Duration(pts)*time.Millisecond/90, t.head)
		if p, t.held, t.head = t.held, t.held[:0], t.head[:0]; changed && !t.unused[kind] {
			if err := t.follow(kind, stream{}, t.playing[kind]); err != nil {
				return err
			}
		}
	}
	t.unused[kind] = false
	_, err := t.buffers[kind].Write(p)
	return err
}

func (o *outputs) nextPiece(playing [kinds]stream) error {
	err := o.endPiece()
	for kind, s := range playing {
		if err == nil && o.tracks[kind] == nil {
			err = o.follow(Kind(kind), stream{}, s)
		}
	}
	return err
}

// follow moves a kind of track from one stream to another.
func (o *outputs) follow(kind Kind, from, to stream) error {
	switch {
	case to.is(from):
		return nil
	case to.codec == "":
		return o.end(kind)
	}
	return o.open(kind, to, 0)
}

// open starts a track with tables that list it alone.
func (o *outputs) open(kind Kind, to stream, repeats int) error {
	var header bytes.Buffer
	to.ElementaryPID = trackPID
	mux := astits.NewMuxer(context.Background(), &header)
	if err := mux.AddElementaryStream(to.PMTElementaryStream); err != nil {
		return err
	}
	mux.SetPCRPID(trackPID)
	if _, err := mux.WriteTables(); err != nil {
		return err
	}
	// ffmpeg reads this much before it begins, which is seconds of quiet sound.
	const probedBytes = 8192
	filler := append(packet{syncByte, 0x1f, 0xff, 0x10}, make([]byte, packetBytes-4)...)
	for header.Len() < probedBytes {
		header.Write(filler)
	}
	o.unused[kind] = true
	return o.start(Track{Kind: kind, Format: "mpegts", Codec: to.codec, Resume: header.Bytes(), Repeats: repeats}, header.Bytes())
}
