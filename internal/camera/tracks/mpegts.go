package tracks

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/asticode/go-astits"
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

func splitTS(in *bufio.Reader, out *outputs) error {
	var tables tables
	var playing [kinds]stream
	var colours colourWatch
	joins := joinWatch{counts: map[uint16]byte{}}
	pictures := assembler{give: out.Coded}
	for p := make(packet, packetBytes); ; {
		if err := readPacket(in, p); err != nil {
			if errors.Is(err, io.EOF) && out.Ended != nil { // a live stream may have been cut off anywhere
				pictures.flush()
			}
			return cmp.Or(joins.release(out), err)
		}
		if joins.count(p); tables.read(p) {
			in = tables.measure(in)
			chosen, err := tables.choose(playing, out.Sound)
			if err != nil {
				return err
			}
			for kind, s := range chosen {
				if err := out.follow(Kind(kind), playing[kind], s); err != nil {
					return err
				}
			}
			if !chosen[Picture].is(playing[Picture]) {
				colours = colourWatch{}
			}
			if playing = chosen; out.Coded != nil {
				pictures.list(tables.programmes)
			}
		}
		pictures.take(p)
		for kind, s := range playing {
			if s.codec == "" || s.ElementaryPID != p.pid() {
				continue
			}
			p.hideWrap()
			p.setPID(trackPID)
			if Kind(kind) == Picture && out.Read != nil && p.startsUnit() {
				_, dts := p.stamps()
				out.Read(time.Duration(dts) * time.Millisecond / 90)
			}
			if out.Ended != nil {
				if kept, err := joins.part(out, Kind(kind), p, playing); err != nil {
					return err
				} else if kept {
					break
				}
			}
			if err := out.pass(Kind(kind), s, &colours, p); err != nil {
				return err
			}
			break
		}
	}
}

func (o *outputs) pass(kind Kind, s stream, colours *colourWatch, p packet) error {
	packets, changed := colours.take(s.StreamType, p)
	if unitReaders[s.StreamType] != nil && len(packets) > 0 && packet(packets).startsUnit() {
		pts, _ := packet(packets[:packetBytes]).stamps()
		o.markPicture(time.Duration(pts)*time.Millisecond/90, s.StreamType, startCodeUnits(colours.payload))
	}
	if changed && !o.unused[kind] {
		if err := o.follow(kind, stream{}, s); err != nil {
			return err
		}
	}
	o.unused[kind] = o.unused[kind] && len(packets) == 0
	_, err := o.buffers[kind].Write(packets)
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

// follow moves a kind of track from one stream to another. The new track opens with tables that list it alone.
func (o *outputs) follow(kind Kind, from, to stream) error {
	switch {
	case to.is(from):
		return nil
	case to.codec == "":
		return o.end(kind)
	}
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
	return o.start(Track{Kind: kind, Format: "mpegts", Codec: to.codec, Resume: header.Bytes()}, header.Bytes())
}
