package catalog

import (
	"crypto/ed25519"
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
func (*stating) Busy() bool                             { return false }

func (s *stating) hear(signed []byte) {
	if stated := media.ReadStatement(signed); stated != nil {
		(*s)[stated.Take] = stated
	}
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

func TestBugAnOriginStatesWhichOfACamerasSeqsItLacks(t *testing.T) {
	c, link := heardByALink()
	for _, seq := range []int{2, 3, 4, 8, 9} {
		filmSeq(t, c, media.Description{Take: 1}, seq)
	}
	if s := link[1]; s.Front != 10 || s.Oldest != 3 || !slices.Equal(s.Gaps, []media.Gap{{From: 5, To: 8}}) {
		t.Errorf("it states %+v", s)
	}
}

func TestTheTakeThatHasTheNameHasTheHighestOrder(t *testing.T) {
	c, link := heardByALink()
	first, second := media.Description{Take: 1, Created: now}, media.Description{Take: 2, Created: now.Add(-time.Hour)}
	for seq := range 20 {
		filmSeq(t, c, first, seq)
		if seq < 5 || seq >= 15 {
			filmSeq(t, c, second, seq)
		}
		current := c.find(media.ID{Feed: "main"}).Take
		if link[current].Order <= link[3-current].Order {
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
func TestBugATakeOutranksItsOldRivalAfterTheOriginsRestart(t *testing.T) {
	c, before := heardByALink()
	first := media.Description{Take: 1, Created: now, Stamps: media.Stamps{High: uint64(now.UnixMilli())}}
	filmSeq(t, c, first, 0)
	filmSeq(t, c, media.Description{Take: 2, Created: now.Add(2 * time.Second)}, 1)
	restarted, after := heardByALink()
	restarted.started = now.Add(time.Minute)
	if filmSeq(t, restarted, first, 31); after[1].Order <= before[2].Order {
		t.Errorf("the camera's take has %+v, and its old rival had %+v", after[1], before[2])
	}
}
