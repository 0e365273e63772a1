package catalog

import (
	"crypto/ed25519"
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
		Life:      1,
		Published: func(media.Kind, []*media.Segment, media.Announcement) {},
	})
}

func loaded(config Config) *Catalog {
	c := New(now, config)
	c.Loaded(now, true, nil)
	return c
}

// oneRung is a whole seq with all its bytes in the first part.
func oneRung(ref media.Ref, bytes []byte) []*media.Segment {
	videos := make([][]byte, media.Parts)
	videos[0] = bytes
	return []*media.Segment{media.SignParts(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), media.Header{Ref: ref}, nil, videos)}
}

// put sends a whole replay, and gives the disk's answer to every write that follows.
func put(c *Catalog, name string, length int, created time.Time, disk error) error {
	id := media.ID{Feed: name, Take: 1}
	err := c.Declare(now, media.Description{Feed: name, Take: 1, Kind: media.Replay, Length: length, Created: created})
	for seq := 0; seq < length && err == nil; seq++ {
		bytes := make([]byte, seqBytes)
		err = c.Publish(now, oneRung(id.Ref(seq, 0), bytes))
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
		c.CaughtUp(now, 0, true)
		c.expire()
		if got := fmt.Sprint(held(c)); err != nil || !strings.Contains(got, "goal[0]") {
			t.Errorf("with claim %d it holds %s: %v", claim, got, err)
		}
	}
}

// offer declares a replay, as an upload does.
func offer(c *Catalog, name string, length int) error {
	if err := c.Room(media.ID{Feed: name, Take: 1}); err != nil {
		return err
	}
	return c.Declare(now, media.Description{Feed: name, Take: 1, Kind: media.Replay, Length: length})
}

// begin also sends the first of its two seqs.
func begin(c *Catalog, name string) error {
	if err := offer(c, name, 2); err != nil {
		return err
	}
	id, bytes := media.ID{Feed: name, Take: 1}, make([]byte, seqBytes)
	return c.Publish(now, oneRung(id.Ref(0, 0), bytes))
}

func TestUnfinishedReplaysAreBoundedAndPushOutNothing(t *testing.T) {
	for name, test := range map[string]struct {
		replays, bytes int
		start          func(*Catalog, string) error
	}{
		"in number":                 {2, 1 << 20, begin},
		"in bytes still to be sent": {100, 4 * seqBytes, begin},
		"with no segment":           {2, 1 << 20, func(c *Catalog, name string) error { return offer(c, name, 2) }},
	} {
		t.Run(name, func(t *testing.T) {
			c, start := alone(), test.start
			c.config.Limits.Replays, c.config.Limits.ReplayBytes = test.replays, test.bytes
			if err := errors.Join(put(c, "goal", 2, now, nil), start(c, "a"), start(c, "b"), start(c, "c")); err != nil {
				t.Fatal(err)
			}
			c.Tick(now.Add(time.Hour), c.config.Limits)
			if err := start(c, "d"); !errors.Is(err, ErrNotSaved) || !strings.Contains(err.Error(), "withdraw some, such as a~") {
				t.Errorf("an upload over the limit: %v", err)
			}
			if got := held(c); len(got) != 4 || got[0] != "goal[0 1]" {
				t.Errorf("it holds %s", got)
			}
			if err := errors.Join(offer(c, "a", 2), put(c, "a", 2, now, nil), start(c, "d")); err != nil {
				t.Errorf("once one is finished: %v", err)
			}
		})
	}
}

// The network is cut, and an old upload is finished on the peer before this origin has noticed.
func TestAnUploadThatIsFinishedUnheardOnAnotherOriginIsNotLost(t *testing.T) {
	config := alone().config
	config.Peers, config.Limits.Replays = []string{"o1"}, 1
	c := loaded(config)
	c.Connected(0)
	c.CaughtUp(now, 0, true)
	if err := errors.Join(begin(c, "slow"), begin(c, "other")); err != nil {
		t.Fatal(err)
	}
	for second := range time.Duration(3600) {
		c.Tick(now.Add(second*time.Second), config.Limits)
	}
	// A removal would reach the peer when the network returns, and delete what it has confirmed.
	if err := put(c, "slow", 2, now, nil); err != nil || !strings.Contains(fmt.Sprint(held(c)), "slow[0 1]") {
		t.Errorf("it holds %s: %v", held(c), err)
	}
}

func TestAMistypedStampLeavesRoomForLaterEncoders(t *testing.T) {
	declare := func(c *Catalog, take media.Take, stamp uint64) uint64 {
		d := media.Description{Feed: "main", Take: take, Kind: media.Live, Created: now, Stamps: media.Stamps{High: stamp}}
		if err := c.Declare(now, d); err != nil {
			t.Fatal(err)
		}
		return c.find(d.ID()).Stamps.High
	}
	c, restarted := alone(), alone()
	earlier := declare(c, 2, uint64(now.UnixNano()))
	later := declare(c, 1, 0)
	declare(restarted, 1, later)
	declare(restarted, 2, earlier)
	if d, err := restarted.Description(media.ID{Feed: "main"}); d.Take != 1 || later > 1<<53 {
		t.Errorf("with stamps %d and %d the feed is take %v: %v", earlier, later, d.Take, err)
	}
}

// slowLink takes a few messages at a time.
type slowLink struct {
	queued    int
	described int
	heard     []string
	bounds    media.Bounds
}

func (l *slowLink) Describe(media.Description, bool) {
	l.queued, l.described = l.queued+1, l.described+1
}
func (l *slowLink) Announce(a media.Announcement) { l.heard = append(l.heard, a.Feed) }
func (l *slowLink) CaughtUp(bool)                 { l.heard = append(l.heard, "all") }
func (l *slowLink) StartEvent(e media.Event)      { l.heard = append(l.heard, e.Title) }
func (l *slowLink) Bound(b media.Bounds)          { l.bounds = b }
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
		c.Publish(now, oneRung(main.Ref(0, 0), []byte{1})),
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

// Each of the peer's replays widens the stamps of all that were made here. A link that is told of every step is overrun.
func TestOriginsThatMeetAfterALongSplitDoNotFloodALink(t *testing.T) {
	config, link := alone().config, &slowLink{}
	config.Peers, config.Limits.Replays = []string{"o1"}, 100
	c := loaded(config)
	c.Lost(now.Add(aloneAfter), 0)
	for i := range 100 {
		if err := put(c, fmt.Sprint("here", i), 1, now, nil); err != nil {
			t.Fatal(err)
		}
	}
	for c.Subscribe(link, true); link.queued > 0; c.tellAll() {
		link.queued = 0
	}
	c.Connected(0)
	for i := range uint64(100) {
		d := media.Description{Feed: fmt.Sprint("there", i), Take: 1, Kind: media.Replay, Length: 1, Stamps: media.Stamps{Low: i + 1, High: i + 1}}
		if err := c.Described(now, 0, d, true); err != nil {
			t.Fatal(err)
		}
	}
	if link.queued > 10 {
		t.Errorf("%d descriptions are queued", link.queued)
	}
}

func TestReplaysOfAnEarlierLadderCountOnTheDiskAndBlockNoUpload(t *testing.T) {
	c := alone()
	c.config.Limits.Replays, c.config.Limits.ReplayBytes = 10, 5*seqBytes
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		stamp := uint64(i + 1)
		d := media.Description{Feed: name, Take: 1, Kind: media.Replay, Length: 1, Claim: media.Settled, Stamps: media.Stamps{Low: stamp, High: stamp}}
		c.Restore(now, d)
		c.RestoreSet(now, media.Announcement{ID: d.ID(), Sizes: []int{seqBytes, seqBytes}})
	}
	if err := errors.Join(c.Room(media.ID{Feed: "new", Take: 1}), put(c, "new", 1, now, nil)); err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(held(c)); got != "[e[0] f[0] new[0]]" {
		t.Errorf("it holds %s", got)
	}
}

func TestWhatCannotBeSyncedPlaysAndIsNotConfirmed(t *testing.T) {
	c, id := alone(), media.ID{Feed: "goal", Take: 1}
	if err := put(c, id.Feed, 1, now, nil); err != nil {
		t.Fatal(err)
	}
	c.Tick(now, c.config.Limits)
	for _, failure := range []error{errors.New("read-only file system"), nil} {
		c.Synced(failure)
		saved, err := c.Saved(id, 0, 1)
		if _, where := c.Find(now, id.Ref(0, 0)); where == Nowhere || saved != (failure == nil) || (c.Ready() == nil) != saved {
			t.Errorf("after %v it is saved: %v, %v; ready: %v", failure, saved, err, c.Ready())
		}
	}
}

// Its file could not be read at first, so the seq was copied from a peer. The disk is full, and newer replays need the memory.
func TestASeqWhoseFileIsReadLateIsNotForgottenWithItsCopy(t *testing.T) {
	c, full := alone(), errors.New("no space left on device")
	id := media.ID{Feed: "goal", Take: 1}
	if err := put(c, id.Feed, 1, now, full); err != nil {
		t.Fatal(err)
	}
	c.RestoreSet(now, media.Announce(oneRung(id.Ref(0, 0), make([]byte, seqBytes))))
	if err := put(c, "newer", 10, now, full); err != nil {
		t.Fatal(err)
	}
	if _, where := c.Find(now, id.Ref(0, 0)); where != OnDisk {
		t.Errorf("it is on the disk, and is not looked for there: %v", held(c))
	}
}

func TestAnOriginWhosePeerHangsOpensInTimeToCarryLiveVideoWithinASecond(t *testing.T) {
	config := alone().config
	config.Peers = []string{"o1"}
	c := loaded(config)
	for _, after := range []time.Duration{400 * time.Millisecond, 500 * time.Millisecond} { // a link dials every 0.3 s at most
		if c.Tick(now.Add(after), config.Limits); c.Open() != (after >= time.Second/2) || c.Informed() {
			t.Errorf("after %v it is open: %v, and informed: %v", after, c.Open(), c.Informed())
		}
	}
}
