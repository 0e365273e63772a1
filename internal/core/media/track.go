package media

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A take is made of tracks, each of which is uploaded, signed, stored and relayed by itself. There are two sorts:
//
//   - A rung is what the plan grants and a phone chooses: the picture at one bitrate of the ladder. A take may lack any but the lowest,
//     throughout or in some seqs. One with no picture has its sound as rung 0, and no other rung.
//   - A side track is sound or captions, and plays beside whichever rung. The ladder's rates leave room for it.
//
// Rung 0 and the side tracks are the take's base. A part exists, for statements, playlists and cuts, once all of the base has it. So whoever is
// told of a part can play it with any sound, and the base never waits for a higher rung.
//
// A rung may have its sound inside instead, as all had before there were side tracks. The take then has no sound track.

// Track numbers a track. A rung's number is its own, and each kind of side track has a range after those. A list by track is as long as it
// needs to be, and has the zero value for a track that is missing.
type Track int

const (
	// FirstSound is the sound that plays unless the fan picks another.
	FirstSound Track = plan.MaxRungs
	// FirstCaptions follows the last sound track.
	FirstCaptions = FirstSound + 8
	// MaxTracks keeps a Tracks within the 31 bits that a browser's operators leave positive.
	MaxTracks = 30
	// MaxSideBytes bounds one part of a side track, which is never sliced.
	MaxSideBytes = 64 << 10
)

// IsRung is false for a side track.
func (t Track) IsRung() bool { return t < FirstSound }

// String is the track's name in addresses, such as 3, sound0 or captions1.
func (t Track) String() string {
	switch {
	case t >= FirstCaptions:
		return fmt.Sprint("captions", int(t-FirstCaptions))
	case t >= FirstSound:
		return fmt.Sprint("sound", int(t-FirstSound))
	}
	return strconv.Itoa(int(t))
}

// ParseTrack undoes String.
func ParseTrack(name string) (_ Track, ok bool) {
	for t := range Track(MaxTracks) {
		if t.String() == name {
			return t, true
		}
	}
	return 0, false
}

// OfTrack reads a list by track.
func OfTrack[T any](list []T, t Track) (item T) {
	if int(t) < len(list) {
		return list[t]
	}
	return item
}

// WithTrack sets an item of a list by track, which it lengthens if need be.
func WithTrack[T any](list []T, t Track, item T) []T {
	list = append(list, make([]T, max(0, int(t)+1-len(list)))...)
	list[t] = item
	return list
}

// Tracks is a set of tracks.
type Tracks uint32

// The tracks of each kind.
const (
	AllTracks   Tracks = 1<<MaxTracks - 1
	AllRungs    Tracks = 1<<FirstSound - 1
	AllSides           = AllTracks &^ AllRungs
	AllSounds          = AllSides & (1<<FirstCaptions - 1)
	AllCaptions        = AllSides &^ AllSounds
)

// TracksOf makes a set.
func TracksOf(tracks ...Track) (ts Tracks) {
	for _, t := range tracks {
		ts |= 1 << t
	}
	return ts
}

// RungsOf is every rung of a ladder.
func RungsOf(ladder plan.Ladder) Tracks { return 1<<len(ladder) - 1 }

// Has tells whether a track is in the set.
func (ts Tracks) Has(t Track) bool { return ts>>t&1 != 0 }

// Len counts the tracks.
func (ts Tracks) Len() int { return bits.OnesCount32(uint32(ts)) }

// Place counts those of the set that come before a track.
func (ts Tracks) Place(t Track) int { return (ts & (1<<t - 1)).Len() }

// All yields them, the lowest first.
func (ts Tracks) All() iter.Seq[Track] {
	return func(yield func(Track) bool) {
		for rest := ts; rest != 0 && yield(Track(bits.TrailingZeros32(uint32(rest)))); {
			rest &= rest - 1
		}
	}
}

// String lists their names, with commas between.
func (ts Tracks) String() string {
	var names []string
	for t := range ts.All() {
		names = append(names, t.String())
	}
	return strings.Join(names, ",")
}

// Base is that of a take which has these tracks.
func (ts Tracks) Base() Tracks { return ts&AllSides | 1 }

// Pick is which of a take's side tracks play for a fan who wants some: one sound, which is the first unless another is wanted, and
// captions only if they are. Edges and phones go by this one rule.
func (ts Tracks) Pick(wanted Tracks) Tracks {
	sounds, captions := ts&AllSounds, ts&AllCaptions&wanted
	if sounds&wanted != 0 {
		sounds &= wanted
	}
	return sounds&-sounds | captions&-captions
}

// Below is the highest rung, up to one, that is not in a set of missing ones. Rung 0 is never missing.
func (ts Tracks) Below(rung plan.Rung) plan.Rung {
	for rung > 0 && ts.Has(Track(rung)) {
		rung--
	}
	return rung
}

// The kinds of track. A Rendition that was saved before there were others has none, and is a Picture.
const (
	// Picture is H.264 in CMAF, with or without AAC inside.
	Picture = "picture"
	// Sound is AAC in CMAF.
	Sound = "sound"
	// Captions have no init segment. Each part is WebVTT cues in UTF-8, padded with newlines, whose times count from the start of their segment.
	Captions = "captions"
)

// Roles lists what a side track may be for, as ISO/IEC 23009-1 names it. "description" is audio description.
var Roles = []string{"main", "alternate", "commentary", "description", "dub", "caption", "subtitle"}

// Rendition describes one track.
type Rendition struct {
	Kind string `json:",omitempty"`
	// Label is what a fan picks a side track by, Language is a tag of RFC 5646, and Role is one of Roles. Each may be empty.
	Label    string `json:",omitempty"`
	Language string `json:",omitempty"`
	Role     string `json:",omitempty"`
	// Kbps is its nominal rate. A rung's is that of the ladder that it was made for, and 0 if that is not known.
	Kbps          plan.Kbps `json:",omitempty"`
	Init          []byte    `json:",omitempty"` // its own CMAF header
	Signed        []byte    `json:"-"`          // vouches for the header that players are given, under InitRef
	Codecs        string    `json:",omitempty"` // as in RFC 6381
	Width, Height int       `json:",omitempty"`
}

// Exists is false for the place of a track that the take lacks.
func (r Rendition) Exists() bool { return r.Kind != "" || r.Codecs != "" || len(r.Init) > 0 }

// InitRef is the name under which a track's header is signed. No feed's name has a slash, so it names no segment.
func InitRef(id ID, t Track) Ref { return ID{id.Feed + "/init", id.Take}.TrackRef(0, t) }

// Tracks is those that the take has. A take of opaque bytes describes none, and has every rung of a ladder.
func (d Description) Tracks(ladder plan.Ladder) (ts Tracks) {
	if d.Renditions == nil {
		return RungsOf(ladder)
	}
	for t, r := range d.Renditions {
		if r.Exists() {
			ts |= 1 << t
		}
	}
	return ts
}

// Sides is its side tracks.
func (d Description) Sides() Tracks { return d.Tracks(nil) & AllSides }

// Header is what all headers of one of its segments have in common.
func (d Description) Header(seq int, t Track) Header {
	return Header{Ref: d.ID().TrackRef(seq, t), Length: d.Length, Cadence: d.Cadence, Sides: d.Sides()}
}

// SameMedia tells whether the segments of one description fit the other.
func (d Description) SameMedia(other Description) bool {
	return d.Kind == other.Kind && d.Length == other.Length && d.Cadence == other.Cadence &&
		slices.EqualFunc(d.Renditions, other.Renditions, func(a, b Rendition) bool {
			return bytes.Equal(a.Init, b.Init) && a.Exists() == b.Exists() && a.Label == b.Label && a.Language == b.Language && a.Role == b.Role
		})
}

// Layout is all that never changes of a take's media, as players are told it. An origin signs it whole.
type Layout struct {
	Parts  int           `json:"parts"`
	Tracks []LayoutTrack `json:"tracks"`
}

// LayoutTrack is one track of a Layout.
type LayoutTrack struct {
	Track    string    `json:"track"`
	Kind     string    `json:"kind"`
	Label    string    `json:"label,omitempty"`
	Language string    `json:"language,omitempty"`
	Role     string    `json:"role,omitempty"`
	Codecs   string    `json:"codecs,omitempty"`
	Kbps     plan.Kbps `json:"kbps,omitempty"`
	Width    int       `json:"width,omitempty"`
	Height   int       `json:"height,omitempty"`
}

// Layout gives the name and the JSON for which LayoutProof vouches.
func (d Description) Layout() (Ref, []byte) {
	layout := Layout{Parts: d.Cadence.Parts(), Tracks: []LayoutTrack{}}
	for t := range d.Tracks(nil).All() {
		r := d.Renditions[t]
		layout.Tracks = append(layout.Tracks, LayoutTrack{t.String(), r.Kind, r.Label, r.Language, r.Role, r.Codecs, r.Kbps, r.Width, r.Height})
	}
	text, _ := json.Marshal(layout) // it cannot fail
	return Ref{Feed: d.Feed + "/tracks", Take: d.Take}, text
}
