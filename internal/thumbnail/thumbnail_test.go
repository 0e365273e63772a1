package thumbnail

import (
	"bytes"
	"image/jpeg"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func ffmpeg(t testing.TB, stdin []byte, args string) []byte {
	cmd := exec.Command("ffmpeg", strings.Fields("-v error "+args+" -")...)
	cmd.Stdin = bytes.NewReader(stdin)
	out, err := cmd.Output()
	if err != nil {
		t.Fatal(args, err)
	}
	return out
}

// keyFrame encodes one picture, and returns the header and the fragment.
func keyFrame(t testing.TB, source, options string) (init, part []byte) {
	movie := ffmpeg(t, nil, "-f lavfi -i "+source+" -frames 1 -pix_fmt yuv420p -colorspace bt709 -c:v libx264 "+options+" -f mp4 -movflags empty_moov+default_base_moof+skip_trailer")
	at := bytes.Index(movie, []byte("moof")) - 4
	return movie[:at], movie[at:]
}

func TestAPictureLooksAsItDoesToFFmpeg(t *testing.T) {
	for _, preset := range []string{"ultrafast", "veryfast"} { // they have different entropy coders
		init, part := keyFrame(t, "testsrc2=640x360", "-preset "+preset)
		small, err := Of(init, part)
		if err != nil || len(small) > media.MaxPictureBytes {
			t.Fatalf("%s: %d bytes, %v", preset, len(small), err)
		}
		got, err := jpeg.Decode(bytes.NewReader(small))
		if err != nil || got.Bounds().Dx() != Width || got.Bounds().Dy() != Height {
			t.Fatal(got.Bounds(), err)
		}
		want, off := ffmpeg(t, append(init, part...), "-i - -vf scale=160:90:flags=area -pix_fmt rgb24 -f rawvideo"), 0
		for i := range Width * Height {
			r, g, b, _ := got.At(i%Width, i/Width).RGBA()
			for j, level := range []uint32{r, g, b} {
				off += max(int(level>>8), int(want[3*i+j])) - min(int(level>>8), int(want[3*i+j]))
			}
		}
		if mean := off / len(want); mean > 12 {
			t.Errorf("%s: its levels are %d off, of 255", preset, mean)
		}
	}
}

func TestWhatCannotBeDecodedGivesNoPicture(t *testing.T) {
	if _, err := Of(keyFrame(t, "testsrc2=256x144", "-slices 2")); err == nil {
		t.Error("it made a picture of the first of two slices")
	}
	if _, err := Of(cmaftest.Header(), cmaftest.Segment{}.Bytes()); err == nil {
		t.Error("it made a picture of two bytes")
	}
}

// A fuzzer found that this damage sends the decoder round for ever.
func TestADecoderThatHangsIsStopped(t *testing.T) {
	init, part := keyFrame(t, "testsrc2=256x144", "-b:v 50k -bsf:v filter_units=remove_types=6")
	slice := part[bytes.Index(part, []byte("mdat"))+9:]
	copy(slice[(1<<64-19)%uint64(len(slice)):], "\x7f&?\x7f\xfaE\x94")
	_, err := Of(init, part)
	t.Log(err) // another version of x264 gives other bytes, so all that must hold is that it returns
}

func BenchmarkOf(b *testing.B) {
	init, part := keyFrame(b, "testsrc2=640x360,noise=c0s=7", "-preset veryfast")
	for b.Loop() {
		small, _ := Of(init, part)
		b.ReportMetric(float64(len(small)), "bytes")
	}
}
