package catalog

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The orders of calls and faults are in lab/sim/origins. These are single cases of the bounds.

const seqBytes = 1000

var now = time.Unix(1e9, 0)

func alone() *Catalog {
	return loaded(Config{
		Limits:    Limits{Ladder: plan.Ladder{4}, WindowSeqs: 4, Replays: 3, ReplayBytes: 1 << 20, MemoryBytes: 10 * seqBytes},
		Published: func(media.Kind, media.Announcement) {},
	})
}

func loaded(config Config) *Catalog {
	c := New(now, config)
	c.Loaded(now, true, nil)
	return c
}

// put sends a whole replay, and gives the disk's answer to every write that follows.
func put(c *Catalog, name string, length int, created time.Time, disk error) error {
	id := media.ID{Feed: name, Take: 1}
	err := c.Declare(now, media.Description{Feed: name, Take: 1, Kind: media.Replay, Length: length, Created: created})
	for seq := 0; seq < length && err == nil; seq++ {
		bytes := make([]byte, seqBytes)
		err = c.Publish(now, []*media.Whole{{Manifest: media.Describe(id.Ref(seq, 0), bytes), Bytes: bytes}})
		for w, ok := c.NextWrite(now); ok; w, ok = c.NextWrite(now) {
			c.Wrote(now, w, disk)
		}
	}
	c.expire()
	return err
}

func held(c *Catalog) (all []string) {
	for _, s := range c.Statuses() {
		all = append(all, fmt.Sprint(s.Feed, s.Seqs))
	}
	return all
}

func TestReplaysExpireInTheOrderMadeWhateverTheClockSays(t *testing.T) {
	c := alone()
	for i, name := range []string{"d", "c", "b", "a"} {
		if err := put(c, name, 1, now.Add(-time.Duration(i)*time.Hour), nil); err != nil {
			t.Fatal(err)
		}
	}
	if got := fmt.Sprint(held(c)); got != "[c[0] b[0] a[0]]" {
		t.Errorf("it holds %s", got)
	}
}

func TestWithAFullDiskTheNewestReplaysPlayFromBoundedMemoryAndTheSavedOnesStay(t *testing.T) {
	c, full := alone(), errors.New("no space left")
	err := put(c, "saved", 1, now, nil)
	for _, name := range []string{"a", "b", "c", "d"} {
		err = errors.Join(err, put(c, name, 4, now, full))
	}
	if got := fmt.Sprint(held(c)); err != nil || got != "[saved[0] a[] b[0 1] c[0 1 2 3] d[0 1 2 3]]" {
		t.Errorf("it holds %s: %v", got, err)
	}
	if err := put(c, "long", 11, now, full); !errors.Is(err, ErrNotSaved) || c.unsavedBytes() > c.config.Limits.MemoryBytes {
		t.Errorf("with %d bytes unsaved: %v", c.unsavedBytes(), err)
	}
}

// An origin with an empty disk makes a replay while its peer is down. It then hears the peer, which does not hear it.
func TestAReplayMadeOnAnEmptyDiskOutlastsTheOlderOnesThatItThenCopies(t *testing.T) {
	for _, claim := range []media.Claim{media.Settled, media.Pending} {
		config := alone().config
		config.Peers = []string{"o1"}
		c := loaded(config)
		err := put(c, "goal", 1, now, nil)
		c.Connected(0)
		for i, name := range []string{"a", "b", "c"} {
			stamps := media.Stamps{Low: uint64(100 + i), High: uint64(100 + i)}
			d := media.Description{Feed: name, Take: 1, Kind: media.Replay, Length: 1, Stamps: stamps, Claim: claim}
			err = errors.Join(err, c.Described(now, 0, d, true), put(c, name, 1, now, nil))
		}
		if got := fmt.Sprint(held(c)); err != nil || !strings.Contains(got, "goal[0]") {
			t.Errorf("with claim %d it holds %s: %v", claim, got, err)
		}
	}
}

// begin sends the first of a replay's two seqs, as an upload does.
func begin(c *Catalog, name string) error {
	id, bytes := media.ID{Feed: name, Take: 1}, make([]byte, seqBytes)
	if err := errors.Join(c.Declare(now, media.Description{Feed: name, Take: 1, Kind: media.Replay, Length: 2}), c.Room(id)); err != nil {
		return err
	}
	return c.Publish(now, []*media.Whole{{Manifest: media.Describe(id.Ref(0, 0), bytes), Bytes: bytes}})
}

func TestUnfinishedReplaysAreBoundedAndPushOutOnlyEachOther(t *testing.T) {
	for name, limit := range map[string]func(*Limits){
		"in number": func(l *Limits) { l.Replays = 2 },
		"in bytes":  func(l *Limits) { l.Replays, l.ReplayBytes = 100, 2*seqBytes },
	} {
		t.Run(name, func(t *testing.T) {
			c := alone()
			limit(&c.config.Limits)
			if err := errors.Join(put(c, "goal", 2, now, nil), begin(c, "a"), begin(c, "b"), begin(c, "c")); err != nil {
				t.Fatal(err)
			}
			// An origin that wakes from a pause has yet to hear what its peers were sent meanwhile.
			c.Tick(now.Add(time.Hour), c.config.Limits)
			if err := begin(c, "d"); !errors.Is(err, ErrNotSaved) || !strings.Contains(err.Error(), "withdraw some, such as a~") {
				t.Errorf("an upload over the limit: %v", err)
			}
			for range patience {
				c.expire()
			}
			if got := fmt.Sprint(held(c)); !strings.HasPrefix(got, "[goal[0 1] ") || strings.Contains(got, " a[") || !strings.Contains(got, "c[0]") {
				t.Errorf("it holds %s", got)
			}
			if err := begin(c, "d"); err != nil {
				t.Errorf("once there is room: %v", err)
			}
		})
	}
}

// slowLink takes a few messages at a time.
type slowLink struct {
	queued    int
	described int
	heard     []string
}

func (l *slowLink) Describe(media.Description, bool) {
	l.queued, l.described = l.queued+1, l.described+1
}
func (l *slowLink) Announce(a media.Announcement) { l.heard = append(l.heard, a.Feed) }
func (l *slowLink) CaughtUp(bool)                 { l.heard = append(l.heard, "all") }
func (l *slowLink) Busy() bool                    { return l.queued >= 10 }

func TestALongListGoesAsFastAsItIsTakenAndLiveVideoPassesIt(t *testing.T) {
	c, link := alone(), &slowLink{}
	for i := range 100 {
		c.Restore(now, media.Description{Feed: fmt.Sprint("replay", i), Take: 1, Kind: media.Replay, Length: 1, Claim: media.Settled})
	}
	c.Subscribe(link, true)
	main := media.ID{Feed: "main", Take: 1}
	err := errors.Join(
		c.Declare(now, media.Description{Feed: main.Feed, Take: main.Take, Kind: media.Live}),
		c.Publish(now, []*media.Whole{{Manifest: media.Describe(main.Ref(0, 0), []byte{1})}}),
	)
	if err != nil || link.described > 11 || fmt.Sprint(link.heard) != "[main]" {
		t.Fatalf("at first it has %d descriptions and %v: %v", link.described, link.heard, err)
	}
	for range 10 {
		link.queued = 0
		c.Tick(now, c.config.Limits)
	}
	if link.described != 101 || fmt.Sprint(link.heard) != "[main all]" {
		t.Errorf("in the end it has %d descriptions and %v", link.described, link.heard)
	}
}
