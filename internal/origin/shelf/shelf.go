// Package shelf is an origin's disk: one folder, with a file for each feed's description and one for each seq of a
// replay. A file is whole or absent after a power cut, and present once the call that saved it has returned.
package shelf

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
)

// A file is the length of its label (4 bytes, big-endian), the label as JSON, and then each rung's bytes.
const (
	extension     = ".kestrel"
	partial       = ".partial"
	maxLabelBytes = 1 << 20
)

type label struct {
	Feed *segment.Description `json:",omitempty"`
	Set  *Set                 `json:",omitempty"`
}

// Set describes one seq at every rung.
type Set struct {
	Feed    string
	Seq     int
	Sizes   []int
	Digests []segment.Digest
}

// Shelf is one folder. Calls about different feeds may run side by side.
type Shelf struct {
	disk Disk
	dir  string
}

// New uses a folder that exists.
func New(disk Disk, dir string) *Shelf { return &Shelf{disk, dir} }

func (s *Shelf) feedPath(feed string) string { return filepath.Join(s.dir, feed+extension) }

func (s *Shelf) setPath(feed string, seq int) string {
	return s.feedPath(fmt.Sprintf("%s@%d", feed, seq))
}

// Load lists what is saved. It passes over a damaged file, which the other origin can replace.
func (s *Shelf) Load() (feeds []segment.Description, sets []Set, err error) {
	// The folder itself may be new, and is no safer than its name in its parent.
	if err := s.syncFolder(filepath.Dir(s.dir)); err != nil {
		return nil, nil, err
	}
	names, err := s.disk.List(s.dir)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range names {
		path := filepath.Join(s.dir, name)
		switch filepath.Ext(name) {
		case partial:
			err = s.disk.Remove(path)
		case extension:
			var l label
			if l, err = s.loadLabel(path); l.Feed != nil {
				feeds = append(feeds, *l.Feed)
			} else if l.Set != nil {
				sets = append(sets, *l.Set)
			}
		}
		if err != nil {
			slog.Error("passing over a file", "path", path, "error", err)
			err = nil
		}
	}
	// A process that was killed may have left a file that is named but whose name is not yet safe.
	return feeds, sets, s.syncFolder(s.dir)
}

func (s *Shelf) loadLabel(path string) (label, error) {
	f, err := s.disk.Open(path)
	if err != nil {
		return label{}, err
	}
	defer f.Close()
	l, _, err := readLabel(f)
	return l, err
}

func readLabel(f File) (l label, end int64, err error) {
	var prefix [4]byte
	if _, err := f.ReadAt(prefix[:], 0); err != nil {
		return label{}, 0, err
	}
	text := make([]byte, min(binary.BigEndian.Uint32(prefix[:]), maxLabelBytes))
	if _, err := f.ReadAt(text, 4); err != nil {
		return label{}, 0, err
	}
	if err := json.Unmarshal(text, &l); err != nil {
		return label{}, 0, err
	}
	impossible := func(size int) bool { return size <= 0 || size > segment.MaxBytes }
	if l.Set != nil && (len(l.Set.Sizes) != len(l.Set.Digests) || slices.ContainsFunc(l.Set.Sizes, impossible)) {
		return label{}, 0, errors.New("its label is damaged")
	}
	return l, int64(4 + len(text)), nil
}

// Read returns a saved segment, checked against its digest.
func (s *Shelf) Read(feed string, seq int, rung plan.Rung) ([]byte, error) {
	f, err := s.disk.Open(s.setPath(feed, seq))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	l, offset, err := readLabel(f)
	if err != nil {
		return nil, err
	}
	if l.Set == nil || int(rung) >= len(l.Set.Sizes) {
		return nil, fs.ErrNotExist
	}
	for _, size := range l.Set.Sizes[:rung] {
		offset += int64(size)
	}
	b := make([]byte, l.Set.Sizes[rung])
	if _, err := f.ReadAt(b, offset); err != nil {
		return nil, err
	}
	if sha256.Sum256(b) != l.Set.Digests[rung] {
		return nil, errors.New("the bytes on disk are not those that were saved")
	}
	return b, nil
}

// SaveFeed saves or replaces a feed's description.
func (s *Shelf) SaveFeed(d segment.Description) error {
	return s.save(s.feedPath(d.Feed), label{Feed: &d}, nil)
}

// SaveSet saves one seq.
func (s *Shelf) SaveSet(set Set, rungs [][]byte) error {
	return s.save(s.setPath(set.Feed, set.Seq), label{Set: &set}, rungs)
}

func (s *Shelf) save(path string, l label, rungs [][]byte) error {
	text, err := json.Marshal(l)
	if err != nil {
		return err
	}
	f, err := s.disk.Create(path + partial)
	if err != nil {
		return err
	}
	for _, b := range append([][]byte{binary.BigEndian.AppendUint32(nil, uint32(len(text))), text}, rungs...) {
		if err == nil {
			_, err = f.Write(b)
		}
	}
	if err = errors.Join(err, syncAndClose(f)); err != nil {
		return errors.Join(err, s.disk.Remove(path+partial))
	}
	if err := s.disk.Rename(path+partial, path); err != nil {
		return err
	}
	return s.syncFolder(s.dir)
}

func (s *Shelf) syncFolder(dir string) error {
	f, err := s.disk.Open(dir)
	if err != nil {
		return err
	}
	return syncAndClose(f)
}

// RemoveFeed removes a feed's description, if it is there.
func (s *Shelf) RemoveFeed(feed string) error { return s.remove(s.feedPath(feed)) }

// RemoveSet removes one seq, if it is there.
func (s *Shelf) RemoveSet(feed string, seq int) error { return s.remove(s.setPath(feed, seq)) }

func (s *Shelf) remove(path string) error {
	if err := s.disk.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
