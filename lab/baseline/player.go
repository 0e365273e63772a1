package baseline

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// longestBuffer is the most that the rules of play allow between a segment's arrival and its playing.
const longestBuffer = 3 * plan.SegmentTime

// player is one fan's stock player. It is safe for concurrent use.
type player struct {
	kind      string
	config    viewer.Config
	playlists *playlists

	mu       sync.Mutex // guards the rest, and what may change in a path
	paths    []*path
	dialled  int // paths, from a random start, which spreads the players and each one's paths over the edges
	viewings int
	leave    context.CancelFunc
	estimate estimator // kept from one viewing to the next
}

// open makes a player of one of the three kinds. Of the config it uses Rungs, Paths, Edges, TLS, DialContext and OnPart.
func open(kind string, lists *playlists, config viewer.Config) *player {
	p := &player{kind: kind, config: config, playlists: lists, leave: func() {}, dialled: rand.N(max(1, len(config.Edges)))}
	p.Move(config.Paths)
	return p
}

// Watch ends the last viewing and starts another, whose number it returns.
func (p *player) Watch(feed string) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leave()
	var ctx context.Context
	ctx, p.leave = context.WithCancel(context.Background())
	p.viewings++
	go p.play(ctx, &viewing{number: p.viewings, feed: feed, rung: plan.MaxRungs})
	return p.viewings
}

// Seek is a tap, since these players cannot seek. The judge will say so.
func (p *player) Seek(feed string, _ viewer.Cue) int { return p.Watch(feed) }

func (*player) Showing() viewer.Cue { return viewer.Cue{} }

// Leave stops watching.
func (p *player) Leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leave()
}

// Move replaces the paths.
func (p *player) Move(to []viewer.Path) {
	p.mu.Lock()
	defer p.mu.Unlock()
	old := p.paths
	p.paths = nil
	for _, reach := range to {
		if i := slices.IndexFunc(old, func(o *path) bool { return o.Link == reach.Link }); i >= 0 {
			old[i].SignalKbps = reach.SignalKbps
			p.paths, old = append(p.paths, old[i]), slices.Delete(old, i, i+1)
		} else {
			p.dialled++
			p.paths = append(p.paths, connect(reach, p.config, p.dialled))
		}
	}
	for _, gone := range old {
		gone.close()
	}
}

// Connected counts the paths that have answered.
func (p *player) Connected() (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, path := range p.paths {
		if path.answered.Load() {
			n++
		}
	}
	return n
}

// viewing is what follows one tap.
type viewing struct {
	number int
	feed   string
	rung   plan.Rung // of the last segment
	dry    time.Time // when the buffer runs out; zero before the first part
	wasted int       // since the last part
}

func (v *viewing) buffer() time.Duration { return max(0, time.Until(v.dry)) }

func (p *player) play(ctx context.Context, v *viewing) {
	for seq := -1; sleep.For(ctx, v.buffer()-longestBuffer); {
		next, ok := p.playlists.next(ctx, v.feed, seq)
		if !ok {
			return
		}
		if p.config.Rungs > 0 {
			next.ladder = next.ladder[:min(p.config.Rungs, len(next.ladder))]
		}
		var rung plan.Rung
		if p.kind != Tuned || !v.dry.IsZero() {
			p.mu.Lock()
			rung = choose(next.ladder, v.rung, p.estimate.kbps(), v.buffer(), next.live)
			p.mu.Unlock()
		}
		seq, v.rung = next.seq, p.load(ctx, v, next, rung)
	}
}
