package catalog

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

var stretcher, protest = media.NewBlackout(media.InstantOf(now)), media.NewBlackout(media.InstantOf(now.Add(-time.Hour)))

func blackOut(t *testing.T, c *Catalog, number media.Take, cameras ...string) {
	t.Helper()
	if _, err := c.BlackOut(now, number, cameras...); err != nil {
		t.Fatal(err)
	}
}

func wantShown(t *testing.T, c *Catalog, link *recorder, shown bool, d media.Description) {
	t.Helper()
	if told := link.last[d.ID()]; (told.Removal == media.Kept) != shown || c.Withholds(d.ID()) == shown {
		t.Errorf("take %d is told to edges with removal %d, and withheld: %v", d.Take, told.Removal, c.Withholds(d.ID()))
	}
}

func TestEachMarkEndsATakeAndDeletesNothing(t *testing.T) {
	c := loaded(paired())
	link, before := linkOf(c), began(t, c, 1, now, 0)
	wantShown(t, c, link, true, before)
	blackOut(t, c, stretcher, "main")
	during := began(t, c, 2, now, 0)
	if err := c.Accepts(during.ID()); err != nil || !errors.Is(c.Accepts(before.ID()), ErrRemoved) || !errors.Is(c.Declare(now, before), ErrRemoved) {
		t.Errorf("the take that began in the blackout gets %v, and the one before it %v", err, c.Accepts(before.ID()))
	}
	c.Lift(now, media.ID{Feed: "main", Take: stretcher})
	after := began(t, c, 3, now, 0)
	wantShown(t, c, link, true, after)
	for _, d := range []media.Description{before, during} {
		if wantShown(t, c, link, false, d); c.Withdrawn(d.ID()) || c.Accepts(d.ID()) == nil {
			t.Errorf("take %d is deleted, or goes on", d.Take)
		}
	}
	if c.MayCut(during.ID(), 0, 1) == nil || c.MayCut(after.ID(), 0, 1) != nil {
		t.Error("a cut may have the blackout, or may not have what came after it")
	}
	blackOut(t, c, stretcher, "main") // a late try
	wantShown(t, c, link, true, after)
}

func TestALiftEndsOnlyTheBlackoutThatItNames(t *testing.T) {
	c := alone()
	began(t, c, 1, now, 0)
	blackOut(t, c, stretcher, "main")
	blackOut(t, c, protest, "main") // later, by a clock that is slow
	c.Lift(now, media.ID{Feed: "main", Take: stretcher})
	if standing, _ := c.Blackouts(); len(standing) != 1 || standing[0].Take != protest || !c.Withholds(began(t, c, 2, now, 0).ID()) {
		t.Errorf("these stand: %v", standing)
	}
}

func TestABlackoutOfAllCoversACameraThatComesLater(t *testing.T) {
	c := alone()
	if _, err := c.BlackOut(now, stretcher, "mian"); !errors.Is(err, ErrUnknown) {
		t.Errorf("a mistyped camera gets %v", err)
	}
	blackOut(t, c, stretcher)
	if !c.Withholds(began(t, c, 1, now, 0).ID()) {
		t.Error("it is shown")
	}
	c.Lift(now, media.ID{Feed: "main", Take: stretcher})
	if standing, _ := c.Blackouts(); len(standing) > 0 {
		t.Errorf("after its last camera's lift, these stand: %v", standing)
	}
}

// An origin that starts hears of takes and old marks from its disk, its peer, edges and controllers, in any order.
func TestTheOrderOfNewsDecidesNothing(t *testing.T) {
	first := alone()
	news := []media.Description{began(t, first, 1, now, 0)}
	for i, number := range []media.Take{protest, stretcher} {
		blackOut(t, first, number, "main")
		news = append(news, media.Mark("main", number), began(t, first, media.Take(2+2*i), now, 0))
		first.Lift(now, media.ID{Feed: "main", Take: number})
		news = append(news, media.Mark("main", number.Lift()), began(t, first, media.Take(3+2*i), now, 0))
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		random.Shuffle(len(news), func(i, j int) { news[i], news[j] = news[j], news[i] })
		c := loaded(paired())
		meet(t, c)
		link := linkOf(c)
		meet(t, c, news...)
		for _, d := range news {
			if d.Kind == media.Live {
				wantShown(t, c, link, d.Take == 5, d)
			}
		}
		if err := c.Accepts(media.ID{Feed: "main", Take: 5}); err != nil {
			t.Fatal(err)
		}
	}
}

// The origin was cut off with the encoder, and went on taking its video.
func TestACutEndsWhereABlackoutBeganThatItsOriginHeardOfLate(t *testing.T) {
	c := alone()
	d := media.Description{Feed: "main", Take: 1, Kind: media.Live, Dates: media.Dates{{Seq: 10, Filmed: media.InstantOf(now.Add(-3 * time.Second))}}}
	if err := c.Declare(now, d); err != nil {
		t.Fatal(err)
	}
	c.Recall(now.Add(time.Minute), media.Mark("main", stretcher))
	if before, into := c.MayCut(d.ID(), 10, 15), c.MayCut(d.ID(), 10, 16); before != nil || into == nil {
		t.Errorf("a cut up to it gets %v, and one into it %v", before, into)
	}
}
