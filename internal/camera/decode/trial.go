package decode

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// A stream that states no length may be a camera's or a recording, and only its pace tells. So unless the venue file says which it is, it is
// read ahead, and none of it plays meanwhile:
//
//   - It is live once it has stopped gaining on the clock, since a camera has only so much in store.
//   - It is a recording if it ends first, or gains more than any camera has in store.
//   - It is refused if it does neither for long. A recording on a slow wire and a camera's store on one are the same.

const (
	// MaxStored is more than most relays keep of a camera for a new reader, which is from its last key frame on.
	MaxStored = 12 * time.Second
	// trialTime is one round of reading. A stream gains on the clock if that brings trialGain more of video than it took.
	trialTime, trialGain = time.Second, time.Second / 10
	// trialLimit is time enough for a recording that comes at 1.5 times its speed.
	trialLimit = 27 * time.Second
	// trialBytes is more than any camera sends in a round.
	trialBytes = 32 << 20
	// fastestRate is more pictures a second than any camera sends.
	fastestRate = 250
)

// ErrUndecided is of a stream that may be either.
var ErrUndecided = errors.New("it keeps coming a little faster than it plays, as a camera's backlog or a recording may: give it source_kind: live or recording")

// try tells whether a stream is live, and gives it back from its start.
func (d *Decoder) try(ctx context.Context, stream io.Reader) (_ io.Reader, live bool, _ error) {
	if d.Told.Live || d.Told.Recording {
		return stream, d.Told.Live, nil
	}
	r := &readAhead{stream: stream}
	var was, ahead time.Duration
	for !live && was <= MaxStored && r.round() {
		took, format := r.took(), ""
		var plays time.Duration
		if !IsCounted(r.start) {
			plays, format = ffmpeg.PlayTime(ctx, r.start)
		}
		switch {
		case IsMultipart(r.start):
			d.findCadence(ctx, r)
			return r.fromStart(), true, nil
		case !IsCounted(r.start) && !slices.Contains(unstamped, format):
		case d.Told.Rate > 0:
			starts, _, _ := ffmpeg.Pictures(ctx, r.start, FormatOptions(r.start))
			plays = time.Duration(float64(len(starts)) / d.Told.Rate * float64(time.Second))
		default: // it has no pace of its own to gain on the clock by
			d.findCadence(ctx, r)
			live = r.err == nil && (d.cadence.rate == 0 || d.cadence.each > time.Second/fastestRate)
			d.Facts.Guessed.Store(r.err == nil && !live)
			return r.fromStart(), live, nil
		}
		was, ahead = ahead, plays-took
		if live = ahead < was+trialGain; !live && ahead <= MaxStored && took > trialLimit {
			return nil, false, ErrUndecided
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
