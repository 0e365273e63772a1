package replaystore

import (
	"errors"
	"math"
)

// probeFile is a partial file, so Load clears it away after a crash.
const probeFile = ".probe" + partial

// Probe writes, syncs and removes a small file, and returns the room that is left. A Disk that cannot tell has room without end.
func (s *Store) Probe() (freeBytes int64, err error) {
	f, err := s.disk.Create(s.path(probeFile))
	if err != nil {
		return 0, err
	}
	_, err = f.Write([]byte{0})
	if err = errors.Join(err, syncAndClose(f), s.disk.Remove(s.path(probeFile))); err != nil {
		return 0, err
	}
	if disk, ok := s.disk.(interface{ FreeBytes(string) (int64, error) }); ok {
		return disk.FreeBytes(s.dir)
	}
	return math.MaxInt64, nil
}
