package catalog

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// These are the cases of an origin that returns to its peer with a disk from a backup.

var goal = media.ID{Feed: "goal", Take: 1}

func paired() Config {
	config := alone().config
	config.Peers = []string{"o1"}
	return config
}

func stamped(name string, stamp uint64, claim media.Claim) media.Description {
	return media.Description{Feed: name, Take: 1, Kind: media.Replay, Length: 1, Stamps: media.Stamps{Low: stamp, High: stamp}, Claim: claim}
}

func onlySeq(id media.ID) []*media.Segment { return oneRung(id.Ref(0, 0), make([]byte, seqBytes)) }

func restored(replays ...media.Description) *Catalog {
	c := New(now, paired())
	for _, d := range replays {
		d.WasWhole = true
		c.Restore(now, d)
		c.RestoreSet(now, media.Announce(onlySeq(d.ID())))
	}
	c.Loaded(now, true, nil)
	return c
}

func meet(t *testing.T, c *Catalog, listed ...media.Description) {
	t.Helper()
	c.Connected(0)
	for _, d := range listed {
		if err := c.Described(now, 0, d, true); err != nil {
			t.Fatal(err)
		}
	}
	c.CaughtUp(now, 0, true)
}

func flush(c *Catalog) {
	for w, ok := c.NextWrite(now); ok; w, ok = c.NextWrite(now) {
		c.Wrote(now, w, nil)
	}
}

func TestAnOriginVouchesForNoFileThatItHasNotReadBack(t *testing.T) {
	for _, damage := range []error{nil, errors.New("it is cut short")} {
		c := restored(stamped(goal.Feed, 1, media.Settled))
		meet(t, c)
		if saved, _ := c.Saved(goal, 0, 1); saved || c.Ready() == nil {
			t.Errorf("before the file is read it is confirmed: %v; ready: %v", saved, c.Ready())
		}
		if _, where := c.Find(now, goal.Ref(0, 0)); where != OnDisk {
			t.Error("it does not play meanwhile")
		}
		a, _ := c.NextCheck(now)
		c.Checked(now, a.ID, a.Seq, damage)
		if saved, _ := c.Saved(goal, 0, 1); saved != (damage == nil) || saved != (c.Ready() == nil) {
			t.Errorf("after %v it is confirmed: %v; ready: %v", damage, saved, c.Ready())
		}
	}
}

func TestAReplayThatIsPendingInABackupKeepsItsAge(t *testing.T) {
	old, newer := stamped("old", 1, media.Pending), stamped("newer", 2, media.Settled)
	for name, listed := range map[string][]media.Description{
		"settled since": {newer, stamped("old", 1, media.Settled)},
		"still pending": {old, newer},
	} {
		c := restored(old)
		meet(t, c, listed...)
		if got := fmt.Sprint(held(c)); got != "[old[0] newer[]]" {
			t.Errorf("%s: the oldest first, it holds %s", name, got)
		}
	}
}

func TestAReplayOfAnotherLadderIsCopiedCountedAndOffered(t *testing.T) {
	rungs := append(onlySeq(goal), oneRung(goal.Ref(0, 1), make([]byte, seqBytes))...)
	c := loaded(paired())
	meet(t, c, stamped(goal.Feed, 1, media.Settled))
	if err := c.Announced(now, 0, media.Announce(rungs)); err != nil || !strings.Contains(fmt.Sprint(c.Ready()), "has yet to copy") {
		t.Fatalf("without it, ready says %v: %v", c.Ready(), err)
	}
	if _, wanted := c.NextCopy(now, 0); !wanted {
		t.Fatal("it is not copied")
	}
	err := c.Copied(now, rungs)
	flush(c)
	if status, _ := c.Status(goal); !status.Saved || c.Ready() != nil {
		t.Errorf("the copy is saved: %v, %v; ready: %v", status.Saved, err, c.Ready())
	}
	link, peer := &slowLink{}, &slowLink{}
	c.Subscribe(link, true)
	c.Subscribe(peer, false)
	if got := fmt.Sprint(link.heard, peer.heard); got != "[goal all] [goal all]" {
		t.Errorf("a link and a peer hear %s", got)
	}
	if err := c.Publish(now, onlySeq(goal)); !errors.Is(err, ErrConflict) {
		t.Errorf("an encoder's seq of the present ladder: %v", err)
	}
}

func TestTheTwoTakesOfOneCutAreNoRivals(t *testing.T) {
	short := stamped("goal", 1, media.Pending)
	short.Shot, short.Dates = media.Shot{End: 1, Key: media.ExactKey("one request")}, media.Dates{{Filmed: media.InstantOf(now)}}
	long := short
	long.Take, long.Shot.End = 2, 9
	c := restored(short)
	meet(t, c, long)
	repeated, _ := c.CutAs("goal", short.Shot.Key)
	if name, final, err := c.Name(repeated.ID()); name != long.ID() || !final || err != nil {
		t.Errorf("a repeat is answered with %v, at once: %v: %v", name, final, err)
	}
	if removed, err := c.Withdraw(now, media.ID{Feed: "goal"}); len(removed) != 2 {
		t.Errorf("its short name withdraws %v: %v", removed, err)
	}
}

func TestOriginsAgreeOnWhenAReplayWasMade(t *testing.T) {
	first, second := stamped("goal", 1, media.Settled), stamped("goal", 1, media.Settled)
	first.Created, second.Created = now, now.Add(time.Second)
	for _, pair := range [][2]media.Description{{first, second}, {second, first}} {
		c := restored(pair[0])
		meet(t, c, pair[1])
		if d, _ := c.Description(goal); !d.Created.Equal(now) {
			t.Errorf("an origin that had %v has %v", pair[0].Created, d.Created)
		}
	}
}
