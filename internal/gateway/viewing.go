package gateway

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

const (
	// window is how many segments a viewing keeps. A player that ignores parts starts three from their end.
	window = 8
	// ahead is how many segments of a replay may be asked for before they have begun. ffmpeg asks for the next before it reads the last.
	ahead = 2
	// mostRepeated is by how many segments a viewing can go back when it changes take, or starts again.
	mostRepeated = 3
)

// finest is a cadence of 10 ms parts, in which a segment of any take's can be measured.
const finest media.Cadence = 200

var errCutShort = errors.New("the viewing stopped before the segment was whole")

// viewing is the stream that the gateway has made of one feed since one tap or seek. A camera's segments are numbered by the gateway,
// and are served from their first part on. A replay's go by their seqs.
//
// A listed duration may never change (RFC 8216, 6.2.1), so a camera's segment takes as many parts as it was listed with. If the camera's own ends
// short, the parts that follow fill it. The rest of their seq is then a shorter segment, and the one after that begins with a key frame again.
type viewing struct {
	id   int // the viewer's count of viewings
	feed string
	back time.Duration // by which it is rewound (rewind.go)
	// failed says that it was stopped for want of an init segment or a ticket, and not for another viewing. A new seek can then make up for it.
	failed atomic.Bool
	// withdrawn has the takes that an edge has called so. Nobody signs that word, so a further part of the take undoes it.
	withdrawn sync.Map

	// Only the goroutine that receives parts uses these four.
	remuxer remuxer
	last    media.Header         // of the last part that was added
	inits   map[plan.Rung][]byte // of its take
	shift   int64                // likewise

	mu       sync.Mutex // guards the fields below, and the segments
	changed  sync.Cond
	first    int        // the number of segments[0], less base
	base     int64      // keeps first within 32 bits
	segments []*segment // of which so many have begun
	begun    int
	// take is the newest, and length is a replay's number of segments. Both are an origin's word.
	take                 media.ID
	length               int
	ready, replay, ended bool
	// sides are those of its first part, once it is sided. They settle which kind of playlist its address gives, which a player cannot see change.
	sides   media.Tracks
	cadence media.Cadence // likewise
	sided   bool
	missing bool      // no link has its replay any more
	stopped bool      // it gets no more parts, though its feed may go on
	asked   time.Time // when a player last asked for anything
	grown   time.Time // when it last gained a part
	readers int       // the responses that wait for a part
	// shows says that it has more than the parts which a tap only decodes, and delay is how far behind the camera the viewer plays.
	shows bool
	delay time.Duration
	// tickZero dates the stream's time stamps, so that its first part is of when it came.
	tickZero media.Instant
}

// segment stays with the responses that have it, after it has left the window.
type segment struct {
	parts []placed
	// left is the playing time that it still has room for, of the length that was left of the seq in which it began.
	length, left time.Duration
	whole        bool
	takes        []media.ID // that its parts are of
}

// placed is a part of the stream, which has it so many ticks after firstTick.
type placed struct {
	media.Header
	ticks  int64
	stream []byte
	playout
}

func newViewing(id int, feed string) *viewing {
	v := &viewing{id: id, feed: feed, take: media.ParseID(feed), asked: time.Now()}
	v.changed.L = &v.mu
	return v
}

// startAt gives a new viewing its first number, and the time stamp of so many ticks.
func (v *viewing) startAt(number, ticks int64) {
	v.base, v.first, v.remuxer.ticks = number-number%media.MaxSeq, int(number%media.MaxSeq), ticks
}

// join is for a camera's part, before that is added. A player ignores a number that it has passed, so the first segment gets the number
// that it has on the edges. No two begin in one seq, so a gateway's numbers never run ahead of those, and the next gateway's never go back.
func (v *viewing) join(h *media.Header) {
	v.change(func() {
		if number := int64(h.Ref.Seq) + v.shift; v.begun == 0 && number >= v.base+int64(v.first) {
			v.startAt(number, number*ticksPerSegment+ticksOf(h.Cadence, h.Index))
		}
	})
}

// hasPassed tells whether a camera's seq has had its number already, as when a second encoder's take begins where the first was left.
// One that is further back than a tap starts has not been shifted, and to wait for it could take hours.
func (v *viewing) hasPassed(seq int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	behind := v.base + int64(v.first+v.begun) - (int64(seq) + v.shift)
	return 0 < behind && behind <= mostRepeated
}

// hears tells whether a take's parts are coming. Any other may have been withdrawn.
func (v *viewing) hears(take media.ID) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return take == v.take && time.Since(v.grown) < plan.SegmentTime
}

func (v *viewing) takesOf(s *segment) []media.ID {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clone(s.takes)
}

// isShort tells whether a segment lacks any of a whole one's time.
func (v *viewing) isShort(s *segment) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return s.length-s.left < plan.SegmentTime
}

func (v *viewing) hasChoice() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return hls.HasChoice(v.sides)
}

// change calls edit under the lock, and wakes all who wait.
func (v *viewing) change(edit func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	edit()
	v.changed.Broadcast()
}

// stop returns the number after the last segment's.
func (v *viewing) stop() (next int64) {
	v.change(func() { v.stopped, next = true, v.base+int64(v.first+v.begun) })
	return next
}

// reach is for a segment's first part, before that is added.
func (v *viewing) reach(h media.Header) {
	v.change(func() {
		if v.stopped {
			return
		}
		if !v.sided {
			v.sided, v.sides, v.cadence = true, h.Sides, h.Cadence
		}
		if h.Length > 0 && v.length == 0 {
			v.startAt(0, 0)
		}
		if v.take, v.length = h.Ref.ID(), h.Length; h.Length == 0 {
			return
		}
		for v.finish(); v.first+v.begun < h.Ref.Seq; v.finish() { // these have no pictures
			v.begun++
		}
		v.ready, v.replay = true, true
	})
}

// at is the segment so many after the first. It needs the lock.
func (v *viewing) at(i int) *segment {
	for len(v.segments) <= i {
		v.segments = append(v.segments, &segment{})
	}
	return v.segments[i]
}

// finish needs the lock.
func (v *viewing) finish() {
	if v.begun > 0 {
		v.at(v.begun - 1).whole = true
	}
}

// add takes the part that the remuxer has just written.
func (v *viewing) add(h *media.Header, stream []byte, c playout) {
	v.change(func() {
		if v.stopped {
			return
		}
		if v.begun == 0 {
			v.tickZero = media.Instant(time.Now().UnixMilli() - v.remuxer.ticks/(ticksPerSecond/1000))
		}
		if v.begun == 0 || v.at(v.begun-1).whole {
			s := v.at(v.begun)
			s.length = h.Cadence.Time(media.PartNumber(h.Cadence.Parts() - h.Index))
			s.left = s.length
			v.begun++
		}
		s := v.at(v.begun - 1)
		s.parts, v.shows = append(s.parts, placed{*h, v.remuxer.ticks - ticksOf(h.Cadence, 1), stream, c}), v.shows || !c.plays.IsZero()
		s.takes, v.grown = slices.Compact(append(s.takes, v.take)), time.Now()
		v.withdrawn.Delete(v.take)
		s.left -= h.Cadence.PartTime()
		s.whole = s.left <= 0
		for v.begun > window {
			v.segments[0] = nil
			v.segments, v.first, v.begun = v.segments[1:], v.first+1, v.begun-1
		}
	})
}

// describe also lets the first playlist out. A replay that ends before its last segment has been withdrawn.
func (v *viewing) describe(replay, ended bool) {
	v.change(func() {
		v.ready, v.replay, v.ended = v.ready || v.begun > 0, v.replay || replay, ended
		if ended && v.first+v.begun >= v.length {
			v.finish()
		}
	})
}

// setMissing follows describe. A tap that no link has answered may be for a camera that is about to return, and a player quits at a 404.
func (v *viewing) setMissing(missing bool) { v.change(func() { v.missing = missing && v.replay }) }

// state tells the newest take, whether that is a replay, and whether the viewer would still hear of its withdrawal.
func (v *viewing) state() (take media.ID, replay, running bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.take, v.replay, v.running()
}

// starting tells whether the request that began it still waits for its first playlist.
func (v *viewing) starting() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return !v.ready
}

func (v *viewing) running() bool { return !v.ended && !v.stopped && !v.missing }

// await calls done under the lock, until it is true or ctx ends.
func (v *viewing) await(ctx context.Context, done func() bool) error {
	defer context.AfterFunc(ctx, func() { v.change(func() {}) })()
	v.mu.Lock()
	defer v.mu.Unlock()
	for ctx.Err() == nil && !done() {
		v.changed.Wait()
	}
	return ctx.Err()
}

// playlist waits for the first part, since players give up on an empty playlist.
func (v *viewing) playlist(ctx context.Context) (playlist hls.Media, err error) {
	var missing, failed bool
	err = v.await(ctx, func() bool {
		if missing = v.missing || v.ended && !v.ready; !missing { // or a player that tries again would keep the gateway from the name's next take
			v.asked = time.Now()
		}
		playlist = hls.Media{First: v.first, Shift: v.base, Count: v.begun, Cadence: finest, Suffix: ".ts", Ended: v.ended}
		for _, s := range v.segments[:min(v.begun, len(v.segments))] {
			playlist.Filled = append(playlist.Filled, int(finest.In(s.length)))
		}
		if v.replay {
			playlist = hls.Media{Count: v.length, Suffix: ".ts", Folder: replayFolder(v.take), Ended: true}
		}
		failed = !v.ready && v.stopped && v.failed.Load()
		return v.ready || missing || failed
	})
	if missing {
		return playlist, errNoFeed
	} else if failed {
		return playlist, errCutShort
	}
	return playlist, err
}

// segment is nil unless the viewing has it, or is about to.
func (v *viewing) segment(number int) *segment {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.asked = time.Now()
	switch i := number - v.first; {
	case i < 0:
	case v.running() && (i == v.begun || v.replay && i < v.begun+ahead), i < v.begun && (!v.replay || v.at(i).whole):
		return v.at(i)
	}
	return nil
}

// parts yields those of a segment as they come. It ends with an error if ctx does, or if a replay's segment will not be whole.
func (v *viewing) parts(ctx context.Context, s *segment) iter.Seq2[placed, error] {
	return func(yield func(placed, error) bool) {
		for index := 0; ; index++ {
			part, over, err := v.part(ctx, s, index)
			if over && err == nil || !yield(part, err) || err != nil {
				return
			}
		}
	}
}

func (v *viewing) part(ctx context.Context, s *segment, index int) (_ placed, over bool, err error) {
	v.change(func() { v.readers++ })
	err = v.await(ctx, func() bool { return index < len(s.parts) || s.whole || !v.running() })
	v.mu.Lock()
	defer v.mu.Unlock()
	v.readers, v.asked = v.readers-1, time.Now()
	switch {
	case err != nil:
	case index < len(s.parts):
		return s.parts[index], false, nil
	case v.replay && !s.whole:
		err = errCutShort
	}
	return placed{}, true, err
}

func (v *viewing) abandoned() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.readers == 0 && time.Since(v.asked) > patience
}
