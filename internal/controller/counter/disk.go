package counter

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// folder, in the data folder, has a file for each event that is over, and the ledger under the newest event's name.
// Each is an audience.Count as a gob, in gzip, whose checksum finds damage.
const folder = "reports"

const (
	rereadEvery = 2 * time.Second
	// What has changed is saved after saveAfter, or after at most saveEvery where saving takes long.
	saveAfter, saveEvery = time.Second, 15 * time.Second
)

func (c *Counter) encode(started time.Time) ([]byte, error) {
	var plain, packed bytes.Buffer
	c.mu.Lock()
	err := ErrNoEvent
	if started.Equal(c.ledger.Event().Started) {
		err = gob.NewEncoder(&plain).Encode(c.ledger.Stored())
	} else if count := c.over[media.Event{Started: started}.Start()]; count != nil {
		err = gob.NewEncoder(&plain).Encode(count)
	}
	c.mu.Unlock()
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	_, _ = packer.Write(plain.Bytes())                        // Close reports any failure
	err = errors.Join(err, packer.Close())
	return packed.Bytes(), err
}

func decode(packed []byte) (count *audience.Count, err error) {
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	plain, err := io.ReadAll(unpacker)
	if err != nil {
		return nil, err
	}
	err = gob.NewDecoder(bytes.NewReader(plain)).Decode(&count)
	return count, err
}

// keepOnDisk reads the saved counts, and then saves those that change, for the last time when ctx ends. A round is a change, since rounds rank the counts.
func (c *Counter) keepOnDisk(ctx context.Context) {
	dir, saved := filepath.Join(c.node.DataDir, folder), map[string]mark{}
	for err := c.load(dir, saved); err != nil; err = c.load(dir, saved) {
		if slog.Warn("cannot read the saved reports, so none is saved until that passes", "error", err); !sleep.For(ctx, rereadEvery) {
			return
		}
	}
	close(c.loaded)
	for ok, rest := true, saveAfter; ok; {
		ok = sleep.For(ctx, rest)
		began, whole := time.Now(), true
		for _, m := range slices.Backward(c.marks()) { // the ledger last, which may have had the others until now
			name := fileOf(m)
			if was, has := saved[name]; !has && m.Started.IsZero() && m.Changes+m.Ms == 0 || has && was.sameCount(m) && was.Rounds == m.Rounds {
				continue
			} else if err := c.save(filepath.Join(dir, name), m); err != nil {
				slog.Warn("cannot save the report of the night", "error", err)
				began, whole = began.Add(-saveEvery), false
				break
			}
			saved[name] = m
		}
		if whole { // a backup's files name viewers, and would do so for good
			maps.DeleteFunc(saved, func(name string, _ mark) bool {
				return filepath.Ext(name) == ".restored" && os.Remove(filepath.Join(dir, name)) == nil
			})
		}
		rest = min(max(saveAfter, restFactor*time.Since(began)), saveEvery)
	}
}

func fileOf(m mark) string { return m.Started.UTC().Format("20060102-150405.000") + ".gob.gz" }

// load takes in all of the files or none. It skips only those that are damaged.
func (c *Counter) load(dir string, saved map[string]mark) error {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // there is none before the first fan
		return err
	}
	files = slices.DeleteFunc(files, fs.DirEntry.IsDir)
	packed := make([][]byte, len(files))
	for i, file := range files {
		if packed[i], err = os.ReadFile(filepath.Join(dir, file.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for i, file := range slices.Backward(files) { // the newest first, or an event that is over would be counted on meanwhile
		count, err := decode(packed[i])
		if err != nil {
			slog.Warn("a report is damaged, so it is taken from the other controllers", "file", file.Name(), "error", err)
			continue
		}
		if saved[file.Name()] = (mark{Changes: -1}); len(count.Fans) == 0 {
			saved[file.Name()] = markOf(count)
		}
		c.adopt(count)
	}
	return nil
}

func (c *Counter) save(path string, m mark) error {
	packed, err := c.encode(m.Started)
	if err = errors.Join(err, atomicfile.MakeFolder(filepath.Dir(path))); err != nil {
		return err
	}
	return atomicfile.WriteDurably(path, packed)
}

func (c *Counter) hasReadDisk() bool {
	select {
	case <-c.loaded:
		return true
	default:
		return false
	}
}

// awaitDisk tells whether the saved counts have been read.
func (c *Counter) awaitDisk() bool {
	select {
	case <-c.loaded:
		return true
	case <-time.After(askTime):
		return false
	}
}
