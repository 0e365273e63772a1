package decode

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// splitter hands the tracks of a stream of MPEG-TS or FLV to this Decoder.
func (d *Decoder) splitter(ctx context.Context, stream io.Reader) tracks.Splitter {
	s := tracks.Splitter{Sound: d.Choice.Track, Open: d.opener(ctx), Captions: d.Captions, AAC: d.AAC, SoundAlone: d.SoundAlone, Pictured: func() { d.pictured.Store(true) }}
	if d.Live() {
		s.Live, s.Read, s.Mark = true, d.Facts.Receipts.of(stream), d.Facts.Marks.Add
	} else {
		s.Ended = func(kind tracks.Kind) { d.endPiece(ctx, kind) }
	}
	if d.Passes {
		s.Coded = func(picture tracks.Coded) {
			d.saw.Store(true)
			for _, unit := range picture.Units {
				d.Received(len(unit))
			}
			send(ctx, d.Pictures, Frame{Coded: picture})
		}
	}
	return s
}

// soundSplitter is that of one of the Others.
func (d *Decoder) soundSplitter(ctx context.Context) tracks.Splitter {
	open := d.opener(ctx)
	return tracks.Splitter{Sound: d.Choice.Track, AAC: d.AAC, Open: func(t tracks.Track) (io.WriteCloser, error) {
		if t.Kind == tracks.Picture {
			return Skip(t)
		}
		return open(t)
	}}
}

// share has the Others read all that is read of a stream. A source goes on without any that fails. done waits for their last sound.
func (d *Decoder) share(ctx context.Context, stream io.Reader) (_ io.Reader, done func()) {
	var reading sync.WaitGroup
	var pipes []*io.PipeWriter
	for _, other := range d.Others {
		from, to := io.Pipe()
		stream, pipes = io.TeeReader(stream, to), append(pipes, to)
		reading.Go(func() {
			_ = other.soundSplitter(ctx).Split(from)
			_, _ = io.Copy(io.Discard, from)
		})
	}
	return stream, func() {
		for _, pipe := range pipes {
			_ = pipe.Close() // which never fails
		}
		reading.Wait()
	}
}

// Skip opens a track that is not decoded.
func Skip(tracks.Track) (io.WriteCloser, error) { return skipped{io.Discard}, nil }

type skipped struct{ io.Writer }

func (skipped) Close() error { return nil }

func checkPassable(t tracks.Track) error {
	if !t.IsH264() {
		return fmt.Errorf("its picture is %s, and only H.264 is passed through: set the encoder to that, or leave passthrough_kbps out", t.Codec)
	}
	return nil
}

// remux has ffmpeg copy the tracks of any source into MPEG-TS.
func (d *Decoder) remux(ctx context.Context, input []string, stdin io.Reader) error {
	d.rewinder.forget()
	p, err := ffmpeg.Start(ctx, slices.Concat(input, strings.Fields("-map 0:V -map 0:a? -c copy"+noTags+
		" -muxdelay 0 -max_interleave_delta 500000 -flush_packets 1 -f mpegts "+ffmpeg.Out)), nil)
	if err != nil {
		return err
	}
	defer p.Close()
	go func() {
		_, _ = io.Copy(p.In, stdin) // if it fails, ffmpeg tells why
		_ = p.In.Close()
	}()
	unknown := d.fetched && !d.Live() && d.Facts.Schedule.Load() == nil
	if d.fetched = false; unknown { // or else the decoder of its sound would judge by the copy, which states no length
		err = d.FetchStream(ctx, p.Out)
	} else {
		err = d.Stream(ctx, p.Out)
	}
	if err != nil {
		return err
	}
	return p.Wait()
}
