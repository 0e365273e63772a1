// Package guide is what a link tells anyone who asks over plain HTTPS: the venue's links, its feeds, and what a
// decoder needs before a feed's first segment. None of it is video, so it takes no ticket.
package guide

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
)

// Venue is the answer to GET /v1/venue.
type Venue struct {
	Name string `json:"name"`
	// Link is the one that answered.
	Link         plan.LinkID         `json:"link"`
	Links        []Link              `json:"links"`
	ManifestKeys []ed25519.PublicKey `json:"manifestKeys"`
}

// Link is where phones find one link.
type Link struct {
	ID   plan.LinkID `json:"id"`
	Name string      `json:"name"`
	URL  string      `json:"url"` // without a slash at the end
}

// Nearby is the link that answered, then its neighbours: the best guess at what a phone reaches, since a venue
// lists its links in their order round the hall.
func (v Venue) Nearby() []Link {
	here := slices.IndexFunc(v.Links, func(l Link) bool { return l.ID == v.Link })
	if here < 0 {
		return nil
	}
	n := len(v.Links)
	return []Link{v.Links[here], v.Links[(here+1)%n], v.Links[(here+n-1)%n]}[:min(n, 3)]
}

// Programme is the answer to GET /v1/feeds. With ?after=VERSION the link holds it back until it differs from that
// version, or for some seconds.
type Programme struct {
	Version string `json:"version"`
	Feeds   []Feed `json:"feeds"` // sorted by name
}

// Feed is a camera or a replay that has pictures.
type Feed struct {
	Name  string `json:"name"`
	Title string `json:"title"`
	// Length is a replay's number of segments, and 0 for a camera.
	Length  int       `json:"length"`
	Created time.Time `json:"created"`
}

// Rendition is the answer to GET /v1/feeds/FEED/RUNG.
type Rendition struct {
	Init []byte `json:"init"`
	// Signed is the origin's manifest of Init, for segment.InitRef.
	Signed []byte `json:"signed"`
}
