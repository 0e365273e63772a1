package playlist

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// keptSegments is how many of a track's newest are read of a manifest, which may list a whole day's.
const keptSegments = 64

// dashLevel is a manifest, a period, a set or a representation. Each inherits from the one above it.
type dashLevel struct {
	ID        string       `xml:"id,attr"`
	Start     string       `xml:"start,attr"`
	Began     string       `xml:"availabilityStartTime,attr"`
	Content   string       `xml:"contentType,attr"`
	Mime      string       `xml:"mimeType,attr"`
	Bandwidth string       `xml:"bandwidth,attr"`
	Width     string       `xml:"width,attr"`
	Height    string       `xml:"height,attr"`
	Bases     []string     `xml:"BaseURL"`
	Template  template     `xml:"SegmentTemplate"`
	List      *segmentList `xml:"SegmentList"` // which is not inherited

	Periods         []dashLevel `xml:"Period"`
	Sets            []dashLevel `xml:"AdaptationSet"`
	Representations []dashLevel `xml:"Representation"`
}

type template struct {
	Init      string `xml:"initialization,attr"`
	OtherInit *struct {
		Name  string `xml:"sourceURL,attr"`
		Range string `xml:"range,attr"`
	} `xml:"Initialization"`
	Media     string  `xml:"media,attr"`
	Early     string  `xml:"availabilityTimeOffset,attr"` // segments appear before they have ended
	First     *int64  `xml:"startNumber,attr"`
	Timescale float64 `xml:"timescale,attr"`
	Offset    float64 `xml:"presentationTimeOffset,attr"`
	Length    float64 `xml:"duration,attr"`
	Timeline  []run   `xml:"SegmentTimeline>S"`
}

// run is some segments of one length.
type run struct {
	Start   *int64 `xml:"t,attr"`
	Length  int64  `xml:"d,attr"`
	Repeats int64  `xml:"r,attr"`
}

type segmentList struct {
	template
	Files []struct {
		Name  string `xml:"media,attr"`
		Range string `xml:"mediaRange,attr"`
	} `xml:"SegmentURL"`
}

// asTemplate gives the same segments by a timeline, in which $Name$ stands for a file. That takes whole files.
func (l segmentList) asTemplate() (t template, ok bool) {
	if t = l.template; len(l.Files) == 0 || l.Files[0].Range != "" || t.OtherInit == nil || t.OtherInit.Range != "" || t.Timeline == nil && t.Length < 1 {
		return t, false
	}
	t.Init, t.OtherInit, t.Media = strings.ReplaceAll(t.OtherInit.Name, "$", "$$"), nil, "$Name$"
	if t.Timeline == nil {
		t.Timeline = []run{{new(int64(t.Offset + float64(max(0, *cmp.Or(t.First, new(int64(1)))-1))*t.Length)), int64(t.Length), int64(len(l.Files) - 1)}}
	}
	return t, true
}

func (l dashLevel) under(above dashLevel) dashLevel {
	t, a := l.Template, above.Template
	l.Template = template{
		cmp.Or(t.Init, a.Init), cmp.Or(t.OtherInit, a.OtherInit), cmp.Or(t.Media, a.Media), cmp.Or(t.Early, a.Early), cmp.Or(t.First, a.First),
		cmp.Or(t.Timescale, a.Timescale), cmp.Or(t.Offset, a.Offset), cmp.Or(t.Length, a.Length), t.Timeline,
	}
	if t.Timeline == nil {
		l.Template.Timeline = a.Timeline
	}
	l.Content, l.Mime = cmp.Or(l.Content, above.Content), cmp.Or(l.Mime, above.Mime)
	l.Width, l.Height = cmp.Or(l.Width, above.Width), cmp.Or(l.Height, above.Height)
	l.Bases = slices.Concat(above.Bases, l.Bases[:min(1, len(l.Bases))]) // the others are mirrors
	return l
}

// track is a representation, with the newest of its segments.
type track struct {
	dashLevel
	segments []dashSegment
}

type dashSegment struct {
	number, ticks int64         // which its address may hold
	start, end    time.Duration // from the start of its period
}

func (t track) timeOf(ticks float64) time.Duration {
	return time.Duration(ticks / cmp.Or(t.Template.Timescale, 1) * float64(time.Second))
}

func (t track) firstNumber() int64 { return *cmp.Or(t.Template.First, new(int64(1))) }

// newest is the zero value if it has no segment.
func (t track) newest() dashSegment {
	if len(t.segments) == 0 {
		return dashSegment{}
	}
	return t.segments[len(t.segments)-1]
}

// listed gives no segments if they repeat by the clock.
func listed(representation dashLevel) track {
	if list := representation.List; list != nil {
		if template, ok := list.asTemplate(); ok {
			representation.Template = template
		}
	}
	t := track{dashLevel: representation}
	number, ticks := t.firstNumber(), int64(0)
	for _, s := range t.Template.Timeline {
		if ticks = *cmp.Or(s.Start, &ticks); s.Repeats < 0 {
			return track{dashLevel: representation}
		}
		for i := max(0, s.Repeats-keptSegments); i-1 < s.Repeats; i++ {
			at := float64(ticks+i*s.Length) - t.Template.Offset
			t.segments = append(t.segments, dashSegment{number + i, ticks + i*s.Length, t.timeOf(at), t.timeOf(at + float64(s.Length))})
		}
		number, ticks = number+s.Repeats+1, ticks+(s.Repeats+1)*s.Length
		t.segments = t.segments[max(0, len(t.segments)-keptSegments):]
	}
	return t
}

// each is the length of every segment of a track with no timeline, or else 0.
func (t track) each() time.Duration {
	if t.Template.Timeline != nil {
		return 0
	}
	return max(0, t.timeOf(t.Template.Length))
}

// nominal tells whether its segments' stated lengths need not be their true ones.
func (t track) nominal() bool { return t.each() > 0 || t.List != nil && t.List.Timeline == nil }

func (t track) numbered(index int64) dashSegment {
	at := float64(index) * t.Template.Length
	return dashSegment{t.firstNumber() + index, int64(at + t.Template.Offset), t.timeOf(at), t.timeOf(at + t.Template.Length)}
}

var templateField = regexp.MustCompile(`\$(\w*)(%0\d\d?d)?\$`)

// address fills a pattern in for a segment.
func (t track) address(manifest *url.URL, pattern string, s dashSegment) (at *url.URL, err error) {
	name := templateField.ReplaceAllStringFunc(pattern, func(field string) string {
		parts := templateField.FindStringSubmatch(field)
		bandwidth, _ := strconv.ParseInt(t.Bandwidth, 10, 64) // with none, the segment is not found
		if n, ok := map[string]int64{"Number": s.number, "Time": s.ticks, "Bandwidth": bandwidth}[parts[1]]; ok {
			return fmt.Sprintf(cmp.Or(parts[2], "%d"), n)
		}
		if i := s.number - t.firstNumber(); parts[1] == "Name" && t.List != nil && 0 <= i && i < int64(len(t.List.Files)) {
			return t.List.Files[i].Name
		}
		return cmp.Or(map[string]string{"RepresentationID": t.ID, "": "$"}[parts[1]], field)
	})
	at = manifest
	for _, step := range slices.Concat(t.Bases, []string{name}) {
		if at, err = at.Parse(strings.TrimSpace(step)); err != nil {
			return nil, errMalformed
		}
	}
	return at, nil
}

// period is the one that is being filmed.
type period struct {
	name    string    // differs between periods
	began   time.Time // by the server's clock, or zero
	only    bool      // the manifest has no other
	tracks  []track   // the best of pictures, and then all of sound
	picture int       // the index of that among the pictures
}

var isoDuration = strings.NewReplacer("P", "", "0Y0M0D", "", "T", "", "H", "h", "M", "m", "S", "s")

// readPeriod gives the last that has begun, or one with no tracks.
func readPeriod(text string) period {
	var manifest dashLevel
	if xml.Unmarshal([]byte(text), &manifest) != nil {
		return period{}
	}
	manifest = manifest.under(dashLevel{})
	for i, p := range slices.Backward(manifest.Periods) {
		found := period{name: p.ID + " " + p.Start, only: len(manifest.Periods) == 1}
		found.tracks, found.picture = tracksOf(p.under(manifest))
		began, bad := time.Parse(time.RFC3339, manifest.Began)
		if start, err := time.ParseDuration(isoDuration.Replace(cmp.Or(p.Start, "0"))); err == nil && bad == nil {
			found.began = began.Add(start)
		}
		if t := found.tracks; i == 0 || t != nil && (t[0].segments != nil || t[0].each() > 0 && time.Since(found.began) >= t[0].each()) {
			return found
		}
	}
	return period{}
}

func tracksOf(p dashLevel) (_ []track, picture int) {
	var pictures []dashLevel
	var sizes []variant
	var sound []track
	for _, set := range p.Sets {
		for _, r := range append(set.Representations, dashLevel{})[:max(1, len(set.Representations))] {
			r = r.under(set.under(p))
			if kind := cmp.Or(r.Content, r.Mime); strings.HasPrefix(kind, "audio") {
				sound = append(sound, listed(r))
			} else if strings.HasPrefix(kind, "video") {
				sizes = append(sizes, variant{index: len(sizes), worth: tracks.Worth(number(r.Width), number(r.Height)), bandwidth: number(r.Bandwidth)})
				pictures = append(pictures, r)
			}
		}
	}
	if pictures == nil {
		return nil, 0
	}
	picture = slices.MinFunc(sizes, bestFirst).index
	return append([]track{listed(pictures[picture])}, sound...), picture
}

// addressed tells whether all its segments' addresses follow from templates.
func (p period) addressed() bool {
	return p.tracks != nil && !slices.ContainsFunc(p.tracks, func(t track) bool {
		_, badInit := t.address(new(url.URL), t.Template.Init, dashSegment{})
		_, badMedia := t.address(new(url.URL), t.Template.Media, dashSegment{})
		return cmp.Or(badInit, badMedia) != nil || t.Template.Media == "" || t.Template.OtherInit != nil || t.Template.Timeline != nil && t.segments == nil
	})
}
