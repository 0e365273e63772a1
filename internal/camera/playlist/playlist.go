// Package playlist decides what may be played of a camera that is fetched as HLS or DASH, and when. ffmpeg fetches the video,
// or gets it by a Relay.
//
// A web server goes on serving a dead camera's last playlist, and nothing in one copy of it says how old that is. Only its growth does:
//
//   - A live playlist is opened only just after a segment was seen to be added. That segment ended at about that time.
//   - It plays a fixed lag after it was filmed, whenever it is opened. So no connection gives footage that an earlier one has given,
//     even in another process, and the capture times are known.
//   - A connection ends where the segments do not follow on each other in time, since the playlist does not say how much time passed there.
//   - A camera's ended playlist can be the same bytes as a recording's, and may hold withdrawn footage. So one that has ended plays only if it or
//     the venue file says that it is a recording.
package playlist

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/url"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// lookEvery bounds how late a new segment is seen, and closeLook does if it comes at about its time.
	lookEvery, closeLook = 100 * time.Millisecond, lookEvery / 4
	// exact is how far apart two close looks may put a segment's time, if its dates are to be right to 0.1 s.
	exact = lookEvery - closeLook
	// searchTime bounds a search for segments that are not listed.
	searchTime = stall.Time
	// lagSegments is how far HLS has its players keep behind the end.
	lagSegments = 3
	// The promptest of judgedSegments comes at its exact time, or else the lag is in doubt. The lag follows it if it is within mostOff.
	judgedSegments, mostOff = 3, 3 * lookEvery
	// A camera's clock is off by at most one part in mostDrift, as when it stamps 29.97 pictures a second as 30.
	mostDrift = 1000
)

// Why a camera is off the air.
var (
	ErrEnded = errors.New("its playlist has ended; if it is no camera's but a recording, give it source_kind: recording")
	ErrStill = errors.New("its playlist has stopped growing")
	ErrBreak = errors.New("its playlist has a break")
)

// ErrAway marks an error of Follower.Open that says nothing of whether the server has the segment.
var ErrAway = errors.New("its server is away")

// Start says how to play a playlist. The zero value is for a recording.
type Start struct {
	Live bool
	// Stamped says that the pictures' stamps tell where to begin, and that the reader may give a segment twice.
	Stamped bool
	// The rest is zero unless the playlist tells.
	Segments int           // how many of the last to begin with
	Index    int           // of the first of those, counted from the start, or if negative from the end
	From     time.Duration // the stamp to begin at, if it is Stamped
	Due      time.Time     // when to show the first picture
	Lag      time.Duration // from when a picture is filmed until it is shown
	DASH     bool          // it is for WatchStamps
	Relay    *Relay        // what to play in place of the playlist, or nil
}

// Follower follows one source over all its connections. It is not safe for concurrent use.
type Follower struct {
	// Fetch gives a document, and its address after any redirects.
	Fetch func(context.Context, *url.URL) (string, *url.URL, error)
	// Open gives a segment. If it is nil, only ffmpeg can fetch those.
	Open func(context.Context, *url.URL) (io.ReadCloser, error)
	// Stored, unless nil, tells when the server stored a file, and Clock what time it says it is. Either may give zero.
	Stored, Clock func(context.Context, *url.URL) time.Time
	// Mark, unless nil, hears the capture times that the source states.
	Mark func(timeline.Mark)
	// Live says that the playlist is known to be a camera's, and Recording that it is known to be none.
	Live, Recording bool

	address *url.URL
	variant int // see Rendition
	last    listing
	grew    time.Time // when that was first seen
	joined  int       // the number from which the segments are known to follow on each other
	lost    bool      // it has not been looked at for a while
	// The last break of DASH showed that zero, with a segment that began at resumeFrom.
	resume     time.Time
	resumeFrom time.Duration

	// Of DASH with no timeline, by the segments' indexes:
	files     map[int64]file // as they were first seen
	leftovers []int64        // those that may be an earlier run's

	// Of this connection:
	offs   []time.Duration // see judge
	drift  time.Duration
	marked time.Duration // the length of the segments whose times have been stated
}

// Await returns once the playlist at an address may be opened.
func (f *Follower) Await(ctx context.Context, address *url.URL) (Start, error) {
	f.address, f.variant, f.lost = address, 0, true
	for began, first := time.Now(), true; ; first = false {
		grown, _, err := f.look(ctx)
		switch l := f.last; {
		case err != nil:
			return Start{}, err
		case l.closed && !f.Recording && (f.Live || !l.recorded):
			return Start{}, ErrEnded
		case l.closed:
			return Start{}, nil
		case l.dash && (l.tail == "" || grown && !first):
			return f.startByStamps(), nil
		case grown && !first:
			return f.start(), nil
		case time.Since(began) > lagSegments*l.target+stall.Time:
			return Start{}, ErrStill
		case !sleep.For(ctx, pause(time.Since(began) <= l.target+mostOff)):
			return Start{}, context.Cause(ctx)
		}
	}
}

func pause(due bool) time.Duration {
	if due {
		return closeLook
	}
	return lookEvery
}

// wait comes between the looks at a playlist that plays. The next segment is due when it would be as long as one of the last.
func (f *Follower) wait(ctx context.Context) bool {
	due := func(length time.Duration) bool { return (time.Since(f.grew) - length).Abs() <= mostOff }
	return sleep.For(ctx, pause(slices.ContainsFunc(f.last.lastLengths(), due)))
}

func (f *Follower) start() Start {
	lag, segments := f.last.lag(), f.last.from(f.joined)
	for lengthOf(segments) > lag {
		segments = segments[1:]
	}
	index := -len(segments)
	if !f.last.slides() {
		index += len(f.last.segments)
	}
	return Start{Live: true, Segments: len(segments), Index: index, Due: f.grew.Add(lag - lengthOf(segments)), Lag: lag}
}

// News is what a playlist shows with a new segment.
type News struct {
	Doubted bool // the lag is in doubt
	Spliced bool // it has a place where the stamps may jump and no time passes
	Moved   bool // the Start's Index now means another segment
}

// Watch follows a playlist that is playing, and returns once all before a break has been shown.
func (f *Follower) Watch(ctx context.Context, start Start, tell func(News)) error {
	lag, first := start.Lag, f.last.first
	f.offs, f.drift, f.marked = []time.Duration{0}, 0, 0
	f.mark(f.last.from(f.last.end() - start.Segments))
	for due := f.grew; f.wait(ctx); {
		end := f.last.end()
		grown, broken, err := f.look(ctx)
		if err != nil || !grown && !broken { // ffmpeg tells if the server stays away
			continue
		}
		if broken || f.drift.Abs() > max(mostOff, lag-f.last.target) {
			sleep.For(ctx, time.Until(due.Add(lag)))
			return ErrBreak
		}
		if l := f.last; l.slides() && lengthOf(l.segments)+l.longest() <= lag {
			return errors.New("its playlist has proved too short for its lag")
		}
		f.mark(f.last.from(end))
		due = due.Add(lengthOf(f.last.from(end)))
		tell(News{
			Doubted: f.judge(f.grew.Sub(due), lengthOf(f.last.from(end))), Moved: start.Index < 0 || f.last.first != first,
			Spliced: slices.ContainsFunc(f.last.from(f.joined+1), func(s segment) bool { return s.breaks }),
		})
	}
	return context.Cause(ctx)
}

// judge takes in how long after its time some length of video has appeared, and tells whether the lag is in doubt. It follows a camera whose clock
// drifts, but neither a step nor the scatter of its own looks.
func (f *Follower) judge(off, length time.Duration) (doubted bool) {
	f.offs = append(f.offs[max(0, len(f.offs)+1-judgedSegments):], off)
	off = slices.Min(f.offs) - f.drift
	if closeLook < off.Abs() && off.Abs() <= mostOff {
		f.drift += max(-length/mostDrift, min(off, length/mostDrift))
	}
	// The third segment after a loss may appear only once that has begun to play, so the last two are enough to raise the doubt.
	return off.Abs() > exact || slices.Min(f.offs[len(f.offs)-2:])-f.drift > exact
}

// Drift is by how much the lag has shrunk since the Start, as of the last segment that was told of.
func (f *Follower) Drift() time.Duration { return f.drift }

// look takes in the playlist as it is now.
func (f *Follower) look(ctx context.Context) (grown, broken bool, err error) {
	l, err := f.read(ctx)
	if err != nil {
		return false, false, err
	}
	was, waited := f.last, time.Since(f.grew)
	if l.precedes(was) && !l.untimed { // a cache's older copy
		return false, false, nil
	}
	if f.last, f.Live = l, f.Live || !l.closed; l.tail == was.tail {
		return false, false, nil
	}
	joined, added := f.joined, l.from(was.end())
	switch f.grew = time.Now(); {
	case was.tail == "":
		f.joined = l.first
	case len(added) == 0: // it numbers anew
		f.joined = l.end()
	case l.first > was.end() || waited > lengthOf(added)+l.target:
		f.joined = l.end() - 1
	}
	for i, s := range added {
		if s.breaks && (waited-lengthOf(added)).Abs() > 2*mostOff { // or else it is a splice
			f.joined = max(f.joined, l.end()-len(added)+i)
		}
	}
	return l.dash && !l.untimed || len(added) > 0, f.joined != joined || len(added) == 0, nil
}

// Rendition says which of the playlist's pictures is followed, once Await has returned: a variant of HLS, counted from 1,
// or one of the pictures of DASH, counted from 0.
func (f *Follower) Rendition() (variant, picture int) { return f.variant, f.last.picture }

// read keeps to the best variant that can be fetched.
func (f *Follower) read(ctx context.Context) (listing, error) {
	l, master, err := f.fetch(ctx, f.address)
	if l.at = master; l.dash {
		f.place(ctx, &l)
	}
	f.lost = false
	for _, variant := range slices.SortedStableFunc(slices.Values(l.variants), bestFirst) {
		address, bad := master.Parse(variant.address)
		if bad != nil {
			return l, errMalformed
		}
		var at *url.URL
		if l, at, err = f.fetch(ctx, address); err == nil {
			f.address, f.variant, l.at = address, variant.index+1, at
			break
		}
	}
	return l, err
}

var errMalformed = errors.New("its playlist is not well-formed")

func (f *Follower) fetch(ctx context.Context, address *url.URL) (listing, *url.URL, error) {
	text, at, err := f.Fetch(ctx, address)
	if err != nil || !Is([]byte(text)) {
		return listing{}, nil, cmp.Or(err, errMalformed)
	}
	return parse(text), at, nil
}
