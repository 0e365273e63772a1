package camera

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// MPEG-TS states no length, and may begin or end at any packet. So only bytes that are no whole packets can show that it has lost an end.

const plainBytes = 188

// packetSizes are those of plain MPEG-TS, of M2TS, and with error correction.
var packetSizes = []int64{plainBytes, 192, 204}

const mendHint = "to publish what is left, copy it with `ffmpeg -i FILE -c copy NEW.ts`"

// checkEnds refuses MPEG-TS that begins with anything else, or that breaks off within a packet or a picture.
func checkEnds(file *io.SectionReader, c contents) error {
	const (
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

// checkCounters refuses MPEG-TS that has lost whole packets. Its stamps then step ahead where a counter does not run on. So they may
// where files were joined, but there every counter starts again. Joined captures of one stream are the same bytes as one with a loss.
func checkCounters(file *io.SectionReader, c contents) error {
	pictures := slices.DeleteFunc(slices.Clone(c.packets), func(p packet) bool { return !p.picture })
	var reached, usual time.Duration
	for i, p := range pictures {
		step := p.stamp - reached
		if i > 1 && step > usual+leastLoss && !countsOn(file, pictures, i) {
			return fmt.Errorf("%w: %s", c.lost(reached-pictures[0].stamp), mendHint)
		}
		if step > 0 || step < -sureLoss {
			reached, usual = p.stamp, min(step.Abs(), leastLoss)
		}
	}
	return nil
}

// countsOn is false if any track or table skips a number across the start of a picture, unless all count anew there. It looks no further than the key frames on either side,
// since a packager may count anew at each.
func countsOn(file io.ReaderAt, pictures []packet, i int) bool {
	const hasPayload, counter, padding, mostPictures = 0x10, 0x0f, 0x1fff, 30
	first, last := i-1, i
	for first > max(0, i-mostPictures) && !pictures[first].key {
		first--
	}
	for last+1 < min(len(pictures), i+mostPictures) && !pictures[last+1].key {
		last++
	}
	for _, size := range packetSizes {
		type seen struct {
			at    int64
			count byte
		}
		newest, h, anew := map[uint16]seen{}, [4]byte{'G'}, byte(0xff)
		var skipsTo []byte
		for at := pictures[first].at; h[0] == 'G' && at <= pictures[last].at; at += size {
			h = [4]byte{}
			_, _ = file.ReadAt(h[:], at+(size-plainBytes)%16) // what cannot be read is no packet
			if id := binary.BigEndian.Uint16(h[1:]) & padding; id != padding && h[3]&hasPayload != 0 {
				was, known := newest[id]
				if newest[id] = (seen{at, h[3]}); known && was.at < pictures[i].at && at > pictures[i-1].at && (h[3]-was.count)&counter > 1 {
					skipsTo = append(skipsTo, h[3]&counter)
				}
				if at == pictures[i].at && h[3]&counter <= 1 { // at which muxers begin
					anew = h[3] & counter
				}
			}
		}
		if h[0] == 'G' {
			return !slices.ContainsFunc(skipsTo, func(count byte) bool { return count != anew })
		}
	}
	return true
}
