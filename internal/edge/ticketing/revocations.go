package ticketing

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"path/filepath"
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

// Take never waits for the disk.
func (r *Revocations) Take(m *proto.Revocations) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.Supersedes(&r.newest) {
		r.newest = *m
		r.set(m.List)
		r.file.Changed()
	}
	if !r.known.Swap(true) { // which mends a damaged file, also in a venue that has revoked nothing
		r.file.Changed()
	}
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
