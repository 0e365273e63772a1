// Package replaystore is an origin's disk: one folder, with a file for each take's description and one for each seq of a
// replay. A file is whole or absent after a power cut, and present once the call that saved it has returned. Every
// byte of it is under a checksum or a digest.
package replaystore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

const (
	extension = ".kestrel"
	partial   = ".partial"
	// tombstone follows a withdrawn replay's full name, in the name of an empty file. Were its description the only record, one bad
	// sector would let in a peer's older copy.
	tombstone = ".withdrawn"
	// removedEnding is that of a description which could not be written again when its take was removed.
	removedEnding = "@removed" + extension
	// givenUp ends the name of an empty file, which says that the operator has deleted a description that could not be read.
	givenUp = ".given-up"
	// described is the seq under which a take's description is filed.
	described = -1
)

type key struct {
	id  media.ID
	seq int
}

// Store is one folder. Reads may run beside anything, and all other calls one at a time.
type Store struct {
	disk Disk
	dir  string
	// unread has the files that Load has yet to take in, and whether it has tried. Nil means all.
	unread map[string]bool
	taken  map[string]bool // the files that must not be written over by another take
	// takes has, by feed, the descriptions that are on the disk and can be read.
	takes  map[string]map[media.ID]summary
	synced bool              // Sync has succeeded
	buried map[media.ID]bool // the takes that have a tombstone
	event  *media.Event      // the newest that is saved; nil until that is known
	dated  []datedFile       // those that are still to be migrated
	// identities has the folder's. There are several if folders have been copied together.
	identities []string

	mu sync.Mutex // guards files, and is never held across a call to the disk
	// files has each key's, and first the one that is written to. A backup may bring a second, under another name.
	files map[key][]string
}

// New uses a folder that exists.
func New(disk Disk, dir string) *Store {
	return &Store{disk: disk, dir: dir, taken: map[string]bool{}, takes: map[string]map[media.ID]summary{}, buried: map[media.ID]bool{}, files: map[key][]string{}}
}

// Load returns what is saved. A file that cannot be read, or is damaged, is returned as unread. Each later call tries
// those files again, and returns only what they give. What it returns can be read, but is safe only after Sync.
func (s *Store) Load() (takes []media.Description, sets []media.Announcement, unread []catalog.Unread, err error) {
	first := s.unread == nil
	if first {
		if s.unread, err = s.list(); err != nil {
			return nil, nil, nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.unread)) {
		l, err := s.loadLabel(name)
		if errors.Is(err, fs.ErrNotExist) { // the operator has deleted it
			if hint := hintOf(name); s.unread[name] && hint.seq == described {
				_ = s.Mark(hint.id.String() + givenUp) // or else the seqs are reported
			}
			delete(s.unread, name)
			delete(s.taken, name)
			continue
		}
		s.taken[name] = !errors.Is(err, errDamaged) // a file that only cannot be read now may yet be good
		if err != nil {
			id := hintOf(name).id
			unread = append(unread, catalog.Unread{File: s.path(name), Feed: id.Feed, Take: id.Take, Err: err})
			if !s.unread[name] {
				slog.Error("passing over a file for now", "path", s.path(name), "error", err)
			}
			s.unread[name] = true
			continue
		}
		delete(s.unread, name)
		if l.Feed != nil {
			if strings.HasSuffix(name, removedEnding) {
				l.Feed.Merge(media.Description{Removal: media.Expired})
			}
			l.Feed.WasWhole = slices.Contains(s.identities, l.WholeIn)
			takes = append(takes, *l.Feed)
			s.note(*l.Feed)
		} else if l.Set != nil {
			sets = append(sets, *l.Set)
		}
		s.file(l.key(), name)
		s.noteIfDated(name, l)
	}
	if slices.SortFunc(takes, media.Description.Compare); first {
		takes = append(takes, s.onlyBuried(takes)...)
	}
	return takes, sets, slices.DeleteFunc(unread, func(u catalog.Unread) bool { return s.superseded(filepath.Base(u.File)) }), nil
}

// Undescribed gives one file of each take that some seqs are of, for which no description has been found. It leaves out
// what the operator has deleted or given up.
func (s *Store) Undescribed(orphans []media.Announcement) (all []catalog.Unread) {
	for _, a := range slices.CompactFunc(slices.Clone(orphans), func(a, b media.Announcement) bool { return a.ID == b.ID }) {
		name := s.fileOf(key{a.ID, a.Seq})
		if _, err := s.loadLabel(name); !errors.Is(err, fs.ErrNotExist) && !s.Marked(a.ID.String()+givenUp) && !s.Marked(a.Feed+givenUp) {
			err = fmt.Errorf("the description of %v is missing", a.ID)
			all = append(all, catalog.Unread{File: s.path(name), Feed: a.Feed, Take: a.Take, Err: err})
		}
	}
	return all
}

// onlyBuried describes the withdrawals of which the tombstone is all that could be read.
func (s *Store) onlyBuried(read []media.Description) (takes []media.Description) {
	rest := maps.Clone(s.buried)
	for _, d := range read {
		if d.Removal == media.Withdrawn {
			delete(rest, d.ID())
		}
	}
	for id := range rest {
		takes = append(takes, media.Description{Feed: id.Feed, Take: id.Take, Kind: media.Replay, Removal: media.Withdrawn})
	}
	return takes
}

// Sync makes safe what an earlier process left: it may have been killed between naming a file and syncing the folder. The folder
// itself may be new, and is no safer than its name in its parent. Once that has succeeded it is not done again.
//
// It also migrates the files of earlier releases that Load has found. A failure there is no error, and the next call tries again.
func (s *Store) Sync() (err error) {
	if !s.synced {
		err = errors.Join(s.syncFolder(filepath.Dir(s.dir)), s.syncFolder(s.dir))
		s.synced = err == nil
	}
	if s.synced {
		s.migrate()
	}
	return err
}

func (s *Store) list() (map[string]bool, error) {
	names, err := s.disk.List(s.dir)
	if err != nil {
		return nil, err
	}
	files := map[string]bool{}
	for _, name := range names {
		switch filepath.Ext(name) {
		case partial:
			_ = s.disk.Remove(s.path(name)) // it only takes room
		case extension:
			files[name] = false
		case identityExtension:
			s.identities = append(s.identities, name)
		case tombstone:
			if id := media.ParseID(strings.TrimSuffix(name, tombstone)); id.Take != 0 {
				s.buried[id] = true
			}
		}
	}
	return files, nil
}

func (s *Store) path(name string) string { return filepath.Join(s.dir, name) }

func (s *Store) loadLabel(name string) (label, error) {
	f, err := s.disk.Open(s.path(name))
	if err != nil {
		return label{}, err
	}
	defer f.Close()
	l, _, err := readLabel(f)
	return l, err
}

func (s *Store) file(k key, name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.files[k], name) {
		s.files[k] = append([]string{name}, s.files[k]...)
	}
}

func (s *Store) fileOf(k key) string { return cmp.Or(s.filesOf(k)...) }

func (s *Store) filesOf(k key) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[k]
}

// Read returns a saved segment, checked against its digest, and what was saved with it.
func (s *Store) Read(ref media.Ref) (video []byte, saved *media.Announcement, err error) {
	err = fs.ErrNotExist
	for _, name := range s.filesOf(key{ref.ID(), ref.Seq}) {
		if video, saved, err = s.readFrom(name, ref); err == nil {
			break
		}
	}
	return video, saved, err
}

// LostTake tells whether the description of a take, which was saved, is now missing or damaged.
func (s *Store) LostTake(id media.ID) bool {
	return !slices.ContainsFunc(s.filesOf(key{id, described}), func(name string) bool {
		_, err := s.loadLabel(name)
		return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged)
	})
}

func (s *Store) readFrom(name string, ref media.Ref) ([]byte, *media.Announcement, error) {
	f, err := s.disk.Open(s.path(name))
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	return readTrack(f, key{ref.ID(), ref.Seq}, ref.Track())
}

// SaveTake saves or replaces a take's description, and deletes the seqs of one that is removed. Those never go while the disk says that
// they are wanted, or they would pass for lost.
func (s *Store) SaveTake(d media.Description) error {
	err := s.record(d)
	if d.Removal == media.Kept {
		return err
	} else if err == nil {
		return s.removeSets(d.ID())
	}
	s.markRemoved(d.ID()) // the disk may be full
	if err := s.removeSets(d.ID()); err != nil {
		return err
	}
	return s.record(d)
}

// markRemoved gives a take's description a name by which Load takes it for expired, at least. That needs no room.
func (s *Store) markRemoved(id media.ID) {
	k, name := key{id, described}, id.String()+removedEnding
	if old := s.fileOf(k); old != "" && old != name && s.disk.Rename(s.path(old), s.path(name)) == nil {
		s.file(k, name)
		_ = s.syncFolder(s.dir) // room must be made in any case
	}
}

func (s *Store) record(d media.Description) error {
	l, err := label{Feed: &d}, s.bury(d)
	if d.WasWhole && d.Removal == media.Kept {
		l.WholeIn, err = s.identify()
	}
	if err != nil {
		return err
	}
	if err = s.save(l, nil); err == nil {
		s.note(d)
	}
	return err
}

func (s *Store) lacksTombstone(d media.Description) bool {
	return d.Removal == media.Withdrawn && d.Kind == media.Replay && !s.buried[d.ID()]
}

// bury gives a withdrawn replay its tombstone, if it has none.
func (s *Store) bury(d media.Description) error {
	if !s.lacksTombstone(d) {
		return nil
	}
	if err := s.Mark(d.ID().String() + tombstone); err != nil {
		return err
	}
	s.buried[d.ID()] = true
	return nil
}

// SaveSet saves one seq, whose bytes are given track after track.
func (s *Store) SaveSet(set media.Announcement, runs [][]byte) error {
	return s.save(label{Set: &set}, runs)
}

func (s *Store) save(l label, runs [][]byte) error {
	head, err := l.encode()
	if err != nil {
		return err
	}
	name := s.nameFor(l.key())
	s.file(l.key(), name) // even a write that fails may leave the file there
	s.taken[name] = true
	delete(s.unread, name)
	if err := s.write(name, append([][]byte{head}, runs...)); err != nil {
		return err
	}
	_ = s.removeFiles(l.key(), 1) // any other only takes room
	return nil
}

// Mark leaves an empty file.
func (s *Store) Mark(name string) error { return s.write(name, nil) }

// Marked tells whether there is such a file.
func (s *Store) Marked(name string) bool {
	f, err := s.disk.Open(s.path(name))
	return err == nil && f.Close() == nil
}

func (s *Store) write(name string, parts [][]byte) error {
	path := s.path(name)
	f, err := s.disk.Create(path + partial)
	if err != nil {
		return err
	}
	for _, b := range parts {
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

func (s *Store) syncFolder(dir string) error {
	f, err := s.disk.Open(dir)
	if err != nil {
		return err
	}
	return syncAndClose(f)
}

func (s *Store) removeSets(id media.ID) error {
	for name := range s.unread { // a damaged file is known only by its name
		seq := hintOf(name).seq
		damaged := !s.taken[name] && strings.HasPrefix(name, id.Feed+"@") && s.fileOf(key{id, described}) == id.Feed+extension
		if seq != described && (damaged || s.owns(key{id, seq}, name)) && s.disk.Remove(s.path(name)) == nil {
			delete(s.unread, name)
			delete(s.taken, name)
		}
	}
	for k := range s.files { // only this goroutine changes it
		if k.id != id || k.seq == described {
			continue
		}
		if err := s.removeFiles(k, 0); err != nil {
			return err
		}
	}
	return nil
}

// removeFiles deletes a key's files, but for so many.
func (s *Store) removeFiles(k key, keep int) error {
	for i, name := range slices.Backward(s.filesOf(k)[keep:]) {
		if err := s.disk.Remove(s.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		delete(s.taken, name)
		s.mu.Lock()
		if s.files[k] = s.files[k][:keep+i]; keep+i == 0 {
			delete(s.files, k)
		}
		s.mu.Unlock()
	}
	return nil
}
