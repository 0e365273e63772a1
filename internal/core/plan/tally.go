package plan

import (
	"hash/fnv"
	"time"
)

// MaxTallied is the most viewings in a Tally.
const MaxTallied = 8

// Tally is what a phone has played. Its figures are running totals, so one that is lost or repeated changes no count.
type Tally struct {
	Viewer ViewerID
	// Session is drawn at random for each life of the player, in which its viewings are numbered from 0.
	Session uint32
	// First is the number of Viewings[0], and the rest follow on. Those before it have ended, and are not told again.
	First int
	// Links are those that it has paths to, up or down.
	Links    []LinkID
	Viewings []Viewing
	// Nameless says that an edge began it for a stock player with no name, and so cannot tell whether that has come from another edge.
	Nameless bool
	// Age is how long its edge has had it, when that sends it to the controllers. It dates the tally with no shared clock.
	Age time.Duration
}

// Viewing is what has followed one tap or seek.
type Viewing struct {
	Feed FeedKey
	// Sought says that it goes on from another viewing of the same feed, and so is no new view.
	Sought, Ended bool
	// WaitedMs is its start-up and its stalls, and StartMs the start-up alone.
	WaitedMs, StartMs int
	// PlayedMs is its time on screen, by rung.
	PlayedMs []int
}

// FeedKey stands for a feed's short name.
type FeedKey uint32

// KeyOf is the 32-bit FNV-1a hash of the name.
func KeyOf(shortName string) FeedKey {
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(shortName)) // it never fails
	return FeedKey(hash.Sum32())
}
