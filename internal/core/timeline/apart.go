package timeline

import "time"

// After a step in one track's stamps, the timeline must put that track somewhere, and cannot always know where: a step that is wrong looks
// like one that puts an earlier error right, or like frames that were dropped to catch up. It can know whether the choice has changed
// anything. If the tracks, as they are placed, arrive beside each other as they did before the step, they are as much in step as they were.
// Otherwise they are Apart, until that holds again.

// noticeable is how far sound may be from its picture.
const noticeable = 45 * time.Millisecond

// parting follows the tracks from a step on.
type parting struct {
	open bool
	lag  time.Duration // how much later than the pictures the sound came before it
	at   time.Duration // the feed's time of the last step
	// back is by how much the sound has been moved back since. That shows in its lag only when its older prompts are forgotten.
	back time.Duration
}

// Apart tells whether the sound may have been put out of step with the pictures.
func (t *Timeline) Apart() bool {
	p := &t.parting
	if !p.open || t.sound.end() < t.newest()-MaxWait {
		return false
	}
	moved := (t.trackLag() - p.lag).Abs() > noticeable
	if min(t.newest(), t.sound.end()) <= p.at+clockMemory+burstTime {
		return moved || p.back > noticeable
	}
	p.open, p.back = moved, 0
	return moved
}

// noteStep comes before a step in either track is followed. Arrivals say nothing of a source that has not yet kept pace.
func (t *Timeline) noteStep() {
	if !t.parting.open && t.Live && len(t.sound.prompts) > 0 && t.newest() >= max(2*burstTime, t.relatedUntil) && !t.backlogged() {
		t.parting = parting{open: true, lag: t.trackLag()}
	}
	t.parting.at = t.newest()
}

// noteSound is noteStep for a chunk that is about to be placed in a run, if it does not follow on the last.
func (t *Timeline) noteSound(c chunk, r run) {
	s := &t.sound
	if move := c.stamp + r.offset - s.end(); s.last.samples != nil && move.Abs() > s.tolerance() {
		t.noteStep()
		t.parting.back = max(0, t.parting.back-move)
	}
}

// trackLag is how much later than the pictures the sound arrives, going by the promptest of each.
func (t *Timeline) trackLag() time.Duration { return t.sound.prompts[0].zero.Sub(t.prompts[0].zero) }
