package decode

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// restartEvery bounds how often a track of sound gets a new ffmpeg. A damaged frame can end one, and a codec that it lacks ends all.
const restartEvery = time.Second

// track decodes one track of a stream. A source fails with its picture, but goes on without its sound.
type track struct {
	tracks.Track
	start func() (*process, error)
	log   *slog.Logger

	running *process // nil once it has ended
	started time.Time
	warned  bool
}

func (d *Decoder) opener(ctx context.Context) tracks.Open {
	return func(opened tracks.Track) (io.WriteCloser, error) {
		// The track is known, so there is nothing to wait and probe for.
		input, output := strings.Fields("-probesize 32 -correct_ts_overflow 0 -f "+opened.Format+" -i "+ffmpeg.In), d.pictureArgs()
		if opened.Kind == tracks.Sound {
			// The demuxer would stamp the further frames of a packet by the first sample rate that it saw.
			input, output = append([]string{"-fflags", "nofillin"}, input...), d.soundArgs("-map 0:a:0")
		}
		t := &track{Track: opened, log: d.log, start: func() (*process, error) { return d.start(ctx, input, output) }}
		return t, t.restart()
	}
}

func (t *track) restart() (err error) {
	t.started = time.Now()
	t.running, err = t.start()
	return err
}

func (t *track) Write(b []byte) (int, error) {
	if t.running == nil {
		if t.Resume == nil || time.Since(t.started) < restartEvery {
			return len(b), nil
		}
		if err := t.restart(); err != nil {
			return 0, err
		}
		_, _ = t.running.In.Write(t.Resume) // if it fails, so does the next
	}
	if _, err := t.running.In.Write(b); err != nil {
		if why := t.Close(); t.Kind == tracks.Picture {
			return 0, cmp.Or(why, err)
		}
	}
	return len(b), nil
}

func (t *track) Close() error {
	if t.running == nil {
		return nil
	}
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
