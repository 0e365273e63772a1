// Package nut reads one track from NUT, the only container into which ffmpeg copies any codec's packets untouched, together with the
// parameters that a source keeps beside them. Its writer is trusted, so checksums are skipped.
package nut

import (
	"slices"
	"time"
)

const (
	fileID = "nut/multimedia container\x00"
	// Whatever is not a frame begins with a start code of 8 bytes. The first is the same in all, and the second tells them apart.
	startCode, startCodeBytes           = 'N', 8
	mainHeader, streamHeader, syncPoint = 'M', 'S', 'K'
	// A header over this size has a checksum of its length too, and a frame over it has no first bytes left out.
	smallBytes    = 4096
	checksumBytes = 4
)

// A frame's flags. Most say that it has a field.
const (
	flagKey       = 1 << 0
	flagStamp     = 1 << 3
	flagStream    = 1 << 4
	flagSize      = 1 << 5
	flagChecksum  = 1 << 6
	flagReserved  = 1 << 7
	flagSideData  = 1 << 8
	flagPrefix    = 1 << 10
	flagMatchTime = 1 << 11
	flagMoreFlags = 1 << 12
)

// Packet is a coded picture.
type Packet struct {
	Stamp time.Duration
	Key   bool
	Bytes []byte
}

// Demuxer is written a stream from its first byte on, in pieces of any size. The bytes that it hands on are valid only during the call.
type Demuxer struct {
	// Parameters gets the codec's own header (ffmpeg's extradata): at the start, and before a packet that brings a new one.
	Parameters func([]byte)
	Packet     func(Packet)

	rest      []byte // less than a header or a frame
	begun     bool
	codes     [256]frameCode
	prefixes  [][]byte // first bytes that a frame may leave out
	tick      float64  // in nanoseconds
	stampBits int      // how many a short stamp has
	last      int      // the last stamp, in ticks
}

// frameCode is what a frame's first byte stands for, unless its fields say otherwise.
type frameCode struct{ flags, step, size, sizeUnit, reserved, prefix int }

func (d *Demuxer) Write(b []byte) (int, error) {
	all := append(d.rest, b...)
	rest := all
	for c := (cursor{bytes: all}); !c.short; d.next(&c) {
		rest = c.bytes
	}
	if d.rest = all; len(rest) < len(all) {
		d.rest = append(all[:0], rest...)
	}
	return len(b), nil
}

// next reads a header or a frame. If that is not all there, it changes nothing.
func (d *Demuxer) next(c *cursor) {
	if !d.begun {
		c.take(len(fileID))
		d.begun = !c.short
		return
	}
	if first := c.byte(); first != startCode {
		d.frame(c, d.codes[first])
		return
	}
	kind := c.byte()
	c.take(startCodeBytes - 2)
	size := c.number()
	if size > smallBytes {
		c.take(checksumBytes)
	}
	switch body := (&cursor{bytes: c.take(size)}); {
	case c.short:
	case kind == mainHeader:
		d.readMain(body)
	case kind == streamHeader:
		body.skip(2) // its number and class
		body.field() // its codec
		body.skip(1) // its time base
		d.stampBits = body.number()
		body.skip(3) // its longest step, delay and flags
		d.Parameters(body.field())
	case kind == syncPoint:
		d.last = body.number()
	}
}

func (d *Demuxer) readMain(c *cursor) {
	if version := c.number(); version > 3 {
		c.skip(1)
	}
	c.skip(3) // the counts of streams and time bases, which are 1, and the distance of sync points
	d.tick = float64(time.Second) * float64(c.number()) / float64(c.number())
	code := frameCode{sizeUnit: 1}
	for i := 0; i < len(d.codes) && !c.short; {
		for run := code.readRun(c); run > 0 && i < len(d.codes); i++ {
			if i != startCode {
				d.codes[i] = code
				code.size, run = code.size+1, run-1
			}
		}
	}
	d.prefixes = [][]byte{nil}
	for range c.number() {
		d.prefixes = append(d.prefixes, slices.Clone(c.field()))
	}
}

// readRun reads the first of a run of codes whose sizes count up, and gives their number. Some fields carry over from the last run.
func (f *frameCode) readRun(c *cursor) int {
	f.flags = c.number()
	fields := c.number()
	next := func(read func() int, otherwise int) int {
		if fields--; fields < 0 {
			return otherwise
		}
		return read()
	}
	f.step, f.sizeUnit = next(c.signed, f.step), next(c.number, f.sizeUnit)
	next(c.number, 0) // the stream
	f.size, f.reserved = next(c.number, 0), next(c.number, 0)
	run := next(c.number, f.sizeUnit-f.size)
	next(c.number, 0) // the match time
	f.prefix = next(c.number, f.prefix)
	c.skip(fields)
	return run
}

func (d *Demuxer) frame(c *cursor, f frameCode) {
	optional := func(flag, otherwise int) int {
		if f.flags&flag == 0 {
			return otherwise
		}
		return c.number()
	}
	f.flags ^= optional(flagMoreFlags, 0)
	optional(flagStream, 0)
	stamp := d.last + f.step
	if coded, cycle := optional(flagStamp, -1), 1<<d.stampBits; coded >= cycle {
		stamp = coded - cycle
	} else if least := d.last - (cycle-1)/2; coded >= 0 {
		stamp = least + (coded-least)&(cycle-1)
	}
	size := f.size + f.sizeUnit*optional(flagSize, 0)
	optional(flagMatchTime, 0)
	var prefix []byte
	if i := optional(flagPrefix, f.prefix); size <= smallBytes && i < len(d.prefixes) {
		prefix = d.prefixes[i]
	}
	if c.skip(optional(flagReserved, f.reserved)); f.flags&flagChecksum != 0 {
		c.take(checksumBytes)
	}
	body := cursor{bytes: c.take(size - len(prefix))}
	if c.short {
		return
	}
	if f.flags&flagSideData != 0 {
		d.readSideData(&body)
		d.readSideData(&body) // metadata has the same form
	}
	if d.last = stamp; len(prefix) > 0 {
		body.bytes = slices.Concat(prefix, body.bytes)
	}
	d.Packet(Packet{time.Duration(float64(stamp) * d.tick), f.flags&flagKey != 0, body.bytes})
}

// readSideData reads named values. A negative value gives the type of the true one, which follows.
func (d *Demuxer) readSideData(c *cursor) {
	const text, typedBytes = -1, -2
	for range c.number() {
		switch name, value := c.field(), c.signed(); {
		case value == text:
			c.field()
		case value == typedBytes:
			if _, bytes := c.field(), c.field(); string(name) == "Extradata" {
				d.Parameters(bytes)
			}
		case value < 0:
			c.skip(1)
		}
	}
}
