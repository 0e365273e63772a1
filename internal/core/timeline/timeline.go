// Package timeline lays a source's pictures and sound on a feed's own time, which has a constant frame rate and no gaps.
//
// A source's stamps cannot be trusted to tell how much time has passed. They jump when a camera's clock is set, when an
// encoder restarts behind a relay, and when a counter wraps. Nor can they be ignored, since only they tell where frames
// were lost, and which sound goes with which picture. So they are followed as far as the clock bears them out:
//
//   - The pictures set the feed's time. They form runs, in each of which a stamp plus one offset is that time. A jump
//     starts a new run where the last one ended. So a jump of any size takes no time, and loses no picture.
//   - Time that really passed is kept: the last picture and silence fill a gap. So the feed keeps to the clock. A
//     live source's long gap is marked as an outage, since nothing in it was filmed.
//   - Sound takes the offset of its picture's run. Only where its stamps have lost all relation to the pictures' does it go
//     on by the clock instead.
//   - Where a step of one track alone leaves it open whether the two are in step, the timeline says so (apart.go).
//   - Sound is given out once and in order, never ahead of the pictures, and never more than MaxWait behind them.
package timeline

import (
	"slices"
	"time"
)

const (
	// clockMemory is for how long the promptest picture sets the standard. In that time a camera's clock drifts by 1 ms at most.
	clockMemory = 10 * time.Second
	// burstTime is for how long a new source may be sending what it had buffered, so that the clock says nothing.
	burstTime = time.Second
	// evenPace is how far the pictures of a camera on a quiet wire stray from its pace.
	evenPace = 10 * time.Millisecond
	// hiccup is the longest that a sound network or mux holds a track back. MPEG-TS gathers up to 0.35 s of sound in a packet.
	hiccup = 500 * time.Millisecond
	// PaceTime is for how long a source that is Paused must be InPace to show that it has no backlog. A route with an eighth to spare is not.
	PaceTime = 5 * maxJitter
	// maxSlide is the longest that a recording is believed to show each of its pictures, with no sound meanwhile.
	maxSlide = 10 * time.Second
	// maxStill is the longest that a Mute one is believed to show any one of them.
	maxStill = time.Minute
	// rounding is how far the difference of two stamps can be off, since FLV's are whole milliseconds.
	rounding = 2 * time.Millisecond
	// stuckTime is for how much of the picture stamps may stand still. A camera that stamps in batches catches up within it.
	stuckTime = 2 * maxJitter
	// maxHeld is how many pictures a decoder may hold back until later ones come: for its parser, B-frames and deinterlacing.
	maxHeld = 8
	// maxRuns is how many runs are kept for sound that trails: one for each picture of MaxWait, at 60 a second.
	maxRuns = int(MaxWait * 60 / time.Second)
)

// Timeline follows one source from when it comes until it drops. Set the exported fields before its first use.
type Timeline struct {
	FrameRate int
	// Live says that the source sends at its own pace, so that when something arrives tells when it was made. A recording
	// is read at the feed's pace.
	Live bool
	// Scheduled says that it is a camera that comes in whole segments, and is read at the feed's pace. A step ahead of up to MaxSkew is a gap.
	Scheduled bool
	// Indexed says that it is a file such as MP4, whose stamps a player follows whatever they are. So every step ahead is a still.
	Indexed bool
	// Mute says that it has no track of sound, which could tell a still from a jump.
	Mute bool
	// SoundTrails says that its first sound may come as much as MaxSkew after its first picture.
	SoundTrails bool
	// Looped says that it is a file that plays over and over, with an EndSound and a NextPiece in each round.
	Looped bool
	// Unpaced says that a recording is read as fast as can be. Waiting for sound then costs nobody any time.
	Unpaced bool
	// Lead is for how long a recording has run when its first picture is due. That picture then stands for the time before it too.
	Lead time.Duration
	// Stated, unless 0, is the time for one picture that a recording states. It is the usual one until the stamps show another.
	Stated time.Duration

	runs   []run // the oldest first; empty until the first picture
	frames int   // how many of the feed's frames have a picture

	// Of the last picture:
	stamp   time.Duration
	step    time.Duration // from the stamp before it
	arrived time.Time

	usual   time.Duration // the source's time for one picture
	stuck   time.Duration // how much of the picture has come since the stamps last moved
	resumed int           // how many more pictures may have been held back over a pause
	began   time.Time     // when the first picture arrived
	prompts prompts
	gain    prompt           // the last picture that was clearly prompter than the one before it here
	gaining bool             // that was within burstTime, and not the first picture: the source has a backlog
	astray  float64          // the share of the last pictures that came clearly sooner or later than that one
	gap     [2]time.Duration // from when to when of the feed the pictures were last lost
	paused  bool             // as in Placing
	lateAt  time.Duration    // the feed's time of the last picture that was Late
	gained  time.Duration    // by the last track that caught up: positive if that was the pictures

	sound        sound
	parting      parting
	relatedUntil time.Duration // see Relate
	jumpsUntil   time.Duration // see ExpectJump
}

// run is a stretch of pictures with no jump.
type run struct {
	number    int
	from      time.Duration // the feed's time of its first picture
	offset    time.Duration // from a stamp to the feed's time
	soundLead time.Duration // as it was just before
	alone     bool          // the offset is the sound's own, since the clock has shown that only its stamps moved
}

// prompt tells when the feed's time 0 was, if the picture at some time of the feed had no delay.
type prompt struct {
	at   time.Duration
	zero time.Time
}

// Placing says what becomes of a picture.
type Placing struct {
	Repeats int           // so many frames repeat the picture that was shown last
	Outage  bool          // those stand for a time when a live source was off the air
	Late    bool          // this picture came later than its stamp says: it was held up, or more time has passed than the stamps show
	Paused  bool          // it has been Late ever since a pause that the stamps do not show as an Outage, and was not for clockMemory before
	Shown   bool          // then one frame has this picture
	Jump    time.Duration // by how much its stamp was found to have jumped, if at all
}

// Picture takes in the source's next picture.
func (t *Timeline) Picture(stamp time.Duration, arrived time.Time) (p Placing) {
	var zero time.Time // the last picture's, as in a prompt
	if len(t.runs) == 0 {
		t.runs, t.began, t.usual = []run{{offset: t.Lead - stamp}}, arrived, max(t.Stated, t.timeOf(1))
	} else {
		zero = t.arrived.Add(-t.newest())
		p.Jump = t.follow(stamp, arrived)
	}
	t.stamp, t.arrived = stamp, arrived
	at := t.newest()
	p.Late = t.Live && len(t.prompts) > 0 && arrived.Sub(t.prompts[0].zero)-at > 2*maxJitter
	t.watchGain(prompt{at, arrived.Add(-at)})
	t.prompts.remember(prompt{at, arrived.Add(-at)})

	// A picture gets the nearest frame. The margins keep a source at 29.97 from wavering between two.
	frame := t.timeOf(1)
	for at > t.timeOf(t.frames)+frame/2+rounding {
		p.Repeats++
		t.frames++
	}
	p.Outage = (t.Live || t.Scheduled) && t.timeOf(p.Repeats) > t.usual+hiccup
	t.paused = p.Late && !p.Outage && (t.paused || arrived.Sub(zero)-at > 2*maxJitter && at-t.lateAt > clockMemory)
	if p.Paused = t.paused; p.Late {
		t.lateAt = at
	}
	if p.Shown = at >= t.timeOf(t.frames)-min(frame, t.usual)/2-rounding; p.Shown {
		t.frames++
	}
	return p
}

// InPace tells whether as much time has passed by a source's stamps as by the clock.
func InPace(byStamps, byClock time.Duration) bool { return (byStamps - byClock).Abs() < maxJitter/2 }

// EndPause says that a pause has proved to be an outage.
func (t *Timeline) EndPause() { t.paused = false }

// Newest is the feed's time of the last picture.
func (t *Timeline) Newest() time.Duration { return t.newest() }

// Usual is the source's time for one picture.
func (t *Timeline) Usual() time.Duration { return t.usual }

// Hold gives a recording's last picture one more frame, unless both its sound and some stamp are about to be reached.
// Encoders pad sound, so what is left under maxJitter does not count.
func (t *Timeline) Hold(until time.Duration) bool {
	if len(t.runs) == 0 {
		return false
	}
	soundEnd := LengthOf(t.sound.placed() + int64(t.sound.queued/SampleBytes))
	holds := max(soundEnd, t.newest()+max(0, until-t.stamp)) > t.timeOf(t.frames)+maxJitter
	if holds {
		t.frames++
	}
	return holds
}

// follow judges the step to a picture's stamp, and starts a new run if that has jumped.
func (t *Timeline) follow(stamp time.Duration, arrived time.Time) (jump time.Duration) {
	step, before := stamp-t.stamp, t.step
	if t.step, t.resumed = step, max(0, t.resumed-1); t.pause(t.arrived, arrived) > 0 {
		t.resumed = maxHeld
	}
	if step < 0 || step > t.usual+t.timeOf(1) {
		t.notePictures(step - t.usual)
	}
	regular, passed := (step-before).Abs() <= rounding, t.usual
	switch {
	case step.Abs() <= rounding: // as when a muxer has hidden a step back
		if t.stuck += t.usual; t.stuck < stuckTime {
			return 0
		}
		if t.stuck-t.usual < stuckTime {
			passed = t.stuck
		}
	case t.passed(step, regular, arrived):
		if gap := step - t.usual; gap > maxJitter && t.clocked(arrived) && t.early(step, arrived) {
			t.gained = gap
		} else if gap > maxJitter {
			t.gap = [2]time.Duration{t.newest() + t.usual, t.newest() + step}
		}
		if t.stuck = 0; (step - t.usual).Abs() <= rounding {
			t.usual += (step - t.usual) / memory
		} else if regular {
			t.usual = step
		}
		return 0
	default:
		if t.stuck = 0; t.resumed > 0 { // the stamps jumped in the pause, so only the clock tells its length
			passed = max(passed, (arrived.Sub(t.prompts[0].zero) - t.newest()).Round(t.timeOf(1)))
		}
	}
	from := t.newest() + passed
	t.runs = append(t.runs[max(0, len(t.runs)+1-maxRuns):], run{t.lastRun().number + 1, from, from - stamp, t.sound.lead, false})
	return step - passed
}

// passed tells whether as much time has passed since the last picture as a step of the stamps says.
func (t *Timeline) passed(step time.Duration, regular bool, arrived time.Time) bool {
	switch {
	case step < 0:
		return false
	case step <= t.usual+t.timeOf(1), t.Indexed, t.Scheduled && step <= MaxSkew && t.newest() >= t.jumpsUntil:
		return true
	case t.clocked(arrived):
		return !t.early(step, arrived) || t.picturesCatchUp(step-t.usual)
	case step <= hiccup, t.sound.fills(t.stamp, t.stamp+step):
		return true
	}
	return !t.Live && (regular && step <= maxSlide || t.Mute && !t.Scheduled && step <= maxStill)
}

// clocked tells whether a picture's arrival says anything of when it was made.
func (t *Timeline) clocked(arrived time.Time) bool {
	return t.Live && (t.backlogged() || arrived.Sub(t.began) >= burstTime)
}

// early tells whether a picture has come too soon for its stamp to be true, going by the promptest of the last clockMemory.
func (t *Timeline) early(step time.Duration, arrived time.Time) bool {
	return t.newest()+step > arrived.Sub(t.prompts[0].zero)+t.leeway(step-t.usual)
}

// leeway is how much prompter than all before it the picture after a gap may be. Those may all have waited in some queue, and a gap
// empties every queue. That wait is a hiccup at most once the source has kept pace, and is unknown until then.
// A picture that is early by over half the gap fits a jump better.
func (t *Timeline) leeway(gap time.Duration) time.Duration {
	if t.newest() >= t.jumpsUntil && (t.backlogged() || t.resumed > 0 && t.newest() < clockMemory) {
		return MaxSkew
	}
	return max(t.timeOf(1), min(gap/2, hiccup))
}

// ExpectJump says that the source's clock has been set, or that it is spliced. In the next seconds, neither a backlog nor a schedule makes a gap of a step.
func (t *Timeline) ExpectJump() { t.jumpsUntil = t.timeOf(t.frames) + clockMemory }

// backlogged tells whether all pictures so far may have waited. A machine that is short of processor time does not gain on its
// backlog, but neither does it keep an even pace.
func (t *Timeline) backlogged() bool { return t.gaining || t.astray > 0.25 && t.newest() < clockMemory }

// watchGain finds a backlog. What a step of the stamps gains shows none.
func (t *Timeline) watchGain(p prompt) {
	if t.astray -= t.astray / memory; len(t.prompts) > 0 && t.gain.zero.Sub(p.zero).Abs() > evenPace {
		t.astray += 1.0 / memory
	}
	switch {
	case len(t.prompts) == 0:
		t.gain = p
	case t.gain.zero.Sub(p.zero) > maxJitter/2:
		t.gain, t.gaining = p, t.gaining || t.step <= t.usual+t.timeOf(1)
	case p.at-t.gain.at > burstTime:
		t.gain, t.gaining = prompt{p.at, t.prompts[0].zero}, false
	}
}

// pause is for how long a track stood still between two arrivals, or 0 if the clock cannot tell that it did.
func (t *Timeline) pause(from, to time.Time) time.Duration {
	if pause := to.Sub(from); t.Live && pause > hiccup {
		return pause
	}
	return 0
}

// prompts has, of the feed's last clockMemory, those that no later one beats: the promptest first.
type prompts []prompt

func (ps *prompts) remember(p prompt) {
	*ps = append(slices.DeleteFunc(*ps, func(old prompt) bool {
		return !old.zero.Before(p.zero) || p.at-old.at > clockMemory
	}), p)
}

func (t *Timeline) lastRun() run { return t.runs[len(t.runs)-1] }

// newest is the feed's time of the last picture.
func (t *Timeline) newest() time.Duration { return t.stamp + t.lastRun().offset }

func (t *Timeline) timeOf(frames int) time.Duration {
	return time.Duration(frames) * time.Second / time.Duration(t.FrameRate)
}
