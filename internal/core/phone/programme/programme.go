// Package programme decides which take a tap stands for, and whether that may be played. Any link may be compromised, so it believes only
// what an origin has signed.
//
// It keeps the best statement of each take (takes.go), and the latest of any feed, by which it knows old footage (latest.go). Where links differ,
// or a take seems old, it asks the origins (challenge.go).
package programme

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/paths"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/playout"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// checkEvery bounds how often one link can have a statement's signature checked.
const checkEvery = 200 * time.Millisecond

// Programme is one phone's. It keeps no nonce, since each follows from the entropy and a stamp.
type Programme struct {
	takes   // of the present viewing
	latest  latest
	entropy string
	checker media.Checker
	paths   *paths.Set
}

// Viewing is how far a viewing has got.
type Viewing struct {
	Take media.Take
	// It is active until it ends. It has started once it has shown a picture, and played once that was of this take.
	Active, Started, Played bool
	// Chosen says that the fan has sought a point, or rewound.
	Chosen  bool
	Stalled time.Duration
}

// New believes nothing.
func New(entropy string, checker media.Checker, ps *paths.Set) *Programme {
	return &Programme{entropy: entropy, checker: checker, paths: ps}
}

// Tap begins a viewing of a feed, by its short or its full name.
func (p *Programme) Tap(name string) { p.takes = newTakes(name) }

// ReadStatements takes in those that a path has brought. It is false if that is too soon after the last.
func (p *Programme) ReadStatements(c *clock.Clock, from *paths.Path) bool {
	if from.Statements != nil && !c.Reached(from.CheckAt) {
		return false
	}
	for _, signed := range from.Statements {
		s := media.ReadStatement(signed)
		if s == nil || !p.isNews(s) {
			continue
		}
		from.CheckAt = c.Now + checkEvery
		if _, err := p.checker.Open(signed); err != nil {
			from.Blame(c.Now)
			break
		}
		p.latest.hear(c.Now, s, signed)
		p.hear(s)
		p.choose(c.Now, p.paths)
	}
	from.Statements = nil
	return true
}

// Review gives the name to another take, if a dispute has begun or ended.
func (p *Programme) Review(now time.Duration) {
	if len(p.Stated) > 1 {
		p.choose(now, p.paths)
	}
}

// Doubts tells whether the viewing is to play nothing of its take for now.
func (p *Programme) Doubts(c *clock.Clock, w Viewing) bool {
	return p.withholds(c, w) || p.seemsOld(c.Now, w)
}

// Dates goes by a camera's description and delay, and by each link's word that fits what is signed.
func (p *Programme) Dates(feed proto.Feed, delay time.Duration, at media.PartNumber) playout.Dates {
	d := playout.Dates{Filmed: feed.FilmedAt(at), Due: feed.FilmedAt(at) + delay}
	for _, a := range p.paths.All {
		if word := a.Status.Feed; word.Take == feed.Take && p.Fits(word) {
			d = playout.Dates{Filmed: max(d.Filmed, word.FilmedAt(at)), Due: min(d.Due, word.FilmedAt(at)+word.DelayOr(a.Status.LiveDelay))}
		}
	}
	transit := p.paths.Nearest() / 2 // a link reads the phone's clock that much too early
	return playout.Dates{Filmed: d.Filmed + transit, Due: d.Due + transit}
}
