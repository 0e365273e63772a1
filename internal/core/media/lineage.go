package media

import "cmp"

// No clock can order replays that were made by origins which knew nothing of each other's: in a partition, or on disks that were empty
// or old until a backup was restored. So each replay says which others its maker knew, as a version vector over the origins' lives.

// Count is one of the replays that a life of an origin has made, and stands for all before it too.
type Count struct {
	// Life is drawn when an origin starts. Life 0 has the replays of releases before 0.5.3, which are numbered by their stamps.
	Life   uint64
	Number uint64
}

// MaxLives bounds the length of a Lineage's After.
const MaxLives = 256

// Lineage places a replay among the others. A value is never changed, so it may be shared.
type Lineage struct {
	Made Count
	// After has the newest of each life's replays that were kept when this one was made.
	After []Count `json:",omitempty"`
}

// replaces picks one of the lineages that origins have given the same take. Either is true.
func (l Lineage) replaces(other Lineage) bool {
	return l.Made.Life != 0 && (other.Made.Life == 0 || l.Made.Life < other.Made.Life)
}

// Made is the replay's own place.
func (d Description) Made() Count {
	return cmp.Or(d.Lineage.Made, Count{Number: max(1, d.Stamps.High)})
}

// MadeAfter is the number of a life's newest replay that is known to be older than this one, or 0.
func (d Description) MadeAfter(life uint64) uint64 {
	if life == 0 && d.Lineage.Made.Life == 0 {
		return max(1, d.Stamps.Low) - 1
	}
	for _, known := range d.Lineage.After {
		if known.Life == life {
			return known.Number
		}
	}
	return 0
}
