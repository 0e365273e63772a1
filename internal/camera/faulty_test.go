package camera

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestMPEGTSThatHasLostPacketsFromItsMiddleIsRefused(t *testing.T) {
	for suffix, size := range map[string]int{"ts": 188, "m2ts": 192} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			file := fileOf(t, suffix, moving+x264+"-threads 1")
			for _, share := range []int{3, 5, 15} {
				_, length, err := published(t, edited(t, file, func(b []byte) []byte {
					packets := len(b) / size
					return slices.Delete(b, packets*2/5*size, (packets*2/5+packets/share)*size)
				}))
				if err == nil || !strings.Contains(err.Error(), "has lost pictures") {
					t.Errorf("without 1/%d of it, %v are published: %v", share, length, err)
				}
			}
		})
	}
}

func TestColourTagsOfAllZerosCostNoPicture(t *testing.T) {
	t.Parallel()
	const zeros = "-pix_fmt yuv420p -bsf:v h264_metadata=colour_primaries=0:transfer_characteristics=0:matrix_coefficients=0"
	movieOf(t, fileOf(t, "ts", redSquare("320x180", "30")+"-t 2"+x264+zeros), 2).wantRedSquare(t)
}

func TestAnFLVCommandFrameCostsNoPicture(t *testing.T) {
	t.Parallel()
	const command = "\x09\x00\x00\x02\x00\x00\x00\x00\x00\x00\x00\x57\x00\x00\x00\x00\x0d"
	file := edited(t, fileOf(t, "flv", flashes+beeps+"-t 4 -c:a aac"+x264), func(b []byte) []byte {
		at := 13
		for range 3 { // the tags that describe it
			at += 15 + int(binary.BigEndian.Uint32(b[at:])&0xffffff)
		}
		return slices.Insert(b, at, []byte(command)...)
	})
	m, length, err := published(t, file)
	if err != nil || length < 4*time.Second {
		t.Fatalf("%v are published: %v", length, err)
	}
	m.wantInStep(t, 4, 0)
}

func TestAnInterlacedClipThatIsTurnedIsDeinterlaced(t *testing.T) {
	upright := fileOf(t, "mp4", woven("720x480")+x264+"-flags +ildct")
	eachClip(t, 1, map[string]string{
		"90.mp4": "-i " + upright + " -c copy -metadata:s:v rotate=90", "270.mp4": "-i " + upright + " -c copy -metadata:s:v rotate=270",
	}, func(t *testing.T, m movie) {
		movie(ff(t, m, "-i - -vf transpose"+x264+"-qp 0 -f nut -")).wantUncombed(t)
	})
}

func TestAShortSourceThatLacksItsSoundTrackIsWarnedOf(t *testing.T) {
	t.Parallel()
	book, coder := new(logbook), toldCoder(decode.Told{})
	coder.log, coder.sound.Track, coder.frames = slog.New(slog.NewTextHandler(book, nil)), 2, 9*frameRate
	rig.Must(t, coder.run(t.Context(), servedFile(t, fileOf(t, "mkv", flashes+beeps+"-t 2"+x264)), new(movie).record(9)))
	book.wantSaid(t, "no sound on its sound_track")
}

// ffmpeg stamps the first frame at the new rate by the old one.
func TestSoundOutlastsAChangeOfItsSampleRate(t *testing.T) {
	sound := fileOf(t, "mp2", beeps+"-t 4 -ar 48000", beeps+"-t 4 -ar 32000")
	eachClip(t, 8, map[string]string{"a.mkv": flashes + "-i " + sound + " -t 8 -c:a copy" + x264}, func(t *testing.T, m movie) { m.wantInStep(t, 8, 0) })
}
