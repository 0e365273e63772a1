// Package tracks picks a picture and its sound out of MPEG-TS or FLV, and follows them for as long as the stream lasts.
//
// In these two formats a track can appear, move or change its codec at any time, and ffmpeg picks its tracks only once.
// So each track is handed on as a stream of its own, which ends when another track takes its place. The packets of a protocol with no
// container go the same way. Nothing waits for the packet after it, so this adds no delay.
package tracks

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/asticode/go-astits"

	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// Kind tells pictures from sound.
type Kind int

// The kinds of track.
const (
	Picture Kind = iota
	Sound
	kinds
)

// Track describes a stream of one track.
type Track struct {
	Kind   Kind
	Format string // ffmpeg's name for the container
	Codec  string // for people
	// Resume, unless nil, is the header after which a new reader can join the stream at any write.
	Resume []byte
	// Config is what its decoder is set up with, if that is not in its packets.
	Config []byte
	// Progressive says that none of its pictures is interlaced.
	Progressive bool
	// Repeats is how many of its first pictures the last track had too.
	Repeats int
}

// HasFields tells whether its codec may code each field as a picture.
func (t Track) HasFields() bool {
	return t.Codec == "HEVC" || t.Codec == astits.StreamTypeH265Video.String()
}

// IsH264 tells whether its pictures can be Coded.
func (t Track) IsH264() bool {
	return t.Codec == "H.264" || t.Codec == astits.StreamTypeH264Video.String()
}

// HasAlpha tells whether its pictures may be transparent.
func (t Track) HasAlpha() bool { return t.Codec == vp6WithAlpha }

// Open starts whatever takes a track. The last track of that kind has been closed by then.
type Open func(Track) (io.WriteCloser, error)

// SniffBytes is how much of a stream Splits needs.
const SniffBytes = 4 * packetBytes

// Splits tells whether a stream that begins with some bytes is in a format that Split takes.
func Splits(start []byte) bool { return isFLV(start) || isTS(start) }

func isFLV(start []byte) bool { return bytes.HasPrefix(start, []byte("FLV")) }

// Splitter says what becomes of a stream's tracks. All but Open may be left out.
type Splitter struct {
	// Sound is the number of the programme's sound that is wanted, counted from 1. Zero is the first.
	Sound int
	Open  Open
	// SoundAlone takes the sound of MPEG-TS that lists nothing which could be a picture. Pictured is called whenever that, or FLV's metadata, lists one.
	SoundAlone bool
	Pictured   func()
	// Live has the pictures of H.264, HEVC and MPEG-2 in MPEG-TS handed on whole, as packets are. ffmpeg would hold two more back to find their ends.
	Live bool
	// Ended is for a recording, which may have been joined from pieces. Between any two it is called for the sound and then for the
	// pictures, as soon as that kind's last track is closed.
	Ended func(Kind)
	// Read hears the stamp at which each picture is decoded, as soon as that has been read.
	Read func(stamp time.Duration)
	// Mark hears each capture time that a picture states, and Captions each cc_data of ATSC A/53 that one carries.
	Mark     func(timeline.Mark)
	Captions func(stamp time.Duration, data []byte)
	// Coded gets every picture of every track of H.264, and may keep it.
	Coded func(Coded)
	// AAC gets each frame of the wanted sound that is such, and may keep it.
	AAC func(AAC)
}

// Split reads a stream to its end, and closes every track that it has opened. If the stream ends within a packet, the error is
// io.ErrUnexpectedEOF.
func (s Splitter) Split(stream io.Reader) error {
	out := &outputs{Splitter: s}
	return out.finish(split(stream, out))
}

// Loop is Split for a file that is read over and over until ctx ends. Each round ends a piece.
func (s Splitter) Loop(ctx context.Context, file io.ReadSeeker) (err error) {
	out := &outputs{Splitter: s}
	for err == nil && ctx.Err() == nil {
		if _, err = file.Seek(0, io.SeekStart); err == nil {
			err = split(file, out)
		}
		if errors.Is(err, io.ErrUnexpectedEOF) {
			err = nil
		}
		if err == nil && out.tracks[Picture] == nil && (!s.SoundAlone || out.tracks[Sound] == nil) {
			err = errors.New("the file has no picture in a known codec")
		}
		if err == nil {
			err = out.endPiece()
		}
	}
	return out.finish(err)
}

func split(stream io.Reader, out *outputs) error {
	in := bufio.NewReader(flushing{stream, out})
	format := splitTS
	if start, _ := in.Peek(flvHeaderBytes); isFLV(start) {
		format = splitFLV
	}
	if err := format(in, out); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// outputs is the open track of each kind.
type outputs struct {
	Splitter
	watch   *Watch // of the pictures, or nil
	tracks  [kinds]io.WriteCloser
	unused  [kinds]bool // the track has had no packet yet
	buffers [kinds]bufio.Writer
}

func (o *outputs) start(t Track, header []byte) error {
	if err := o.end(t.Kind); err != nil {
		return err
	}
	track, err := o.Open(t)
	if err != nil {
		return err
	}
	o.tracks[t.Kind] = track
	o.buffers[t.Kind].Reset(track)
	_, err = track.Write(header)
	return err
}

// endPiece leaves open the tracks that the next piece's tables have just started.
func (o *outputs) endPiece() error {
	for _, kind := range []Kind{Sound, Picture} {
		if !o.unused[kind] {
			if err := o.end(kind); err != nil {
				return err
			}
		}
		o.Ended(kind)
	}
	return nil
}

func (o *outputs) end(k Kind) error {
	track := o.tracks[k]
	if track == nil {
		return nil
	}
	o.tracks[k] = nil
	_ = o.buffers[k].Flush() // Close tells why it failed
	o.buffers[k].Reset(io.Discard)
	return track.Close()
}

// finish ends the sound first, so that the last pictures have theirs.
func (o *outputs) finish(err error) error {
	ended := cmp.Or(o.end(Sound), o.end(Picture))
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return cmp.Or(ended, err)
	}
	return cmp.Or(err, ended)
}

// flushing passes on what the outputs hold before it waits for more of the stream.
type flushing struct {
	stream io.Reader
	out    *outputs
}

func (f flushing) Read(b []byte) (int, error) {
	if err := errors.Join(f.out.buffers[Sound].Flush(), f.out.buffers[Picture].Flush()); err != nil {
		return 0, err
	}
	return f.stream.Read(b)
}
