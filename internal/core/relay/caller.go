package relay

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Announced takes in an origin's announcement, which was made so long ago.
func (f *feeds) Announced(now, age time.Duration, origin string, a media.Announcement) {
	a.Born = dated(now - age)
	news := News{Origin: origin, ID: a.ID, Seq: a.Seq, Index: a.Parts() - 1, Age: age, Sizes: a.Sizes, Statement: a.Statement}
	for rung := range media.Track(len(f.ladder)) {
		news.Behind[rung] = int8(a.Parts() - a.Count(rung))
	}
	a.Statement = nil
	f.Announce(dated(now), a)
	f.Hear(now, news)
}

// Listing lists the take that a short or a full name stands for.
func (f *feeds) Listing(now time.Duration, name string) media.Listing {
	if take := f.Find(name); take != nil {
		return take.Listing(dated(now), name)
	}
	return media.Listing{Feed: name}
}

// Sources lists all that the relay may ask. The caller keeps a connection to each, so that a tap never waits for a handshake.
func (r *Relay) Sources() (all []Source) {
	for place := range r.config.Origins {
		all = append(all, Source{Origin: true, Place: place})
	}
	for stripe := range stripes {
		if parent, has := parentOf(r.config.Place, r.config.Links, stripe); has && !slices.Contains(all, Source{Place: parent}) {
			all = append(all, Source{Place: parent})
		}
	}
	return all
}

// Configure follows a change in the venue. Places may now mean other nodes, so every subscription is made afresh.
func (r *Relay) Configure(now time.Duration, config Config) {
	r.config, r.sources.config = config, config
	clear(r.sources.benched)
	for _, s := range slices.Clone(r.held) {
		s.asked, s.refused = nil, nil
		if !s.whole() {
			r.subscribe(now, s)
		}
	}
}

// DropAll lets go of all video, as when a key that signed some of it may have been revoked.
func (r *Relay) DropAll() { r.dropWhere(func(*segment) bool { return true }) }
