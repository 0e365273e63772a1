package cmaf

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

// A track's frames lie at offsets from a base, which its tfhd gives in one of three ways (ISO/IEC 14496-12, 8.8.7): as the start of
// the moof, as a place in the whole file, or, if it says nothing, as the end of the previous track's frames. The library and browsers
// always take the first. A place in the file cannot be found from one segment, but muxers give that of the moof there too.

// The flags of a tfhd.
const (
	baseInFile = 0x000001
	baseIsMoof = 0x020000
)

// layout is where one fragment lies, in bytes from the start of the video.
type layout struct {
	moof, mdat, end int
	flags           []uint32 // of each track
}

// offsetIn is where some of the video's own bytes begin.
func offsetIn(video, some []byte) int { return cap(video) - cap(some) }

// place takes in a box of the video, with its header and without.
func (c *census) place(parent, name string, box, body []byte) {
	if name == "moof" {
		c.layouts = append(c.layouts, layout{moof: offsetIn(c.video, box)})
	}
	if len(c.layouts) == 0 {
		return
	}
	switch l := &c.layouts[len(c.layouts)-1]; {
	case name == "traf":
		l.flags = append(l.flags, 0)
	case name == "tfhd" && parent == "traf" && len(body) >= 4:
		l.flags[len(l.flags)-1] = binary.BigEndian.Uint32(body)
	case name == "mdat":
		l.mdat, l.end = offsetIn(c.video, body), offsetIn(c.video, body)+len(body)
	}
}

// follows tells whether the base of the track at an index is the end of the one before.
func (l layout) follows(track int) bool {
	return track > 0 && l.flags[track]&(baseInFile|baseIsMoof) == 0
}

// locate gives the frames that the library has read their true bytes.
func (l layout) locate(video []byte, fragment *fmp4.Part) error {
	end := l.moof
	for i, track := range fragment.Tracks {
		shift := 0
		if l.follows(i) {
			shift = end - l.moof
		}
		for _, sample := range track.Samples {
			start := offsetIn(video, sample.Payload) + shift
			if end = start + len(sample.Payload); start < l.mdat || end > l.end {
				return fmt.Errorf("track %d has frames outside the mdat: set default-base-is-moof", track.ID)
			}
			sample.Payload = video[start:end]
		}
	}
	return nil
}

// CheckOffsets tells why a part cannot go to players with the boxes that it came in.
func CheckOffsets(part []byte) error {
	c := census{video: part}
	err := c.walk("", part)
	for _, l := range c.layouts {
		for i, flags := range l.flags {
			if l.follows(i) || flags&baseInFile != 0 {
				err = errors.New("players need default-base-is-moof in each tfhd (in ffmpeg, -movflags default_base_moof)")
			}
		}
	}
	return err
}
