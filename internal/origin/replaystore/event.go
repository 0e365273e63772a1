package replaystore

import (
	"errors"
	"io/fs"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// eventFile has only a label.
const eventFile = "newest.event"

// SaveEvent replaces the saved event.
func (s *Store) SaveEvent(e media.Event) error {
	head, err := label{Event: &e}.encode()
	if err != nil {
		return err
	}
	return s.write(eventFile, [][]byte{head})
}

// LoadEvent returns the zero event if none is saved.
func (s *Store) LoadEvent() (media.Event, error) {
	switch l, err := s.loadLabel(eventFile); {
	case errors.Is(err, fs.ErrNotExist):
		return media.Event{}, nil
	case l.Event == nil:
		return media.Event{}, err
	default:
		return *l.Event, nil
	}
}
