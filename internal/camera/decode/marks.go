package decode

import (
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// Marks holds the capture times that a source has stated, until their pictures are decoded. It is safe for concurrent use.
type Marks struct {
	mu      sync.Mutex
	waiting []timeline.Mark // in the order in which they came
}

// Add takes in the next.
func (m *Marks) Add(mark timeline.Mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting = append(m.waiting[max(0, len(m.waiting)+1-keptReceipts):], mark)
}

// Clear forgets them all.
func (m *Marks) Clear() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting = nil
}

// Take tells when a picture was filmed, by the nearest mark before it, or gives zero. played is how long after the source's first it is.
func (m *Marks) Take(stamp, played time.Duration) (filmed time.Time) {
	const rounding = 2 * time.Millisecond
	m.mu.Lock()
	defer m.mu.Unlock()
	nearest, used := timeline.MarkReach, 0
	for i, mark := range m.waiting {
		since := stamp - mark.Stamp
		if mark.FromStart {
			since = played - mark.Stamp
		}
		if -rounding <= since && since < nearest {
			nearest, used, filmed = since, i+1, mark.Filmed.Add(since)
		}
	}
	m.waiting = slices.Delete(m.waiting, 0, used)
	return filmed
}
