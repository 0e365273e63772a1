// Package hostile is phones that hold good tickets and mean harm. They take the places of some of a drill's crowd, and
// reach only the links that those seats reach. Each starts at its fan's first tap, and goes on until the evening ends.
package hostile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// tactic is what one kind of phone does to each of its links.
type tactic struct {
	kind        string
	connections int
	// act makes one connection and uses it until it fails. It is called again after pause.
	act   func(context.Context, target)
	pause time.Duration
}

var tactics = []tactic{
	{"ambusher", 1, ambush, 200 * time.Millisecond},
	{"churner", 1, churn, 20 * time.Millisecond},
	{"dawdler", 4, dawdle, 200 * time.Millisecond},
	{"deaf", 4, neverRead, 200 * time.Millisecond},
	{"flooder", 1, flood, 100 * time.Millisecond},
	{"liar", 4, lie, 200 * time.Millisecond},
	{"nagger", 4, nag, time.Second},
	{"scraper", 4, scrape, 100 * time.Millisecond},
	{"squatter", 1, squat, time.Second},
	{"thrasher", 1, thrash, 200 * time.Millisecond},
	{"stuffer", 1, stuff, time.Second},
	{"gleaner", 2, glean, time.Second},
	{"idler", 2, idle, 200 * time.Millisecond},
}

// Kinds names the kinds of hostile phone.
func Kinds() (kinds []string) {
	for _, t := range tactics {
		kinds = append(kinds, t.kind)
	}
	return kinds
}

// Gang opens phones of the given kinds in turn, or of every kind if none is given. They attack until ctx ends.
func Gang(ctx context.Context, kinds []string) (crowd.Open, error) {
	if len(kinds) == 0 {
		kinds = Kinds()
	}
	for _, kind := range kinds {
		if !slices.Contains(Kinds(), kind) {
			return nil, fmt.Errorf("no hostile phone is a %q: there are %v", kind, Kinds())
		}
	}
	g := &gang{}
	var opened atomic.Int64
	return func(config viewer.Config) (crowd.Phone, error) {
		p := &phone{config: config, gang: g}
		tactic := tactics[slices.Index(Kinds(), kinds[int(opened.Add(1)-1)%len(kinds)])]
		p.attack = sync.OnceFunc(func() { p.begin(ctx, tactic) })
		return p, nil
	}, nil
}

// gang is what the phones of one process tell each other.
type gang struct {
	mu    sync.Mutex
	feeds []string // that any of them has tapped
}

func (g *gang) learn(feed string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !slices.Contains(g.feeds, feed) {
		g.feeds = append(g.feeds, feed)
	}
}

func (g *gang) anyFeed() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.feeds[rand.N(len(g.feeds))]
}

// phone keeps to the links of its seat, wherever its fan walks.
type phone struct {
	config viewer.Config
	gang   *gang
	attack func()
}

func (p *phone) Watch(feed string) int {
	p.gang.learn(feed)
	p.attack()
	return 0
}

func (p *phone) Seek(feed string, _ viewer.Cue) int { return p.Watch(feed) }
func (*phone) Showing() viewer.Cue                  { return viewer.Cue{} }
func (*phone) Leave()                               {}
func (*phone) Move([]viewer.Path)                   {}
func (p *phone) Connected() int                     { return len(p.config.Paths) }

func (p *phone) begin(ctx context.Context, t tactic) {
	for _, path := range p.config.Paths {
		if path.Address == "" { // it pays no heed to which edge is the link's sender
			path.Address = p.config.Edges[rand.N(len(p.config.Edges))].Address
		}
		for range t.connections {
			go func() {
				for ok := true; ok; ok = sleep.For(ctx, t.pause) {
					t.act(ctx, target{p, path})
				}
			}()
		}
	}
}
