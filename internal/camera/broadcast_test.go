package camera

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Each picture's brightness gives its number, of ten.
func TestAtTheVenuesFrameRateEveryPictureIsShownOnce(t *testing.T) {
	for _, c := range []struct{ source, venue int }{{25, 25}, {50, 25}, {50, 50}, {60, 30}, {60, 60}} {
		t.Run(fmt.Sprint(c.source, " as ", c.venue), func(t *testing.T) {
			t.Parallel()
			file := fileOf(t, "ts", fmt.Sprintf("-f lavfi -i color=s=64x36:r=%d,geq=30+20*mod(N\\,10):128:128", c.source)+beeps+x264+"-qp 0 -t 5")
			tr := transcoder{fps: fps(c.venue), ladder: oneRung, preset: "ultrafast", log: slog.Default(), frames: 4 * c.venue}
			var m movie
			var at media.Position
			rig.Must(t, tr.run(t.Context(), onceInput(file), func(stream io.Reader) error {
				return cut(stream, tr.fps, func(f *footage) error {
					if at == 0 {
						m = f.movie()
					}
					header, _ := cmaf.ParseHeader(f.headers[0])
					part, err := f.take(at)
					_, refused := header.Check(part[0], media.PartNumber(at), 1)
					m, at = append(m, played(part)...), at+1
					return errors.Join(err, refused)
				})
			}))
			levels := ff(t, m, "-i - -vf crop=2:2 -pix_fmt yuv420p -fps_mode passthrough -f rawvideo -")
			for frame := 2; frame < 4*c.venue; frame++ { // by then the source's rate is known
				if got, want := (int(levels[6*frame])-20)/20, frame*c.source/c.venue%10; got != want {
					t.Fatalf("frame %d shows picture %d of ten, want %d", frame, got, want)
				}
			}
			if _, heard := m.flashesAndBeeps(t); len(heard) != 2 || math.Abs(heard[1]-3) > 0.02 {
				t.Errorf("it beeps at %.3f, want 1 and 3", heard)
			}
		})
	}
}

// pitches gives those of the left and the right channel, in hundreds of hertz.
func (m movie) pitches(t *testing.T) (pitches [2]int) {
	sound := ff(t, m, "-i - -ss 0.5 -t 1 -ar 8000 -f s16le -")
	for side := range pitches {
		waves, high := 0, false
		for i := 2 * side; i < len(sound); i += 4 {
			if level := int16(binary.LittleEndian.Uint16(sound[i:])); level > 2000 && !high {
				waves, high = waves+1, true
			} else if level < -2000 {
				high = false
			}
		}
		pitches[side] = (waves + 50) / 100
	}
	return pitches
}

func TestAFeedHasTheSoundTrackAndChannelsThatItNames(t *testing.T) {
	tones := func(pitches ...int) (input string) {
		for _, pitch := range pitches {
			input += fmt.Sprintf("|0.3*sin(2*PI*%d00*t)", pitch)
		}
		return " -f lavfi -i aevalsrc=" + input[1:] + ":s=48000"
	}
	for suffix, codec := range map[string]string{"ts": "s302m -strict -2", "mov": "pcm_s16le"} {
		file := fileOf(t, suffix, flashes+tones(2, 3)+tones(4, 5, 6, 7, 8, 9, 10, 11)+x264+"-t 7 -map 0 -map 1 -map 2 -c:a "+codec)
		for _, c := range []struct {
			decode.Choice
			want    [2]int
			warning string
		}{
			{want: [2]int{2, 3}},
			{Choice: decode.Choice{Channels: []int{2}}, want: [2]int{3, 3}},
			{Choice: decode.Choice{Track: 2, Channels: []int{8, 4}}, want: [2]int{11, 7}},
			{Choice: decode.Choice{Track: 1, Channels: []int{1, 3}}, want: [2]int{2, 0}, warning: "lacks a channel"},
			{Choice: decode.Choice{Track: 3}, warning: "no sound on its sound_track"},
		} {
			t.Run(fmt.Sprint(suffix, c.Choice), func(t *testing.T) {
				t.Parallel()
				var m movie
				book := new(logbook)
				tr := transcoder{fps: frameRate, ladder: oneRung, sound: c.Choice, preset: "ultrafast", log: slog.New(slog.NewTextHandler(book, nil)), frames: 7 * frameRate}
				if err := tr.run(t.Context(), onceInput(file), m.record(6)); !errors.Is(err, errEnough) {
					t.Fatal(err)
				}
				if book.wantSaid(t, c.warning); m.pitches(t) != c.want {
					t.Errorf("it has the pitches %v, want %v", m.pitches(t), c.want)
				}
			})
		}
	}
}
