package counter

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// lostWithTheOrigins has a fan before the loss, one throughout and one after it: 14 minutes in all. Since the loss no origin has named the
// match, so nothing has shown that a backup is awaited, and the marks have been folded. next is any event that has begun meanwhile.
func lostWithTheOrigins(next media.Event, backupRounds, roundsSince int) (backup, since *Counter) {
	backup, since = counting(match), counting(media.Event{})
	backup.ledger.StartEmpty(second(-100))
	backup.hear(append(played(60, 1, 0, 60), played(120, 1, 0, 120)...), match)
	backup.hear(sent(0, 601), match)
	for range backupRounds {
		backup.ledger.EndRound(second(600), true)
	}
	since.ledger.StartEmpty(second(610))
	since.hear(sent(630, 661), media.Event{})
	since.hear(played(700, 2, 0, 60), next)
	for range roundsSince {
		since.keep(since.ledger.EndRound(second(1800), true)...)
	}
	return backup, since
}

func TestARestoreAfterTheOriginsWereLostTooCountsAViewingAcrossTheLossOnce(t *testing.T) {
	for rounds, doubt := range map[[2]int]string{{5, 0}: "", {5, 12}: "", {12, 5}: "overlap"} {
		backup, c := lostWithTheOrigins(media.Event{}, rounds[0], rounds[1])
		_, other := lostWithTheOrigins(media.Event{}, rounds[0], rounds[1])
		for range 2 {
			c.copyFrom(t, backup)
			other.copyFrom(t, c)
			c.copyFrom(t, other)
			for _, c := range []*Counter{c, other} {
				c.settle(2400, true)
				c.want(t, 0, 3, 14, doubt)
			}
		}
	}
}

func TestARestoreAfterTheOriginsWereLostAndANewEventBeganSaysWhereTheRestIs(t *testing.T) {
	for roundsSince, doubt := range map[int]string{0: "", 12: "in the report before the first event"} {
		backup, c := lostWithTheOrigins(media.Event{Title: "next", Started: kickOff.Add(20 * time.Minute)}, 5, roundsSince)
		c.copyFrom(t, backup)
		if c.want(t, 0, 0, 0, ""); doubt == "" {
			c.want(t, 1, 3, 14, "")
		} else {
			c.want(t, 1, 2, 13, doubt)
		}
	}
}

// Its last moments count in the report that it began in, and may be in a period that begins after the event.
func TestAViewingThatEndsAsTheFirstEventBeginsIsNoDoubt(t *testing.T) {
	for tenths := range 300 {
		began := 45 + float64(tenths)/10
		c := counting(media.Event{})
		c.hear(visit(1, 0, began+0.8, began+1), media.Event{Title: "first", Started: second(began)})
		if r, err := c.render(Back(0), false, nil); err != nil || r.Doubts != nil {
			t.Errorf("an event that begins at %v s has the doubts %q: %v", began, r.Doubts, err)
		}
	}
}
