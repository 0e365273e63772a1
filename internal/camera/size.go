package camera

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
)

// AVI and ASF (WMV) state their size in bytes. ffmpeg shortens or hides the length of one that is cut off, so only that size shows it.

// The GUIDs of ASF's Header Object and Data Object, as a file has them.
const (
	asfHeader = "\x30\x26\xb2\x75\x8e\x66\xcf\x11\xa6\xd9\x00\xaa\x00\x62\xce\x6c"
	asfData   = "\x36\x26\xb2\x75\x8e\x66\xcf\x11\xa6\xd9\x00\xaa\x00\x62\xce\x6c"
)

// checkSize refuses a file that has fewer bytes than it states.
func checkSize(name string) error {
	info, err := os.Stat(name)
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if stated := statedSize(file); stated > info.Size() {
		return fmt.Errorf("it is damaged, and ends after %d of %d bytes: the rest is missing", info.Size(), stated)
	}
	return nil
}

// statedSize is where the last of a file's outer chunks ends, or 0 for other formats. A file that was written to a pipe states too little, or nothing.
func statedSize(file io.ReaderAt) (end int64) {
	for {
		var head [24]byte
		if _, err := file.ReadAt(head[:], end); err != nil {
			return end
		}
		var size int64
		if guid := string(head[:16]); guid == asfHeader || guid == asfData {
			size = int64(binary.LittleEndian.Uint64(head[16:]))
		} else if riff := binary.LittleEndian.Uint32(head[4:]); string(head[:4]) == "RIFF" && string(head[8:11]) == "AVI" && riff != math.MaxUint32 {
			size = 8 + int64(riff) // an AVI of over 1 GB has several
		}
		if end+size <= end {
			return end
		}
		end += size
	}
}
