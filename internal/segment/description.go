package segment

import (
	"bytes"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
)

// Description is what a player must know of a feed before its first segment. In a feed of video, seq N covers the
// media time from 2N to 2N+2 seconds, so a feed has no discontinuity and one Rendition serves a rung throughout.
type Description struct {
	Feed  string
	Take  Take
	Title string
	Kind  Kind
	// Length is a replay's number of segments, and 0 for a live feed.
	Length int
	// Source says what a replay was cut from, as feed@seq. It is empty for one that was pushed.
	Source string
	// Created is read from an origin's clock. It orders the replays, and the descriptions of one live feed.
	Created time.Time
	// Withdrawn marks a feed that is gone. Origins keep the mark, so that an old disk cannot bring the feed back.
	Withdrawn bool
	// Renditions is by rung. It is nil for a feed of opaque bytes.
	Renditions []Rendition
}

// Rendition describes the video at one rung.
type Rendition struct {
	Init          []byte // the CMAF header
	Signed        []byte // the manifest of Init, for InitRef
	Codecs        string // as in RFC 6381
	Width, Height int
}

// InitRef names a rendition's header in its manifest. No feed's name has a slash, so it names no segment.
func InitRef(id ID, rung plan.Rung) Ref {
	return Ref{Feed: id.Feed + "/init", Take: id.Take, Rung: rung}
}

// ID names the take.
func (d Description) ID() ID { return ID{d.Feed, d.Take} }

// SameMedia tells whether the segments of one description fit the other.
func (d Description) SameMedia(other Description) bool {
	return d.Kind == other.Kind && d.Length == other.Length && d.Source == other.Source &&
		slices.EqualFunc(d.Renditions, other.Renditions, func(a, b Rendition) bool { return bytes.Equal(a.Init, b.Init) })
}

// Replaces tells whether a node that holds old must take d instead. A replay never changes, except to be withdrawn.
func (d Description) Replaces(old Description) bool {
	if d.Kind == Live && old.Kind == Live {
		return d.Created.After(old.Created)
	}
	return d.Kind == old.Kind && d.Withdrawn && !old.Withdrawn
}
