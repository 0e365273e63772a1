package catalog

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// These are the cases of old data that comes back after every origin has gone on without it.

// life is one of a venue's only origin, whose clock stands still.
type life struct {
	*Catalog
	t  *testing.T
	at time.Time
}

func startOn(t *testing.T, at time.Time, disks ...[]Status) life {
	config := alone().config
	config.Life = 1 + rand.Uint64N(1<<48)
	c := New(at, config)
	for _, disk := range disks {
		for _, s := range disk {
			c.Restore(at, s.Description)
			c.RestoreSet(at, media.Announce(onlySeq(s.ID())))
		}
	}
	c.Loaded(at, true, nil)
	return life{c, t, at}
}

// save makes a replay for each letter, and returns what is then on the disk.
func (l life) save(names string) []Status {
	for _, name := range names {
		d := media.Description{Feed: string(name), Take: media.Take(l.at.Unix()), Kind: media.Replay, Length: 1, Created: l.at}
		if err := errors.Join(l.Declare(l.at, d), l.Publish(l.at, onlySeq(d.ID()))); err != nil {
			l.t.Fatal(err)
		}
		flush(l.Catalog)
		l.expire()
	}
	return l.Statuses()
}

func TestReplaysThatComeBackPushOutNoneMadeWithoutThem(t *testing.T) {
	snapshot := startOn(t, now, nil).save("a")
	backup := startOn(t, now.Add(time.Hour), snapshot).save("bcdefg")
	tonight, wrong := now.Add(2*time.Hour), now.AddDate(-1, 0, 0)
	for name, start := range map[string]func(*testing.T) life{
		"on an empty disk": func(t *testing.T) life { return startOn(t, tonight) },
		"on an old disk":   func(t *testing.T) life { return startOn(t, tonight, snapshot) },
		"with a wrong clock, and an edge that knows the time": func(t *testing.T) life {
			l := startOn(t, wrong)
			l.Shown(wrong, &media.Statement{AsOf: media.InstantOf(tonight)})
			return l
		},
		"with a clock that is set after the first replay": func(t *testing.T) life {
			l := startOn(t, wrong)
			l.save("w")
			l.putForward(wrong, media.InstantOf(tonight))
			return l
		},
	} {
		t.Run(name, func(t *testing.T) {
			made := start(t).save("xy")
			l := startOn(t, tonight.Add(time.Minute), made, backup)
			l.expire()
			for _, s := range made {
				if _, err := l.Status(s.ID()); err != nil && s.Feed != "a" {
					t.Error(err)
				}
			}
			l.save("z")
			wantKept(t, l.Catalog, "fgxyz")
			l.save("uv")
			wantKept(t, l.Catalog, "zuv")
		})
	}
}

func TestABackupsPendingReplaysExpireBeforeTonights(t *testing.T) {
	var tonight []media.Description
	for i, name := range []string{"x", "y", "z"} {
		d := stamped(name, uint64(now.UnixMilli())+uint64(i), media.Settled)
		d.Created = now
		tonight = append(tonight, d)
	}
	lastWeek := now.AddDate(0, 0, -7)
	old := stamped("a", uint64(lastWeek.UnixMilli()), media.Pending)
	old.Created = lastWeek
	c := restored(tonight...)
	for a, due := c.NextCheck(now); due; a, due = c.NextCheck(now) {
		c.Checked(now, a.ID, a.Seq, nil)
	}
	meet(t, c, old)
	if err := c.Publish(now, onlySeq(old.ID())); err != nil {
		t.Fatal(err)
	}
	flush(c)
	wantKept(t, c, "xyz")
}

func TestANameThatWasConfirmedForTwoReplaysWithdrawsNeither(t *testing.T) {
	old, newer, name := startOn(t, now).save("g"), startOn(t, now.Add(time.Hour)).save("g"), media.ID{Feed: "g"}
	for _, disks := range [][][]Status{{old, newer}, {newer, old}} {
		l := startOn(t, now.Add(2*time.Hour), disks...)
		if d, err := l.Description(name); d.ID() != newer[0].ID() {
			t.Errorf("the name stands for %v: %v", d.ID(), err)
		}
		for range 2 { // nor does it pass to the old one, once the newer has gone
			if removed, err := l.Withdraw(l.at, name); !errors.Is(err, ErrConflict) {
				t.Errorf("the short name withdraws %v: %v", removed, err)
			}
			if removed, err := l.Withdraw(l.at, newer[0].ID()); len(removed) != 1 {
				t.Errorf("a full name withdraws %v: %v", removed, err)
			}
			wantKept(t, l.Catalog, "g")
		}
	}
}

func TestAnOldReplaysAngleDoesNotGoByTheNameOfANewerReplay(t *testing.T) {
	old := startOn(t, now).save("ag")
	angle := &old[0]
	angle.Feed, angle.Shot.Lead = "g.bench", old[1].ID()
	l, name := startOn(t, now.Add(2*time.Hour), old, startOn(t, now.Add(time.Hour)).save("g")), media.ID{Feed: angle.Feed}
	if s, err := l.Status(angle.ID()); err != nil || s.Current {
		t.Errorf("it is listed by its short name: %v", err)
	}
	if removed, err := l.Withdraw(l.at, name); !errors.Is(err, ErrConflict) {
		t.Errorf("the short name withdraws %v: %v", removed, err)
	}
}

// The same two disks result whether the backup came first and the clocks were then set back, or it came second. So neither may give way.
func TestReplaysFromAheadOfTheClocksPushOutNoneFromBehindThem(t *testing.T) {
	backup, wrong := startOn(t, now).save("efg"), now.AddDate(-1, 0, 0)
	l := startOn(t, wrong, startOn(t, wrong).save("xy"), backup)
	wantKept(t, l.Catalog, "xyefg")
	l.save("z")
	wantKept(t, l.Catalog, "xyfgz")
	l.save("uv")
	wantKept(t, l.Catalog, "zuv")
}

func TestReplaysThatComeBackPushOutNoneThoughNoNodeKnowsTheTime(t *testing.T) {
	backup, wrong := startOn(t, now).save("efg"), now.AddDate(-1, 0, 0)
	l := startOn(t, now.Add(time.Hour), startOn(t, wrong).save("xy"), backup)
	l.Probed(0, errors.New("no space left"))
	wantKept(t, l.Catalog, "xyefg")
}

func TestAReturningOriginsOlderReplaysAreListedAsOlder(t *testing.T) {
	c := loaded(paired())
	if err := put(c, "w", 1, now, nil); err != nil {
		t.Fatal(err)
	}
	meet(t, c, stamped("e", uint64(now.Add(-time.Minute).UnixMilli()), media.Pending))
	wantKept(t, c, "ew")
}
