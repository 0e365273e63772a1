package hlsserver

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

// ffmpeg reads only the first init segment of a playlist. If an encoder returns with other settings, and its key frames do not
// carry them, ffmpeg shows garbage for good. Segments may not be changed. But ffmpeg does read a fragment that follows the init segment
// which it skips, so it gets the new SPS and PPS there. That costs it a complaint and a picture, so it gets them only once, and only if they
// are new to it (journal/bugs/n-players-14-second-init-segment.md).

// maxFfmpegs bounds the memory, since a ticket's holder can make up players.
const maxFfmpegs = 4096

// ffmpegs has the init segment that each of those players was given last. They ask for it again at every reload of a playlist.
type ffmpegs struct {
	mu    sync.Mutex
	given map[ffmpegPlaylist]givenInit
}

type ffmpegPlaylist struct {
	viewer       plan.ViewerID
	feed, folder string
}

type givenInit struct {
	init []byte
	at   time.Time
}

// serve gives what a call is to get for an init segment.
func (f *ffmpegs) serve(c call, init []byte) []byte {
	if c.feed.Kind == media.Replay || !hls.ByFfmpeg(c.UserAgent()) {
		return init
	}
	last := f.swap(ffmpegPlaylist{c.viewer, c.feed.Feed, c.PathValue("rung")}, init)
	if last == nil || bytes.Equal(last, init) || cmaf.Switchable(init) {
		return init
	}
	header, err := cmaf.ParseHeader(init)
	if err != nil { // an origin has refused any such
		return init
	}
	fragment, _ := header.ParametersFragment() // which is empty if it fails
	return slices.Concat(init, fragment)
}

func (f *ffmpegs) swap(key ffmpegPlaylist, init []byte) (last []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	was, known := f.given[key]
	if f.given == nil {
		f.given = map[ffmpegPlaylist]givenInit{}
	} else if !known {
		maps.DeleteFunc(f.given, func(_ ffmpegPlaylist, g givenInit) bool { return time.Since(g.at) > media.Abandoned })
	}
	if known || len(f.given) < maxFfmpegs {
		f.given[key] = givenInit{init, time.Now()}
	}
	return was.init
}
