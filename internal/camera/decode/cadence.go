package decode

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// A camera with no stamps shows its rate only in when its pictures arrive. Its first ones wait while ffmpeg starts, and then leave that
// all at once. So the rate is first measured on the bytes, before any is decoded (journal/bugs/T28-3-counted-pictures.md).

const (
	// A cadence holds once pictures have kept to it at leastBeats instants, each beatTime from the last, over cadenceTime.
	// Half as many will do over twice that.
	leastBeats, beatTime, cadenceTime = 8, 100 * time.Millisecond, 1500 * time.Millisecond
	// cadenceLimit is when a camera that has shown none is given its mean rate.
	cadenceLimit = 6 * time.Second
)

// cadence says when a prompt picture arrives: at zero, plus its counted stamp times the rate. The zero value is an unknown one.
type cadence struct {
	zero time.Time
	rate float64
	each time.Duration // the time for one picture
}

// IsCounted tells whether a stream begins as JPEG, multipart JPEG, H.264 or HEVC does. MPEG has the start code of the last two, and
// then a byte with its top bit set.
func IsCounted(start []byte) bool {
	code := bytes.TrimLeft(start, "\x00")
	return IsMultipart(start) || isBare(start) && (code[0] != 1 || len(code) > 1 && code[1] < 0x80)
}

// IsMultipart tells whether a stream begins as multipart JPEG does, which only cameras send.
func IsMultipart(start []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(start, "\r\n"), []byte("--"))
}

// findCadence reads a camera ahead until it has shown one, or that it has stamps. ffmpeg opens it with some options.
func (d *Decoder) findCadence(ctx context.Context, stream *readAhead, options ...string) {
	if d.cadence != nil || d.Told.Rate > 0 {
		return
	}
	for d.cadence = new(cadence); d.cadence.rate == 0 && stream.took() < cadenceLimit && stream.round(); {
		if stream.took() < cadenceTime && IsCounted(stream.start) {
			continue
		}
		starts, step, format := ffmpeg.Pictures(ctx, stream.start, slices.Concat(FormatOptions(stream.start), options))
		if format != "" && !slices.Contains(unstamped, format) {
			return
		}
		arrivals := make([]time.Time, len(starts))
		for i, at := range starts {
			arrivals[i] = stream.arrival(at)
		}
		*d.cadence = cadenceAfter(stream.took(), arrivals, step)
	}
}

// cadenceAfter is cadenceOf, or the mean rate of pictures that have been waited for in vain.
func cadenceAfter(waited time.Duration, arrivals []time.Time, step time.Duration) cadence {
	found := cadenceOf(arrivals, step)
	if found.rate > 0 || waited < cadenceLimit || step == 0 || len(arrivals) == 0 || arrivals[len(arrivals)-1].Sub(arrivals[0]) < cadenceTime {
		return found
	}
	all := make([]int, len(arrivals))
	for i := range all {
		all[i] = i
	}
	return fit(arrivals, all, step)
}

// cadenceOf takes the arrivals of pictures that are counted a step apart. A picture can be late but never early, so the prompt ones lie along
// a line that none lies under: an edge of their lower hull. A store and a stall make edges too, but pictures keep to those only for an instant.
func cadenceOf(arrivals []time.Time, step time.Duration) (best cadence) {
	var hull []int
	slope := func(from, to int) float64 { return float64(arrivals[to].Sub(arrivals[from])) / float64(to-from) }
	for i := range arrivals {
		for n := len(hull); n > 1 && slope(hull[n-2], hull[n-1]) >= slope(hull[n-1], i); n-- {
			hull = hull[:n-1]
		}
		hull = append(hull, i)
	}
	for edge, most := 1, 0; edge < len(hull) && step > 0; edge++ {
		from, each := hull[edge-1], slope(hull[edge-1], hull[edge])
		var prompt []int
		var beats []time.Time
		for i, at := range arrivals {
			if late := at.Sub(arrivals[from]) - time.Duration(each*float64(i-from)); late > beatTime/2 {
				continue
			}
			if prompt = append(prompt, i); beats == nil || at.Sub(beats[len(beats)-1]) >= beatTime {
				beats = append(beats, at)
			}
		}
		if len(beats) > most && enough(beats) {
			best, most = fit(arrivals, prompt, step), len(beats)
		}
	}
	return best
}

func enough(beats []time.Time) bool {
	span := beats[len(beats)-1].Sub(beats[0]) // an edge's own ends keep to it
	return len(beats) >= leastBeats && span >= cadenceTime || len(beats) >= leastBeats/2 && span >= 2*cadenceTime
}

// fit lays a line through some of the arrivals, by least squares. Jitter can tilt a short edge by percents.
func fit(arrivals []time.Time, some []int, step time.Duration) cadence {
	var n, x, y, xx, xy float64
	for _, i := range some {
		counted, clock := float64(i)*float64(step), float64(arrivals[i].Sub(arrivals[0]))
		n, x, y, xx, xy = n+1, x+counted, y+clock, xx+counted*counted, xy+counted*clock
	}
	rate := (n*xy - x*y) / (n*xx - x*x)
	return cadence{arrivals[0].Add(time.Duration((y - rate*x) / n)), rate, time.Duration(rate * float64(step))}
}
