package install

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

const (
	seats = 120
	// linkKbps lets three links give every seat a rate between the ladder's upper two, so that they are full.
	linkKbps = seats * 600 / 3

	replaySegments = 3
	replayEvery    = 5 * time.Second
)

// fan is a phone that reaches two neighbouring links.
type fan struct {
	*viewer.Viewer
	seat int

	mu     sync.Mutex    // guards the rest
	played []viewer.Part // the last part of each segment of the newest viewing, without its bytes
	newest viewer.Part
	stalls []stall
}

// stall is the time before a part in which there was nothing to play.
type stall struct {
	seat   int
	length time.Duration
	before viewer.Part
}

func (s stall) String() string {
	return fmt.Sprintf("seat %d for %v until %s, before part %d of %v", s.seat, s.length, s.before.Plays.Format("15:04:05.000"), s.before.Index, s.before.Ref)
}

func longest(stalls []stall) stall {
	return slices.MaxFunc(append(stalls, stall{}), func(a, b stall) int { return cmp.Compare(a.length, b.length) })
}

func (h *hall) newFan(seat int) *fan {
	f, folders := &fan{seat: seat}, rig.NewHall(h.t, h.venue, h.path("hall"))
	folders.OpenAuthority() // the playbook may have replaced the roots
	config := viewer.Config{Ticket: folders.Ticket(seat), OnPart: f.play}
	for i := range 2 {
		link := h.venue.Links[(seat+i)%len(h.venue.Links)]
		config.Paths = append(config.Paths, viewer.Path{Link: link.ID, Address: link.Public})
		if link.Shared() {
			config.Paths[i].LocalAddress = phoneAddress(link.ID, seat)
		}
	}
	for _, e := range h.venue.Edges {
		config.Edges = append(config.Edges, viewer.Edge{ID: e.ID, Address: e.Public})
	}
	f.Viewer = folders.OpenFan(config)
	return f
}

func (f *fan) play(p *viewer.Part) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.newest.Viewing != p.Viewing {
		f.played = nil
	} else if gap := p.Plays.Sub(f.newest.Plays) - f.newest.PlayTime; gap > 0 {
		f.stalls = append(f.stalls, stall{f.seat, gap, *p})
	}
	f.newest = *p
	f.newest.Pieces = nil
	if p.Index == media.Parts-1 {
		f.played = append(f.played, f.newest)
	}
}

func (f *fan) segments() []viewer.Part {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.played
}

// watchReplay returns once the replay's last segment has come. The viewer has checked each against its origin's signature.
func (f *fan) watchReplay(name string) error {
	viewing := f.Watch(name)
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
		if played := f.segments(); len(played) == replaySegments && played[0].Viewing == viewing {
			return nil
		}
	}
	return fmt.Errorf("the replay %s does not play to its end", name)
}

// crowd is a house that watches the camera, a replay operator who cuts a replay every few seconds, and one fan who taps each.
type crowd struct {
	*hall
	live    []*fan
	tapper  *fan
	stop    func()
	replays []string // those that were confirmed; read it only after stop
}

func (h *hall) fill() *crowd {
	c := &crowd{hall: h, tapper: h.newFan(seats)}
	rig.Eventually(h.t, func() error { // until the camera has enough footage
		if feeds, err := h.origins(h.venue.Origins...).Feeds(h.t.Context()); err != nil || !slices.ContainsFunc(feeds, func(s ingest.Status) bool { return len(s.Seqs) > replaySegments }) {
			return fmt.Errorf("the origins have %+v: %w", feeds, err)
		}
		return nil
	})
	for seat := range seats {
		c.seat(seat)
	}
	c.awaitPlaying()
	ctx, cancel := context.WithCancel(h.t.Context())
	var cutting sync.WaitGroup
	origins := slices.Clone(h.venue.Origins)
	cutting.Go(func() { c.cutReplays(ctx, origins) })
	c.stop = func() { cancel(); cutting.Wait() }
	h.t.Cleanup(c.stop)
	return c
}

func (c *crowd) seat(seat int) {
	f := c.newFan(seat)
	f.Watch("main")
	c.live = append(c.live, f)
}

func (h *hall) origins(origins ...venue.Origin) *ingest.Client {
	return rig.NewHall(h.t, &venue.Venue{Origins: origins}, h.path("hall")).Client(node.OperatorFolder)
}

// cutReplays reads the operator's keys for each cut, as `kestrel replay` does. Those of dropped roots open nothing.
func (c *crowd) cutReplays(ctx context.Context, origins []venue.Origin) {
	for i := 0; sleep.For(ctx, replayEvery); i++ {
		client := c.origins(origins...)
		replay, err := client.Cut(context.WithoutCancel(ctx), ingest.Cut{Name: fmt.Sprint("goal-", i), Feed: "main", Seconds: 2 * replaySegments})
		if err == nil {
			c.replays = append(c.replays, replay.Name)
			err = c.tapper.watchReplay(replay.Name)
		}
		if err != nil {
			c.t.Errorf("replay %d, at %s: %v", i, time.Now().Format(time.TimeOnly), err)
		}
	}
}

// awaitPlaying waits until every fan has had a segment that it asked for from now on, so that no stall is still unseen.
func (c *crowd) awaitPlaying() {
	c.t.Helper()
	began := time.Now()
	for seat, f := range c.live {
		rig.Eventually(c.t, func() error {
			if played := f.segments(); len(played) == 0 || played[len(played)-1].Requested.Before(began) {
				return fmt.Errorf("fan %d gets no video: %+v", seat, f.Status())
			}
			return nil
		})
	}
}

// stalls are those since the last call.
func (c *crowd) stalls() (all []stall) {
	c.t.Helper()
	c.awaitPlaying()
	for _, f := range append(c.live, c.tapper) {
		f.mu.Lock()
		all, f.stalls = append(all, f.stalls...), nil
		f.mu.Unlock()
	}
	return all
}

func (c *crowd) wantNoStall() {
	c.t.Helper()
	if stalls := c.stalls(); len(stalls) > 0 {
		c.t.Errorf("%d stalls, the longest of %v", len(stalls), longest(stalls))
	}
}

// wantEveryReplay ends the cutting. Each replay that was confirmed must be on each origin's disk, and play.
func (c *crowd) wantEveryReplay() {
	c.t.Helper()
	c.stop()
	for _, origin := range c.venue.Origins {
		client := c.origins(origin)
		rig.Eventually(c.t, func() error { // the newest may still be on its way
			held, err := client.Feeds(c.t.Context())
			for _, name := range c.replays {
				if !slices.ContainsFunc(held, func(s ingest.Status) bool { return s.Saved && (s.Name == name || s.FullName == name) }) {
					return fmt.Errorf("%s has not saved the replay %s: %w", origin.Name, name, err)
				}
			}
			return nil
		})
	}
	var watching sync.WaitGroup
	for i, name := range c.replays {
		f := c.newFan(2*seats + i)
		watching.Go(func() {
			defer f.Close()
			if err := f.watchReplay(name); err != nil {
				c.t.Error(err)
			}
		})
		time.Sleep(200 * time.Millisecond) // so that the full links are not asked for all at once
	}
	watching.Wait()
	segments := 0
	for _, f := range c.live {
		segments += len(f.segments())
	}
	c.t.Logf("%d fans played %d live segments, and %d replays were cut and kept", len(c.live), segments, len(c.replays))
}
