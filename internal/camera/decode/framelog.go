package decode

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// The lines that ffmpeg's filters showinfo and ashowinfo log for each frame. Another thread's words may come before them.
var (
	pictureLine = regexp.MustCompile(`n: *\d+ pts: *(\S+) pts_time:.* fmt:(\S+) .*sar:(\d+)/(\d+) s:(\d+)x(\d+) i:([PTB]) `)
	colourLine  = regexp.MustCompile(`color_range:(\S+) color_space:(\S+) color_primaries:(\S+) color_trc:([a-z0-9_-]+)`)
	soundLine   = regexp.MustCompile(`n:\d+ pts:(\S+) pts_time:.* nb_samples:(\d{1,7}) `)
	hevcLine    = regexp.MustCompile(`Stream #.* -> #0:0 \(hevc `)
)

// entry is what the log says of a frame.
type entry struct {
	stamp   time.Duration
	format  Format // of a picture
	samples int    // of sound
}

// frameLog reads ffmpeg's log, and reports each frame in the order in which its bytes are written.
type frameLog struct {
	picture, sound func(entry)

	hevc                   bool
	lastPicture, lastSound entry
	colourless             bool // the last picture waits for its line of colours
}

func (l *frameLog) read(line string) {
	if m := pictureLine.FindStringSubmatch(line); m != nil {
		const unstampedStep = time.Second / 25 // what ffmpeg itself takes a stream with no rate for
		l.lastPicture, l.colourless = entry{stamp: stampOr(m[1], l.lastPicture.stamp+unstampedStep), format: Format{
			Size: Size{number(m[5]), number(m[6])}, Pixel: Size{number(m[3]), number(m[4])}, Layout: m[2],
		}}, true
		if l.hevc {
			l.lastPicture.format.Field = Field(strings.Index("PTB", m[7]))
		}
	}
	if m := colourLine.FindStringSubmatch(line); m != nil && l.colourless {
		f := &l.lastPicture.format
		f.FullRange, f.Matrix, f.Primaries, f.Transfer, l.colourless = m[1] == "pc", tag(m[2]), tag(m[3]), tag(m[4]), false
		l.picture(l.lastPicture)
	}
	if m := soundLine.FindStringSubmatch(line); m != nil {
		end := l.lastSound.stamp + time.Duration(l.lastSound.samples)*time.Second/timeline.SampleRate
		l.lastSound = entry{stamp: stampOr(m[1], end), samples: number(m[2])}
		l.sound(l.lastSound)
	}
	l.hevc = l.hevc || hevcLine.MatchString(line)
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

func tag(name string) string {
	if name == "unknown" || name == "reserved" {
		return ""
	}
	return name
}
