package playlist

import (
	"bytes"
	"cmp"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// Is tells whether a document that begins with some bytes is a playlist of HLS or DASH.
func Is(start []byte) bool {
	start = bytes.TrimLeft(start, "\ufeff \t\r\n")
	return bytes.HasPrefix(start, []byte("#EXTM3U")) || bytes.HasPrefix(start, []byte("<")) && bytes.Contains(start, []byte("<MPD"))
}

// listing is what a playlist says at one time.
type listing struct {
	dash     bool
	variants []variant // the other playlists that it lists
	closed   bool      // it says that it will not grow
	recorded bool      // it says that it has never changed
	// tail changes whenever a segment is added. It is empty for DASH whose segments are neither listed nor found.
	tail   string
	target time.Duration
	at     *url.URL // its address after any redirects
	// These are of DASH only.
	period
	newest, edge time.Duration // the length of the last segment of pictures, and the time of the period at which that ends
	found        int64         // how many of those there have been, if it has no timeline
	untimed      bool          // that was found by a search, which does not tell when the newest appeared
	relayed      bool          // a Relay can fetch its segments
	// These are of HLS only.
	first    int // the number of the first segment
	segments []segment
}

// variant is one of the sizes in which a playlist offers its picture.
type variant struct {
	address          string // of HLS
	index            int    // in the playlist's order
	worth, bandwidth int
}

// bestFirst orders variants.
func bestFirst(a, b variant) int {
	return cmp.Or(cmp.Compare(b.worth, a.worth), cmp.Compare(b.bandwidth, a.bandwidth))
}

var (
	hlsBandwidth = regexp.MustCompile(`[:,]\s*BANDWIDTH=(\d+)`)
	hlsSize      = regexp.MustCompile(`[:,]\s*RESOLUTION=(\d+)[xX](\d+)`)
)

func variantOf(tag string) (v variant) {
	if m := hlsBandwidth.FindStringSubmatch(tag); m != nil {
		v.bandwidth = number(m[1])
	}
	if m := hlsSize.FindStringSubmatch(tag); m != nil {
		v.worth = tracks.Worth(number(m[1]), number(m[2]))
	}
	return v
}

// number is 0 for anything else.
func number(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}

type segment struct {
	name   string
	length time.Duration
	breaks bool      // it does not follow on the one before it
	filmed time.Time // when it began, or zero if that is not stated
}

func (l listing) end() int { return l.first + len(l.segments) }

// precedes tells whether it is live, and lacks only the last few segments of another.
func (l listing) precedes(other listing) bool {
	behind, earlier := other.end()-l.end(), other.edge-l.edge
	return !l.closed && !other.closed &&
		(0 < behind && behind < lagSegments || l.newest > 0 && l.name == other.name && 0 < earlier && earlier < lagSegments*l.newest)
}

// slides tells whether segments have left it.
func (l listing) slides() bool { return l.first > 1 }

func (l listing) longest() (length time.Duration) {
	for _, s := range l.segments {
		length = max(length, s.length)
	}
	return length
}

func (l listing) lastLengths() (lengths []time.Duration) {
	for _, s := range l.from(l.end() - judgedSegments) {
		lengths = append(lengths, s.length)
	}
	for _, t := range l.tracks[:min(1, len(l.tracks))] {
		for _, s := range t.segments[max(0, len(t.segments)-judgedSegments):] {
			lengths = append(lengths, s.end-s.start)
		}
	}
	return lengths
}

// lag is how far behind to play. ffmpeg asks for a segment only when that is due, so it must still be listed then.
func (l listing) lag() time.Duration {
	room := lengthOf(l.segments) + l.longest()/2
	if !l.slides() {
		room = max(room, lagSegments*l.longest())
	}
	return min(room, lagSegments*l.target)
}

// from gives the segments from a number on.
func (l listing) from(first int) []segment {
	return l.segments[min(max(0, first-l.first), len(l.segments)):]
}

func lengthOf(segments []segment) (sum time.Duration) {
	for _, s := range segments {
		sum += s.length
	}
	return sum
}

var (
	dashIsLive   = regexp.MustCompile(`<MPD[^>]*\stype\s*=\s*["']dynamic`)
	dashOnDemand = regexp.MustCompile(`<MPD[^>]*:profile:(?:isoff|isoff-ext|webm)-on-demand:`)
	dashSegments = regexp.MustCompile(`<(?:S|SegmentURL)\s[^>]*>`)
)

func parse(text string) listing {
	if strings.Contains(text, "#EXTM3U") {
		return parseHLS(text)
	}
	l := listing{dash: true, closed: !dashIsLive.MatchString(text), tail: strings.Join(dashSegments.FindAllString(text, -1), "")}
	l.period, l.recorded = readPeriod(text), dashOnDemand.MatchString(text)
	return l
}

// parseHLS skips what it does not know. ffmpeg reads the playlist too, and tells what is wrong with it.
func parseHLS(text string) (l listing) {
	var next segment
	var master string
	for line := range strings.Lines(text) {
		line = strings.Trim(line, "\ufeff \t\r\n")
		tag, value, _ := strings.Cut(line, ":")
		value, _, _ = strings.Cut(strings.TrimSpace(value), ",")
		switch seconds, _ := time.ParseDuration(value + "s"); {
		case tag == "#EXT-X-STREAM-INF":
			master = line
		case tag == "#EXT-X-TARGETDURATION":
			l.target = max(l.target, seconds)
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			l.first = number(value)
		case tag == "#EXT-X-PLAYLIST-TYPE":
			l.recorded = value == "VOD"
		case tag == "#EXT-X-ENDLIST":
			l.closed = true
		case tag == "#EXT-X-DISCONTINUITY":
			next.breaks = true
		case tag == "#EXT-X-PROGRAM-DATE-TIME":
			next.filmed = parseDate(value)
		case tag == "#EXTINF":
			next.length = seconds
		case line == "" || line[0] == '#':
		case master != "":
			v := variantOf(master)
			v.address, v.index = line, len(l.variants)
			l.variants = append(l.variants, v)
		default:
			if n := len(l.segments); next.filmed.IsZero() && !next.breaks && n > 0 && !l.segments[n-1].filmed.IsZero() {
				next.filmed = l.segments[n-1].filmed.Add(l.segments[n-1].length)
			}
			next.name = line
			l.segments, l.target, next = append(l.segments, next), max(l.target, next.length.Round(time.Second), time.Second), segment{}
		}
	}
	l.tail = strconv.Itoa(l.end())
	return l
}
