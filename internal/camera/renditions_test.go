package camera

import (
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// threeSizes has the large one in the middle. Only that has flashes.
const threeSizes = "-f lavfi -i color=black:96x54:r=30" + flashes + "-f lavfi -i color=black:160x90:r=30" + beeps + x264 + "-c:a aac -map 0 -map 1 -map 2 "

func TestOfARecordingsSizesTheLargestIsTaken(t *testing.T) {
	const hls = "-hls_playlist_type vod -b:v 100k -master_pl_name source.m3u8 -var_stream_map "
	for name, c := range map[string]struct {
		file string
		args []string
	}{
		"HLS":                  {"%v.m3u8", append(strings.Fields("-map 3 -map 3 -map 3 "+hls), "v:0,a:0 v:1,a:1 v:2,a:2")},
		"HLS with sound apart": {"%v.m3u8", append(strings.Fields("-map 3 "+hls), "a:0,agroup:a v:0,agroup:a v:1,agroup:a v:2,agroup:a")},
		"DASH":                 {"source.mpd", strings.Fields("-map 3")},
		"MPEG-TS":              {"source.ts", strings.Fields("-map 3")},
		"MPEG-TS of 3 codecs":  {"source.ts", strings.Fields("-map 3 -c:v:0 mpeg2video -c:v:1 libx265 -x265-params log-level=none:pools=1")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := filepath.Join(t.TempDir(), c.file)
			rig.Must(t, exec.CommandContext(t.Context(), "ffmpeg", slices.Concat(strings.Fields(threeSizes+"-t 5"), c.args, []string{file})...).Run())
			var m movie
			coder := toldCoder(decode.Told{Recording: true})
			coder.frames = 5 * frameRate
			if err := coder.run(t.Context(), servedFile(t, strings.Replace(file, "%v", "source", 1)), m.record(4)); !errors.Is(err, errEnough) {
				t.Fatalf("the source ended early: %v", err)
			}
			m.wantInStep(t, 4, 0)
		})
	}
}

func TestAClipWithSeveralSizesIsCheckedAndPublishedAtTheLargest(t *testing.T) {
	t.Parallel()
	file := fileOf(t, "ts", threeSizes+"-map 3 -t 4")
	m, _, err := published(t, file)
	rig.Must(t, err)
	m.wantInStep(t, 4, 0)
	rig.Must(t, readPieces(file, 0, func(pieces []piece) error {
		said, err := probe(t.Context(), pieces[0])
		if said.pictureTrack != "1" {
			t.Errorf("it checks track %s", said.pictureTrack)
		}
		return err
	}))
}
