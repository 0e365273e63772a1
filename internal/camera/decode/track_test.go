package decode

import (
	"bytes"
	"io"
	"log/slog"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

type onRead func()

func (do onRead) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}

func TestTheSoundOfFLVGoesOnAfterItsDecoderHasEnded(t *testing.T) {
	flv, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i sine=d=4:r=48000 -c:a aac -f flv -")...).Output()
	if err != nil {
		t.Fatal(err)
	}
	var sound *track
	d, kill := New(hd, true, slog.Default()), onRead(func() {
		_, _ = sound.running.In.Close(), sound.running.Wait()
		sound.started = sound.started.Add(-restartEvery)
	})
	err = tracks.Splitter{Open: func(opened tracks.Track) (io.WriteCloser, error) {
		w, err := d.opener(t.Context())(opened)
		sound = w.(*track)
		return w, err
	}}.Split(io.MultiReader(bytes.NewReader(flv[:len(flv)/4]), kill, bytes.NewReader(flv[len(flv)/4:])))
	if err != nil || len(d.Sound) < 170 {
		t.Errorf("%d frames of about 188: %v", len(d.Sound), err)
	}
}

// A live playlist is opened again if it moves on before it has begun.
func TestASourceWithNoPictureBeginsWithItsSound(t *testing.T) {
	d := New(hd, false, slog.Default())
	d.SoundAlone = true
	if err := d.Input(t.Context(), strings.Fields("-f lavfi -i sine=d=1")); err != nil || !d.Began() || d.Pictured() {
		t.Errorf("it has begun: %v, and has a picture: %v: %v", d.Began(), d.Pictured(), err)
	}
}
