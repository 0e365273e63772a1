package locator

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	core "github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// Accounting may not speak of a phone again for many minutes. So the locator keeps what it knows on disk, for when it restarts
// together with all the edges. A file that is lost or old costs only that wait.

const saveEvery = 10 * time.Second

type saved struct {
	At       time.Time
	Stations []locations.Station
	Sessions sessions
}

func (l *locator) savedPath() string { return filepath.Join(l.node.DataDir, "locations.json") }

func (l *locator) load() {
	var last saved
	if text, err := os.ReadFile(l.savedPath()); err != nil || json.Unmarshal(text, &last) != nil || time.Since(last.At) > core.KeptFor {
		return
	}
	maps.Copy(l.sessions, last.Sessions)
	for _, station := range last.Stations {
		_ = station.TellTo(l.table.Tell, time.Now(), l.node.Addresses().Radios) // its radio may have left the venue file
	}
}

func (l *locator) keepSaving(ctx context.Context) {
	for sleep.For(ctx, saveEvery) {
		l.save()
	}
}

func (l *locator) save() {
	now := time.Now()
	l.mu.Lock()
	l.table.Sweep(now)
	l.sessions.sweep(now)
	open := maps.Clone(l.sessions)
	l.mu.Unlock()
	text, err := json.Marshal(saved{now, l.all(), open})
	if err == nil {
		err = atomicfile.WriteDurably(l.savedPath(), text)
	}
	if err != nil {
		slog.Warn("cannot save the locations", "error", err)
	}
}
