package ingest

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/cut"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// MaxAngles is the most cameras that a replay is cut from, besides its own.
const MaxAngles = cut.MaxAngles

// Span is some parts of a camera's take, from the start of a seq.
type Span cut.Span

// Camera is the short name of the span's feed.
func (s Span) Camera() string { return media.ParseID(s.Feed).Feed }

// Lack is a stretch of a play that one camera's angle does not show, or may not.
type Lack = cut.Lack

// Cut asks for a replay of a live feed, with the other cameras' angles of it: POST /v1/replays.
type Cut struct {
	Name  string `json:"name"`
	Title string `json:"title,omitempty"`
	Feed  string `json:"feed"`
	// From and To mark the play. Without From it starts Seconds before To, and without To it runs up to now.
	// With neither it is the newest whole segments, as long as the feed is on the air, unless it is ToNow.
	From    media.Instant `json:"from,omitempty"`
	To      media.Instant `json:"to,omitempty"`
	Seconds int           `json:"seconds,omitempty"`
	// Angles names the other cameras to cut. Nil means every one that filmed the play.
	Angles []string `json:"angles,omitzero"`
	// Key is any text. With it, the repeat of a cut with no To gets the first answer, as any other does: see Keyed.
	Key string `json:"key,omitempty"`
	// Draft keeps it from fans until an operator approves it.
	Draft bool `json:"draft,omitempty"`
	// OverrideBlackout lets it have footage that was filmed in a blackout.
	OverrideBlackout bool `json:"override_blackout,omitempty"`

	// A cut with a FirstSeq is settled: it names its footage exactly, so it can be repeated, and sent to every origin.
	// It is so many Parts long, or else Seconds, and has the angles in Also.
	FirstSeq *int   `json:"first_seq,omitempty"`
	Parts    int    `json:"parts,omitempty"`
	Also     []Span `json:"also,omitempty"`
	// Earlier has those cameras' footage from before a hole or a restart of their encoder, the oldest first.
	Earlier []Span `json:"earlier,omitempty"`
	// Lacks is what all that footage lacks of the play that was asked for.
	Lacks []Lack `json:"lacks,omitempty"`

	// Cameras is for whoever settles it, and names those of the venue file.
	Cameras []string `json:"-"`
	// WindowSeqs is for the same, and is how many seqs of each the origins keep.
	WindowSeqs int `json:"-"`
	// ToNow is as in cut.Request. An operator's cut has it.
	ToNow bool `json:"-"`
	// Relative says that a mark was given as how long ago, so that the same words give other marks at a repeat.
	Relative bool `json:"-"`
	// Fresh says that the caller would rather settle it again than lose an angle whose start has left the window. It goes in the query.
	Fresh bool `json:"-"`

	playFrom, playTo media.Instant // what it has just been settled for
}

// ParseMark reads a time of day, such as 20:31:05.2, how long ago, such as 12s, or how long from now, such as +8s. Empty text is no mark.
func ParseMark(text string, now time.Time) (media.Instant, error) {
	if text == "" {
		return 0, nil
	}
	if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		if strings.HasPrefix(text, "+") {
			ago = -ago
		}
		return media.InstantOf(now.Add(-ago)), nil
	}
	mark, err := time.ParseInLocation(time.DateTime, now.Format(time.DateOnly+" ")+text, now.Location())
	if err != nil {
		return 0, fmt.Errorf("%q is neither a time of day, such as 20:31:05.2, nor how long ago, such as 12s, nor how long from now, such as +8s", text)
	}
	if mark.Sub(now) > 12*time.Hour { // it was before midnight
		mark = mark.AddDate(0, 0, -1)
	}
	return media.InstantOf(mark), nil
}

// Lead is a settled cut's newest footage from its own camera.
func (c Cut) Lead() Span {
	seqs := min(c.Seconds/2+c.Seconds%2, media.MaxSeq)
	return Span{Feed: c.Feed, FirstSeq: max(0, *c.FirstSeq), Parts: cmp.Or(c.Parts, seqs*media.Parts)}
}

// Footage lists a settled cut's spans by camera, in the order in which they play. The lead's are first.
func (c Cut) Footage() (cameras [][]Span) {
	for _, newest := range append([]Span{c.Lead()}, c.Also...) {
		earlier := slices.DeleteFunc(slices.Clone(c.Earlier), func(s Span) bool { return s.Camera() != newest.Camera() })
		cameras = append(cameras, append(earlier, newest))
	}
	return cameras
}

// Keyed gives a request the Key by which origins know a repeat of it: a digest of all that it asks for. See media.Try.
func (c Cut) Keyed() Cut {
	switch settled := c.FirstSeq != nil; {
	case settled && c.Key != "":
	case settled, c.To != 0 && !c.Relative:
		c.Key = media.ExactKey(c.digest())
	case c.Key != "":
		c.Key = c.digest()
	default: // an operator may move the marks of a repeat, to make up for the time that has passed
		c.Key = media.RunKey(Cut{Name: c.Name, Title: c.Title, Feed: c.Feed}.digest(), rand.Text())
	}
	return c
}

func (c Cut) digest() string {
	text, _ := json.Marshal(c) // it cannot fail
	digest := sha256.Sum256(text)
	return hex.EncodeToString(digest[:16])
}

// IsRelative tells whether a mark that ParseMark takes says how long ago.
func IsRelative(mark string) bool {
	_, err := time.ParseDuration(mark)
	return err == nil
}
