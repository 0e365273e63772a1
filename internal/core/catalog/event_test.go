package catalog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func offered(c *Catalog) (names string) {
	for _, s := range c.Statuses() {
		if !s.Earlier {
			names += s.Feed
		}
	}
	return names
}

func TestAnEventHidesJustTheReplaysBeforeItWhateverTheClockDoes(t *testing.T) {
	c := alone()
	err := put(c, "a", 1, now.Add(time.Hour), nil)
	c.StartEvent(c.NextEvent(now))
	if err = errors.Join(err, put(c, "b", 1, now.Add(-time.Hour), nil)); err != nil || offered(c) != "b" || len(held(c)) != 2 {
		t.Fatalf("it offers %q of %v: %v", offered(c), held(c), err)
	}
	if _, err := c.Edit(media.ID{Feed: "a"}, media.Description{Event: c.Event().Start()}); err != nil || offered(c) != "ab" {
		t.Errorf("with a brought back, it offers %q: %v", offered(c), err)
	}
	if c.StartEvent(c.NextEvent(now)); offered(c) != "" || c.Event().Number != 2 {
		t.Errorf("in event %d it offers %q", c.Event().Number, offered(c))
	}
}

func TestAReplayIsOfferedThoughItsOriginMissedTheStartOfTheEvent(t *testing.T) {
	c := alone()
	err := errors.Join(put(c, "a", 1, now.Add(-time.Minute), nil), put(c, "b", 1, now.Add(time.Minute), nil))
	if c.StartEvent(alone().NextEvent(now)); err != nil || offered(c) != "b" {
		t.Errorf("it offers %q: %v", offered(c), err)
	}
}

func TestAnEventIsConfirmedOnceItIsSavedAndToldBeforeAnyReplay(t *testing.T) {
	c, link := alone(), &slowLink{}
	err := put(c, "goal", 1, now, nil)
	c.StartEvent(c.NextEvent(now))
	first, _ := c.NextWrite(now)
	final := c.NextEvent(now)
	final.Title = "final"
	c.StartEvent(final)
	c.Wrote(now, first, nil)
	early, _ := c.EventSaved()
	flush(c)
	c.Subscribe(link, true)
	if saved, _ := c.EventSaved(); err != nil || early || !saved || fmt.Sprint(link.heard) != "[final goal all]" {
		t.Errorf("it is confirmed before its write: %v, and after: %v. A link hears %v: %v", early, saved, link.heard, err)
	}
}

// Each origin starts events by itself, and hears the others' calls and news late, twice or never.
func TestOriginsAgreeOnTheLastEventAndGiveItTheHighestNumber(t *testing.T) {
	for seed := range uint64(200) {
		r, origins := rand.New(rand.NewPCG(seed, 0)), []*Catalog{alone(), alone(), alone()}
		var last media.Event
		said := []media.Event{{}}
		for step := range 30 {
			c := origins[r.IntN(len(origins))]
			if r.IntN(3) == 0 {
				last = c.NextEvent(now.Add(time.Duration(step) * time.Hour))
				c.StartEvent(last)
			} else {
				c.StartEvent(said[r.IntN(len(said))])
			}
			said = append(said, c.Event())
		}
		for i := range 2 * len(origins) {
			origins[(i+1)%len(origins)].StartEvent(origins[i%len(origins)].Event())
		}
		agreed := origins[0].Event()
		for _, e := range append(said, origins[1].Event(), origins[2].Event()) {
			if !agreed.Started.Equal(last.Started) || agreed.Newer(e) != agreed || origins[1].Event() != agreed || origins[2].Event() != agreed {
				t.Fatalf("seed %d: the last was %v, the first origin has %v, and another had %v", seed, last, agreed, e)
			}
		}
	}
}

func TestATitleThatComesLateUndoesNoLaterOne(t *testing.T) {
	c := restored(stamped(goal.Feed, 1, media.Settled))
	for _, edit := range []media.Description{{Title: "later", Retitled: 2}, {Title: "sooner", Retitled: 1}} {
		takes, err := c.Edit(goal, edit)
		if saved, _ := c.Recorded(takes); saved || err != nil {
			t.Fatalf("it is confirmed with nothing written: %v, %v", saved, err)
		}
	}
	meet(t, c, stamped(goal.Feed, 1, media.Settled))
	if w, _ := c.NextWrite(now); w.Description.Title != "later" {
		t.Errorf("it saves the title %q", w.Description.Title)
	}
}

func TestTwoTriesOfARequestAtOriginsThatAreApartCountOneEvent(t *testing.T) {
	a, b := alone(), alone()
	for i, c := range []*Catalog{a, b} {
		e, _ := c.ProposeEvent(now.Add(time.Duration(i)*time.Second), "Final", nil)
		c.StartEvent(e)
	}
	a.StartEvent(b.Event())
	if b.StartEvent(a.Event()); a.Event() != b.Event() || a.Event().Number != 1 {
		t.Errorf("they have %v and %v", a.Event(), b.Event())
	}
}

func TestOnlyARequestThatNamesTheEventThatItEndsIsARepeatHoursLater(t *testing.T) {
	c, later := alone(), now.Add(3*time.Hour)
	first, _ := c.ProposeEvent(now, "Match", new(uint64(0)))
	c.StartEvent(first)
	if e, begun := c.ProposeEvent(later, "Match", new(uint64(0))); e != first || !begun {
		t.Errorf("its repeat is given %v", e)
	}
	if e, begun := c.ProposeEvent(later, "Match", nil); e.Number != 2 || begun {
		t.Errorf("the next night's is given %v", e)
	}
}

// The origin that started it had a clock that was a day fast, and has since been put right.
func TestAnEventThatAFastClockStartedIsNotRepeatedByTheNextOfItsTitle(t *testing.T) {
	for _, title := range []string{"", "Match"} {
		c, later := alone(), now.Add(3*time.Hour)
		c.StartEvent(media.Event{Number: 1, Title: title, Started: now.Add(24 * time.Hour)})
		if e, begun := c.ProposeEvent(now.Add(time.Minute), title, nil); e.Number != 1 || !begun {
			t.Errorf("a minute later, %q is given %v", title, e)
		}
		if e, begun := c.ProposeEvent(later, title, nil); e.Number != 2 || begun {
			t.Errorf("three hours later, %q is given %v", title, e)
		}
	}
}
