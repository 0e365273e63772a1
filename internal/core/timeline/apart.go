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

	// A source that has not yet kept pace has no lag to compare. So all its lone steps count, until others undo them.
	unjudged    time.Duration // by how much they have moved the sound against the pictures
	pictureStep time.Duration // the last one of the pictures, at the feed's time pictureAt
	pictureAt   time.Duration
}

// Apart tells whether the sound may have been put out of step with the pictures.
func (t *Timeline) Apart() bool {
	p := &t.parting
	if len(t.runs) == 0 || t.sound.end() < t.newest()-MaxWait {
		return false
	} else if stepped := p.unjudged.Abs() > max(noticeable, t.sound.tolerance()); stepped || !p.open {
		return stepped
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
		t.parting.open, t.parting.lag, t.parting.back = true, t.trackLag(), 0
	}
	t.parting.at = t.newest()
}

// notePictures is noteStep for a picture whose stamp is off by so much.
func (t *Timeline) notePictures(by time.Duration) {
	if p := &t.parting; !p.undo(-by) {
		t.noteStep()
		p.pictureStep, p.pictureAt = by, t.newest()
	}
}

// noteSound is noteStep for a chunk that is about to be placed in a run, if it does not follow on the last.
func (t *Timeline) noteSound(c chunk, r run) {
	s, p := &t.sound, &t.parting
	move := c.stamp + r.offset - s.end()
	if s.last.samples == nil || move.Abs() <= s.tolerance() || p.undo(move) {
		return
	}
	t.noteStep()
	p.back = max(0, p.back-move)
	together := p.pictureStep != 0 && (s.end()-p.pictureAt).Abs() <= usualSkew && (move-p.pictureStep).Abs() <= hiccup
	if t.Live && !p.open && !together && move.Abs() > noticeable && t.newest() >= t.relatedUntil {
		p.unjudged += move
	}
}

// undo tells whether a move of the sound against the pictures takes the unjudged ones back.
func (p *parting) undo(move time.Duration) bool {
	undoes := p.unjudged != 0 && (p.unjudged+move).Abs() <= noticeable
	if undoes {
		p.unjudged = 0
	}
	return undoes
}

// trackLag is how much later than the pictures the sound arrives, going by the promptest of each.
func (t *Timeline) trackLag() time.Duration { return t.sound.prompts[0].zero.Sub(t.prompts[0].zero) }
