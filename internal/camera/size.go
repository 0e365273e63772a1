package camera

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"time"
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
	return checkFragments(file, info.Size())
}

// checkFragments refuses a fragmented MP4 that goes on after zeros where a box should begin. ffmpeg takes those for its end.
func checkFragments(file io.ReaderAt, size int64) error {
	fragmented := false
	for at := int64(0); ; {
		var head [8]byte
		if _, err := file.ReadAt(head[:], at); err != nil {
			return nil
		}
		if fragmented && head == [8]byte{} {
			tail := make([]byte, min(size-at, 4<<10))
			if n, _ := file.ReadAt(tail, size-int64(len(tail))); len(bytes.Trim(tail[:n], "\x00")) > 0 {
				return fmt.Errorf("it is damaged, and has zeros for its fragment at byte %d of %d", at, size)
			}
		}
		length := int64(binary.BigEndian.Uint32(head[:]))
		if length < int64(len(head)) {
			return nil
		}
		fragmented, at = fragmented || string(head[4:]) == "moof", at+length
	}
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

// aviPictures is how long an AVI says that each of its pictures lasts, and all of them. Both are 0 for any other file, and all is 0 for one
// that was written to a pipe.
func aviPictures(name string) (each, all time.Duration) {
	if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
		return 0, 0
	}
	file, err := os.Open(name)
	if err != nil {
		return 0, 0
	}
	defer file.Close()
	head := make([]byte, 64<<10)
	n, _ := io.ReadFull(file, head) // the file may be shorter
	_, stream, _ := bytes.Cut(head[:n], []byte("strh\x38\x00\x00\x00vids"))
	if string(head[:4]) != "RIFF" || len(stream) < 32 {
		return 0, 0
	}
	field := func(at int) float64 { return float64(binary.LittleEndian.Uint32(stream[at:])) }
	scale, rate, start, count := field(16), field(20), field(24), field(28)
	if binary.LittleEndian.Uint32(head[4:]) == math.MaxUint32 {
		start, count = 0, 0
	}
	if one := scale / rate * float64(time.Second); one*(start+count) < math.MaxInt64 {
		return time.Duration(one), time.Duration(one * (start + count))
	}
	return 0, 0
}
