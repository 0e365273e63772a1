package audience

import "github.com/kestrel-fabric/kestrel/internal/core/plan"

// A round is a time in which a controller has exchanged Counts with a majority. A viewing that its phone no longer tells is kept for
// keepRounds. So a controller that is cut off forgets nothing, and a Count that is under staleRounds behind another has had all
// that the other has forgotten. Two that miss nothing are up to one round apart.
const keepRounds, staleRounds = 4, 2

// Progress says which of two Counts of one event is kept, and absorbs the other.
//
// First comes the one that may have forgotten what the other lacks. Else it is the one with more tallies, whose periods and peaks are truer.
// One that missed the end of the last event has had too much of each running viewing, so a Count is also judged by the one that it follows.
type Progress struct {
	// Taken counts the tallies of this event that added something and whose feeds were all known.
	// Before is the Taken of the Count that it followed. Rounds runs on from event to event.
	Taken, Before, Rounds int64
	// Overran says that it has some of the next event. Closed says that the event is over, and that it has absorbed every controller's Count.
	Overran, Closed bool
}

// Progress is how far it has counted.
func (c *Count) Progress() Progress {
	return Progress{c.Taken, c.Before, c.Rounds, c.Overran, c.Closed}
}

// Beats is false for equals. No good beginning makes up for half of the event.
func (p Progress) Beats(other Progress) bool {
	switch {
	case p.Closed != other.Closed:
		return p.Closed
	case !p.Closed && max(p.Rounds-other.Rounds, other.Rounds-p.Rounds) >= staleRounds:
		return p.Rounds > other.Rounds
	case p.Overran != other.Overran:
		return other.Overran
	case p.Taken > 2*other.Taken || other.Taken > 2*p.Taken:
		return p.Taken > other.Taken
	}
	return p.Before+p.Taken > other.Before+other.Taken
}

// EndRound forgets what a majority has had time to absorb. lastIsOpen says that the Count of the event before still has its fans.
func (c *Count) EndRound(lastIsOpen bool) {
	c.Rounds++
	for _, f := range c.Fans {
		for i := range f.Sessions {
			f.Sessions[i].endRound(lastIsOpen)
		}
	}
}

// Close forgets the fans of an event that is over. whole says that it has absorbed every controller's Count.
func (c *Count) Close(whole bool) {
	c.Closed, c.Fans, c.watching = whole, map[plan.ViewerID]*fan{}, nil
}
