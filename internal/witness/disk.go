package witness

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
)

// Origins hold the same replays, so their disks fill together, and two witnesses are too many to lose. Copies are therefore written in
// place, to two files in turn, whose room is taken beforehand. A write that is cut short spoils only the older copy.
//
// A file is the SHA-256 of the rest, the number of the write, the text's length, the text, and zeros.

const (
	headBytes = sha256.Size + 16
	// reserveBytes is the least room for more copies: enough for the first drains of 150 links.
	reserveBytes = 64 << 10
)

// disk keeps one text. Only the caller that is using it may read or write.
type disk struct {
	dir, name string
	reserve   int
	writes    uint64
	inUse     chan struct{} // holds a token meanwhile
}

func newDisk(dir, name string, reserve int) *disk {
	return &disk{dir: dir, name: name, reserve: reserve, inUse: make(chan struct{}, 1)}
}

func (d *disk) path(write uint64) string {
	return filepath.Join(d.dir, fmt.Sprint(d.name, ".", write%2))
}

// read returns the newest text that is whole, or nil. It fails unless both files can be read or are not there.
func (d *disk) read() (text []byte, _ error) {
	d.writes = 0
	for copy := range uint64(2) {
		file, err := os.ReadFile(d.path(copy))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if len(file) < headBytes {
			continue
		}
		number, length := binary.BigEndian.Uint64(file[sha256.Size:]), binary.BigEndian.Uint64(file[sha256.Size+8:])
		file = file[:headBytes+min(length, uint64(len(file)-headBytes))]
		if sha256.Sum256(file[sha256.Size:]) == [sha256.Size]byte(file) && number > d.writes {
			text, d.writes = file[headBytes:], number
		}
	}
	return text, nil
}

// use waits for a disk that may hang for as long as ctx lasts. The caller must then call done.
func (d *disk) use(ctx context.Context) (done func(), err error) {
	select {
	case d.inUse <- struct{}{}:
		return func() { <-d.inUse }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// write returns nil once the text would outlast a power cut.
func (d *disk) write(text []byte) error {
	rest := append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, d.writes+1), uint64(len(text))), text...)
	sum := sha256.Sum256(rest)
	file, err := os.OpenFile(d.path(d.writes+1), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(append(sum[:], rest...)); err == nil {
		_, _ = file.Write(make([]byte, d.reserve)) // on a full disk, the reserve that there is must do
	}
	if err = errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncFolder(d.dir)); err == nil {
		d.writes++
	}
	return err
}
