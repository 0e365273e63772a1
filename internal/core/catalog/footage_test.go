package catalog

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// putAngle saves one more angle of a replay, whether or not that is known.
func putAngle(t *testing.T, c *Catalog, lead, camera string) {
	d := media.Description{Feed: lead + "." + camera, Take: 1, Kind: media.Replay, Length: 1, Shot: media.Shot{End: 1, Lead: media.ID{Feed: lead, Take: 1}}}
	if err := c.Declare(now, d); err != nil {
		t.Fatal(err)
	}
	if err := c.Publish(now, oneRung(d.ID().Ref(0, 0), make([]byte, seqBytes))); err != nil {
		t.Fatal(err)
	}
}

func TestAReplayAndItsAnglesCountAsOneAndExpireTogether(t *testing.T) {
	for name, c := range map[string]struct {
		replayBytes int
		want        string
	}{
		"by number": {1 << 20, "[b.net[0] b.side[0] b[0] c.net[0] c.side[0] c[0] d.net[0] d.side[0] d[0]]"},
		"by bytes":  {5 * seqBytes, "[d.net[0] d.side[0] d[0]]"},
	} {
		catalog := alone()
		catalog.config.Limits.ReplayBytes = c.replayBytes
		for _, lead := range []string{"a", "b", "c", "d"} {
			putAngle(t, catalog, lead, "net")
			putAngle(t, catalog, lead, "side")
			if err := put(catalog, lead, 1, now, nil); err != nil {
				t.Fatal(err)
			}
		}
		putAngle(t, catalog, "a", "late")
		if catalog.expire(); fmt.Sprint(held(catalog)) != c.want {
			t.Errorf("%s: it holds %v", name, held(catalog))
		}
	}
}

func TestAnglesWithNoLeadPushNothingOutAndExpireInTheirTurn(t *testing.T) {
	c := alone()
	putAll := func(names ...string) string {
		for _, name := range names {
			if err := put(c, name, 1, now, nil); err != nil {
				t.Fatal(err)
			}
		}
		return fmt.Sprint(held(c))
	}
	putAll("a")
	putAngle(t, c, "unread", "net")
	putAngle(t, c, "unread", "side")
	if got := putAll("b"); got != "[a[0] unread.net[0] unread.side[0] b[0]]" {
		t.Errorf("it holds %s", got)
	}
	if got := putAll("c", "d"); got != "[b[0] c[0] d[0]]" {
		t.Errorf("it holds %s", got)
	}
}

func TestAnAngleDoesNotExpireWhileItsLeadCannotBeRead(t *testing.T) {
	c := alone()
	c.Loaded(now, true, []Unread{{Feed: "goal", Err: errors.New("input/output error")}})
	putAngle(t, c, "goal", "net")
	for _, name := range []string{"a", "b", "c"} {
		if err := put(c, name, 1, now, nil); err != nil {
			t.Fatal(err)
		}
	}
	c.Restore(now, media.Description{Feed: "goal", Take: 1, Kind: media.Replay, Length: 1, Stamps: media.Stamps{Low: 1, High: 9}})
	if _, err := c.Status(media.ID{Feed: "goal.net"}); err != nil {
		t.Errorf("its lead is kept, and %v", err)
	}
}

func TestACutDoesNotWaitLongForADiskThatMakesNoProgress(t *testing.T) {
	c, camera := alone(), media.Description{Feed: "main", Take: 1, Kind: media.Live}
	film := func(seq int) {
		if err := errors.Join(c.Declare(now, camera), c.Publish(now, oneRung(camera.ID().Ref(seq, 0), make([]byte, seqBytes)))); err != nil {
			t.Fatal(err)
		}
	}
	for seq := range 4 {
		film(seq)
	}
	f, err := c.Footage(camera.ID(), 0, 4*media.Parts)
	if err != nil {
		t.Fatal(err)
	}
	want := func(when string, after time.Duration, held ...bool) {
		for seq, want := range held {
			if c.MayHold(now.Add(after), now, f, seq) != want {
				t.Errorf("%s, seq %d may be held: %v", when, seq, !want)
			}
		}
	}
	putAngle(t, c, "goal", "net")
	w, _ := c.NextWrite(now)
	want("as a write begins", 0, true, true, true, true)
	want("when it has taken 3 s", 3*time.Second, false, false, false, true)
	c.Wrote(now, w, nil)
	film(4)
	want("when it has ended, and the window has moved on", 3*time.Second, false, true, true, true)
}

// Three cameras fill window_mb. Then a fourth joins, and one more seq of each comes before the cut does.
func TestWhatAJoiningCameraPushesOutCanStillBeCutAndTakesNoMoreMemory(t *testing.T) {
	const window = 12
	c, cameras := alone(), []string{"a", "b", "c", "d"}
	c.config.Limits.WindowSeqs, c.config.Limits.WindowBytes = 60, 3*window*seqBytes
	film := func(camera string, seq, bytes int) {
		d := media.Description{Feed: camera, Take: 1, Kind: media.Live}
		if err := errors.Join(c.Declare(now, d), c.Publish(now, oneRung(d.ID().Ref(seq, 0), make([]byte, bytes)))); err != nil {
			t.Fatal(err)
		}
	}
	holdsAtMost := func(when time.Duration, most int) {
		t.Helper()
		c.Tick(now.Add(when), c.config.Limits)
		bytes := 0
		for _, take := range c.kept {
			bytes += take.bytes()
			for _, s := range take.leaving {
				bytes += s.Bytes()
			}
		}
		if bytes > most {
			t.Errorf("it holds %d bytes, and may hold %d", bytes, most)
		}
	}
	for seq := range window + 1 {
		for _, camera := range cameras[:3] {
			film(camera, seq, seqBytes)
		}
	}
	c.Tick(now, c.config.Limits)
	for _, camera := range slices.Backward(cameras) {
		film(camera, window+1, seqBytes)
	}
	holdsAtMost(0, c.config.Limits.WindowBytes+4*seqBytes)
	for _, camera := range cameras[:3] {
		if _, err := c.Footage(media.ID{Feed: camera}, 1, window*media.Parts); err != nil {
			t.Error(err)
		}
	}
	holdsAtMost(leavingTime, (3*(9+1)+1)*seqBytes)
	for seq := window + 2; seq < 100; seq++ { // all at once, and over their nominal size
		for _, camera := range cameras {
			film(camera, seq, 2*seqBytes)
		}
	}
	holdsAtMost(0, c.config.Limits.WindowBytes+4*2*seqBytes)
}

// The window is a long one. The camera dropped once, and its encoder has since changed its date with every seq.
func TestFootageThatHasLostItsDateIsNotOfferedUnderAnother(t *testing.T) {
	const seqs, dropAt = 40, 5
	for off, oldest := range map[media.Instant]int{7000: dropAt, 0: 0} {
		c, d := alone(), media.Description{Take: 1}
		limits := c.config.Limits
		limits.WindowSeqs, limits.WindowBytes = 300, 1<<30
		var filmed []media.Instant
		for seq := range seqs {
			filmed = append(filmed, 1e12+media.Instant(2000*seq+20*(seq%2)+min(seq/dropAt, 1)*int(off)))
			d.Dates = d.Dates.Merge(media.Dates{{Seq: seq, Filmed: filmed[seq]}})
			c.Tick(now, limits)
			filmSeq(t, c, d, seq)
			camera := c.Cameras()[0]
			for _, held := range camera.Seqs {
				if by := camera.Dates.FilmedAt(media.Position(0).Until(media.PositionOf(held, 0))).Sub(filmed[held]); by.Abs() > 50*time.Millisecond {
					t.Fatalf("at seq %d, seq %d is dated %v off", seq, held, by)
				}
			}
		}
		if held := c.Cameras()[0].Seqs; held[0] != oldest {
			t.Errorf("after a drop of %d ms it holds %v", off, held)
		}
	}
}

// The camera dropped for 7 s after its first seq. That seq's date is pushed out between the two calls that make a cut.
func TestFootageThatLeavesDuringACutKeepsItsDate(t *testing.T) {
	const began = media.Instant(1e12)
	c, d := alone(), media.Description{Take: 1}
	limits := c.config.Limits
	limits.WindowSeqs, limits.WindowBytes = 300, 1<<30
	c.Tick(now, limits)
	for seq := range media.MaxDates + 1 {
		d.Dates = d.Dates.Merge(media.Dates{{Seq: seq, Filmed: began + media.Instant(2020*seq+7000*min(seq, 1))}})
		filmSeq(t, c, d, seq)
	}
	f, err := c.Footage(c.Cameras()[0].ID(), 0, 2*media.Parts)
	if dates := f.From.Dates.Cut(0, 2); err != nil || !slices.Equal(dates, media.Dates{{Seq: 0, Filmed: began}, {Seq: 1, Filmed: began + 9020}}) {
		t.Errorf("the replay is dated %v: %v", dates, err)
	}
}

// The window is a long one, and the camera drops for 7 s after every seq. Any of its footage may have been settled on for a cut.
func TestACutOverMoreDropsThanItCanDateIsRefused(t *testing.T) {
	filmed := func(seq int) media.Instant { return media.Instant(1e12 + 9000*seq) }
	c, d := alone(), media.Description{Take: 1}
	limits := c.config.Limits
	limits.WindowSeqs, limits.WindowBytes = 300, 1<<30
	c.Tick(now, limits)
	for last := range media.MaxDates + 4 {
		d.Dates = d.Dates.Merge(media.Dates{{Seq: last, Filmed: filmed(last)}})
		filmSeq(t, c, d, last)
		camera := c.Cameras()[0]
		for first := range last + 1 {
			for length := 1; first+length <= last+1; length++ {
				f, err := c.Footage(camera.ID(), first, length*media.Parts)
				if err != nil {
					if !errors.Is(err, ErrConflict) || first >= camera.Seqs[0]-1 && length <= media.MaxDates {
						t.Fatalf("at seq %d, %d seqs from %d are refused: %v", last, length, first, err)
					}
					continue
				}
				dates := f.From.Dates.Cut(first, length)
				for seq := range length {
					if off := dates.FilmedAt(media.Position(0).Until(media.PositionOf(seq, 0))).Sub(filmed(first + seq)); off != 0 {
						t.Fatalf("at seq %d, a cut of %d seqs from %d has its seq %d dated %v off", last, length, first, seq, off)
					}
				}
			}
		}
	}
}
