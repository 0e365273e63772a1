package playlist

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// A DASH timeline gives the stamp at which its newest segment ends, and that was filmed when the segment appeared. So every picture's stamp
// tells when it was filmed. A manifest with no timeline never changes. It numbers its segments by its server's clock, which may differ from
// ours. So that only says where to look, and each segment is asked for until it appears.

// searched is by how many segments that clock may be off. It also bounds a search, since a server may answer for any name.
const searched = 4 * lagSegments

// place finds the newest segment of a DASH listing, if that can be told.
func (f *Follower) place(ctx context.Context, l *listing) {
	if l.relayed = f.Open != nil && l.addressed(); l.tracks == nil || !l.relayed && !l.only {
		return
	}
	pictures := l.tracks[0]
	last := pictures.newest()
	switch {
	case pictures.each() > 0:
		if l.relayed = l.relayed && !l.closed && f.count(ctx, l); !l.relayed {
			return
		}
		if l.target = pictures.each().Round(time.Second); l.found > 0 {
			last = pictures.numbered(l.found - 1)
		}
	case pictures.segments == nil && pictures.Template.Timeline != nil: // they repeat by the clock
		l.tail = ""
		return
	case pictures.segments == nil && !l.relayed:
		return
	}
	l.edge, l.newest, l.target = last.end, last.end-last.start, max(l.target, time.Second)
	l.tail = fmt.Sprint(l.name, l.edge) // the sound's may appear at other times
	for _, s := range pictures.segments {
		l.target = max(l.target, (s.end - s.start).Round(time.Second))
	}
	for i, t := range l.tracks {
		if t.each() > 0 && l.edge > 0 {
			newest := int64((l.edge - time.Millisecond) / t.each())
			for index := max(0, newest-keptSegments); index <= newest; index++ {
				l.tracks[i].segments = append(l.tracks[i].segments, t.numbered(index))
			}
		}
	}
}

// count finds how many segments there have been of pictures with no timeline.
//
// An earlier run of the packager may have left files under the same names. So a segment has appeared only once the server has something
// else under its name than at first.
func (f *Follower) count(ctx context.Context, l *listing) bool {
	pictures, was := l.tracks[0], f.last
	known := was.relayed && was.name == l.name && was.began.Equal(l.began)
	if known {
		l.found = was.found
	}
	if !known || f.lost {
		return f.search(ctx, l, time.Now()) || f.Clock != nil && f.search(ctx, l, f.Clock(ctx, l.at))
	}
	// The next may be lost. So those whose time has come since are asked for too.
	due := int64(time.Since(f.grew) / pictures.each())
	for _, lost := range slices.Compact([]int64{0, max(0, due-1), due}) {
		if lost <= searched && f.appeared(ctx, l, l.found+lost) {
			l.found, f.leftovers = l.found+lost+1, nil
			maps.DeleteFunc(f.files, func(index int64, _ file) bool { return index < l.found })
			f.appeared(ctx, l, l.found+1) // which notes what is there, in case two come at once
			return true
		}
	}
	if len(f.leftovers) > 0 {
		index := f.leftovers[0]
		if f.leftovers = append(f.leftovers[1:], index); f.appeared(ctx, l, index) {
			l.found, l.untimed, f.leftovers = index+1, true, nil
		}
	}
	return true
}

// search takes the last of the files around an instant for the newest segment. Until another appears, any of those may be a leftover.
func (f *Follower) search(ctx context.Context, l *listing, now time.Time) bool {
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	exists := func(index int64) bool {
		f.appeared(ctx, l, index)
		return f.files[index].there
	}
	f.files, f.leftovers, l.untimed = map[int64]file{}, nil, true
	byClock := max(0, int64(now.Sub(l.began)/l.tracks[0].each()))
	count := byClock
	for count > max(0, byClock-searched) && !exists(count-1) {
		count--
	}
	if count > 0 && count == byClock-searched {
		if count = l.found; count == 0 {
			return false
		}
	}
	for most := count + searched; exists(count) && count < most; count++ {
		f.leftovers = append(f.leftovers, count)
	}
	if len(f.leftovers) == searched { // the packager's clock may be far ahead
		const day = 1 << 17
		count += int64(sort.Search(day, func(i int) bool { return !exists(count + int64(i)) }))
	}
	if ctx.Err() != nil || l.began.IsZero() || now.IsZero() {
		return false
	}
	l.found = max(l.found, count)
	return true
}

// file is what a server has under a segment's name.
type file struct {
	there  bool
	start  [sha256.Size]byte // the digest of its first bytes
	stored time.Time         // or zero
}

// appeared tells whether a file is other than it was when it was first asked for. Two runs of a test card have the same bytes, and only their times
// differ. But a server may make those up, so they count only if they have passed the period's beginning.
func (f *Follower) appeared(ctx context.Context, l *listing, index int64) bool {
	now, err := f.fileOf(ctx, l, index)
	if err != nil {
		return false
	}
	first, asked := f.files[index]
	if !asked || !now.there {
		f.files[index] = now
	}
	return asked && now.there && (now.start != first.start || !first.stored.IsZero() && first.stored.Before(l.began) && !now.stored.Before(l.began))
}

func (f *Follower) fileOf(ctx context.Context, l *listing, index int64) (found file, _ error) {
	const startBytes = 16 << 10
	pictures := l.tracks[0]
	at, err := pictures.address(l.at, pictures.Template.Media, pictures.numbered(index))
	if err != nil {
		return found, err
	}
	body, err := f.Open(ctx, at)
	if errors.Is(err, ErrAway) {
		return found, err
	} else if err != nil {
		return found, nil // the server has none
	}
	defer body.Close()
	start, err := io.ReadAll(io.LimitReader(body, startBytes))
	if found = (file{there: true, start: sha256.Sum256(start)}); f.Stored != nil {
		found.stored = f.Stored(ctx, at)
	}
	return found, err
}

// playable leaves out sound that has stopped, for which ffmpeg would wait.
func (l listing) playable() []track {
	stopped := func(t track) bool {
		return t.newest().end+(t.newest().end-t.newest().start) < l.edge-lagSegments*l.target
	}
	if i := slices.IndexFunc(l.tracks, stopped); i > 0 {
		return l.tracks[:i]
	}
	return l.tracks
}

// zero is when the period would have begun, by its newest segment.
func (f *Follower) zero() time.Time { return f.grew.Add(-f.last.edge) }

func (f *Follower) startByStamps() Start {
	start, l := Start{Live: true, Stamped: true, DASH: true}, f.last
	if l.newest <= 0 {
		return start
	}
	pictures := l.tracks[0]
	// Only the newest segment is known to have been filmed just now. A break may lie before it.
	from, lag := l.edge-l.newest, lagSegments*l.target
	if pictures.nominal() { // its true length is not known, but the next one begins now
		from, start.Stamped = l.edge, false
	}
	for _, s := range slices.Backward(pictures.segments) {
		if l.relayed && f.resume.Sub(f.zero()).Abs() <= exact && s.start >= f.resumeFrom && l.edge-s.start <= lag {
			from = s.start
		}
	}
	start.From, start.Due, start.Lag = from+pictures.timeOf(pictures.Template.Offset), f.zero().Add(from+lag), lag
	if l.relayed {
		start.Relay = newRelay(f.open, l, from)
		start.Relay.boxes.mark = f.Mark
	}
	return start
}

// WatchStamps is Watch for DASH. It tells whether the lag is in doubt.
func (f *Follower) WatchStamps(ctx context.Context, start Start, tell func(doubted bool)) error {
	f.offs, f.drift = []time.Duration{0}, 0
	for zero, first := f.zero(), f.last; f.wait(ctx); {
		edge := f.last.edge
		if _, _, err := f.look(ctx); err != nil {
			continue
		}
		off, l := f.zero().Sub(zero), f.last
		if l.edge != edge && off.Abs() > start.Lag-l.target || start.Relay != nil && (l.name != first.name || len(l.playable()) != len(first.playable())) {
			f.resume, f.resumeFrom = f.zero(), l.edge-l.newest
			sleep.For(ctx, time.Until(zero.Add(edge+start.Lag)))
			return ErrBreak
		}
		if start.Relay != nil {
			start.Relay.add(l)
		}
		if l.closed {
			sleep.For(ctx, time.Until(zero.Add(l.edge+start.Lag)))
			return ErrBreak
		} else if l.edge != edge {
			doubted := f.judge(off, (l.edge - edge).Abs())
			// With no timeline, segments may be longer or shorter than stated. Then the promptest says nothing of the others.
			// With low latency, one may appear when it begins or when it ends.
			pictures := first.tracks[0]
			tell(doubted || pictures.nominal() && (pictures.Template.Early != "" || slices.Max(f.offs)-slices.Min(f.offs) > lookEvery))
		}
	}
	return context.Cause(ctx)
}
