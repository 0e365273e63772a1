// Package hls is the text that stock players speak: playlists and Content Steering (RFC 8216bis), their reports
// (CMCD, CTA-5004) and a server's advice (CMSD, CTA-5006).
package hls

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// ContentType is that of every playlist.
const ContentType = "application/vnd.apple.mpegurl"

// With SignedQuery in its address, a part of a side track comes as it was published, and SignedHeader has the origin's header in base64.
const SignedQuery, SignedHeader = "signed", "Kestrel-Signed"

// Variant is one way to play a feed.
type Variant struct {
	// ID is the same on every pathway, and Folder has its playlist.
	ID, Folder    string
	Kbps          plan.Kbps
	Codecs        string
	Width, Height int
}

// Multivariant is the playlist that a player opens. It has one pathway; Steering adds the others.
type Multivariant struct {
	Variants    []Variant
	Renditions  []Rendition
	Pathway     string
	SteeringURI string
}

func (m Multivariant) String() string {
	var b strings.Builder
	b.WriteString("#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-INDEPENDENT-SEGMENTS\n")
	if m.SteeringURI != "" {
		fmt.Fprintf(&b, "#EXT-X-CONTENT-STEERING:SERVER-URI=%q,PATHWAY-ID=%q\n", m.SteeringURI, m.Pathway)
	}
	groups := writeRenditions(&b, m.Renditions)
	for _, v := range m.Variants {
		fmt.Fprintf(&b, "#EXT-X-STREAM-INF:BANDWIDTH=%d,CODECS=%q,%s", v.Kbps*1000, v.Codecs, groups)
		if v.Width > 0 {
			fmt.Fprintf(&b, "RESOLUTION=%dx%d,", v.Width, v.Height)
		}
		fmt.Fprintf(&b, "STABLE-VARIANT-ID=%q,PATHWAY-ID=%q\n%s/index.m3u8\n", v.ID, cmp.Or(m.Pathway, "."), v.Folder)
	}
	return b.String()
}

// Steering is the JSON document that tells a player which pathways there are, and which to prefer.
type Steering struct {
	Version   int      `json:"VERSION"`
	TTL       int      `json:"TTL"` // in seconds
	ReloadURI string   `json:"RELOAD-URI,omitempty"`
	Priority  []string `json:"PATHWAY-PRIORITY"`
	Clones    []Clone  `json:"PATHWAY-CLONES,omitempty"`
}

// Clone is a pathway that has the variants of another, elsewhere.
type Clone struct {
	Of          string `json:"BASE-ID"`
	ID          string `json:"ID"`
	Replacement struct {
		URIs       map[string]string `json:"PER-VARIANT-URIS"` // by stable ID
		Renditions map[string]string `json:"PER-RENDITION-URIS,omitempty"`
	} `json:"URI-REPLACEMENT"`
}

// Media is the playlist of one variant: the segments numbered First to First+Count-1, each called NUMBER+Suffix.
type Media struct {
	First, Count int
	Cadence      media.Cadence
	Suffix       string
	InitURI      string // empty for MPEG-TS
	Folder       string // goes before InitURI and each segment's name
	// Shift is added to a segment's number to make its media sequence number.
	Shift int64
	// Discontinuities counts those before the first segment, and Discontinuous says that the last is right before it.
	Discontinuities int
	Discontinuous   bool
	// FromStart makes a player begin Start into the first segment although more are to come, as it must for a replay.
	FromStart bool
	Start     time.Duration
	Ended     bool

	// Filled has, for each segment that is over, how many of its parts have video. If the playlist has Ended, the very last of those is
	// shorter than the others by Shortfall.
	Filled    []int
	Shortfall time.Duration
	// MarksGaps puts a discontinuity after each segment that ends short, where the time stamps jump to the next segment's. A camera's
	// playlists cannot: links that started at different times would count them differently, and players are moved between links.
	MarksGaps bool

	// HoldBack, unless it is zero, makes this a low-latency playlist, and is how far from its end a player should stay. Parts
	// are called NUMBER.INDEX+Suffix.
	HoldBack time.Duration
	// Begun is how many parts there are of the next segment, which is being filmed.
	Begun int
	// PartsFrom is the number of the first segment whose parts may be listed.
	PartsFrom int
	whole     bool
	joined    int // how many of the take's parts make one that is listed, unless it is zero
	// Parts, unless it is nil, has each segment's, which then need not follow the Cadence. None lasts over PartTarget.
	Parts      [][]Part
	PartTarget time.Duration
	// Dates says when a camera's segments were filmed.
	Dates media.Dates
	// Others has the addresses of the other variants' playlists, which all end where this one does.
	Others []string
}

// Part is one that is listed. It is Independent if it begins with a key frame.
type Part struct {
	Duration    time.Duration
	Independent bool
}

// Whole lists each segment of a low-latency playlist as one part, whose address is the segment's. With no parts at all, hls.js would pass
// over a segment of which it has had some parts from another playlist, and stand until it had the next.
func (m Media) Whole() Media {
	m.whole, m.Begun, m.HoldBack = true, 0, max(m.HoldBack, 2*plan.SegmentTime) // the standard asks for two parts at least
	return m
}

// Joined lists a take's short parts several to one, of the usual length. Each is named for its first. A player loads a playlist for every part, so
// the bytes of those grow with the square of their number: at 50 ms they were 200 kB/s.
func (m Media) Joined() Media {
	m.joined, m.PartTarget, m.HoldBack = m.Cadence.PerPosition(), media.PartTime, max(m.HoldBack, 3*media.PartTime)
	m.Begun -= m.Begun % m.joined
	return m
}

func (m Media) perPart() int { return max(m.joined, 1) }

func (m Media) partTime() time.Duration {
	if m.whole {
		return plan.SegmentTime
	}
	return cmp.Or(m.PartTarget, m.Cadence.PartTime())
}

func (m Media) partURI(number, index int) string {
	if m.whole {
		return fmt.Sprintf("%s%d%s", m.Folder, number, m.Suffix)
	}
	return fmt.Sprintf("%s%d.%d%s", m.Folder, number, index, m.Suffix)
}

// End is the part after the playlist's last part, by media sequence number.
func (m Media) End() media.PartNumber {
	return m.Cadence.At(m.First+m.Count, m.Begun) + media.PartNumber(m.Shift)*m.Cadence.At(1, 0)
}

// Before tells whether it ends before another playlist, which may be of another cadence.
func (m Media) Before(other Media) bool {
	return m.End()*other.Cadence.At(1, 0) < other.End()*m.Cadence.At(1, 0)
}

// duration is that of the segment at an index.
func (m Media) duration(i int) time.Duration {
	if i >= len(m.Filled) {
		return plan.SegmentTime
	}
	length := time.Duration(m.Filled[i]) * m.Cadence.PartTime()
	if m.Ended && i == m.Count-1 {
		length -= m.Shortfall
	}
	return length
}

// partsListed is for how many whole segments a low-latency playlist also lists the parts. Further back a player takes whole ones.
const partsListed = 2

func (m Media) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n", plan.SegmentTime.Seconds(), int64(m.First)+m.Shift)
	if m.HoldBack > 0 {
		fmt.Fprintf(&b, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=%.3f\n#EXT-X-PART-INF:PART-TARGET=%v\n",
			m.HoldBack.Seconds(), m.partTime().Seconds())
	}
	if m.FromStart {
		fmt.Fprintf(&b, "#EXT-X-START:TIME-OFFSET=%v,PRECISE=YES\n", float64(m.Start.Milliseconds())/1000)
	}
	if m.Discontinuous { // the tag counts for one
		fmt.Fprintf(&b, "#EXT-X-DISCONTINUITY-SEQUENCE:%d\n#EXT-X-DISCONTINUITY\n", m.Discontinuities-1)
	} else if m.Discontinuities > 0 {
		fmt.Fprintf(&b, "#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", m.Discontinuities)
	}
	if m.InitURI != "" {
		fmt.Fprintf(&b, "#EXT-X-MAP:URI=%q\n", m.Folder+m.InitURI)
	}
	for i := range m.Count {
		if m.MarksGaps && i > 0 && m.duration(i-1) < plan.SegmentTime {
			b.WriteString("#EXT-X-DISCONTINUITY\n")
		}
		m.date(&b, i)
		if m.HoldBack > 0 && i >= max(m.Count-partsListed, m.PartsFrom-m.First) {
			m.listParts(&b, m.First+i, m.duration(i))
		}
		fmt.Fprintf(&b, "#EXTINF:%.3f,\n%s%d%s\n", m.duration(i).Seconds(), m.Folder, m.First+i, m.Suffix)
	}
	if next := m.First + m.Count; m.HoldBack > 0 {
		if m.Begun > 0 {
			m.date(&b, m.Count)
		}
		m.listParts(&b, next, time.Duration(m.Begun)*m.Cadence.PartTime())
		fmt.Fprintf(&b, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"%s\"\n", m.partURI(next, m.Begun))
		m.reportOthers(&b)
	}
	if m.Ended {
		b.WriteString("#EXT-X-ENDLIST\n")
	}
	return b.String()
}

// filmed is when the segment at an index began, or zero.
func (m Media) filmed(i int) media.Instant {
	return m.Dates.FilmedAt(time.Duration(m.First+i) * plan.SegmentTime)
}

// date dates the segment at an index, unless its date follows from the one before.
func (m Media) date(b *strings.Builder, i int) {
	if at := m.filmed(i); at != 0 && (i == 0 || at != m.filmed(i-1).Add(m.duration(i-1))) {
		fmt.Fprintf(b, "#EXT-X-PROGRAM-DATE-TIME:%s\n", time.UnixMilli(int64(at)).UTC().Format("2006-01-02T15:04:05.000Z"))
	}
}

// partsIn counts the parts of a segment that has lasted so long.
func (m Media) partsIn(length time.Duration) int {
	return int((length + m.partTime() - 1) / m.partTime())
}

// partsOf is for the segment at an index.
func (m Media) partsOf(i int, length time.Duration) (parts []Part) {
	if i < len(m.Parts) {
		return m.Parts[i]
	}
	for index := range m.partsIn(length) {
		parts = append(parts, Part{min(length-time.Duration(index)*m.partTime(), m.partTime()), index == 0})
	}
	return parts
}

// listParts lists only the parts that have video. hls.js does not go on from a part that is marked as a gap.
func (m Media) listParts(b *strings.Builder, number int, length time.Duration) {
	for i, part := range m.partsOf(number-m.First, length) {
		fmt.Fprintf(b, "#EXT-X-PART:DURATION=%v,URI=\"%s\"", part.Duration.Seconds(), m.partURI(number, i*m.perPart()))
		if part.Independent {
			b.WriteString(",INDEPENDENT=YES")
		}
		b.WriteByte('\n')
	}
}

func (m Media) reportOthers(b *strings.Builder) {
	number, parts := m.Cadence.Seq(m.End()), m.Begun/m.perPart()
	if parts == 0 {
		number, parts = number-1, m.partsIn(m.duration(m.Count-1))
	}
	for _, uri := range m.Others {
		fmt.Fprintf(b, "#EXT-X-RENDITION-REPORT:URI=%q,LAST-MSN=%d,LAST-PART=%d\n", uri, number, parts-1)
	}
}
