package camera

import (
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// atRate is the first 3 s of a file in a feed of some rate.
func atRate(t *testing.T, file string, rate fps, told decode.Told) (m movie) {
	coder := transcoder{fps: rate, ladder: oneRung, told: told, preset: "ultrafast", log: slog.Default(), frames: 3 * int(rate)}
	var at media.Position
	rig.Must(t, coder.run(t.Context(), onceInput(file), func(stream io.Reader) error {
		return cut(stream, rate, func(f *footage) error {
			if at == 0 {
				m = f.movie()
			}
			part, err := f.take(at)
			m, at = append(m, played(part)...), at+1
			return err
		})
	}))
	return m
}

// runner has a bar that is in one of 16 places by the number of each instant.
func runner(rate int, filters string) string {
	return fmt.Sprintf("-f lavfi -i color=black:320x180:r=%d,geq=lum='16+219*eq(floor(X/20),mod(N,16))':cb=128:cr=128 -t 4 -vf %s ", rate, filters)
}

func (m movie) places(t *testing.T) (places []int) {
	for row := range slices.Chunk(ff(t, m, "-i - -vf scale=16:1:flags=area -fps_mode passthrough -pix_fmt gray -f rawvideo -"), 16) {
		places = append(places, slices.Index(row, slices.Max(row)))
	}
	return places
}

func TestAFastFeedShowsEachFieldInTurn(t *testing.T) {
	const top, bottom, marked = "tinterlace=interleave_top,setfield=tff", "tinterlace=interleave_bottom,setfield=bff", x264 + "-flags +ildct"
	for name, c := range map[string]struct {
		rate          int
		filters, args string
		told          decode.Told
	}{
		"ts": {rate: 50, filters: top, args: marked}, "60.ts": {rate: 60, filters: bottom, args: marked}, "flv": {rate: 50, filters: top, args: marked},
		"mp4": {rate: 60, filters: top, args: marked}, "mxf": {rate: 50, filters: top, args: "-c:v mpeg2video -flags +ildct -q:v 2"},
		"mkv":      {rate: 50, filters: bottom, args: "-c:v ffvhuff -field_order bb"},
		"h264":     {rate: 50, filters: top, args: marked, told: decode.Told{Rate: 25}},
		"hevc.ts":  {rate: 50, filters: top + ",separatefields", args: "-r 50" + x265 + ":interlace=tff"},
		"whole.ts": {rate: 50, filters: "null", args: x264},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			places := atRate(t, fileOf(t, name, runner(c.rate, c.filters)+c.args), fps(c.rate), c.told).places(t)
			for frame := 2; frame < 3*c.rate; frame++ {
				if places[frame] != frame%16 {
					t.Fatalf("frame %d shows the wrong instant: %v", frame, places)
				}
			}
		})
	}
}

func TestASecondFieldIsNotShownInTheMiddleOfAGap(t *testing.T) {
	t.Parallel()
	file := fileOf(t, "mkv", runner(50, "tinterlace=interleave_top,setfield=tff,select='not(between(n,25,34))'")+"-fps_mode passthrough"+x264+"-flags +ildct")
	if places := atRate(t, file, 50, decode.Told{}).places(t); len(slices.Compact(slices.Clone(places[49:70]))) != 1 || places[70] != 70%16 {
		t.Errorf("it shows %v", places)
	}
}

func TestAStillPictureOfSeparateFieldsDoesNotShake(t *testing.T) {
	t.Parallel()
	const slope = "-f lavfi -i color=black:256x144:r=25,geq=lum='clip(8*Y-450,16,235)':cb=128:cr=128 -t 4 -vf setfield=tff,separatefields -r 50"
	levels := ff(t, atRate(t, fileOf(t, "ts", slope+x265+":interlace=tff"), 50, decode.Told{}), "-i - -vf crop=iw/2:20,scale=1:1:flags=area -pix_fmt gray -f rawvideo -")
	if second := levels[50:100]; math.Abs(float64(slices.Max(second))-float64(slices.Min(second))) > 2 {
		t.Errorf("its middle has the levels %v", second)
	}
}
