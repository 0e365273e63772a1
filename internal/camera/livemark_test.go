package camera

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Its packager lists every segment, and at the end calls them a recording.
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
			query, end = "?ended", "#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-ENDLIST\n"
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
		client := r.ClientOf(r.Venue, node.EncoderFolder)
		defer startFeed(t.Context(), feed, func(ctx context.Context, f venue.Feed) error {
			return run(ctx, client, r.Venue, f, func() string { return testKey }, new(node.Loop), mark, nil, false)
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
