package ticketing

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// Revocations keeps the newest list that any controller has sent. It is safe for concurrent use.
type Revocations struct {
	path    string
	set     func([]proto.Revocation)
	heard   chan struct{}
	hear    func()
	changed chan struct{}

	mu     sync.Mutex // guards newest
	newest proto.Revocations
}

// OpenRevocations calls set with the list on the disk, and later with each newer one.
func OpenRevocations(dataDir string, set func([]proto.Revocation)) *Revocations {
	r := &Revocations{path: filepath.Join(dataDir, "revocations.json"), set: set, heard: make(chan struct{}), changed: make(chan struct{}, 1)}
	r.hear = sync.OnceFunc(func() { close(r.heard) })
	if text, _ := os.ReadFile(r.path); json.Unmarshal(text, &r.newest) != nil { // any controller sends it again
		r.newest = proto.Revocations{}
	}
	set(r.newest.List)
	return r
}

// Heard is closed once a controller has sent a list.
func (r *Revocations) Heard() <-chan struct{} { return r.heard }

// Take never waits for the disk.
func (r *Revocations) Take(m *proto.Revocations) {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.hear()
	if m.Version > r.newest.Version {
		r.newest = *m
		r.set(m.List)
		r.change()
	}
}

func (r *Revocations) change() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// Run saves each new list, until ctx ends.
func (r *Revocations) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.changed:
		}
		r.mu.Lock()
		text, _ := json.Marshal(r.newest) // it has only numbers
		r.mu.Unlock()
		if err := atomicfile.WriteDurably(r.path, text); err != nil {
			slog.Warn("cannot save the revoked tickets", "error", err)
			sleep.For(ctx, 10*time.Second)
			r.change()
		}
	}
}
