package replaystore

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// This file has all that the store knows of earlier releases' folders:
//
//   - A label of Kestrel 0.1 has no magic, checksum or take. Its file is written again, with the same video.
//   - From 0.2 to 0.5.3 a file has the first magic. Its tracks are rungs with their sound inside, in ten parts, which is what a label means
//     that says no more. So a seq's file is read as it is. A description's is written again, since it is by those that a release expires replays.
//   - 0.5.3 has the description of a replay that is held under another key.
//   - A withdrawal may have no tombstone. It is given one.
//
// Load only notes such files, so a disk that is full or hangs on writes still opens whole. Each Sync then migrates a few.

// migrationsPerSync bounds how long a new replay waits for the disk.
const migrationsPerSync = 8

const firstMagic = "KSTL"

// readFirst finishes the reading of a label that has the first magic.
func (l *label) readFirst(text []byte) {
	var old struct{ Withheld *media.Description }
	if json.Unmarshal(text, &old) == nil && old.Withheld != nil {
		l.Feed = old.Withheld
	}
	l.dated = l.Feed != nil
}

// datedFile is a file as an earlier release left it.
type datedFile struct {
	name  string
	label label
}

func (s *Store) noteIfDated(name string, l label) {
	file := datedFile{name, l}
	if l.Feed != nil && s.lacksTombstone(*l.Feed) {
		s.dated = slices.Insert(s.dated, 0, file)
	} else if l.dated {
		s.dated = append(s.dated, file)
	}
}

// migrate sends a file that fails to the back of the queue.
func (s *Store) migrate() {
	for range min(len(s.dated), migrationsPerSync) {
		file := s.dated[0]
		s.dated = s.dated[1:]
		if err := s.migrateFile(file); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) {
			s.dated = append(s.dated, file)
		}
	}
}

func (s *Store) migrateFile(file datedFile) error {
	if d := file.label.Feed; d != nil {
		if err := s.bury(*d); err != nil {
			return err
		}
	}
	f, err := s.disk.Open(s.path(file.name))
	if err != nil {
		return err
	}
	defer f.Close()
	l, offset, err := readLabel(f) // it may have been replaced since Load
	if err != nil || !l.dated {
		return err
	}
	head, err := l.encode()
	if err != nil {
		return err
	}
	parts := [][]byte{head}
	if l.Set != nil {
		for _, size := range l.Set.Sizes {
			video, err := readAt(f, offset, size)
			if err != nil {
				return err
			}
			parts, offset = append(parts, video), offset+int64(size)
		}
	}
	return s.write(file.name, parts)
}

// readUnsummedLabel gives a file of Kestrel 0.1 what it lacks. A replay's name then had one content, so every origin derives the
// same take from it, and its date is all that is known of its order. Live feeds are no longer saved.
func readUnsummedLabel(f File, head []byte) (l label, end int64, err error) {
	text, err := readText(f, head[:lengthBytes])
	if err != nil {
		return label{}, 0, err
	}
	if l.dated = true; !l.parse(text) {
		return label{}, 0, errLabel
	}
	takeOf := func(feed string) media.Take {
		digest := sha256.Sum256([]byte(feed))
		return media.NewTake(digest[:])
	}
	var old struct{ Feed struct{ Withdrawn bool } }
	switch d := l.Feed; {
	case l.Set != nil:
		l.Set.Take = takeOf(l.Set.Feed)
	case d != nil && d.Kind == media.Replay:
		stamp := uint64(max(1, d.Created.UnixMilli()))
		d.Take, d.Stamps = takeOf(d.Feed), media.Stamps{Low: stamp, High: stamp}
		if json.Unmarshal(text, &old) == nil && old.Feed.Withdrawn {
			d.Removal = media.Withdrawn
		}
	default:
		l = label{}
	}
	return l, int64(lengthBytes + len(text)), nil
}
