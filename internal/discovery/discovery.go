// Package discovery is what an edge tells anyone who asks over plain HTTPS: the venue's servers, its feeds, and what a
// decoder needs before a feed's first segment. It takes no ticket, but lists by one that is shown (views.go).
package discovery

import (
	"crypto/ed25519"
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/spares"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
)

// Venue is the answer to GET /v1/venue.
type Venue struct {
	Name string `json:"name"`
	// Background and Accent are its colours, as #rrggbb. Logo says that GET /v1/logo gives a picture.
	Background string `json:"background,omitempty"`
	Accent     string `json:"accent,omitempty"`
	Logo       bool   `json:"logo,omitempty"`
	// FrameRate is that of its cameras, in frames a second.
	FrameRate int `json:"frameRate,omitempty"`
	// Link is the asker's, and Edge is the server that answered.
	Link plan.LinkID `json:"link"`
	Edge plan.EdgeID `json:"edge"`
	// Links are those with an address of their own. The shared ones may be thousands, so a phone on one is told only of that one.
	Links []Link `json:"links"`
	// Near are the asker's link's neighbours among them, the nearest first. With none, their order is the best guess.
	Near []plan.LinkID `json:"near,omitempty"`
	// Edges serve the shared links. The sender of the asker's link is first, and then its backup.
	Edges        []Edge              `json:"edges"`
	ManifestKeys []ed25519.PublicKey `json:"manifestKeys"`
}

// Edge is where phones find one server.
type Edge struct {
	ID   plan.EdgeID `json:"id"`
	Name string      `json:"name"`
	URL  string      `json:"url"` // without a slash at the end
	// Signature is a manifest key's, of proto.EdgeAddress.
	Signature []byte `json:"signature"`
}

// SignedBy tells whether the venue has signed the edge's URL.
func (e Edge) SignedBy(keys []ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool {
		return ed25519.Verify(key, proto.EdgeAddress(e.ID, e.URL), e.Signature)
	})
}

// Link is where phones find one.
type Link struct {
	ID   plan.LinkID `json:"id"`
	Name string      `json:"name"`
	URL  string      `json:"url"` // without a slash at the end
	// Shared says that the link has no address of its own, and that URL is that of the edge which answered.
	Shared bool `json:"shared,omitempty"`
}

// Nearby is the asker's link, and then two neighbours at most.
func (v Venue) Nearby() (nearby []Link) {
	ids := make([]plan.LinkID, len(v.Links))
	for i, l := range v.Links {
		ids[i] = l.ID
	}
	near := v.Near
	if len(near) == 0 {
		near = spares.Guess(ids, slices.Index(ids, v.Link))
	}
	for _, id := range append([]plan.LinkID{v.Link}, near[:min(len(near), spares.Count)]...) {
		if i := slices.Index(ids, id); i >= 0 {
			nearby = append(nearby, v.Links[i])
		}
	}
	return nearby
}

// NewestReplays is how many replays a programme has. A page has room for no more, and what it is sent must not grow
// with the venue's archive.
const NewestReplays = 30

// Programme is the answer to GET /v1/feeds: the cameras in the venue file's order, then the NewestReplays, the newest first. With ?all it
// has every replay.
//
// With ?after=VERSION the link holds the answer back until its programme differs from that version, or for some
// seconds. If it remembers that version, it then answers with a Change.
type Programme struct {
	// Version is a hash of the cameras and the newest replays, so it means the same on every link, and after a restart.
	Version string `json:"version"`
	Feeds   []Feed `json:"feeds"`
	// Stale says that the link hears no origin. Any other link's list is to be preferred.
	Stale bool `json:"stale,omitempty"`
	Apart
	// Earlier has, with ?all, the replays of earlier events. They play, but are not offered.
	Earlier []Feed `json:"earlier,omitempty"`
}

// Change says how to make a programme's feeds from those of the version that was asked after.
type Change struct {
	Version string `json:"version"`
	Parts   []Part `json:"parts"`
	Stale   bool   `json:"stale,omitempty"`
	Apart
}

// Apart is what a link adds to its list while it does not hear every origin.
type Apart struct {
	// Partial says so. Other links may then list more.
	Partial bool `json:"partial,omitempty"`
	// Withdrawn has the origins' signed statements of the newest withdrawn replays, which those links may still list. A Change has them only if they differ.
	Withdrawn [][]byte `json:"withdrawn,omitempty"`
}

// Part is a new feed, or else a run of the old ones.
type Part struct {
	Feed  *Feed `json:"feed,omitempty"`
	From  int   `json:"from,omitempty"`
	Count int   `json:"count,omitempty"`
}

// Feed is a camera or a replay that has pictures.
type Feed struct {
	// Name is the one to watch it by, and Take is what that name stands for now.
	Name  string     `json:"name"`
	Take  media.Take `json:"take"`
	Title string     `json:"title"`
	// Length is a replay's number of segments, and 0 for a camera.
	Length int `json:"length"`
	// Created is for display. Clocks can be wrong, so it orders nothing.
	Created time.Time `json:"created"`
	// Dates says when it was filmed, so that a viewer can go to the same instant in another angle.
	Dates media.Dates `json:"dates,omitempty"`
	// Provisional stands in place of Dates for some seconds after a camera has come or returned. The last of them may be seconds late,
	// so a viewer should wait before it changes to or from those pictures.
	Provisional media.Dates `json:"provisional,omitempty"`
	// Doubts are the stretches whose dates may be wrong. A viewer who changes angle to or from one should be told.
	Doubts []Doubt `json:"doubts,omitempty"`
	// OffAir says that no video of the camera has reached the link for some seconds. What it filmed before can still be sought.
	OffAir bool `json:"offAir,omitempty"`
	// Blackout says that the venue keeps the camera from fans until further notice. It then has no take, and is OffAir too.
	Blackout bool `json:"blackout,omitempty"`
	// Before has the camera's earlier takes that can still be sought, the newest first, each with its EndMs. WindowMs comes with them, and is
	// how far back the origins keep footage.
	Before   []Feed `json:"before,omitempty"`
	WindowMs int    `json:"windowMs,omitempty"`

	// The rest is only a replay's.

	// EndMs is the media time at which it ends, which may be inside its last segment.
	EndMs int `json:"endMs,omitempty"`
	// Camera is the title of the camera that it was cut from, if that is known.
	Camera string `json:"camera,omitempty"`
	// Picture says that GET /v1/feeds/FULL-NAME/picture gives a small JPEG of it.
	Picture bool `json:"picture,omitempty"`
	// Angles are the same play from other cameras.
	Angles []Angle `json:"angles,omitempty"`

	footage rights.Footage // only an edge knows it
}

// Has tells whether a short or a full name is the feed's, or one of its angles'.
func (f Feed) Has(name string) bool {
	id, listed := media.ParseID(name), media.ParseID(f.Name)
	is := func(listedAs string, take media.Take) bool { // a feed is listed by its full name while its short one does not stand for it
		return id.Feed == media.ParseID(listedAs).Feed && (id.Take == 0 && listed.Take == 0 || id.Take != 0 && id.Take == take)
	}
	return is(f.Name, f.Take) || slices.ContainsFunc(f.Angles, func(a Angle) bool { return is(a.Name, a.Take) })
}

func (f Feed) equal(other Feed) bool { return reflect.DeepEqual(f, other) }

// Angle is a replay that is listed only with another, and has its camera's title. Its name is a full one. It starts at a
// key frame of its own, which is mostly before the listed replay's start.
type Angle struct {
	Name   string      `json:"name"`
	Take   media.Take  `json:"take"`
	Title  string      `json:"title"`
	Length int         `json:"length"`
	EndMs  int         `json:"endMs"`
	Dates  media.Dates `json:"dates"`
	Doubts []Doubt     `json:"doubts,omitempty"`

	footage rights.Footage
}

// Doubt runs from one media time up to another.
type Doubt struct {
	FromMs int64 `json:"fromMs"`
	ToMs   int64 `json:"toMs"`
}

func doubtsOf(d media.Description) (doubts []Doubt) {
	for _, s := range d.Doubts.Stretches {
		doubts = append(doubts, Doubt{media.Position(0).Until(s.From).Milliseconds(), media.Position(0).Until(s.To).Milliseconds()})
	}
	return doubts
}

// Rendition is the answer to GET /v1/feeds/FEED/TRACK. A rung's has the first sound track too. Signed covers the take, so players ask by full name.
type Rendition struct {
	Init []byte `json:"init"`
	// Signed is the origin's manifest of Init, for media.InitRef.
	Signed []byte `json:"signed"`
	// Shift is a live segment's HLS number less its seq. Shifts add up, and can pass a 32-bit phone's int.
	Shift int64 `json:"shift,omitempty"`
}

// Layout is the answer to GET /v1/feeds/FEED/tracks.
type Layout struct {
	// Layout is a media.Layout, and Signed is the origin's manifest of those very bytes.
	Layout json.RawMessage `json:"layout"`
	Signed []byte          `json:"signed"`
}

// Segments is the answer to GET /v1/feeds/REPLAY/segments.
type Segments struct {
	// Parts has, by seq, how many have pictures. The very last is shorter than the others by ShortfallMs.
	Parts       []int `json:"parts"`
	ShortfallMs int   `json:"shortfallMs"`
	// PerSegment is how many parts a whole segment has, unless that is ten.
	PerSegment media.Cadence `json:"perSegment,omitempty"`
	// Stale is as in a Programme.
	Stale bool `json:"stale,omitempty"`
}

// TicketPattern is the route at which a device asks for a ticket of its own.
const TicketPattern = "POST /v1/ticket"

// Entry is the answer to that.
type Entry struct {
	Ticket string `json:"ticket,omitempty"`
	// Start is the link to begin with, if the device reaches it.
	Start plan.LinkID `json:"start"`
	// Error says why there is no ticket, and SignIn where the venue's own ticketing gives one.
	Error  string `json:"error,omitempty"`
	SignIn string `json:"signIn,omitempty"`
}
