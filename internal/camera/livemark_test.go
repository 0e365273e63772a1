package camera

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/playlist"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Its packager lists every segment, and states no type.
func TestARestartedEncoderTakesNoEndedCameraForARecording(t *testing.T) {
	const segments = 60
	r, files := publishing(t), http.FileServer(http.Dir(filepath.Dir(fileOf(t, "m3u8", fmt.Sprint(flashes, x264, "-hls_time 1 -t ", segments)))))
	var ended atomic.Bool
	var looks, replayed atomic.Int32
	began := time.Now()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		closed := request.URL.Query().Has("ended")
		if request.URL.Path != "/live.m3u8" {
			if files.ServeHTTP(w, request); closed {
				replayed.Add(1)
			}
			return
		}
		query, end := "", ""
		if ended.Load() {
			query, end = "?ended", "#EXT-X-ENDLIST\n"
			looks.Add(1)
		}
		fmt.Fprint(w, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n")
		for i := range min(segments, 1+int(time.Since(began).Seconds())) {
			fmt.Fprintf(w, "#EXTINF:1,\nsource%d.ts%s\n", i, query)
		}
		fmt.Fprint(w, end)
	}))
	defer server.Close()
	feed := venue.Feed{Name: "main", Source: server.URL + "/live.m3u8", Preset: "ultrafast"}
	mark := liveMarkOf(filepath.Join(t.TempDir(), node.DataFolder), feed.Source)
	encodeUntil := func(what string, done func() bool) {
		client := r.Client(node.EncoderFolder)
		defer startFeed(t.Context(), feed, func(ctx context.Context, f venue.Feed) error {
			return run(ctx, client, r.Venue, f, func() string { return testKey }, new(node.Loop), mark)
		}, func(err error) { t.Error(err) }).stop()
		rig.Eventually(t, func() error {
			if !done() {
				return errors.New("it has not " + what)
			}
			return nil
		})
	}
	encodeUntil("marked the playlist", mark.exists)
	ended.Store(true)
	encodeUntil("looked again and again", func() bool { return looks.Load() > 10 || replayed.Load() > 0 })
	if replayed.Load() > 0 {
		t.Error("it plays the ended playlist")
	}
}

// The encoder has never seen the camera. Its segments of 2 s were stored so far apart.
func TestAnEndedPlaylistThatWasStoredAsItWasFilmedIsNoRecording(t *testing.T) {
	t.Parallel()
	for suffix, c := range map[string]struct{ args, segments string }{"m3u8": {"-hls_list_size 0", "*.ts"}, "mpd": {"-seg_duration 2", "chunk*"}} {
		file := fileOf(t, suffix, flashes+x264+"-t 12 "+c.args)
		segments, err := filepath.Glob(filepath.Join(filepath.Dir(file), c.segments))
		rig.Must(t, err)
		for apart, want := range map[time.Duration]error{2 * time.Second: playlist.ErrEnded, time.Second: errEnough, 3 * time.Second: errEnough} {
			for i, name := range segments {
				rig.Must(t, os.Chtimes(name, time.Time{}, seqZero.Add(time.Duration(i)*apart)))
			}
			if err := playOnce(t, servedFile(t, file), nil, 1); !errors.Is(err, want) {
				t.Errorf("%s, stored %v apart: %v", suffix, apart, err)
			}
		}
	}
}
