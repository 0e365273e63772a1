package camera

import (
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// An outage is a time for which a live source sent no pictures, though it stayed connected. To repeat the last picture for that long
// would give cuts a frozen frame for footage. So the segment ends short, and the pictures that return begin the next, under a new date.
//
// The encoder makes a key frame only by count. It is therefore given filler up to the end of the segment, which is never sent.

// outage is one, by the numbers of the encoder's positions.
type outage struct {
	from, to int           // the filler
	later    time.Duration // how much longer the outage was than that, by the stamps
	late     bool          // the pictures returned later than their stamps say, so it may have been longer still
}

// outages passes them from the encoder's input to its output.
type outages struct {
	mu    sync.Mutex
	queue []outage
}

func (q *outages) add(o outage) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.queue = append(q.queue, o)
}

// take finds the outage that begins with a part.
func (q *outages) take(part int) (o outage, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if found = len(q.queue) > 0 && q.queue[0].from == part; found {
		o, q.queue = q.queue[0], q.queue[1:]
	}
	return o, found
}

// later is by how much the outages that are still in the encoder were longer than their filler. It may be negative.
func (q *outages) later() (sum time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, o := range q.queue {
		sum += o.later
	}
	return sum
}

// around has one run of the encoder sent, but for its filler.
func (q *outages) around(s *sender, send func(*footage) error) func(*footage) error {
	first, part, resumeAt := s.next, -1, 0
	return func(f *footage) error {
		if f.within == 0 {
			part++
		}
		if o, found := q.take(part); found {
			s.pause(o.later, o.late)
			resumeAt = o.to
		}
		if part < resumeAt {
			_, err := f.take(first + media.Position(part))
			return err
		}
		s.ahead = q.later()
		return send(f)
	}
}

// soundEditor puts the filler's silence in place of each outage's sound. Sound may come seconds after its pictures.
type soundEditor struct {
	taken int // bytes of the timeline's sound
	edits []soundEdit
}

// soundEdit replaces the bytes from one up to another.
type soundEdit struct{ from, to, silence int }

func (r fps) soundBytes(frames int) int { return frames * (soundRate / int(r)) * timeline.SampleBytes }

// edit takes the timeline's next sound, and returns what the encoder is to get for it.
func (e *soundEditor) edit(sound []byte) (out []byte) {
	start := e.taken
	if e.taken += len(sound); len(e.edits) == 0 {
		return sound
	}
	index := func(at int) int { return min(max(at, start), e.taken) - start }
	kept := 0
	for ; len(e.edits) > 0; e.edits = e.edits[1:] {
		next := e.edits[0]
		if out = append(out, sound[kept:index(next.from)]...); next.to > e.taken {
			return out
		}
		out, kept = append(out, make([]byte, next.silence)...), index(next.to)
	}
	return append(out, sound[kept:]...)
}
