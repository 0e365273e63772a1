package catalog

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// stating is a link that keeps the last statement of each take.
type stating map[media.Take]*media.Statement

func (s *stating) Describe(d media.Description, _ bool) { s.hear(d.Proof) }
func (s *stating) Announce(a media.Announcement)        { s.hear(a.Statement) }
func (*stating) CaughtUp(bool)                          {}
func (*stating) StartEvent(media.Event)                 {}
func (*stating) Bound(media.Bounds)                     {}
func (*stating) Busy() bool                             { return false }

func (s *stating) hear(signed []byte) {
	if stated := media.ReadStatement(signed); stated != nil {
		(*s)[stated.Take] = stated
	}
}

// told is a take as its statement has it.
type told struct{ *media.Statement }

func (t told) Candidacy() (*media.Description, time.Time) {
	return &media.Description{Take: t.Take, Kind: t.Kind, Stamps: media.Stamps{High: t.Order}}, time.UnixMilli(int64(t.AsOf))
}

// named is the take to which a phone gives the name, if it has been shown some statements.
func named(statements ...*media.Statement) media.Take {
	var all []told
	for _, s := range statements {
		all = append(all, told{s})
	}
	current, _ := media.Current(all)
	return current.Take
}

func heardByALink() (*Catalog, stating) {
	c, link := alone(), stating{}
	c.config.Sign = func(s *media.Statement) []byte { return s.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))) }
	c.Subscribe(&link, true)
	return c, link
}

// filmSeq puts a camera's seq at the time that its number says.
func filmSeq(t *testing.T, c *Catalog, d media.Description, seq int) {
	t.Helper()
	at := now.Add(media.Position(0).Until(media.PositionOf(seq, 0)))
	d.Feed, d.Kind = "main", media.Live
	if err := c.Declare(at, d); err != nil {
		t.Fatal(err)
	}
	if err := c.Publish(at, oneRung(d.ID().Ref(seq, 0), make([]byte, seqBytes))); err != nil {
		t.Fatal(err)
	}
}

func TestAnOriginStatesWhichOfACamerasSeqsItLacks(t *testing.T) {
	c, link := heardByALink()
	for _, seq := range []int{2, 3, 4, 8, 9} {
		filmSeq(t, c, media.Description{Take: 1}, seq)
	}
	if s := link[1]; s.Front != 10 || s.Oldest != 3 || !slices.Equal(s.Gaps, []media.Gap{{From: 5, To: 8}}) {
		t.Errorf("it states %+v", s)
	}
}

func TestTheStatementsShowWhichTakeHasTheName(t *testing.T) {
	c, link := heardByALink()
	first, second := media.Description{Take: 1, Created: now}, media.Description{Take: 2, Created: now.Add(-time.Hour)}
	for seq := range 20 {
		filmSeq(t, c, first, seq)
		if seq < 5 || seq >= 15 {
			filmSeq(t, c, second, seq)
		}
		current := c.find(media.ID{Feed: "main"}).Take
		if named(link[1], link[2]) != current {
			t.Fatalf("at seq %d take %d has the name, and the statements are %+v and %+v", seq, current, link[1], link[2])
		}
	}
}

func TestAnOriginStatesAReplaysLengthAndItsExpiry(t *testing.T) {
	c, link := heardByALink()
	if err := put(c, "goal", 2, now, nil); err != nil || link[1].Kind != media.Replay || link[1].Front != 2 || link[1].Order != media.MaxOrder {
		t.Fatalf("it states %+v: %v", link[1], err)
	}
	c.raise(c.find(media.ID{Feed: "goal"}), media.Description{Removal: media.Expired})
	if link[1].Removal != media.Expired {
		t.Errorf("it states %+v", link[1])
	}
}

// The name has come back to the first encoder. The origins then restart in turn, so each learns of that take from the other,
// with the time at which it was first declared, and nothing of its rival. A stolen link has kept the rival's statements.
func TestATakeOutranksItsOldRivalAfterTheOriginsRestart(t *testing.T) {
	c, before := heardByALink()
	first := media.Description{Take: 1, Created: now, Stamps: media.Stamps{High: uint64(now.UnixMilli())}}
	filmSeq(t, c, first, 0)
	filmSeq(t, c, media.Description{Take: 2, Created: now.Add(2 * time.Second)}, 1)
	restarted, after := heardByALink()
	if filmSeq(t, restarted, first, 31); named(after[1], before[2]) != 1 {
		t.Errorf("the camera's take has %+v, and its old rival had %+v", after[1], before[2])
	}
}

// The origin's clock has been set back by an hour, and it remembers nothing.
func TestAnOriginSignsNothingEarlierThanWhatItIsShown(t *testing.T) {
	kept := &media.Statement{ID: media.ID{Feed: "main", Take: 9}, Kind: media.Live, Order: 1 << 50, AsOf: media.InstantOf(now.Add(time.Hour))}
	signed := kept.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	for name, show := range map[string]func(*Catalog){
		"a link":                func(c *Catalog) { c.Shown(now, kept) },
		"a peer's announcement": func(c *Catalog) { _ = c.Announced(now, 0, media.Announcement{ID: kept.ID, Statement: signed}) },
		"a peer's description": func(c *Catalog) {
			_ = c.Described(now, 0, media.Description{Feed: "old", Take: 7, Kind: media.Replay, Removal: media.Expired, Proof: signed}, false)
		},
		"its wall clock": func(c *Catalog) { c.putForward(now, kept.AsOf) },
	} {
		c, link := heardByALink()
		if err := put(c, "goal", 2, now, nil); err != nil {
			t.Fatal(err)
		}
		c.peers = append(c.peers, &peer{})
		filmSeq(t, c, media.Description{Take: 2}, 0)
		show(c)
		c.Tick(now, c.config.Limits)
		if expiry := (&media.Statement{Kind: media.Replay, Removal: media.Expired, AsOf: kept.AsOf}); !link[1].Outdates(expiry) {
			t.Errorf("after %s the replay is held as of %d, and had expired at %d", name, link[1].AsOf, expiry.AsOf)
		}
		if filmSeq(t, c, media.Description{Take: 2}, 3); named(link[2], kept) != 2 {
			t.Errorf("after %s the camera is filmed as of %d, and the old take at %d", name, link[2].AsOf, kept.AsOf)
		}
	}
}

func TestPuttingTheTimeForwardMakesNoOldTakeSeemNew(t *testing.T) {
	c, link := heardByALink()
	filmSeq(t, c, media.Description{Take: 1}, 0)
	c.Shown(now.Add(time.Second), &media.Statement{AsOf: media.InstantOf(now.Add(time.Hour))})
	again := stating{}
	if c.Subscribe(&again, true); again[1].AsOf != link[1].AsOf {
		t.Errorf("it was filmed at %d, and then at %d", link[1].AsOf, again[1].AsOf)
	}
}

// The other origin, which this one cannot hear, has meanwhile let the replay expire.
func TestALinkThatIsToldOfAReplayHasALaterWordThanAnEarlierExpiry(t *testing.T) {
	c, link := heardByALink()
	if err := put(c, "goal", 2, now, nil); err != nil {
		t.Fatal(err)
	}
	expiry, again := &media.Statement{Kind: media.Replay, Removal: media.Expired, AsOf: media.InstantOf(now.Add(time.Second))}, stating{}
	c.Tick(now.Add(time.Minute), c.config.Limits)
	if c.Subscribe(&again, true); !expiry.Outdates(link[1]) || !again[1].Outdates(expiry) {
		t.Errorf("it was held at %d and at %d, and expired at %d", link[1].AsOf, again[1].AsOf, expiry.AsOf)
	}
	held := again[1]
	if c.raise(c.find(media.ID{Feed: "goal"}), media.Description{Removal: media.Expired}); !again[1].Outdates(held) {
		t.Errorf("it was held at %d, and then expired at %d", held.AsOf, again[1].AsOf)
	}
}

// A thief with an origin's key has put the time as far forward as it goes. The origin then signs with a new key, and restarts.
func TestOriginsShareTheirTimeAfterAThiefHasPushedItToTheLimit(t *testing.T) {
	for _, pushed := range []media.Instant{media.MaxInstant, media.MostAsOf(now), media.MaxOrder} {
		c, before := heardByALink()
		c.Shown(now, &media.Statement{AsOf: pushed})
		filmSeq(t, c, media.Description{Take: 1}, 30)
		restarted, after := heardByALink()
		restarted.Shown(now.Add(time.Minute), before[1])
		if filmSeq(t, restarted, media.Description{Take: 1}, 31); after[1].AsOf <= before[1].AsOf {
			t.Errorf("after a push to %d the links have %d, and the camera is filmed as of %d", pushed, before[1].AsOf, after[1].AsOf)
		}
	}
}

// The origin was cut off for seqs 8 and 9. Its window is as long with that gap as without.
func TestAStatementOfAGapIsOutdatedOnceTheGapIsFilled(t *testing.T) {
	c, link := heardByALink()
	for _, seq := range []int{4, 5, 6, 7, 10} {
		filmSeq(t, c, media.Description{Take: 1}, seq)
	}
	for _, seq := range []int{9, 8} {
		before := link[1]
		if filmSeq(t, c, media.Description{Take: 1}, seq); !link[1].Outdates(before) || before.Outdates(link[1]) {
			t.Errorf("links would go by the gaps %v, and not by %v", before.Gaps, link[1].Gaps)
		}
	}
}

func TestAnOriginStatesHowLongItsWindowIs(t *testing.T) {
	c, link := heardByALink()
	limits := c.config.Limits
	limits.WindowSeqs, limits.WindowBytes = 10, 20*seqBytes
	c.Tick(now, limits)
	filmSeq(t, c, media.Description{Take: 1}, 0)
	if s := link[1]; s.Window != 10 {
		t.Errorf("of a young camera it states %+v", s)
	}
	for seq := 1; seq < 12; seq++ { // over their nominal size
		if err := c.Publish(now, oneRung(link[1].Ref(seq, 0), make([]byte, 4*seqBytes))); err != nil {
			t.Fatal(err)
		}
		c.Tick(now, limits)
	}
	if s := link[1]; s.Window > 6 || s.Window != s.Front-s.Oldest {
		t.Errorf("of a window that is short of bytes it states %+v", s)
	}
}

func TestAnAttestationSaysWhichTakeHasTheNameAndHowFarItShouldHaveGot(t *testing.T) {
	t.Parallel()
	c, _ := heardByALink()
	filmSeq(t, c, media.Description{Take: 1}, 0)
	filmSeq(t, c, media.Description{Take: 2}, 10)
	want := []media.Filming{{ID: media.ID{Feed: "main", Take: 1}, Seq: 30}, {ID: media.ID{Feed: "main", Take: 2}, Seq: 30, Named: true}}
	if got := c.Filming(now.Add(time.Minute)); !slices.Equal(got, want) {
		t.Errorf("it attests %#v", got)
	}
}

func TestAnOriginAttestsTheExpiryOnlyOfAReplayThatHasExpiredThere(t *testing.T) {
	c, link := heardByALink()
	if err := put(c, "goal", 2, now, nil); err != nil {
		t.Fatal(err)
	}
	asked := []media.ID{{Feed: "goal", Take: 99}, link[1].ID, {Feed: "none", Take: 1}}
	if got := c.Expired(asked); got != nil {
		t.Errorf("while it holds the replay it attests %v", got)
	}
	c.raise(c.find(asked[1]), media.Description{Removal: media.Expired})
	if got := c.Expired(asked); !slices.Equal(got, []media.Filming{media.ExpiredLine(asked[1])}) {
		t.Errorf("it attests %v", got)
	}
}

func TestAnOriginThatIsShownAnExpiryOfAReplayThatItHoldsOutdoesIt(t *testing.T) {
	c, link := heardByALink()
	if err := put(c, "goal", 2, now, nil); err != nil {
		t.Fatal(err)
	}
	expiry := &media.Statement{ID: link[1].ID, Kind: media.Replay, Removal: media.Expired, AsOf: media.InstantOf(now.Add(time.Hour))}
	c.Shown(now, expiry)
	if c.Tick(now.Add(100*time.Millisecond), c.config.Limits); !link[1].Outdates(expiry) {
		t.Errorf("it expired at %d, and is held as of %d", expiry.AsOf, link[1].AsOf)
	}
}

// The other origin has the approval, and fans are watching. Any word that the replay has expired would end their viewings.
func TestAnOriginThatHasMissedAnApprovalSaysNothingOfTheReplay(t *testing.T) {
	c, link := heardByALink()
	d := media.Description{Feed: "foul", Take: 2, Kind: media.Replay, Length: 1, Review: media.Unapproved}
	if err := errors.Join(c.Declare(now, d), c.Publish(now, onlySeq(d.ID()))); err != nil {
		t.Fatal(err)
	}
	c.Tick(now.Add(time.Minute), c.config.Limits)
	again := stating{}
	if c.Subscribe(&again, true); link[2] != nil || again[2] != nil || c.Expired([]media.ID{d.ID()}) != nil {
		t.Errorf("links are told %+v and %+v, and it attests %v", link[2], again[2], c.Expired([]media.ID{d.ID()}))
	}
	if _, err := c.Approve(d.ID()); err != nil || link[2] == nil || link[2].Removal != media.Kept {
		t.Errorf("once it is approved, links are told %+v: %v", link[2], err)
	}
}
