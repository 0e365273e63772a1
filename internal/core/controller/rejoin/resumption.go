package rejoin

import (
	"fmt"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Whoever resumes may have been deceived by an old disk, and cannot know. So the first leader afterwards passes over the epochs that the store
// may have forgotten, and notes which plan it found. An absent replica that had a later one shows the loss when it returns.

// Resumption is that note. The zero one is none.
type Resumption struct {
	// Term and Epoch are those of the leader's claim.
	Term  uint64
	Epoch plan.Epoch
	Found plan.ID
}

// Leapt tells whether two terms are further apart than elections make them, so that the store has resumed in between.
func Leapt(from, to uint64) bool { return to > from+fenceTerms }

// LeftBehind is empty unless the log that a replica has taken went on without something that its own had committed. A disk that is
// older than the store knows it to have been shows nothing new, since the replica has been back meanwhile.
func LeftBehind(r Replica, taken Log) string {
	own, found := r.Log, taken.Plan
	if own.Committed.Epoch < taken.Resumed.Epoch {
		found = taken.Resumed.Found
	}
	switch {
	case own.End.Before(taken.Held[r.Name]):
	case found.Before(own.Committed):
		return fmt.Sprintf("this controller had plan %v, but the others went on from plan %v while it was away", own.Committed, found)
	// A resumption soon after another leaves no note. Held then shows the loss, but lags a slot, and the log shows it until it is compacted.
	case taken.Held[r.Name].Before(own.HeldCommitted[r.Name]), taken.replaced(own.Commit):
		return fmt.Sprintf("this controller had plan %v, and the others went on from an earlier point while it was away", own.Plan)
	}
	return ""
}
