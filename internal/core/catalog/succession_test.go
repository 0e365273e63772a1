package catalog

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// sendSeq is an encoder's call, which brings its take's number as its stamp.
func sendSeq(c *Catalog, at time.Time, take media.Take, seq int) error {
	d := media.Description{Feed: "main", Take: take, Kind: media.Live, Stamps: media.Stamps{High: uint64(take)}}
	return errors.Join(c.Declare(at, d), c.Publish(at, oneRung(d.ID().Ref(seq, 0), make([]byte, seqBytes))))
}

func restart(c *Catalog) *Catalog {
	saved, _ := c.UnsavedSuccessions(nil)
	c = alone()
	c.RestoreSuccessions(saved)
	return c
}

func TestAnEarlierEncoderDoesNotGetTheFeedWhenTheOriginsRestart(t *testing.T) {
	before := alone()
	if err := errors.Join(sendSeq(before, now, 1, 0), sendSeq(before, now, 2, 1)); err != nil {
		t.Fatal(err)
	}
	c := restart(before)
	if err := sendSeq(c, now.Add(OffAirAfter), 1, 2); !errors.Is(err, ErrTooSoon) || len(c.Filming(now)) > 0 {
		t.Errorf("it has the feed, though the later one has not been silent for long: %v", err)
	}
	if err := errors.Join(sendSeq(c, now, 2, 2), sendSeq(c, now, 1, 2)); err != nil || c.Cameras()[0].Take != 2 {
		t.Errorf("once both have called, %v has the feed: %v", c.Cameras()[0].ID(), err)
	}
	if err := sendSeq(restart(before), now.Add(openAfter+OffAirAfter), 1, 2); err != nil {
		t.Errorf("with the later one gone: %v", err)
	}
}

func TestAnEncoderThatStartsAfterTheClocksWentBackIsTheLaterOne(t *testing.T) {
	before := alone()
	earlier := began(t, before, 1, now, 0)
	if err := before.Publish(now, onlySeq(earlier.ID())); err != nil {
		t.Fatal(err)
	}
	if later := began(t, restart(before), 2, now.Add(-time.Hour), 0); later.Compare(earlier) <= 0 {
		t.Errorf("it is stamped %d, after %d", later.Stamps.High, earlier.Stamps.High)
	}
}

// Two encoders restart from any seq, pause and resume, while the origin restarts from what it has saved.
func TestNoHLSNumberGoesBackWhateverEncodersAndOriginsDo(t *testing.T) {
	type encoder struct {
		take        media.Take
		seq, paused int
	}
	breaks := 0
	for seed := range uint64(10) {
		random, c, at := rand.New(rand.NewPCG(seed, 0)), alone(), now
		encoders, takes := []*encoder{{take: 1, seq: 1800}, {take: 2}}, media.Take(2)
		var saved Successions
		var last media.Numbering
		highest := -1
		for step := range 150 {
			at = at.Add(plan.SegmentTime)
			if random.IntN(15) == 0 { // with the encoders, which count from 0 again
				c = New(at, c.config)
				c.RestoreSuccessions(saved)
				encoders, takes = []*encoder{{take: takes + 1}, {take: takes + 2}}, takes+2
			}
			for _, e := range encoders {
				switch random.IntN(20) {
				case 0:
					takes++
					*e = encoder{take: takes, seq: random.IntN(2) * (highest + 1)}
				case 1:
					e.paused = 1 + random.IntN(8)
				}
				if e.paused--; e.paused >= 0 {
					continue
				}
				if err := sendSeq(c, at, e.take, e.seq); err != nil {
					t.Fatal(err)
				}
				if d := c.Cameras()[0]; d.Take == e.take {
					n := d.Numbering
					if e.seq+n.Shift <= highest || n.Breaks < last.Breaks || (n.Shift != last.Shift) != (n.Breaks != last.Breaks) {
						t.Fatalf("seed %d, step %d: after number %d by %+v comes seq %d by %+v", seed, step, highest, last, e.seq, n)
					}
					highest, last = e.seq+n.Shift, n
				}
				e.seq++
			}
			c.Tick(at, c.config.Limits)
			if all, due := c.UnsavedSuccessions(saved); due {
				saved = all
			}
		}
		breaks += last.Breaks
	}
	if breaks < 100 {
		t.Errorf("only %d takes were shifted", breaks)
	}
}

func TestOriginsThatShiftATakeByOtherAmountsComeToAgree(t *testing.T) {
	a, b := loaded(paired()), loaded(paired())
	if err := errors.Join(sendSeq(a, now, 1, 100), sendSeq(b, now, 1, 101), sendSeq(a, now, 2, 0), sendSeq(b, now, 2, 0)); err != nil {
		t.Fatal(err)
	}
	ofA, ofB := a.Cameras()[0].Description, b.Cameras()[0].Description
	meet(t, a, ofB)
	meet(t, b, ofA)
	for _, c := range []*Catalog{a, b} {
		if n := linkOf(c).last[ofA.ID()].Numbering; n != (media.Numbering{Breaks: 1, Shift: 102}) {
			t.Errorf("a new edge is told %+v", n)
		}
	}
}

func TestAnOriginWithAnEmptyDiskTakesTheNumbersFromALateEdge(t *testing.T) {
	c, late := alone(), now.Add(media.Abandoned)
	c.Numbered(late, &media.Statement{ID: media.ID{Feed: "main", Take: 1}, Kind: media.Live}, media.Numbering{Breaks: 1, Shift: 1800})
	if err := sendSeq(c, late, 1, 0); err != nil {
		t.Fatal(err)
	}
	if shift := c.Cameras()[0].Numbering.Shift; shift != 1800 {
		t.Errorf("its shift is %d", shift)
	}
}

// The origin has numbered two takes by itself before an edge tells of an earlier one. The edge then says the same again and again.
func TestALateEdgesNumbersCountOnceAndTakeNoneBack(t *testing.T) {
	for _, told := range []struct {
		front int
		media.Numbering
	}{{front: 1800}, {20, media.Numbering{Breaks: 1, Shift: 1800}}, {20, media.Numbering{Breaks: 2, Shift: 10}}, {front: 20}} {
		c, late := alone(), now.Add(2*media.Abandoned)
		if err := errors.Join(sendSeq(c, late, 2, 500), sendSeq(c, late, 3, 0)); err != nil {
			t.Fatal(err)
		}
		var first media.Numbering
		for seq := 1; seq < 4; seq++ {
			c.Numbered(late, &media.Statement{ID: media.ID{Feed: "main", Take: 1}, Kind: media.Live, Front: told.front}, told.Numbering)
			if err := sendSeq(c, late, 3, seq); err != nil {
				t.Fatal(err)
			}
			n := c.Cameras()[0].Numbering
			if first = cmp.Or(first, n); n != first || seq+n.Shift < max(502, told.front+told.Shift) || n.Breaks < told.Breaks {
				t.Errorf("after %+v, seq %d is numbered by %+v, and seq 1 by %+v", told, seq, n, first)
			}
		}
	}
}

func TestALateWordOfAStandbyThatIsAheadShiftsNothing(t *testing.T) {
	c, late := alone(), now.Add(media.Abandoned)
	for seq := range 3 {
		if err := errors.Join(sendSeq(c, late, 2, seq), sendSeq(c, late, 1, 100+seq)); err != nil {
			t.Fatal(err)
		}
		c.Numbered(late, &media.Statement{ID: media.ID{Feed: "main", Take: 1}, Kind: media.Live, Front: 101 + seq}, media.Numbering{})
	}
	if d := c.Cameras()[0]; d.Take != 2 || d.Numbering.Breaks > 0 {
		t.Errorf("%v is numbered by %+v", d.ID(), d.Numbering)
	}
}
