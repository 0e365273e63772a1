package timeline

import (
	"slices"
	"time"
)

const (
	// SampleRate is that of all sound, in and out.
	SampleRate = 48_000
	// SampleBytes is the size of one sample: 16 bits for each of two channels.
	SampleBytes = 4
	// MaxSkew is how far a mux may send sound ahead of its picture, or behind it.
	MaxSkew = 5 * time.Second
	// MaxWait is the longest that pictures wait for their sound.
	MaxWait = MaxSkew + hiccup

	// usualSkew is how far apart a mux keeps its tracks if it keeps to the buffers of MPEG-TS.
	usualSkew = time.Second
	// firstWait is for how long a new source is taken to have sound on its way.
	firstWait = 2 * usualSkew
	// Sound that is off by more than slipAt is brought back a sample at a time, which nobody hears. If it is off by more
	// than cutAt it is cut or padded. With half a frame for the picture, that is within the 45 ms at which people notice.
	slipAt = 2 * rounding
	cutAt  = 15 * time.Millisecond
	// slipEvery is how many samples may gain or lose one. That is twice the 0.1% between 30 and 29.97 frames a second.
	slipEvery = 500
	// maxJitter is how far stamps may scatter, as they do if a camera stamps sound when it gets round to it.
	maxJitter = 100 * time.Millisecond
	// memory is over how many frames steps and jitter are averaged, as in RTP, and how many times slower than time a trail is forgotten.
	memory = 16
	// maxQueued bounds the bytes of sound that wait for their pictures, to a minute. An unpaced or looped recording may have an hour,
	// since a decoder gives up a lone picture only at the file's end.
	maxQueued        = 60 * SampleRate * SampleBytes
	maxQueuedUnpaced = 60 * maxQueued
)

// chunk is some sound, as the decoder gave it.
type chunk struct {
	stamp   time.Duration
	samples []byte
	arrived time.Time
	beside  time.Duration // the feed's time that the pictures had reached by then
}

func (c chunk) length() time.Duration { return LengthOf(int64(len(c.samples) / SampleBytes)) }

// zero is when the feed's time 0 was, if the chunk has some offset and had no delay.
func (c chunk) zero(offset time.Duration) time.Time {
	return c.arrived.Add(-c.stamp - offset - c.length())
}

type sound struct {
	queue  []chunk // waits for the pictures to reach it
	queued int     // its bytes
	given  int64   // samples given out
	ready  []byte  // placed, and next to be given out
	heard  bool    // some has come
	ended  bool    // no more will come in this piece

	// Of the last chunk that was placed:
	last   chunk         // has no samples if there was none
	offset time.Duration // from its stamp to the feed's time
	run    int           // the number of the run that it has reached
	alone  bool          // see run

	jitter     time.Duration // the mean overlap of chunks. Loss leaves gaps, and only unsteady stamps leave overlaps too
	trail      time.Duration // how far it has lately come behind its pictures
	firstTrail time.Duration // how far the first chunk did
	lead       time.Duration // by how much it comes before them, in the mean
	lost       time.Duration // how much has been dropped since any was kept

	prompts prompts
}

// end is the feed's time at which the last chunk ended, by its stamp.
func (s *sound) end() time.Duration { return s.last.stamp + s.offset + s.last.length() }

// tolerance is how far a stamp may be off and still mean that the sound goes on unbroken.
func (s *sound) tolerance() time.Duration { return min(cutAt+memory/2*s.jitter, maxJitter) }

// fills tells whether the sound that waits fills most of the time between two stamps.
func (s *sound) fills(from, to time.Duration) bool {
	var filled time.Duration
	for _, c := range s.queue {
		filled += max(0, min(to, c.stamp+c.length())-max(from, c.stamp))
	}
	return filled > (to-from)/2
}

func (s *sound) pop() {
	s.queued -= len(s.queue[0].samples)
	if s.queue[0].beside > 0 { // or else it came before the first picture
		s.lost += s.queue[0].length()
	}
	s.queue = s.queue[1:]
}

// Sound takes in the source's next samples, and keeps them.
func (t *Timeline) Sound(stamp time.Duration, samples []byte, arrived time.Time) {
	s := &t.sound
	if len(samples) == 0 {
		return
	}
	s.mendLoneStamp(stamp)
	s.queue, s.queued, s.heard = append(s.queue, chunk{stamp, samples, arrived, t.timeOf(t.frames)}), s.queued+len(samples), true
	for s.queued > maxQueued && !t.Unpaced && !t.Looped || s.queued > maxQueuedUnpaced {
		s.pop()
	}
}

// mendLoneStamp puts the newest chunk between its neighbours, if its stamp is far from there and the next one leaves just room for it.
func (s *sound) mendLoneStamp(next time.Duration) {
	n, before := len(s.queue), s.last
	if n > 1 {
		before = s.queue[n-2]
	}
	if n == 0 || before.samples == nil {
		return
	}
	c, between := &s.queue[n-1], before.stamp+before.length()
	if (between+c.length()-next).Abs() <= cutAt && (c.stamp-between).Abs() > 2*maxJitter {
		c.stamp = between
	}
}

// SoundRefused tells whether sound keeps coming whose stamps are more than MaxSkew from those of the pictures.
func (t *Timeline) SoundRefused() bool { return t.sound.lost > MaxWait }

// Play gives out the sound that is now known, as far as the end of so many of the feed's frames.
func (t *Timeline) Play(frames int) []byte {
	until := t.timeOf(frames)
	t.placeUntil(until)
	return t.sound.give(until, t.wait())
}

// Finish gives out the sound for all the frames that still lack it, since no more will come.
func (t *Timeline) Finish() []byte {
	return append(t.Play(t.frames), t.sound.give(t.timeOf(t.frames), 0)...)
}

// wait is for how long pictures wait for their sound, before silence stands in.
func (t *Timeline) wait() time.Duration {
	switch {
	case t.sound.ended && len(t.sound.queue) == 0:
		return 0
	case t.Unpaced, t.SoundTrails && !t.sound.heard && t.timeOf(t.frames) < MaxWait:
		return MaxWait
	case t.sound.heard:
		return hiccup + t.sound.trail
	case t.timeOf(t.frames) < firstWait:
		return firstWait
	}
	return 0
}

// placeUntil places the chunks that begin before some time, and the silence that is sure to come before the next.
func (t *Timeline) placeUntil(until time.Duration) {
	for s := &t.sound; len(s.queue) > 0 && len(t.runs) > 0; {
		c := s.queue[0]
		r, verdict := t.match(c)
		if verdict == undecided {
			return
		}
		if at := c.stamp + r.offset; verdict == matched && at >= until {
			s.pad(samplesIn(min(until, at-s.tolerance())) - s.placed())
			return
		}
		if step := c.stamp + s.offset - s.end(); verdict == matched && r.offset == s.offset && t.keptPace(step) && t.soundCatchesUp(step) {
			t.gained = -step
		}
		if s.pop(); verdict == matched {
			t.noteSound(c, r)
			s.place(c, r)
		}
	}
}

// give takes out what is placed before some time. Silence stands in for what is later than a wait.
func (s *sound) give(until, wait time.Duration) []byte {
	s.pad(samplesIn(until-wait) - s.placed())
	count := max(0, min(samplesIn(until), s.placed())-s.given)
	out := slices.Clip(s.ready[:count*SampleBytes])
	s.given, s.ready = s.given+count, s.ready[len(out):]
	return out
}

// place puts a chunk where its stamp and a run's offset say.
func (s *sound) place(c chunk, r run) {
	at := c.stamp + r.offset
	off := at - LengthOf(s.placed())
	samples := c.samples
	switch {
	case off > s.tolerance():
		s.pad(samplesIn(off))
	case off < -s.tolerance():
		samples = samples[min(samplesIn(-off)*SampleBytes, int64(len(samples))):]
	case off.Abs() > slipAt:
		samples = slip(samples, off > 0)
	}
	if s.ready = append(s.ready, samples...); len(samples) > 0 {
		s.lost = 0
	}
	if overlap := max(0, s.end()-at); s.last.samples != nil && overlap < maxJitter {
		s.jitter += (overlap - s.jitter) / memory
	}
	s.lead += (at - c.beside - s.lead) / memory
	s.trail = min(max(0, c.beside-at, s.trail-c.length()/memory), MaxSkew)
	if s.last.samples == nil {
		s.firstTrail = s.trail
	}
	s.prompts.remember(prompt{at, c.zero(r.offset)})
	s.alone = r.alone || s.alone && r.number == s.run
	s.last, s.offset, s.run = c, r.offset, r.number
}

// slip repeats or leaves out the first sample of every slipEvery.
func slip(samples []byte, longer bool) (out []byte) {
	for some := range slices.Chunk(samples, slipEvery*SampleBytes) {
		if longer {
			out = append(append(out, some[:SampleBytes]...), some...)
		} else {
			out = append(out, some[SampleBytes:]...)
		}
	}
	return out
}

// placed is how many samples of the feed are decided.
func (s *sound) placed() int64 { return s.given + int64(len(s.ready)/SampleBytes) }

func (s *sound) pad(samples int64) {
	s.ready = append(s.ready, make([]byte, max(0, samples)*SampleBytes)...)
}

// These count by the millisecond, since by the second they would overflow in two days.
const samplesPerMs = SampleRate / 1000

func samplesIn(d time.Duration) int64 {
	return int64((d * samplesPerMs).Round(time.Millisecond) / time.Millisecond)
}

// LengthOf is the time for so many samples.
func LengthOf(samples int64) time.Duration {
	return time.Duration(samples) * time.Millisecond / samplesPerMs
}
