package replaystore

import (
	"errors"
	"math"
)

// probeFile is a partial file, so Load clears it away after a crash.
const probeFile = ".probe" + partial

// Probe writes, syncs and removes a small file. It returns the room that is left even if that fails, as it does on a full disk.
// A Disk that cannot tell has room without end.
func (s *Store) Probe() (freeBytes int64, err error) {
	f, err := s.disk.Create(s.path(probeFile))
	if err == nil {
		_, err = f.Write([]byte{0})
		err = errors.Join(err, syncAndClose(f), s.disk.Remove(s.path(probeFile)))
	}
	disk, ok := s.disk.(interface{ FreeBytes(string) (int64, error) })
	if !ok {
		return math.MaxInt64, err
	}
	freeBytes, unknown := disk.FreeBytes(s.dir)
	if unknown != nil {
		return math.MaxInt64, errors.Join(err, unknown)
	}
	return freeBytes, err
}
