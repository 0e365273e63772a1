package audience

// Progress says which of two Counts of one event is the better.
//
// Within an event that is the one with more tallies. At its boundaries more can be worse. What a phone played while a controller missed the
// end of one event comes with its first tally of the next, and is then in both events if the other is taken from elsewhere. So a Count
// is also judged by the one that it follows.
type Progress struct {
	// Taken counts the tallies of this event that added something and whose feeds were all known.
	// Before is the Taken of the Count that it followed.
	Taken, Before int64
}

// Progress is how far it has counted.
func (c *Count) Progress() Progress { return Progress{c.Taken, c.Before} }

// Beats is false for equals. No good beginning makes up for half of the event.
func (p Progress) Beats(other Progress) bool {
	if p.Taken > 2*other.Taken || other.Taken > 2*p.Taken {
		return p.Taken > other.Taken
	}
	return p.Before+p.Taken > other.Before+other.Taken
}

// Overrun notes that some of the tallies were the next event's. Each counts against it as much as one that was missed.
func (c *Count) Overrun(tallies int64) { c.Taken, c.Overran = max(0, c.Taken-2*tallies), true }
