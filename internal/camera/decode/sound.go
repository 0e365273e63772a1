package decode

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// A broadcast feed has the programme on its first pair of channels, and talkback or other languages on the rest. A film has its speech on
// the third. ffmpeg mixes both alike, since it makes up a layout for channels that have none. So it only decodes, and each frame is mixed here:
//
//   - A channel beyond the first pair is heard only if the Choice names it, or the source states a layout of surround sound.
//   - Compressed sound that is carried as if it were PCM is never heard.

// keptChannels is how many ffmpeg hands over, in their own order. Any that the source lacks are silent.
const keptChannels = 8

// surround has ffmpeg's layouts that are mixed down. A letter says where a channel goes: to the left, the right or both, and if it is small,
// 3 dB lower. Four channels are far more often two pairs than surround sound, whatever an encoder has called them.
var surround = map[string]string{
	"3.0": "LRb", "3.1": "LRb", "5.0": "LRblr", "5.0(side)": "LRblr", "5.1": "LRb-lr", "5.1(side)": "LRb-lr", "6.0": "LRbblr",
	"6.1": "LRb-blr", "6.1(back)": "LRb-lrb", "7.0": "LRblrlr", "7.1": "LRb-lrlr", "7.1(wide)": "LRb-lrlr", "7.1(wide-side)": "LRb-lrlr",
	"4.1": "LRb-b", "hexagonal": "LRblrb", "7.0(front)": "LRblrlr", "octagonal": "LRblrblr",
	"5.1.2": "LRb-lrlr", "5.1.4": "LRb-lrlr", "7.1.2": "LRb-lrlr", "7.1.4": "LRb-lrlr", "22.2": "LRb-lrlr",
}

// isUnordered tells the formats that state no order of channels, but for which ffmpeg names one all the same. Names are ffmpeg's.
func isUnordered(container, codec string) bool {
	byRTP := slices.Contains([]string{"rtp", "sdp"}, container)
	return slices.Contains([]string{"s302m", "pcm_dvd", "tta"}, codec) || byRTP && strings.HasPrefix(codec, "pcm_")
}

// Choice says which sound to take, as a venue.Feed does. The zero value is the programme's, in stereo.
type Choice struct {
	Track    int
	Channels []int
}

// soundTrack is what ffmpeg says of one when it opens a source.
type soundTrack struct {
	language, codec string
	mono            bool
}

// joins is how many tracks, from the chosen one on, are its channels. Broadcast files keep each channel as a mono track of PCM.
// Any other mono tracks may as well be languages, so those are joined only if channels are named.
func (c Choice) joins(all []soundTrack) (count int) {
	rest := all[min(max(0, c.Track-1), len(all)):]
	for count < len(rest) && rest[count].mono {
		count++
	}
	switch {
	case len(c.Channels) > 0:
		return min(count, slices.Max(c.Channels))
	case count > 1 && c.Track <= 1 && rest[0] == rest[1] && strings.HasPrefix(rest[0].codec, "pcm_"):
		return 2
	}
	return min(count, 1)
}

// soundArgs takes the chosen track, or so many joined. It uses the muxer rawvideo, which writes any packet as it is.
func (c Choice) soundArgs(track string, joined int, prompt bool) []string {
	filters := fmt.Sprintf("aresample=%d,aformat=s16:%[1]d,asettb=AVTB,ashowinfo,pan=%dc", timeline.SampleRate, keptChannels)
	if len(c.Channels) > 0 {
		for i := range max(2, len(c.Channels)) {
			filters += fmt.Sprintf("|c%d=c%d", i, c.Channels[i%len(c.Channels)]-1)
		}
	} else {
		for i := range keptChannels - 1 {
			filters += fmt.Sprintf("|c%d=c%[1]d", i)
		}
	}
	// If pan only has to copy channels, and gets as many as it gives, it mixes them by their layout after all. So the last is a sum,
	// with one that hardly any source has. Only surround sound uses that.
	filters += fmt.Sprintf("|c%d=c%[1]d+c63", keptChannels-1)
	args := track + " -af " + filters
	if joined > 1 {
		var padded, inputs string // amerge would end with the shortest, and sort channels that have labels
		for i := range joined {
			padded += fmt.Sprintf("[0:a:%d]pan=mono|c0=c0%s[t%d];", max(0, c.Track-1)+i, strings.Repeat(",apad", min(i, 1)), i)
			inputs += fmt.Sprintf("[t%d]", i)
		}
		args = fmt.Sprintf("-filter_complex %s%samerge=%d,%s[sound] -map [sound]", padded, inputs, joined, filters)
	}
	return strings.Fields(args + counted(prompt, "a", ",asettb=1/sr,asetpts=N") + " -c:a pcm_s16le" + noTags + " -max_interleave_delta 1 -flush_packets 1 -f rawvideo " + ffmpeg.Extra)
}

// routesOf says where each channel of a frame goes, as in surround.
func (d *Decoder) routesOf(e entry, hasCentre func() bool) string {
	switch {
	case len(d.Choice.Channels) > 2:
		return surround["5.1"]
	case len(d.Choice.Channels) > 0:
	case e.channels == 1:
		return "b"
	case surround[e.layout] != "":
		return surround[e.layout]
	case strings.HasSuffix(e.layout, " channels") && byCount[e.channels] != "" && hasCentre():
		return surround[byCount[e.channels]]
	case e.channels > 2:
		d.unmixed.Do(func() {
			d.log.Warn("the sound's channels are not stated to be surround sound, so only the first two are taken: sound_channels picks others, or six as 5.1", "channels", e.channels)
		})
	}
	return "LR"
}

var sides = map[rune][2]float64{'L': {1, 0}, 'R': {0, 1}, 'l': {math.Sqrt2 / 2, 0}, 'r': {0, math.Sqrt2 / 2}, 'b': {math.Sqrt2 / 2, math.Sqrt2 / 2}}

// stereo mixes samples of keptChannels, at a level at which they cannot clip.
func stereo(kept []byte, routes string) []byte {
	var gains [][2]float64
	var sum float64
	for _, route := range routes {
		gains, sum = append(gains, sides[route]), sum+sides[route][0]
	}
	mixed := make([]byte, 0, len(kept)/keptChannels*2)
	for sample := range slices.Chunk(kept, 2*keptChannels) {
		for side := range 2 {
			var level float64
			for channel, gain := range gains {
				level += gain[side] * float64(int16(binary.LittleEndian.Uint16(sample[2*channel:])))
			}
			mixed = binary.LittleEndian.AppendUint16(mixed, uint16(int16(math.Round(level/max(1, sum)))))
		}
	}
	return mixed
}

// ErrBitstream is of sound that would be heard as noise at full scale.
var ErrBitstream = errors.New("its sound is AC-3, Dolby E or the like, carried as PCM: pick other sound with sound_track or sound_channels")

// burstStarts are the top 16 bits of the two words with which SMPTE ST 337 begins a burst of 16, 20 or 24 bits.
var burstStarts = [][2]uint16{{0xf872, 0x4e1f}, {0x6f87, 0x54e1}, {0x96f8, 0xa54e}}

// burstWatch silences a pair of channels while it carries bursts of compressed sound.
type burstWatch struct {
	loud bool // the last sample was not zero. Loud sound has the two words by chance, but never just after silence.
	mute int  // for how many more samples
}

// silence tells whether a burst has begun in some samples of keptChannels. It looks at the first two.
func (w *burstWatch) silence(kept []byte) (found bool) {
	for sample := range slices.Chunk(kept, 2*keptChannels) {
		words := [2]uint16{binary.LittleEndian.Uint16(sample), binary.LittleEndian.Uint16(sample[2:])}
		if (!w.loud || w.mute > 0) && slices.Contains(burstStarts, words) {
			found, w.mute = true, timeline.SampleRate // bursts come many times a second
		}
		if w.loud = words != [2]uint16{}; w.mute > 0 {
			w.mute--
			clear(sample)
		}
	}
	return found
}

// mixer gives what makes each frame of one ffmpeg's sound into stereo, and passes it to hear. It may ask whether that is AAC with a centre.
func (d *Decoder) mixer(hasCentre func() bool, hear func(Frame)) func(entry, Frame) {
	var bursts burstWatch
	return func(e entry, sound Frame) {
		if bursts.silence(sound.Bytes) && !d.bitstream.Swap(true) && !d.NeedsSound {
			d.log.Warn("cannot decode the camera's sound, so silence stands in", "why", ErrBitstream)
		}
		sound.Bytes = stereo(sound.Bytes, d.routesOf(e, hasCentre))
		hear(sound)
	}
}
