package replaystore

import (
	"errors"
	"io/fs"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
)

// successionsFile has only a label. It is in no backup, since it is of use only to players that are open.
const successionsFile = "cameras.successions"

// SaveSuccessions replaces those that are saved. It may run beside any other call.
func (s *Store) SaveSuccessions(all catalog.Successions) error {
	head, err := label{Successions: all}.encode()
	if err != nil {
		return err
	}
	return s.write(successionsFile, [][]byte{head})
}

// LoadSuccessions may run beside any other call too.
func (s *Store) LoadSuccessions() (catalog.Successions, error) {
	l, err := s.loadLabel(successionsFile)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return l.Successions, err
}
