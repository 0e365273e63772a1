package replaystore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// An event's file has only a label. A backup that is unpacked here writes over newestEvent, so each is also saved under its start.
const (
	eventExtension = ".event"
	newestEvent    = "newest" + eventExtension
)

// SaveEvent saves an event that is newer than any saved.
func (s *Store) SaveEvent(e media.Event) error {
	head, err := label{Event: &e}.encode()
	if err != nil {
		return err
	}
	own := eventFile(e)
	if err := errors.Join(s.write(own, [][]byte{head}), s.write(newestEvent, [][]byte{head})); err != nil {
		return err
	}
	if s.event != nil {
		s.event = &e
	}
	names, _ := s.eventFiles()
	for _, name := range names {
		if name < own {
			_ = s.disk.Remove(s.path(name)) // it only takes room
		}
	}
	return nil
}

// LoadEvent returns the newest that is saved, or the zero event if none is, and the files that cannot be read and may have a newer one.
// Once there is no such file, the disk is not read again.
func (s *Store) LoadEvent() (newest media.Event, unread []catalog.Unread, _ error) {
	if s.event != nil {
		return *s.event, nil, nil
	}
	names, err := s.eventFiles()
	if err != nil {
		return newest, nil, err
	}
	failed := map[string]error{}
	for _, name := range names {
		if l, err := s.loadLabel(name); l.Event != nil {
			newest = newest.Newer(*l.Event)
		} else if !errors.Is(err, fs.ErrNotExist) {
			failed[name] = cmp.Or(err, errLabel)
		}
	}
	for _, name := range names {
		// An event's own file is written first, so newestEvent has none that is newer than all of those.
		superseded := newest.Start() > 0 && (name == newestEvent || name <= eventFile(newest))
		if failed[name] != nil && !superseded {
			unread = append(unread, catalog.Unread{File: s.path(name), Err: failed[name]})
		}
	}
	if unread == nil {
		s.event = &newest
	}
	return newest, unread, nil
}

func eventFile(e media.Event) string { return fmt.Sprintf("%016d%s", int64(e.Start()), eventExtension) }

func (s *Store) eventFiles() ([]string, error) {
	names, err := s.disk.List(s.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != eventExtension })
	slices.Sort(names)
	return names, err
}
