package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/hls"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// window is how many segments the playlist keeps. A player starts three from its end.
const window = 8

// viewing is the stream that the gateway has made of one feed since a player asked for it.
type viewing struct {
	id    int // the viewer's count of viewings
	feed  string
	ready <-chan struct{} // closed at the first segment
	open  func()          // closes ready; it may be called again

	// Only the goroutine that receives segments uses these three.
	remuxer remuxer
	take    viewer.Take
	inits   map[int][]byte // of that take, by rung

	mu            sync.Mutex // guards the fields below
	first         int        // the number of segments[0]
	segments      [][]byte
	replay, ended bool
	asked         time.Time // when a player last asked for anything
}

func (v *viewing) add(stream []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.segments = append(v.segments, stream)
	if len(v.segments) > window {
		v.segments[0] = nil
		v.segments, v.first = v.segments[1:], v.first+1
	}
}

// describe also lets the first playlist out, which must already say whether to play from the start.
func (v *viewing) describe(replay, ended bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.replay, v.ended = replay, ended; len(v.segments) > 0 {
		v.open()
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
	return hls.Media{First: v.first, Count: len(v.segments), Suffix: ".ts", FromStart: v.replay, Ended: v.ended}, nil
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
