package media

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Each take has a media time of its own, and no two cameras' key frames are in step. What two angles of one play share
// is the instant at which a picture was filmed, by the encoders' wall clocks.

// Instant is when something was filmed, in milliseconds of Unix time. Zero means that it is not known.
type Instant int64

// MaxInstant keeps an instant exact in a browser's numbers.
const MaxInstant Instant = 1 << 48

// InstantOf reads a wall clock.
func InstantOf(t time.Time) Instant { return Instant(t.UnixMilli()) }

// String is the local time of day.
func (i Instant) String() string { return time.UnixMilli(int64(i)).Format("15:04:05.0") }

// Add is the instant so much later.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d.Milliseconds()) }

// Sub is the time since another instant.
func (i Instant) Sub(other Instant) time.Duration { return time.Duration(i-other) * time.Millisecond }

// Date says when the first frame of a seq was filmed.
type Date struct {
	Seq    int     `json:"seq"`
	Filmed Instant `json:"filmed"`
	// Stated says that the source itself gave that time. Any other is an estimate from when the video arrived, and is late by any delay
	// that the venue file does not declare.
	Stated bool `json:"stated,omitempty"`
}

// Undated is the Filmed of a date which says that nobody knows when the seqs from it up to the next date were filmed. It is earlier
// than any instant, so it holds in a Merge.
const Undated Instant = 1

// Valid tells whether both fields are in range.
func (d Date) Valid() bool {
	return 0 <= d.Seq && d.Seq <= MaxSeq && 0 < d.Filmed && d.Filmed <= MaxInstant
}

func (d Date) mediaTime() time.Duration { return time.Duration(d.Seq) * plan.SegmentTime }

// Dates says when all of a take was filmed, and is sorted by seq. From each date up to the next, media time runs with
// the clock. So a camera needs another only after it has dropped, or drifted. A take with none is undated.
//
// A value is never changed, so it may be shared.
type Dates []Date

const (
	// MaxDates is how many of a take's newest dates are kept. The first of them also dates all that is older.
	MaxDates = 16
	// DateError is how far a seq may be from where the dates put it before it gets its own: half a frame.
	DateError = 16 * time.Millisecond
)

// FilmedAt is the instant of a media time, or zero if that is undated.
func (ds Dates) FilmedAt(mediaTime time.Duration) Instant {
	if d := ds.over(mediaTime); d.Filmed > Undated {
		return d.Filmed.Add(mediaTime - d.mediaTime())
	}
	return 0
}

// StatedAt tells whether the source itself gave the instant of a media time.
func (ds Dates) StatedAt(mediaTime time.Duration) bool { return ds.over(mediaTime).Stated }

// over is the date that holds at a media time, or zero.
func (ds Dates) over(mediaTime time.Duration) Date {
	for i, d := range slices.Backward(ds) {
		if i == 0 || d.mediaTime() <= mediaTime {
			return d
		}
	}
	return Date{}
}

// During is when the first dated picture between two media times was filmed, and when the last ends. Both are zero if there is none.
func (ds Dates) During(start, stop time.Duration) (from, to Instant) {
	for at := start; at < stop && from == 0; at += PartTime {
		from = ds.FilmedAt(at)
	}
	for at := stop - PartTime; at >= start && from != 0; at -= PartTime {
		if last := ds.FilmedAt(at); last != 0 {
			return from, last.Add(PartTime)
		}
	}
	return 0, 0
}

// MediaTime undoes FilmedAt. If the camera was off at that instant, or is undated there, it is where the camera returned with a date. If
// it has not, it is an undated media time. It may lie outside the take, and is zero if that has no dates.
func (ds Dates) MediaTime(filmed Instant) time.Duration {
	if len(ds) == 0 {
		return 0
	}
	i := len(ds) - 1
	for i > 0 && (ds[i].Filmed > filmed || ds[i].Filmed == Undated) {
		i--
	}
	if d := ds[i]; d.Filmed != Undated {
		if at := d.mediaTime() + filmed.Sub(d.Filmed); i+1 == len(ds) || at < ds[i+1].mediaTime() {
			return at
		}
		i++
	}
	return ds[i+max(0, slices.IndexFunc(ds[i:], func(d Date) bool { return d.Filmed != Undated }))].mediaTime()
}

// Explains tells whether a date adds nothing to these.
func (ds Dates) Explains(d Date) bool {
	return len(ds) > 0 && ds.StatedAt(d.mediaTime()) == d.Stated && ds.FilmedAt(d.mediaTime()).Sub(d.Filmed).Abs() <= DateError
}

// Merge returns the newest dates of both. Of two for one seq the earlier holds, since video can only be seen late. The
// order of merging does not matter.
func (ds Dates) Merge(other Dates) Dates {
	if len(other) == 0 {
		return ds
	}
	all := slices.Concat(ds, other)
	slices.SortFunc(all, func(a, b Date) int { return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Filmed, b.Filmed)) })
	for i := len(all) - 1; i > 0; i-- {
		if a, b := &all[i-1], all[i]; a.Seq == b.Seq && a.Filmed == b.Filmed {
			a.Stated = a.Stated || b.Stated
		}
	}
	all = slices.CompactFunc(all, func(a, b Date) bool { return a.Seq == b.Seq })
	return all[max(0, len(all)-MaxDates):]
}

// Cut dates a replay of so many seqs from the first on. Of more than MaxDates, it leaves out those that say least.
func (ds Dates) Cut(first, length int) Dates {
	if len(ds) == 0 {
		return nil
	}
	start := Date{Seq: first}.mediaTime()
	cut := Dates{{Filmed: cmp.Or(ds.FilmedAt(start), Undated), Stated: ds.StatedAt(start)}}
	for _, d := range ds[1:] {
		if first < d.Seq && d.Seq < first+length {
			cut = append(cut, Date{d.Seq - first, d.Filmed, d.Stated})
		}
	}
	for len(cut) > MaxDates {
		step := func(i int) time.Duration { return cut[:i].FilmedAt(cut[i].mediaTime()).Sub(cut[i].Filmed).Abs() }
		least := 1
		for i := 2; i < len(cut); i++ {
			if step(i) < step(least) {
				least = i
			}
		}
		cut[least-1].Stated = cut[least-1].Stated && cut[least].Stated
		cut = slices.Delete(cut, least, least+1)
	}
	return cut
}
