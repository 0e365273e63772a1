package hls

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// CMCDHeaders are where a player may put its CMCD, instead of in the query parameter "CMCD".
var CMCDHeaders = []string{"CMCD-Object", "CMCD-Request", "CMCD-Session", "CMCD-Status"}

// CMCD is what a player says of itself with a request.
type CMCD struct {
	// Buffer is valid if HasBuffer.
	Buffer    time.Duration
	HasBuffer bool
	// TopKbps is the highest bitrate that the player will use, and 0 if it does not say.
	TopKbps plan.Kbps
	// Starved means that the buffer ran empty since the last request.
	Starved bool
}

// ParseCMCD reads a comma-separated list of keys and values. As the standard asks, it skips what it cannot read.
func ParseCMCD(text string) CMCD {
	var c CMCD
	for _, member := range splitOutsideQuotes(text) {
		key, value, _ := strings.Cut(strings.TrimSpace(member), "=")
		value, _, _ = strings.Cut(strings.TrimPrefix(value, "("), ";") // version 2 has lists such as (2400;v)
		n, err := strconv.ParseUint(strings.TrimSuffix(value, ")"), 10, 24)
		switch {
		case key == "bl" && err == nil:
			c.Buffer, c.HasBuffer = time.Duration(n)*time.Millisecond, true
		case key == "tb" && err == nil:
			c.TopKbps = plan.Kbps(n)
		case key == "bs":
			c.Starved = value != "?0"
		}
	}
	return c
}

func splitOutsideQuotes(text string) []string {
	var members []string
	start, quoted := 0, false
	for i := 0; i < len(text); i++ {
		switch {
		case quoted && text[i] == '\\':
			i++
		case text[i] == '"':
			quoted = !quoted
		case !quoted && text[i] == ',':
			members, start = append(members, text[start:i]), i+1
		}
	}
	return append(members, text[start:])
}

// CMSDHeader carries what CMSD returns.
const CMSDHeader = "CMSD-Dynamic"

// CMSD is a server's advice: the highest bitrate to play, and whether the server is under duress.
func CMSD(server string, most plan.Kbps, duress bool) string {
	advice := fmt.Sprintf("%q;mb=%d", server, most)
	if duress {
		advice += ";du"
	}
	return advice
}

// BitrateHeader carries what Bitrate returns.
const BitrateHeader = "CMSD-Static"

// Bitrate says which rung the video in a response is of.
func Bitrate(kbps plan.Kbps) string { return fmt.Sprint("br=", kbps) }
