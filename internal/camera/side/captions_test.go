package side

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// The commands of CC1, each sent twice as encoders do.
var commands = strings.NewReplacer("{load}", "\x14\x20\x14\x20", "{flip}", "\x14\x2f\x14\x2f", "{erase}", "\x14\x2c\x14\x2c", "{roll2}", "\x14\x25\x14\x25",
	"{line}", "\x14\x2d\x14\x2d", "{paint}", "\x14\x29\x14\x29", "{back}", "\x14\x21\x14\x21", "{row14}", "\x14\x40\x14\x40", "{row15}", "\x14\x60\x14\x60",
	"{note}", "\x11\x37\x11\x37", "{Ü}", "\x12\x24\x12\x24", "{cc2}", "\x1c\x29\x1c\x29", "{text}", "\x14\x2a\x14\x2a")

// carry sends a pair with each picture, at 50 a second, and the pictures in an order as with B-frames.
func carry(c *Captions, script string) {
	pairs := commands.Replace(script)
	for n := range len(pairs)/2 + 1 {
		if n ^= 1; 2*n < len(pairs) {
			c.Add(time.Duration(n)*20*time.Millisecond, []byte{0xfc, pairs[2*n] | 0x80, pairs[2*n+1], 0xfd, 'n', 'o', 0xfa, 0, 0})
		}
	}
}

func TestEachStyleOfCaptionsComesOutAsItsText(t *testing.T) {
	for script, want := range map[string]string{
		"{load}{row15}second{row14}first {flip}":           "first\nsecond",
		"{load}{row15}hidden":                              "",
		"{load}{row15}gone{flip}{erase}":                   "",
		"{roll2}{row15}one {line}two {line}three ":         "two\nthree",
		"{paint}{row15}goax{back}l {note} U{Ü}l\x5c":       "goal ♪ Ülé",
		"{paint}{row15}ours{cc2}theirs{paint} too{text}no": "ours too",
		"{paint}{row15}<b>&--> ":                           "&lt;b&gt;&amp;--&gt;",
	} {
		var c Captions
		carry(&c, script)
		c.Part(media.Place{Number: 4}, 800*time.Millisecond)
		got := c.Part(media.Place{Number: 5}, time.Second)
		if want != "" {
			want = "00:00:01.000 --> 00:00:01.200\n" + want
		}
		if strings.TrimRight(string(got), "\n") != want || len(got)%media.PartAlign != 0 || len(got) == 0 {
			t.Errorf("%s gives %q, want %q", script, got, want)
		}
	}
}

func TestACueBeginsAndEndsWithinAPart(t *testing.T) {
	var c Captions
	carry(&c, "{load}{row15}goal{flip}{erase}")
	c.Part(media.Place{Number: 10}, 0)
	if got := strings.TrimRight(string(c.Part(media.Place{Number: 11}, media.PartTime)), "\n"); got != "00:00:00.220 --> 00:00:00.260\ngoal" {
		t.Errorf("got %q", got)
	}
}

func FuzzCaptions(f *testing.F) {
	f.Add([]byte("\xfc\x14\x25\xfc\x11\x40\xfc\x14\x2d\xfc\x17\x23\xfc\x13\x3f\xfc\x14\x24"))
	f.Fuzz(func(_ *testing.T, data []byte) {
		var c Captions
		c.Add(0, data)
		c.Part(media.Place{Number: 0}, 0) // it must not panic
	})
}
