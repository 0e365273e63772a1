package locator

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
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

// load adds the file to what has been heard since the start. It fails only if another try could do better.
func (l *locator) load() error {
	var last saved
	if text, err := os.ReadFile(l.savedPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if json.Unmarshal(text, &last) != nil || time.Since(last.At) > core.KeptFor {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, s := range last.Sessions {
		if _, heard := l.sessions[key]; !heard {
			l.sessions[key] = s
		}
	}
	for _, station := range last.Stations {
		_ = station.TellTo(l.table.Tell, time.Now(), l.node.Addresses().Radios) // its radio may have left the venue file
	}
	l.unsent = append(l.unsent, last.Stations...)
	return nil
}

// keepOnDisk overwrites no file that it has not read. It saves for the last time when ctx ends.
func (l *locator) keepOnDisk(ctx context.Context) {
	for err := l.load(); err != nil; err = l.load() {
		if slog.Warn("cannot read the saved locations", "error", err); !sleep.For(ctx, time.Second) {
			return
		}
	}
	for running := true; running; {
		running = sleep.For(ctx, saveEvery)
		l.save()
	}
}

func (l *locator) save() {
	now := time.Now()
	l.mu.Lock()
	l.table.Sweep(now)
	l.sessions.sweep(now)
	open, owed := maps.Clone(l.sessions), l.afterSave
	l.afterSave = nil
	l.mu.Unlock()
	text, err := json.Marshal(saved{now, l.all(), open})
	if err == nil {
		err = atomicfile.WriteDurably(l.savedPath(), text)
	}
	if err != nil {
		slog.Warn("cannot save the locations", "error", err)
	} else {
		owed.give()
	}
}
