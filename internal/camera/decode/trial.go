package decode

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// A stream that does not say whether it is live is read ahead until it has shown that, and none of it plays meanwhile. A camera cannot
// gain on the clock for long, since it has only so much in store. A recording does, or ends.

const (
	// MaxStored is more than most relays keep of a camera for a new reader, which is from its last key frame on.
	MaxStored = 12 * time.Second
	// trialTime is one round of reading. A stream gains on the clock if that brings trialGain more of video than it took.
	trialTime, trialGain = time.Second, time.Second / 2
	// trialBytes is more than any camera sends in a round.
	trialBytes = 32 << 20
)

// try tells whether a stream is live, and gives it back from its start.
func (d *Decoder) try(ctx context.Context, stream io.Reader) (_ io.Reader, live bool, _ error) {
	if d.Told.Live || d.Told.Recording {
		return stream, d.Told.Live, nil
	}
	r := &readAhead{stream: stream}
	var was, ahead time.Duration
	for !live && was <= MaxStored && r.round() {
		took, counted := r.took(), IsCounted(r.start)
		if was = ahead; !counted && !isBare(r.start) {
			plays, format := ffmpeg.PlayTime(ctx, r.start)
			if counted = slices.Contains(unstamped, format); !counted {
				ahead = plays - took
			}
		}
		if live = ahead < was+trialGain; counted {
			d.findCadence(ctx, r)
		}
	}
	if !live && r.err != nil && !errors.Is(r.err, io.EOF) && !errors.Is(r.err, io.ErrUnexpectedEOF) {
		return nil, false, r.err
	}
	d.Facts.Guessed.Store(r.err == nil && !live)
	d.Facts.Stored.Store(int64(max(0, ahead)))
	return r.fromStart(), live, nil
}

// readAhead keeps the start of a stream, and when that arrived.
type readAhead struct {
	stream io.Reader
	start  []byte
	err    error // that ended it

	// Of each read that gave bytes:
	ends  []int
	times []time.Time
}

// round reads for trialTime, not counting the wait for the first byte. It is false if the stream has ended, or comes faster than any camera.
func (r *readAhead) round() bool {
	block, began, had := make([]byte, 64<<10), time.Now(), len(r.start)
	for r.err == nil && len(r.start)-had < trialBytes {
		if len(r.start) > 0 && min(time.Since(began), r.took()) > trialTime {
			return true
		}
		var n int
		if n, r.err = r.stream.Read(block); n > 0 {
			r.start = append(r.start, block[:n]...)
			r.ends, r.times = append(r.ends, len(r.start)), append(r.times, time.Now())
		}
	}
	return false
}

// took is the time since the first byte.
func (r *readAhead) took() time.Duration {
	if r.times == nil {
		return 0
	}
	return time.Since(r.times[0])
}

// arrival is when the byte at an offset came.
func (r *readAhead) arrival(offset int) time.Time {
	read, _ := slices.BinarySearch(r.ends, offset+1)
	return r.times[min(read, len(r.times)-1)]
}

func (r *readAhead) fromStart() io.Reader {
	start := r.start
	r.start = nil
	return &replay{readAhead: r, left: start}
}

// replay gives a stream from its start, in the pieces in which that came.
type replay struct {
	*readAhead
	left  []byte // of the start
	given int
}

func (r *replay) Read(b []byte) (n int, err error) {
	if len(r.left) == 0 {
		r.left, r.times = nil, nil
		return r.readAhead.Read(b)
	}
	piece, _ := slices.BinarySearch(r.ends, r.given+1)
	n = copy(b, r.left[:r.ends[piece]-r.given])
	r.left, r.given = r.left[n:], r.given+n
	return n, nil
}

// came is when the bytes of the last Read did.
func (r *replay) came() time.Time {
	if r.times == nil {
		return time.Now()
	}
	return r.arrival(r.given - 1)
}

// Read goes on after the start. A stream may tell only once why it ended.
func (r *readAhead) Read(b []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	return r.stream.Read(b)
}
