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

// carried are ffmpeg's names for the sounds that MPEG-TS can carry.
var carried = strings.Fields("aac aac_latm ac3 eac3 dts mp2 mp3 opus s302m")

// remuxArgs copies the pictures of any source into MPEG-TS, to be passed through, and perhaps its sounds.
func remuxArgs(sounds bool) []string {
	maps := "-map 0:V"
	if sounds {
		maps += " -map 0:a?"
	}
	return strings.Fields(maps + " -c copy" + noTags + " -muxdelay 0 -max_interleave_delta 500000 -flush_packets 1 -f mpegts " + ffmpeg.Out)
}

// stampArgs keeps the source's stamps. A muxer takes no jump, so those of a copy are ffmpeg's, and late enough that it need shift none.
func (d *Decoder) stampArgs() []string {
	if d.Passes {
		return []string{"-itsoffset", "1"}
	}
	return []string{"-copyts"}
}

// startsDecoding tells whether the sound has turned out not to fit in the copy, so that the ffmpeg which makes that must decode it.
func (a *attempt) startsDecoding(opened frameLog) bool {
	track := max(1, a.Choice.Track)
	if a.uncarried || a.Mute || len(opened.soundTracks) < track || !a.reopens(a.url) {
		return false
	}
	a.uncarried = !slices.Contains(carried, opened.soundTracks[track-1].codec)
	return a.uncarried
}

// readCopy passes its pictures on, and fails if it cannot.
func (a *attempt) readCopy(ctx context.Context, p *process, fail func(error)) {
	read := a.Stream
	if a.fetched && !a.Live() && a.Facts.Schedule.Load() == nil {
		read = a.FetchStream
	}
	if err := read(ctx, p.Out); err != nil {
		fail(err)
	}
}
