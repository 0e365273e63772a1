package ticketing

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/edge/saved"
)

// Revocations keeps the newest list that any controller has sent. It is safe for concurrent use.
type Revocations struct {
	file  *saved.File
	set   func([]proto.Revocation)
	known atomic.Bool

	mu     sync.Mutex // guards newest
	newest proto.Revocations
}

// NewRevocations calls set with each newer list, whether from the disk or from a controller.
func NewRevocations(dataDir string, set func([]proto.Revocation)) *Revocations {
	r := &Revocations{set: set}
	r.file = saved.New(filepath.Join(dataDir, "revocations.json"), r.restore, r.save)
	return r
}

// Run reads the disk and saves each new list, until ctx ends.
func (r *Revocations) Run(ctx context.Context) { r.file.Run(ctx) }

// Known tells whether a controller or a sound disk has said what is revoked.
func (r *Revocations) Known() bool { return r.known.Load() }

// Take never waits for the disk. Of a controller that is behind it adds only the fresh revocations, since the others may have been undone.
func (r *Revocations) Take(m *proto.Revocations) {
	r.mu.Lock()
	defer r.mu.Unlock()
	newer, unstored := m.Supersedes(&r.newest), m.Unstored
	if newer {
		r.newest = proto.Revocations{Version: m.Version, Epoch: m.Epoch, List: m.List}
	} else if r.newest.Supersedes(m) {
		unstored = unstored[max(len(unstored)-m.Fresh, 0):]
	}
	if newer || len(unstored) > 0 {
		r.newest.List = withAll(r.newest.List, unstored)
		r.set(r.newest.List)
		r.file.Changed()
	}
	if !r.known.Swap(true) { // which mends a damaged file, also in a venue that has revoked nothing
		r.file.Changed()
	}
}

// withAll appends the lasting revocations that a list lacks. Of two for one viewer, the later counts.
func withAll(list, more []proto.Revocation) []proto.Revocation {
	has := make(map[proto.Revocation]bool, len(list))
	for _, r := range list {
		has[r] = true
	}
	list = slices.Clip(list)
	for _, r := range more {
		if r.UntilUndone && !has[r] {
			list, has[r] = append(list, r), true
		}
	}
	return list
}

func (r *Revocations) restore(text []byte) {
	var kept proto.Revocations
	if text != nil {
		checked, err := verifyChecksum(text)
		if err = errors.Join(err, json.Unmarshal(text, &kept)); err != nil {
			slog.Warn("the saved revocations are damaged, so no ticket is judged until a controller has sent them", "error", err)
			return
		}
		// Without a checksum it yields to a controller's list of the same version. Versions go by the clock, so one of the future is damaged.
		if !checked && kept.Version > time.Now().Add(time.Hour).UnixMilli() {
			kept.Version = 0
		} else if !checked {
			kept.Version = max(0, kept.Version-1)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.newest.Supersedes(&kept) {
		if !kept.Supersedes(&r.newest) { // either may have revocations that the store lacks
			kept.List = withAll(kept.List, r.newest.List)
		}
		r.newest = kept
		r.set(kept.List)
	}
	r.known.Store(true)
}

func (r *Revocations) save(path string) error {
	r.mu.Lock()
	text, _ := json.Marshal(r.newest) // it has only numbers
	r.mu.Unlock()
	return atomicfile.WriteDurably(path, withChecksum(text))
}
