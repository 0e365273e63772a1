package plan

// A place is the lowest rung on a link. Plans give them out, and so does a link that has no plan.

const (
	// One part in ReserveShare of a link is given to no newcomer. Promise 5 covers fans while their link has an eleventh to spare, and its offer
	// leaves out a fortieth or so.
	ReserveShare = 16
	// AwaySlots is how long a place is kept: enough for a phone to give up on two edges, and for its report to come from a third.
	AwaySlots = 10
)
