package hlsserver

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// restarting is a camera with real video, whose second take begins once a player has had the first.
type restarting struct {
	*model
	dir string
}

func (r restarting) read(take media.Take, name string) []byte {
	b, _ := os.ReadFile(filepath.Join(r.dir, fmt.Sprint(uint64(take), "-", name))) // or the player shows nothing
	return b
}

func (r restarting) Describe(feed string) (media.Description, bool) {
	d, ok := r.model.Describe(feed)
	for i := range d.Renditions {
		d.Renditions[i].Init = r.read(d.Take, "init.mp4")
	}
	return d, ok
}

func (r restarting) Serve(w http.ResponseWriter, _ *http.Request, _ plan.ViewerID, d stock.Download) error {
	_, err := w.Write(r.read(d.Ref.Take, fmt.Sprint(d.Ref.Seq, ".m4s")))
	if d.Ref.Seq == 2 {
		r.publish(2, 3, 4, 5)
	}
	return err
}

// widthsAcrossARestart gives the width of each picture that ffmpeg shows of a take of 160 pixels and then one of 320.
func widthsAcrossARestart(t *testing.T, options string) string {
	r := restarting{&model{}, t.TempDir()}
	for take := 1; take <= 2; take++ {
		encode := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(fmt.Sprintf("-f lavfi -i testsrc2=%dx90:10 -t 12 -c:v libx264 -bf 0 -g 20 -sc_threshold 0 %s "+
			"-hls_time 2 -hls_segment_type fmp4 -hls_fmp4_init_filename %d-init.mp4 -hls_segment_filename %[3]d-%%d.m4s all.m3u8", 160*take, options, take))...)
		encode.Dir = r.dir
		rig.Must(t, encode.Run())
	}
	mux := http.NewServeMux()
	r.server = New(r, r, plan.Ladder{800, 1400, 2400, 4000})
	r.server.Mount(mux)
	r.publish(1, 0, 1, 2)
	var turns sync.Mutex
	edge := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		turns.Lock()
		defer turns.Unlock()
		mux.ServeHTTP(w, request)
	}))
	defer edge.Close()
	t.Setenv("no_proxy", "*")
	player := exec.CommandContext(t.Context(), "ffprobe", "-v", "warning", "-read_intervals", "%+#80", "-show_entries", "frame=width", "-of", "csv=p=0",
		edge.URL+"/hls/good/camera/0/index.m3u8")
	player.Stderr = t.Output()
	widths, err := player.Output()
	rig.Must(t, err)
	return string(widths)
}

func TestFfmpegPlaysAnEncodersNewSettingsIfItsKeyFramesHaveThem(t *testing.T) {
	if widths := widthsAcrossARestart(t, "-x264-params repeat-headers=1"); !strings.Contains(widths, "320") {
		t.Errorf("it shows no picture of the second take: %q", widths)
	}
}

func TestFfmpegPlaysAnEncodersNewSettingsFromItsInitSegment(t *testing.T) {
	if widths := widthsAcrossARestart(t, ""); strings.Count(widths, "320") < 18 {
		t.Errorf("it shows too little of the second take: %q", widths)
	}
}

func TestOnlyAnFfmpegThatHasOtherSettingsGetsMoreThanTheInitSegment(t *testing.T) {
	encode := func(size string) []byte {
		video, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-f lavfi -i testsrc2="+size+" -t 0.1 -c:v libx264 -movflags empty_moov -f mp4 -")...).Output()
		rig.Must(t, err)
		return video[:bytes.Index(video, []byte("moof"))-4]
	}
	small, large := encode("160x90"), encode("320x90")
	var given ffmpegs
	for i, step := range []struct {
		agent string
		init  []byte
		more  bool
	}{
		{"Lavf/59", small, false}, {"Lavf/59", small, false}, {"Mozilla/5.0", large, false}, {"Lavf/59", large, true}, {"Lavf/59", large, false},
		{"Lavf/59", cmaf.MarkSwitchable(small), false}, {"Lavf/59", large, true},
	} {
		got := given.serve(call{Request: &http.Request{Header: http.Header{"User-Agent": {step.agent}}}}, step.init)
		if !bytes.HasPrefix(got, step.init) || len(got) > len(step.init) != step.more {
			t.Errorf("step %d gets %d bytes for %d", i, len(got), len(step.init))
		}
	}
}
