package gateway

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

// window is how many segments the playlist keeps. A player starts three from its end.
const window = 8

// viewing is the stream that the gateway has made of one feed since a player asked for it. A segment is in the playlist
// from its first part on.
type viewing struct {
	id   int // the viewer's count of viewings
	feed string

	// Only the goroutine that receives parts uses these three.
	remuxer remuxer
	last    media.Header         // of the last part that was added
	inits   map[plan.Rung][]byte // of its take

	mu                   sync.Mutex // guards the fields below
	changed              sync.Cond
	first                int        // the number of segments[0]
	segments             [][][]byte // the parts of each
	ready, replay, ended bool
	missing              bool      // no link has its replay any more
	stopped              bool      // it gets no more parts, though its feed may go on
	asked                time.Time // when a player last asked for anything
}

func newViewing(id int, feed string) *viewing {
	v := &viewing{id: id, feed: feed, asked: time.Now()}
	v.changed.L = &v.mu
	return v
}

// follow makes a new viewing's numbers and time stamps go on from those of the one before. Its player may be one that was paused,
// and a player ignores a number that it has passed.
func (v *viewing) follow(before *viewing) {
	v.first = before.stop()
	v.remuxer.parts = v.first * media.Parts
}

// stop returns the number after the last segment's.
func (v *viewing) stop() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.stopped = true
	v.changed.Broadcast()
	return v.first + len(v.segments)
}

func (v *viewing) add(index int, stream []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.stopped {
		return
	}
	if index == 0 {
		v.segments = append(v.segments, nil)
	}
	newest := &v.segments[len(v.segments)-1]
	*newest = append(*newest, stream)
	if len(v.segments) > window {
		v.segments[0] = nil
		v.segments, v.first = v.segments[1:], v.first+1
	}
	v.changed.Broadcast()
}

// describe also lets the first playlist out, which must already say whether to play from the start.
func (v *viewing) describe(replay, ended bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.ready, v.replay, v.ended = len(v.segments) > 0, replay, ended
	v.changed.Broadcast()
}

// setMissing follows describe. A tap that no link has answered may be for a camera that is about to return, and a player quits at a 404.
func (v *viewing) setMissing(missing bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.missing = missing && v.replay
	v.changed.Broadcast()
}

// await calls done under the lock, until it is true or ctx ends.
func (v *viewing) await(ctx context.Context, done func() bool) error {
	defer context.AfterFunc(ctx, func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.changed.Broadcast()
	})()
	v.mu.Lock()
	defer v.mu.Unlock()
	for ctx.Err() == nil && !done() {
		v.changed.Wait()
	}
	return ctx.Err()
}

// playlist waits for the first part, since players give up on an empty playlist.
func (v *viewing) playlist(ctx context.Context) (playlist hls.Media, err error) {
	var missing bool
	err = v.await(ctx, func() bool {
		if missing = v.missing; !missing { // or a player that tries again would keep the gateway from the name's next take
			v.asked = time.Now()
		}
		playlist = hls.Media{First: v.first, Count: len(v.segments), Suffix: ".ts", FromStart: v.replay, Ended: v.ended}
		for i, parts := range v.segments {
			if v.ended || i < len(v.segments)-1 {
				playlist.Filled = append(playlist.Filled, len(parts))
			}
		}
		return v.ready || missing
	})
	if missing {
		return playlist, errNoFeed
	}
	return playlist, err
}

func (v *viewing) lists(number int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.asked = time.Now()
	return number >= v.first && number < v.first+len(v.segments)
}

// parts yields the parts of a listed segment as they come, until it is over or ctx ends.
func (v *viewing) parts(ctx context.Context, number int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for index := range media.Parts {
			var parts [][]byte
			err := v.await(ctx, func() bool {
				if number >= v.first {
					parts = v.segments[number-v.first]
				}
				return index < len(parts) || v.ended || v.stopped || number < v.first+len(v.segments)-1
			})
			if err != nil || index >= len(parts) || !yield(parts[index]) {
				return
			}
		}
	}
}

func (v *viewing) abandoned() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return time.Since(v.asked) > patience
}
