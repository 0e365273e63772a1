package edge

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/edge/saved"
)

const (
	// unsentStep is how often the file is written while tallies are kept.
	unsentStep = 5 * time.Second
	// lostToldFor outlasts any outage of the controllers that a report survives.
	lostToldFor = 24 * time.Hour
)

// unsent lets the report of the night say what a restart has cost it. Tallies that wait for the controllers are only in memory, and a controller
// cannot tell an edge that was dead from one that served fans out of its reach. So the disk has the times in which they came.
type unsent struct {
	*saved.File

	mu   sync.Mutex // guards the rest
	kept interval   // is this process's, and zero if it keeps none
	lost []interval // are earlier processes'
}

// interval is by the edge's wall clock.
type interval struct{ From, Until time.Time }

func newUnsent(dataDir string) *unsent {
	u := &unsent{}
	u.File = saved.New(filepath.Join(dataDir, "unsent-tallies"), u.restore, u.save)
	return u
}

func (u *unsent) restore(text []byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if json.Unmarshal(text, &u.lost) != nil {
		u.lost = nil
	}
	u.lost = slices.DeleteFunc(u.lost, func(i interval) bool { return i.From.IsZero() || time.Since(i.Until) > lostToldFor })
	u.lost = u.lost[max(0, len(u.lost)-proto.MaxLost):]
}

func (u *unsent) save(path string) error {
	u.mu.Lock()
	text, _ := json.Marshal(append(slices.Clip(u.lost), u.kept)) // it cannot fail
	u.mu.Unlock()
	return atomicfile.WriteDurably(path, text)
}

// report takes in what a batch's links keep, and adds what earlier processes have lost.
func (u *unsent) report(now time.Time, b *proto.Batch) {
	var kept interval
	for _, l := range b.Links {
		if l.Kept == (proto.Stretch{}) {
			continue
		}
		if from := now.Add(-l.Kept.FromAgo); kept.From.IsZero() || from.Before(kept.From) {
			kept.From = from
		}
		if until := now.Add(-l.Kept.UntilAgo).Truncate(unsentStep).Add(unsentStep); until.After(kept.Until) {
			kept.Until = until
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if !kept.Until.Equal(u.kept.Until) {
		u.kept = kept
		u.Changed()
	}
	b.Lost = nil
	for _, i := range u.lost {
		if now.Sub(i.Until) < lostToldFor {
			b.Lost = append(b.Lost, proto.Stretch{FromAgo: now.Sub(i.From), UntilAgo: now.Sub(i.Until)})
		}
	}
}
