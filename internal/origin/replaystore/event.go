package replaystore

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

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
	own := fmt.Sprintf("%016d%s", int64(e.Start()), eventExtension)
	if err := errors.Join(s.write(own, [][]byte{head}), s.write(newestEvent, [][]byte{head})); err != nil {
		return err
	}
	names, _ := s.eventFiles()
	for _, name := range names {
		if name < own {
			_ = s.disk.Remove(s.path(name)) // it only takes room
		}
	}
	return nil
}

// LoadEvent returns the newest that can be read, even with an error, and the zero event if none is saved.
func (s *Store) LoadEvent() (newest media.Event, err error) {
	names, err := s.eventFiles()
	for _, name := range names {
		l, unread := s.loadLabel(name)
		if err = errors.Join(err, unread); l.Event != nil {
			newest = newest.Newer(*l.Event)
		}
	}
	return newest, err
}

func (s *Store) eventFiles() ([]string, error) {
	names, err := s.disk.List(s.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != eventExtension })
	slices.Sort(names)
	return names, err
}
