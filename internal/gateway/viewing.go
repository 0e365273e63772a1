package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/guide"
	"github.com/kestrel-fabric/kestrel/internal/hls"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// window is how many segments the playlist keeps. A player starts three from its end.
const window = 8

// viewing is the stream that the gateway has made of one feed since a player asked for it.
type viewing struct {
	id    int // the viewer's count of viewings
	feed  guide.Feed
	ready chan struct{} // closed at the first segment

	// Only the goroutine that receives segments uses these three.
	remuxer remuxer
	take    viewer.Take
	inits   map[int][]byte // of that take, by rung

	mu       sync.Mutex // guards the fields below
	first    int        // the number of segments[0]
	segments [][]byte
	ended    bool
	asked    time.Time // when a player last asked for anything
}

func (v *viewing) add(stream []byte, last bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.segments) == 0 {
		close(v.ready)
	}
	v.segments, v.ended = append(v.segments, stream), last
	if len(v.segments) > window {
		v.segments[0] = nil
		v.segments, v.first = v.segments[1:], v.first+1
	}
}

// playlist waits for the first segment, since players give up on an empty playlist.
func (v *viewing) playlist(ctx context.Context) (hls.Media, error) {
	select {
	case <-v.ready:
	case <-ctx.Done():
		return hls.Media{}, ctx.Err()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.asked = time.Now()
	return hls.Media{First: v.first, Count: len(v.segments), Suffix: ".ts", FromStart: v.feed.Length > 0, Ended: v.ended}, nil
}

func (v *viewing) segment(number int) ([]byte, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.asked = time.Now()
	if number < v.first || number >= v.first+len(v.segments) {
		return nil, false
	}
	return v.segments[number-v.first], true
}

func (v *viewing) abandoned() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return time.Since(v.asked) > patience
}
