package camera

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// A bare H.264 stream goes through one ffmpeg from start to end, as RTSP does.
func TestBugAnySourceMayDropItsColourTags(t *testing.T) {
	if knownbug.Fails(t, "T19-5") {
		return
	}
	const from = "zscale=tin=bt709:pin=bt709:min=gbr:rin=pc:t=bt709:p=bt709:r=tv:m="
	tagged := bars(1280, 720, from+"170m,format=yuv420p")
	untagged := bars(1280, 720, from+"bt709,format=yuv420p,setparams=colorspace=unknown:range=unknown:color_primaries=unknown:color_trc=unknown")
	m := movieOf(t, fileOf(t, "h264", tagged+x264, untagged+x264), 2)
	rgb := ff(t, m, "-i - -vf scale=80:16:in_color_matrix=bt709:flags=area+accurate_rnd+full_chroma_int -pix_fmt rgb24 -f rawvideo -")
	for _, frame := range []int{15, 50} {
		if red := int(rgb[3*((frame*16+8)*80+8)]); max(red-barColours[0][0], barColours[0][0]-red) > 5 {
			t.Errorf("in frame %d, a red of %d comes out as %d", frame, barColours[0][0], red)
		}
	}
}
