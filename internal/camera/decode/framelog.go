package decode

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// What ffmpeg's filters showinfo and ashowinfo log for each frame. Each pattern is what one call of its logger writes,
// since another thread's words may come directly before and after it.
var (
	pictureWords      = regexp.MustCompile(`n: *\d+ pts: *(\S+) pts_time:\S+ +(?:(?:pos|duration|duration_time): *\S+ +)*fmt:(\S+) (?:cl:\S+ )?sar:(\d+)/(\d+) s:(\d+)x(\d+) i:([PTB]) (iskey:0)?`)
	soundWords        = regexp.MustCompile(`n:\d+ pts:(\S+) pts_time:\S+ (?:pos:\S+ )?fmt:s16 channels:(\d{1,3}) chlayout:(.*?) rate:\d+ nb_samples:(\d{1,7}) `)
	inputWords        = regexp.MustCompile(`^\[info\] Input #0, (\w+)`)
	trackWords        = regexp.MustCompile(`^\[info\] +Stream #0:\d+(?:\[\w+\])?(\S*): Audio: (\w*)(.* Hz, (?:mono|1 channels))?`)
	soundCodecWords   = regexp.MustCompile(`^(?:\[info\])? +Stream #0:\d+ -> #\d:\d \((\w+) .*-> pcm_s16le`)
	pictureTrackWords = regexp.MustCompile(`^\[info\] +Stream #0:\d+\S*: Video: `)
	wovenWords        = regexp.MustCompile(`(?:top|bottom)(?: coded)? first`)
	turnWords         = regexp.MustCompile(`^\[info\] +display ?matrix: rotation of (-?90)\.00 degrees`)
	lengthWords       = regexp.MustCompile(`^\[info\]   Duration: [0:.]*[1-9]`)
	// ffmpeg has no bitrate for an MP4 whose size it does not know.
	sizelessWords = regexp.MustCompile(`^\[info\]   Duration: (\d+):(\d+):([\d.]+), start: (-?[\d.]+), bitrate: N/A`)
	codecWords    = regexp.MustCompile(`^(?:\[info\])? +(?:Stream #\d:\d+ -> |\S+ -> Stream )#0:\d \((\w+)[ )]`)
)

// tags are all of ffmpeg's names for colours. Nothing need follow one in the log to mark its end.
var tags = slices.Concat(matrices, sdrTransfers, sdrPrimaries, hdrTransfers, widePrimaries, strings.Fields(
	"gbr smpte2085 chroma-derived-nc chroma-derived-c ictcp ipt-c2 linear log100 log316 vlog smpte428"))

// entry is what the log says of a frame.
type entry struct {
	stamp             time.Duration
	format            Format // of a picture
	key               bool   // likewise
	secondField       bool   // likewise: it was made of the frame before it
	samples, channels int    // of sound
	layout            string // of those channels, if the source states one
}

// frameLog reads ffmpeg's log, and reports each frame in the order in which its bytes are written.
type frameLog struct {
	picture, sound func(entry)

	container, codec       string        // of the first input and output, which are told before any frame
	soundTracks            []soundTrack  // of the first input
	unordered              bool          // the sound's layouts are made up
	pictured               bool          // it has a track of pictures
	woven                  bool          // it is marked as interlaced
	turn                   int           // by how many degrees ffmpeg turns it to the left, if that is a quarter turn
	endless                bool          // the first input states no length
	statedEnd              time.Duration // the stamp at which it says that it ends, if it is an MP4 of unknown size, and else 0
	lastPicture, lastSound entry
	colourless             bool   // the last picture waits for its line of colours
	follows                Format // of the picture before it, unless it is a key frame
}

func (l *frameLog) read(line string) {
	if m := pictureWords.FindStringSubmatch(line); m != nil {
		const unstampedStep = time.Second / 25 // what ffmpeg itself takes a stream with no rate for
		if l.follows = (Format{}); m[8] != "" {
			l.follows = l.lastPicture.format
		}
		l.lastPicture, l.colourless = entry{stamp: stampOr(m[1], l.lastPicture.stamp+unstampedStep), key: m[8] == "", format: Format{
			Size: Size{number(m[5]), number(m[6])}, Pixel: Size{number(m[3]), number(m[4])}, Layout: m[2],
		}}, true
		if l.codec == "hevc" {
			l.lastPicture.format.Field = Field(strings.Index("PTB", m[7]))
		}
	}
	if l.colourless {
		l.readColours(line)
	}
	if m := soundWords.FindStringSubmatch(line); m != nil {
		end := l.lastSound.stamp + time.Duration(l.lastSound.samples)*time.Second/timeline.SampleRate
		l.lastSound = entry{stamp: stampOr(m[1], end), channels: number(m[2]), samples: number(m[4])}
		if !l.unordered {
			l.lastSound.layout = m[3]
		}
		l.sound(l.lastSound)
	} else if m := soundCodecWords.FindStringSubmatch(line); m != nil {
		l.unordered = isUnordered(l.container, m[1])
	}
	if l.codec == "" {
		if m := codecWords.FindStringSubmatch(line); m != nil {
			l.codec = m[1]
		} else if m := inputWords.FindStringSubmatch(line); m != nil {
			l.container, l.endless = m[1], true
		} else if m := trackWords.FindStringSubmatch(line); m != nil {
			l.soundTracks = append(l.soundTracks, soundTrack{language: m[1], codec: m[2], mono: m[3] != ""})
		} else if pictureTrackWords.MatchString(line) {
			l.pictured, l.woven = l.pictured || !strings.Contains(line, "(attached pic)"), l.woven || wovenWords.MatchString(line)
		} else if m := turnWords.FindStringSubmatch(line); m != nil {
			l.turn = number(m[1])
		} else if lengthWords.MatchString(line) {
			l.endless = false
			l.readEnd(line)
		}
	}
}

func (l *frameLog) readEnd(line string) {
	m := sizelessWords.FindStringSubmatch(line)
	if m == nil || l.container != "mov" {
		return
	}
	length, _ := time.ParseDuration(m[1] + "h" + m[2] + "m" + m[3] + "s") // the pattern has matched numbers
	start, _ := time.ParseDuration(m[4] + "s")
	// The length of fragments is counted from stamp 0, which shows if they start long after that.
	if l.statedEnd = length; length <= start || length > 2*start {
		l.statedEnd += max(0, start)
	}
}

func (l *frameLog) readColours(line string) {
	read := func(key string, tag *string) bool {
		_, rest, found := strings.Cut(line, key)
		for _, name := range tags {
			if len(name) > len(*tag) && strings.HasPrefix(rest, name) {
				*tag = name
			}
		}
		return found
	}
	f := &l.lastPicture.format
	f.FullRange = f.FullRange || strings.Contains(line, "color_range:pc")
	read("color_space:", &f.Matrix)
	read("color_primaries:", &f.Primaries)
	if read("color_trc:", &f.Transfer) {
		// A message on a key frame may say that the transfer is HLG. Of a decoder's threads, only the one that read it reports that.
		if was := l.follows; was.Transfer == hlg && !f.hdr() && was.Primaries == f.Primaries && was.Matrix == f.Matrix {
			f.Transfer = hlg
		}
		l.colourless = false
		l.picture(l.lastPicture)
	}
}

func stampOr(microseconds string, otherwise time.Duration) time.Duration {
	if n, err := strconv.ParseInt(microseconds, 10, 64); err == nil {
		return time.Duration(n) * time.Microsecond
	}
	return otherwise
}

func number(digits string) int {
	n, _ := strconv.Atoi(digits) // the pattern has matched digits
	return n
}
