package decode

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// restartEvery bounds how often a track of sound gets a new ffmpeg. A damaged frame can end one, and a codec that it lacks ends all.
const restartEvery = time.Second

// track decodes one track of a stream. A source fails with its picture, but goes on without its sound.
type track struct {
	tracks.Track
	start    func() (*process, error)
	log      *slog.Logger
	received func(bytes int)

	running *process // nil once it has ended
	started time.Time
	warned  bool
	centre  atomic.Bool // it is AAC that lists a centre
}

func (d *Decoder) opener(ctx context.Context) tracks.Open {
	var hasSound atomic.Bool
	var shown time.Duration // the last picture's stamp. One decoder of pictures has ended before the next starts.
	return func(opened tracks.Track) (io.WriteCloser, error) {
		if opened.Kind == tracks.Picture && d.Passes {
			return skipped{io.Discard}, checkPassable(opened)
		} else if d.Mute {
			return Skip(opened)
		}
		t := &track{Track: opened, log: d.log, received: d.Received}
		t.centre.Store(opened.Codec == "AAC" && configHasCentre(opened.Config))
		d.pictured.CompareAndSwap(false, opened.Kind == tracks.Picture)
		hasSound.CompareAndSwap(false, opened.Kind == tracks.Sound)
		repeats := 2 * opened.Repeats // each field may come out as a picture
		see := func(_ entry, picture Frame) {
			if repeats--; repeats >= 0 && picture.Stamp <= shown+time.Millisecond {
				return
			}
			repeats, shown, picture.Mute = 0, picture.Stamp, !hasSound.Load()
			send(ctx, d.Pictures, picture)
		}
		t.start = func() (*process, error) {
			// The track is known, so there is nothing to wait and probe for.
			input := strings.Fields("-copyts -probesize 32 -correct_ts_overflow 0 -f " + opened.Format + " -i " + ffmpeg.In)
			needs := treatment{progressive: opened.Progressive, prompt: d.Live(), fields: opened.HasFields(), alpha: opened.HasAlpha()}
			output := needs.pictureArgs(d)
			if opened.Kind == tracks.Sound {
				// The demuxer would stamp the further frames of a packet by the first sample rate that it saw.
				input, output = append([]string{"-fflags", "nofillin"}, input...), d.Choice.soundArgs("-map 0:a:0", 1, needs.prompt)
			}
			return d.start(ctx, input, output, needs, d.mixer(t.centre.Load, func(sound Frame) { send(ctx, d.Sound, sound) }), func(*process, frameLog) func(entry, Frame) { return see })
		}
		return t, t.restart(nil)
	}
}

func (t *track) restart(first []byte) (err error) {
	t.started = time.Now()
	if t.running, err = t.start(); err == nil {
		_, _ = t.running.In.Write(first) // if it fails, so does the next
	}
	return err
}

func (t *track) Write(b []byte) (int, error) {
	if t.Kind == tracks.Picture {
		t.received(len(b))
	} else if strings.HasPrefix(t.Codec, "AAC") && t.Config == nil {
		if centre, found := centreIn(t.Format, b); found {
			t.centre.Store(centre)
		}
	}
	if t.running == nil {
		if t.Kind == tracks.Picture || time.Since(t.started) < restartEvery {
			return len(b), nil
		}
		if err := t.restart(t.Resume); err != nil {
			return 0, err
		}
	}
	if _, err := t.running.In.Write(b); err != nil {
		if why := t.end(); t.Kind == tracks.Picture {
			return 0, cmp.Or(why, err)
		}
	}
	return len(b), nil
}

func (t *track) Close() error {
	if t.running == nil {
		return nil
	}
	return t.end()
}

// end finishes the ffmpeg that runs.
func (t *track) end() error {
	err := t.running.finish()
	t.running = nil
	switch {
	case !ffmpeg.Failed(err):
		return err
	case t.Kind == tracks.Picture:
		return fmt.Errorf("cannot decode its picture, which is %s: %w", t.Codec, err)
	case !t.warned:
		t.warned = true
		t.log.Warn("cannot decode the camera's sound, so silence stands in", "codec", t.Codec, "why", err)
	}
	return nil
}
