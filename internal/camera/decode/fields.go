package decode

import (
	"cmp"
	"slices"
	"time"
)

// An interlaced frame has two instants, and a feed that is fast enough shows both.
//
// The deinterlacer stamps a second field halfway to the next frame, which across a gap or a jump is a time at which nothing was filmed.
// And a camera with no stamps is timed by its frames. So second fields are told from frames, and stamped here.

// FieldRate is the lowest frame rate that shows each field. Below it, that would double the decoder's work for next to no motion.
const FieldRate = 50

// markFields moves stamps by a few microseconds, to multiples of four and two more in turn. So only one that is halfway between two is odd.
const markFields = `settb=AVTB,setpts=PTS-mod(PTS+2*N\,4)`

func isSecondField(stamp time.Duration) bool { return stamp.Microseconds()%2 != 0 }

// secondField is the stamp of that of the last frame.
func (w *stepWatch) secondField() time.Duration {
	return w.last + cmp.Or(slices.Min(w.steps[:])/2, time.Second/FieldRate)
}

// OfFrame is the same for both fields of a frame.
func (f Format) OfFrame() Format {
	f.Field = min(f.Field, TopField)
	return f
}

// lower moves a picture that was stretched from a bottom field of so many lines down by half of one. Otherwise it would shake against the top field.
func lower(picture []byte, size Size, lines int) {
	const one = 256
	for _, plane := range []Size{size, {size.Width / 2, size.Height / 2}, {size.Width / 2, size.Height / 2}} {
		by := one * plane.Height / (2 * max(1, lines))
		row := func(y int) []byte { return picture[max(0, y)*plane.Width:][:plane.Width] }
		for y := plane.Height - 1; y > 0; y-- {
			to, near, far := row(y), row(y-by/one), row(y-by/one-1)
			for x := range to {
				to[x] = byte((int(near[x])*(one-by%one) + int(far[x])*(by%one) + one/2) / one)
			}
		}
		picture = picture[plane.Width*plane.Height:]
	}
}
