package timeline

import "time"

// This file decides which run of pictures a chunk of sound belongs to. The two tracks need not reach a jump together:
// either may come first, by as much as the mux keeps them apart.

type verdict int

const (
	matched   verdict = iota
	undecided         // the pictures may be about to jump as the sound has
	refused           // nothing relates it to any picture
)

// Relate says that the source has only now told how the stamps of its tracks relate. A step of one track alone in the next seconds
// is that correction, and no jump.
func (t *Timeline) Relate() { t.relatedUntil, t.parting = t.timeOf(t.frames)+clockMemory, parting{} }

// match finds the run whose offset a chunk takes. The chunk must be the next after the last that was placed.
func (t *Timeline) match(c chunk) (run, verdict) {
	s := &t.sound
	if s.last.samples == nil {
		return t.matchFirst(c)
	}
	step := c.stamp + s.offset - s.end()
	if stuck := (c.stamp - s.last.stamp).Abs() < min(rounding, s.last.length()/2); stuck {
		return run{number: s.run, offset: s.offset - step}, matched
	}
	if r := t.lastRun(); c.beside < t.relatedUntil && (c.stamp+r.offset-c.beside).Abs() <= MaxSkew {
		return r, matched
	}
	if step.Abs() <= s.tolerance() {
		return t.matchUnbroken(c), matched
	}
	return t.matchAfterStep(c, step)
}

func (t *Timeline) matchFirst(c chunk) (run, verdict) {
	if r, ok := t.nearest(c, 0, c.beside); ok && (c.stamp+r.offset-c.beside).Abs() <= MaxSkew {
		return r, matched
	}
	return run{}, refused
}

// matchUnbroken keeps sound at its offset, unless the pictures left that long ago. So no wrong guess lasts.
func (t *Timeline) matchUnbroken(c chunk) run {
	s := &t.sound
	r := t.lastRun()
	if r.from > s.end()-usualSkew || s.alone && r.number == s.run {
		return run{number: s.run, offset: s.offset}
	}
	if !t.credible(c, r, usualSkew) || t.leadsAsBefore(r) { // one track has jumped alone
		r.offset = s.offset
	}
	return r
}

// leadsAsBefore tells whether a live source's sound, at its old offset, still arrives beside its pictures as it did before a run began.
// Then only their stamps have moved. The mean cannot show a small move, nor any in a source's first burst.
func (t *Timeline) leadsAsBefore(r run) bool {
	move, change := t.sound.offset-r.offset, t.sound.lead-r.soundLead
	if t.evensOut(move) {
		return false
	}
	return t.Live && r.from > 2*burstTime && move.Abs() > 2*maxJitter && change.Abs() < move.Abs()/2
}

// matchAfterStep is for sound that has had a gap or a jump.
func (t *Timeline) matchAfterStep(c chunk, step time.Duration) (run, verdict) {
	s := &t.sound
	back, picturesJumped := step < -maxJitter, t.lastRun().number > s.run
	if r := t.lastRun(); picturesJumped && (c.stamp+r.offset-s.end()).Abs() <= s.tolerance() { // both have jumped alike, whatever paused
		return r, matched
	}
	if !picturesJumped && t.lostTogether(step) {
		return run{number: s.run, offset: s.offset}, matched
	}
	oldest, skew := s.run, usualSkew
	if picturesJumped {
		skew = MaxSkew // it may be another mux from here on
		if back {
			oldest++
		}
	}
	byClock := s.end() + t.pause(s.last.arrived, c.arrived)
	r, ok := t.nearest(c, oldest, byClock)
	if !picturesJumped && (c.stamp+s.offset-byClock).Abs() < (c.stamp+r.offset-byClock).Abs() {
		r.offset = s.offset // which differs only if one track has jumped alone
	}
	var patience time.Duration
	switch {
	case !ok || !t.credible(c, r, skew):
		r, patience = run{number: s.run, offset: byClock - c.stamp}, hiccup
		if !t.Live {
			patience = MaxSkew
		}
	case back && !picturesJumped:
		if patience = hiccup; t.onlyStampsMoved(step) {
			r.offset, r.alone = s.offset-step, true
		}
	case !picturesJumped && t.onlyStampsMoved(step):
		r, patience = run{number: s.run, offset: s.offset - step, alone: true}, 2*maxJitter
	default:
		return r, matched
	}
	if t.timeOf(t.frames) < max(c.beside, byClock)+patience {
		return run{}, undecided
	}
	return r, matched
}

// lostTogether tells whether the pictures have had the gap that a step of the sound's stamps shows.
func (t *Timeline) lostTogether(step time.Duration) bool {
	from := t.sound.end()
	return step > 0 && (from-t.gap[0]).Abs() <= 2*maxJitter && (from+step-t.gap[1]).Abs() <= 2*maxJitter
}

// onlyStampsMoved tells whether no sound was lost or repeated at a step.
func (t *Timeline) onlyStampsMoved(step time.Duration) bool {
	return t.keptPace(step) && !t.soundCatchesUp(step) && !t.evensOut(-step)
}

// keptPace tells whether a live source's sound has come with no pause over a step. By its stamps, all of it since is then
// earlier or later by that step than the promptest before it.
func (t *Timeline) keptPace(step time.Duration) bool {
	s := &t.sound
	if !t.Live || len(s.prompts) == 0 || step.Abs() <= maxJitter || s.end() < 2*burstTime {
		return false
	}
	zero := s.queue[0].zero(s.offset)
	for _, c := range s.queue {
		if c.zero(s.offset).Before(zero) {
			zero = c.zero(s.offset)
		}
	}
	return (s.prompts[0].zero.Sub(zero) - step).Abs() < step.Abs()/2
}

// nearest finds, from a number on, the run that puts a chunk nearest to some time, and not long after the run's own end.
func (t *Timeline) nearest(c chunk, oldest int, to time.Duration) (best run, ok bool) {
	for i, r := range t.runs {
		over := i+1 < len(t.runs) && c.stamp+r.offset > t.runs[i+1].from+usualSkew
		if r.number < oldest || over {
			continue
		}
		if !ok || (c.stamp+r.offset-to).Abs() <= (c.stamp+best.offset-to).Abs() {
			best, ok = r, true
		}
	}
	return best, ok
}

// credible holds the place that a run gives a chunk against the clock. It must be within some skew of the pictures that
// arrived with the chunk, or follow on the sound before it, or have come as promptly as that did.
func (t *Timeline) credible(c chunk, r run, skew time.Duration) bool {
	s := &t.sound
	at, ahead := c.stamp+r.offset, skew
	if !t.Live {
		ahead = MaxSkew // a recording's sound is read early
	}
	within := func(from, to time.Duration) bool { return from <= at && at <= to }
	return within(c.beside-skew, c.beside+ahead) || within(s.end()-usualSkew, s.end()+t.pause(s.last.arrived, c.arrived)+usualSkew) ||
		t.Live && c.zero(r.offset).Sub(s.prompts[0].zero).Abs() <= hiccup
}
