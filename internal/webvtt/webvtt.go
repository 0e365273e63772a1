// Package webvtt reads the parts of a caption track, and joins them into the files that HLS players take.
package webvtt

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ContentType is that of a file.
const ContentType = "text/vtt; charset=utf-8"

// Cue is one caption.
type Cue struct {
	From, To time.Duration
	// Settings place it on the screen, and may be empty. Text has WebVTT's markup, such as <i> and &amp;.
	Settings, Text string
}

var cue = regexp.MustCompile(`(?m)^([\d:]{1,12}\.\d{3})[ \t]+-->[ \t]+([\d:]{1,12}\.\d{3})(.*)((?:\n.+)+)`)

// Append adds a part's cues, later by some time. One that repeats a cue which has just ended only makes that longer. What is no cue is passed over.
func Append(cues []Cue, part []byte, later time.Duration) []Cue {
	for _, found := range cue.FindAllStringSubmatch(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(part)), -1) {
		c := Cue{max(0, timeOf(found[1])+later), timeOf(found[2]) + later, strings.TrimSpace(found[3]), found[4][1:]}
		repeated := func(old Cue) bool { return old.To == c.From && old.Text == c.Text && old.Settings == c.Settings }
		if i := slices.IndexFunc(cues, repeated); i >= 0 {
			cues[i].To = c.To
		} else if c.To > c.From {
			cues = append(cues, c)
		}
	}
	return cues
}

func timeOf(stamp string) time.Duration {
	var seconds float64
	for field := range strings.SplitSeq(stamp, ":") {
		n, _ := strconv.ParseFloat(field, 64) // an empty field counts as 0
		seconds = 60*seconds + n
	}
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}

// File has cues whose times count from a time stamp of the picture's, in MPEG-TS's ticks.
func File(cues []Cue, zeroTicks int64) string {
	var b strings.Builder
	fmt.Fprintf(&b, "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:%d,LOCAL:00:00:00.000\n", zeroTicks%(1<<33))
	for _, c := range cues {
		fmt.Fprintf(&b, "\n%s\n%s\n", strings.TrimSpace(stampOf(c.From)+" --> "+stampOf(c.To)+" "+c.Settings), c.Text)
	}
	return b.String()
}

func stampOf(t time.Duration) string { return time.Time{}.Add(t).Format("15:04:05.000") }
