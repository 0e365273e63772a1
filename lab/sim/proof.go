package sim

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
)

// note is what a controller's machine remembers from one process to the next, as in package store. A machine that has just
// started has the zero note.
type note struct {
	log          rejoin.Log // of the disk, when the replica last stopped voting
	tookPart     bool
	incarnations rejoin.Incarnations
	longStopped  bool
	running      time.Duration // when a process last ran
	committed    time.Duration // when the replica last committed an entry of its own
}

// openNote is the first thing that a process does.
func (c *controller) openNote() {
	if c.note.incarnations[c.name] == 0 {
		c.beginAgain()
	}
	c.telling, c.surveyed, c.overruled = 0, c.Now, false
	c.every(rejoin.BeatTime, func() { c.noteRunning(c.longStopped()) })
}

func (c *controller) beginAgain() {
	c.note.log, c.note.tookPart, c.telling = rejoin.Log{}, false, 0
	c.note.incarnations = c.note.incarnations.Merged(rejoin.Incarnations{c.name: uint64(c.Now) + 1})
	c.noteRunning(false)
}

func (c *controller) noteRunning(longStopped bool) {
	c.note.longStopped, c.note.running = longStopped, c.Now
}

func (c *controller) longStopped() bool {
	return c.note.longStopped || c.Now-c.note.running > rejoin.LongStop
}

// proven tells whether the disk is known to have all that the replica has acknowledged.
func (c *controller) proven() bool {
	noted := c.note.log
	return c.voting || noted.End != rejoin.Position{} && !c.disk.log.End.Before(noted.End) && c.disk.log.Term >= noted.Term
}

// exchangeIncarnations is what a survey does to the notes. The question has the asker's own, and each answer has all that are known.
func (c *controller) exchangeIncarnations() {
	c.telling, c.surveyed = c.telling+min(c.Now-c.surveyed, rejoin.BeatTime), c.Now
	own, told := rejoin.Incarnations{c.name: c.note.incarnations[c.name]}, c.note.incarnations
	for _, o := range c.controllers {
		if o != c && c.reaches(o) {
			o.note.incarnations = o.note.incarnations.Merged(own)
			told = told.Merged(o.note.incarnations)
		}
	}
	if c.note.incarnations = told; told[c.name] > own[c.name] {
		c.beginAgain()
	}
}
