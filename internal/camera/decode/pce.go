package decode

import (
	"bytes"
	"context"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// AAC may list its channels in a program config element (ISO/IEC 14496-3). Broadcasters do so for pairs that have nothing to do with each other,
// and ffmpeg's encoder does for most 5.1. The decoder of ffmpeg 5.1 names no layout for either, so the element is read here.

// byCount are the layouts of sound that is known to have a centre.
var byCount = map[int]string{5: "5.0", 6: "5.1", 7: "6.1", 8: "7.1"}

// hasCentre tells whether the element at some bit has one single channel in front, beside a pair.
func hasCentre(b []byte, at int) bool {
	read := func(n int) int {
		value, _ := bits.ReadBits(b, &at, n) // which is 0 past the end
		return int(value)
	}
	read(4 + 2 + 4)
	front, pairs := read(4), 0
	read(4 + 4 + 2 + 3 + 4)
	for _, mixdown := range []int{4, 4, 3} {
		at += read(1) * mixdown
	}
	for range front {
		pairs += read(5) >> 4
	}
	return pairs > 0 && front-pairs == 1
}

// configHasCentre takes an AudioSpecificConfig.
func configHasCentre(b []byte) bool {
	const channelsAt, elementAt = 9, 16
	channels, err := bits.ReadBits(b, new(channelsAt), 4)
	return err == nil && channels == 0 && hasCentre(b, elementAt)
}

// frameHasCentre takes a frame of ADTS, which need not have an element.
func frameHasCentre(frame []byte) (centre, found bool) {
	const head, element = 7, 5
	found = len(frame) > head && frame[0] == 0xff && frame[1]&0xf7 == 0xf1 && frame[2]&1 == 0 && frame[3]>>6 == 0 && frame[head]>>5 == element
	return found && hasCentre(frame, 8*head+3), found
}

// centreIn looks for an element in what package tracks hands on: the sequence header of FLV, or the start of a PES of ADTS.
func centreIn(format string, b []byte) (centre, found bool) {
	const flvTag, pesHead = 11, 9
	if format == "flv" {
		found = len(b) > flvTag+2 && b[flvTag]>>4 == 10 && b[flvTag+1] == 0
		return found && configHasCentre(b[flvTag+2:]), found
	}
	at := bytes.Index(b, []byte("\x00\x00\x01\xc0"))
	if at < 0 || len(b) < at+pesHead {
		return false, false
	}
	return frameHasCentre(b[min(at+pesHead+int(b[at+pesHead-1]), len(b)):])
}

var firstDumpLine = regexp.MustCompile(`00000000: ([0-9a-f ]{39})`)

// dumped gives the first bytes of one of ffprobe's hex dumps.
func dumped(dump string) (start []byte) {
	if m := firstDumpLine.FindStringSubmatch(dump); m != nil {
		start, _ = hex.DecodeString(strings.ReplaceAll(m[1], " ", "")) // the pattern has matched digits
	}
	return start
}

// askCentre opens an input a second time. ADTS has no config, and perhaps an element only in the first frame, so it begins at the same segment.
func (d *Decoder) askCentre(ctx context.Context, input []string) bool {
	ctx, cancel := context.WithTimeout(ctx, containerTime)
	defer cancel()
	args := strings.Fields("-nofind_stream_info -show_data -show_entries packet=data -read_intervals %+#1 -select_streams " + d.Rendition.sound(d.Choice))
	if at := slices.Index(input, "-live_start_index"); at >= 0 {
		args = append(args, input[at:at+2]...)
	}
	found, _ := ffmpeg.Describe(ctx, append(args, input[len(input)-1]), d.rewinder.start())
	if len(found.Tracks) == 0 || found.Tracks[0].Codec != "aac" {
		return false
	}
	if config := dumped(found.Tracks[0].Config); config != nil || len(found.Packets) == 0 {
		return configHasCentre(config)
	}
	centre, _ := frameHasCentre(dumped(found.Packets[0].Data))
	return centre
}
