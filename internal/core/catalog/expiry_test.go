package catalog

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// overBounds has made six replays while its peer was away, with a venue file that allows three.
func overBounds(t *testing.T) *Catalog {
	t.Helper()
	config := paired()
	config.Limits.BoundsSetAt = 2
	c := loaded(config)
	for _, name := range "abcdef" {
		if err := put(c, string(name), 1, now, nil); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func wantKept(t *testing.T, c *Catalog, want string) {
	t.Helper()
	c.expire()
	got := ""
	for _, s := range c.Statuses() {
		got += s.Feed
	}
	if got != want {
		t.Errorf("it keeps %s, want %s", got, want)
	}
}

func TestReplaysExpireOnlyByTheNewestBoundsOfAnyOrigin(t *testing.T) {
	for name, test := range map[string]struct {
		peer media.Bounds
		kept string
	}{
		"raised there":      {media.Bounds{SetAt: 3, Replays: 200, Bytes: 1 << 20}, "abcdef"},
		"lowered there":     {media.Bounds{SetAt: 3, Replays: 3, Bytes: 2 * seqBytes}, "ef"},
		"older and lower":   {media.Bounds{SetAt: 1, Replays: 1, Bytes: 1}, "def"},
		"older and higher":  {media.Bounds{SetAt: 1, Replays: 200, Bytes: 1 << 20}, "def"},
		"in no known order": {media.Bounds{SetAt: 2, Replays: 5, Bytes: 1}, "bcdef"},
	} {
		t.Run(name, func(t *testing.T) {
			c := overBounds(t)
			wantKept(t, c, "abcdef")
			c.Bounded(0, test.peer)
			meet(t, c)
			wantKept(t, c, test.kept)
		})
	}
}

func TestAnOriginThatIsCutOffDoesNotGoByTheBoundsThatItLastHeard(t *testing.T) {
	c := overBounds(t)
	c.Bounded(0, c.config.Limits.Bounds())
	meet(t, c)
	c.Lost(now, 0)
	wantKept(t, c, "abcdef")
}

func TestOnlyNewerBoundsApplyAtAReloadWhileThePeerIsAway(t *testing.T) {
	for setAt, kept := range map[int64]string{1: "abcdef", 3: "ef"} {
		c, peer := overBounds(t), &slowLink{}
		c.Subscribe(peer, false)
		limits := c.config.Limits
		limits.BoundsSetAt, limits.Replays = setAt, 2
		c.Tick(now.Add(time.Second), limits)
		if wantKept(t, c, kept); peer.bounds != limits.Bounds() {
			t.Errorf("a peer was last told %+v", peer.bounds)
		}
	}
}

func TestAFullDiskExpiresNothingByBoundsThatMayBeOld(t *testing.T) {
	c := overBounds(t)
	c.Probed(0, nil)
	if wantKept(t, c, "abcdef"); !strings.Contains(fmt.Sprint(c.Ready()), "lower replays_mb") {
		t.Errorf("ready says %v", c.Ready())
	}
	limits := c.config.Limits
	limits.BoundsSetAt, limits.ReplayBytes = limits.BoundsSetAt+1, limits.ReplayBytes-1
	c.Tick(now, limits)
	wantKept(t, c, "def")
}

func TestAFullDiskExpiresNothingThatNewerBoundsKeep(t *testing.T) {
	c := overBounds(t)
	c.Bounded(0, media.Bounds{SetAt: 3, Replays: 200, Bytes: 1 << 20})
	c.Probed(0, errors.New("no space left"))
	wantKept(t, c, "abcdef")
}

func TestRaisingTheBoundsDeletesNothingWhileAPeerIsAway(t *testing.T) {
	var replays []media.Description
	for i, name := range "abcdef" {
		replays = append(replays, stamped(string(name), uint64(i+1), media.Settled))
	}
	c := restored(replays...)
	limits := c.config.Limits
	limits.Replays, limits.BoundsSetAt = limits.Replays+1, limits.BoundsSetAt+1
	c.Tick(now, limits)
	wantKept(t, c, "abcdef")
}
