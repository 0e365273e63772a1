package camera

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"math"
	"time"
)

// AVI and ASF (WMV) state their size in bytes. ffmpeg shortens or hides the length of one that is cut off, so only that size shows it.

// The GUIDs of ASF's Header Object and Data Object, as a file has them.
const (
	asfHeader = "\x30\x26\xb2\x75\x8e\x66\xcf\x11\xa6\xd9\x00\xaa\x00\x62\xce\x6c"
	asfData   = "\x36\x26\xb2\x75\x8e\x66\xcf\x11\xa6\xd9\x00\xaa\x00\x62\xce\x6c"
)

// checkSize refuses a file that has fewer bytes than it states.
func checkSize(file *io.SectionReader) error {
	if stated := statedSize(file); stated > file.Size() {
		return cutOff(file.Size(), stated)
	}
	return nil
}

func cutOff(size, stated int64) error {
	return fmt.Errorf("it is damaged, and ends after %d of %d bytes: the rest is missing", size, stated)
}

// checkFragments refuses a fragmented MP4 whose chain of boxes breaks before the closing one. It states no length, so ffmpeg takes any break
// for its end. Many have no closing box, and what follows their last fragment is a trailer, unless that is damaged or more fragments follow.
func checkFragments(file io.ReaderAt, size int64, damaged bool) error {
	const fragmentStart = "moof\x00\x00\x00\x10mfhd"
	end, open := lastFragment(file)
	if !open {
		return nil
	} else if end > size {
		return cutOff(size, end)
	}
	block := make([]byte, 1<<20)
	for at := end; at < size; at += int64(len(block) - len(fragmentStart)) {
		if n, _ := file.ReadAt(block, at); damaged || bytes.Contains(block[:n], []byte(fragmentStart)) {
			return fmt.Errorf("it is damaged, and its fragments break off at byte %d of %d", end, size)
		}
	}
	return nil
}

// lastFragment finds where the last fragment of an MP4's chain of boxes ends. It is open if there is one, and no closing box follows.
func lastFragment(file io.ReaderAt) (end int64, open bool) {
	for kind, at := range boxes(file) {
		if open = kind == "moof" || open && kind != "mfra"; kind == "moof" || kind == "mdat" {
			end = at
		}
	}
	return end, open
}

// boxes gives the kind of each of an MP4's outer boxes, and where it ends.
func boxes(file io.ReaderAt) iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		for at := int64(0); ; {
			var head [16]byte
			_, _ = file.ReadAt(head[:], at) // past the end it is all zeros
			length := int64(binary.BigEndian.Uint32(head[:]))
			if length == 1 {
				length = int64(binary.BigEndian.Uint64(head[8:]))
			}
			if at += length; length < 8 || at < 0 || !yield(string(head[4:8]), at) {
				return
			}
		}
	}
}

// statedSize is where the last of a file's outer chunks ends, or 0 for other formats. A file that was written to a pipe states too little, or nothing.
func statedSize(file io.ReaderAt) (end int64) {
	for form := "AVI "; ; form = "AVIX" {
		var head [24]byte
		if _, err := file.ReadAt(head[:], end); err != nil {
			return end
		}
		var size int64
		if guid := string(head[:16]); guid == asfHeader && end == 0 || guid == asfData {
			size = int64(binary.LittleEndian.Uint64(head[16:]))
		} else if riff := binary.LittleEndian.Uint32(head[4:]); string(head[:4]) == "RIFF" && string(head[8:12]) == form && riff != math.MaxUint32 {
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
func aviPictures(file io.ReaderAt) (each, all time.Duration) {
	head := make([]byte, 64<<10)
	_, _ = file.ReadAt(head, 0) // the file may be shorter
	_, stream, _ := bytes.Cut(head, []byte("strh\x38\x00\x00\x00vids"))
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

// flvLength is the length that an FLV's header states, or 0. ffmpeg does not tell it from one that it has guessed by the last stamp.
func flvLength(file io.ReaderAt) time.Duration {
	head := make([]byte, 4<<10)
	_, _ = file.ReadAt(head, 0) // the file may be shorter
	_, number, _ := bytes.Cut(head, []byte("\x00\x08duration\x00"))
	if string(head[:3]) != "FLV" || len(number) < 8 {
		return 0
	}
	if seconds := math.Float64frombits(binary.BigEndian.Uint64(number)); 0 < seconds && seconds < math.MaxInt32 {
		return time.Duration(seconds * float64(time.Second))
	}
	return 0
}
