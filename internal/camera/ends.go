package camera

import (
	"errors"
	"fmt"
	"io"
)

// MPEG-TS states no length, and may begin or end at any packet. So only bytes that are no whole packets can show that it has lost an end.

// packetSizes are those of plain MPEG-TS, of M2TS, and with error correction.
var packetSizes = []int64{188, 192, 204}

const mendHint = "to publish what is left, copy it with `ffmpeg -i FILE -c copy NEW.ts`"

// checkEnds refuses MPEG-TS that begins with anything else, or that breaks off within a packet or a picture.
func checkEnds(file *io.SectionReader, c contents) error {
	const (
		plainBytes    = 188
		hasAdaptation = 0x20
		// maxHeadBytes is more than a recorder's own header.
		maxHeadBytes = 4 << 10
	)
	if len(c.packets) == 0 {
		return nil
	}
	header := func(at int64) (h [4]byte) {
		_, _ = file.ReadAt(h[:], at) // outside the file it is all zeros
		return h
	}
	// run follows the packets from one that ffmpeg has read, forwards or backwards, and gives the last.
	run := func(from, direction int64) (last int64) {
		most := -1
		for _, size := range packetSizes {
			at, count := from+(size-plainBytes)%16, 0 // M2TS has 4 bytes before each
			for ; header(at + direction*size)[0] == 'G'; count++ {
				at += direction * size
			}
			if header(at - direction*size)[0] == 'G' && count > most {
				last, most = at, count
			}
		}
		return last
	}
	if first := run(c.packets[0].at, -1); first > maxHeadBytes && !(piece{bytes: file}).splits() {
		return fmt.Errorf("it is damaged, and has lost its first %d bytes: %s", first, mendHint)
	}
	last := run(c.lastPlace, 1)
	// A picture's last packet is all but always stuffed. Tables and padding are filled with ones.
	unfinished := c.complaint != "" && header(last)[3]&hasAdaptation == 0 && header(last + plainBytes - 4)[3] != 0xff
	if last+plainBytes > file.Size() || unfinished {
		return errors.New("it is damaged, and breaks off within a packet: " + mendHint)
	}
	return nil
}
