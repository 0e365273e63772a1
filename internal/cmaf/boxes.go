package cmaf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

// The library that reads boxes believes the sizes and counts in them. A 64-bit size can lead it back to an earlier box, and a
// table of entries with no bytes has it allocate billions. So it is given only what has passed the checks in this file.

const (
	boxHeader = 8
	// maxFrames is eight times what a segment has at 240 frames a second, with its sound.
	maxFrames = 4096
	// maxBoxes leaves room for a fragment to each frame.
	maxBoxes = 8 * maxFrames
)

// ReadInit is the library's reading of an init segment, made safe for any bytes.
func ReadInit(init []byte) (parsed fmp4.Init, err error) {
	if init, err = safeHeader(init); err == nil {
		err = parsed.Unmarshal(bytes.NewReader(init))
	}
	return parsed, err
}

// ReadFragments is the same for some of a segment.
func ReadFragments(video []byte) (fragments fmp4.Parts, err error) {
	c := census{video: video}
	if err = c.walk("", video); err == nil {
		err = fragments.Unmarshal(video)
	}
	for i := 0; err == nil && i < min(len(fragments), len(c.layouts)); i++ {
		err = c.layouts[i].locate(video, fragments[i])
	}
	return fragments, err
}

// cutBox takes the first box off some bytes, of which there are at least boxHeader.
func cutBox(b []byte) (name string, body, rest []byte, err error) {
	name, size, start := string(b[4:boxHeader]), uint64(binary.BigEndian.Uint32(b)), uint64(boxHeader)
	if size == 0 { // it runs to the end
		size = uint64(len(b))
	} else if size == 1 && len(b) >= 2*boxHeader { // the true size follows the name
		size, start = binary.BigEndian.Uint64(b[boxHeader:]), 2*boxHeader
	}
	if size < start || size > uint64(len(b)) {
		return "", nil, nil, fmt.Errorf("a box %q has %d bytes, where %d are left", name, size, len(b))
	}
	return name, b[start:size], b[size:], nil
}

// safeHeader returns a copy of an init segment that the library can read. That has no user data, among which the library would
// parse a box of any kind. It holds each of the other inner boxes within the one around it.
func safeHeader(init []byte) (_ []byte, err error) {
	for rest := init; len(rest) >= boxHeader; {
		if _, _, rest, err = cutBox(rest); err != nil {
			return nil, err
		}
	}
	return bytes.ReplaceAll(init, []byte("udta"), []byte("free")), nil
}

// census counts what the fragments of a segment hold.
type census struct {
	video         []byte
	boxes, frames uint64
	layouts       []layout
}

// walk tells why the library must not read the boxes inside a parent, which is empty for the segment itself.
func (c *census) walk(parent string, b []byte) error {
	for len(b) >= boxHeader {
		name, body, rest, err := cutBox(b)
		switch {
		case err != nil:
		case name == "moof" && parent == "", name == "traf" && parent == "moof":
			c.place(parent, name, b, body)
			err = c.walk(name, body)
		case name == "tfhd", name == "mdat":
			c.place(parent, name, b, body)
		case name == "moof", name == "traf":
			err = fmt.Errorf("a box %q is out of place", name)
		case name == "trun" && len(body) < 8:
			err = errors.New("short trun")
		case name == "trun":
			c.frames += uint64(binary.BigEndian.Uint32(body[4:]))
		}
		if err != nil {
			return err
		}
		if b, c.boxes = rest, c.boxes+1; c.boxes > maxBoxes || c.frames > maxFrames {
			return fmt.Errorf("it has over %d frames, or over %d boxes", maxFrames, maxBoxes)
		}
	}
	return nil
}
