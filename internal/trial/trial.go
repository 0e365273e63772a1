// Package trial switches a process to the other side of one trade-off, so that a drill can measure it:
//
//	kestrel drill SCENARIO --out DIR --set trial=NAME
//
// It is here to be measured and then taken out.
package trial

// The trials.
const (
	Equal        = "equal"         // links share equally among open requests
	Paced        = "paced"         // links send to each viewer at 1.25 times its share
	FirstLowest  = "first-lowest"  // a fan who waits gets the lowest rung
	First40      = "first-40"      // or the highest that comes in 40 ms
	FirstGranted = "first-granted" // or the granted one
	Pieces8      = "pieces-8"      // a segment has at most 8 pieces
	Ranges       = "ranges"        // pieces come as responses to HTTP range requests
	DeadOnly     = "dead-only"     // pieces move only off dead paths, and no rung is given up
	NoLower      = "no-lower"      // late pieces move, but no rung is given up
)

// Names lists the trials.
var Names = []string{Equal, Paced, FirstLowest, First40, FirstGranted, Pieces8, Ranges, DeadOnly, NoLower}

// Name is this process's trial, or empty. It is set once, at the start.
var Name string

// Shares tells whether links serve many requests at once, rather than in deadline order.
func Shares() bool { return Name == Equal || Name == Paced }

// KeepsRung tells whether phones keep to their granted rung however late it runs.
func KeepsRung() bool { return Name == DeadOnly || Name == NoLower }

// QuantumBytes is the most that one request gets at a turn on a link that shares.
const QuantumBytes = 16<<10 - 64
