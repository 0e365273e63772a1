package witness

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
)

// Origins hold the same replays, so their disks fill together, and two witnesses are too many to lose. Votes are therefore written in
// place, to two files in turn, whose room is taken beforehand. A write that is cut short spoils only the older copy.
//
// A file is the SHA-256 of the rest, the number of the write, the text's length, the text, and zeros.

const (
	headBytes = sha256.Size + 16
	// reserveBytes is the least room for more votes: enough for the first drains of 150 links.
	reserveBytes = 64 << 10
)

// disk is not safe for concurrent use.
type disk struct {
	dir    string
	writes uint64
}

func (d *disk) path(write uint64) string { return filepath.Join(d.dir, fmt.Sprint("votes.", write%2)) }

// read returns the newest text that is whole, or nil.
func (d *disk) read() (text []byte) {
	for copy := range uint64(2) {
		file, _ := os.ReadFile(d.path(copy)) // a witness may forget
		if len(file) < headBytes {
			continue
		}
		number, length := binary.BigEndian.Uint64(file[sha256.Size:]), binary.BigEndian.Uint64(file[sha256.Size+8:])
		file = file[:headBytes+min(length, uint64(len(file)-headBytes))]
		if sha256.Sum256(file[sha256.Size:]) == [sha256.Size]byte(file) && number > d.writes {
			text, d.writes = file[headBytes:], number
		}
	}
	return text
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
		_, _ = file.Write(make([]byte, reserveBytes)) // on a full disk, the reserve that there is must do
	}
	if err = errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncFolder(d.dir)); err == nil {
		d.writes++
	}
	return err
}
