package camera

import (
	"encoding/json"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/directory"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
)

// An hour of a camera whose clock is 100 parts in a million slow, which begins each run with a burst of what ffmpeg has
// probed, hiccups now and then, and drops once.
func TestDatesFollowACamera(t *testing.T) {
	const first, dropAt, began = media.Position(1000), media.Position(10_000), media.Instant(1e12)
	filmedAt := func(at media.Position) media.Instant {
		filmed := began.Add(first.Until(at) * 10_001 / 10_000)
		if at >= dropAt {
			filmed = filmed.Add(7 * time.Second)
		}
		return filmed
	}
	var d dater
	var heldUntil media.Instant
	random, changes := rand.New(rand.NewPCG(1, 1)), 0
	for at := first; at < first+18_000; at++ {
		if at == first || at == dropAt {
			d.drop()
			heldUntil = filmedAt(at).Add(2500 * time.Millisecond)
		} else if at%500 == 250 {
			heldUntil = filmedAt(at).Add(3 * time.Second)
		}
		before := d.dates
		d.see(at, max(heldUntil, filmedAt(at).Add(media.PartTime)+media.Instant(random.IntN(60))))
		if len(before) == 0 || &before[0] != &d.dates[0] {
			changes++
		}
		// A screen that is 4 s behind finds every picture dated right, even the first of a run.
		if shown := at - 20; shown >= first {
			if off := d.dates.FilmedAt(media.Position(0).Until(shown)).Sub(filmedAt(shown)); off.Abs() > 50*time.Millisecond {
				t.Fatalf("position %d is dated %v off: %v", shown, off, d.dates)
			}
		}
	}
	if changes > 40 {
		t.Errorf("the dates changed %d times, and each change is news for every page", changes)
	}
}

// The encoder is short of processor time, by turns, for longer than it judges a date by.
func TestADateThatIsFinalNeverMoves(t *testing.T) {
	const began = media.Instant(1e12)
	for seed := range uint64(50) {
		var d dater
		var by, came media.Instant
		var late time.Duration
		final, random := map[int]media.Instant{}, rand.New(rand.NewPCG(seed, 1))
		for at := range media.Position(15 * media.Parts) {
			if at%60 == 0 || random.IntN(40) == 0 {
				late = time.Duration(random.IntN(3000)) * time.Millisecond
			}
			if by = max(by, began.Add(media.Position(0).Until(at+1)+late)); at == 0 {
				came = by
			}
			d.see(at, by)
			for seq := range at.Seq() + 1 {
				filmed := d.dates.FilmedAt(media.Position(0).Until(media.PositionOf(seq, 0)))
				if was := final[seq]; was != 0 && was != filmed {
					t.Fatalf("seed %d: at position %d the date of seq %d moved by %v", seed, at, seq, filmed.Sub(was))
				}
				if at.Seq() >= d.finalAt || by.Sub(came) >= movingTime {
					final[seq] = filmed
				}
			}
		}
	}
}

// link knows of one camera.
type link struct{ *directory.Directory }

func (l link) Feeds() iter.Seq2[string, media.Description] {
	return func(yield func(string, media.Description) bool) { yield("main", l.Find("main").Current()) }
}

func (l link) Earlier() iter.Seq2[string, media.Description]   { return l.Feeds() }
func (link) Partial() bool                                     { return false }
func (link) Withdrawals() []media.Description                  { return nil }
func (link) Deaf() bool                                        { return false }
func (link) Unsure(string) bool                                { return false }
func (link) Describe(string) (_ media.Description, found bool) { return }

// listed takes in a part and the dates that go with it, and returns the camera as a fan's page is told of it.
func (l link) listed(t *testing.T, d *dater, at media.Position) discovery.Feed {
	camera := media.Description{Feed: "main", Take: 1, Kind: media.Live, Renditions: make([]media.Rendition, 1), Dates: d.dates, FinalAt: d.finalAt}
	l.Directory.Describe(time.Time{}, "o0", camera)
	l.Announce(time.Time{}, media.Announcement{ID: camera.ID(), Seq: at.Seq(), Sizes: []int{1}, Digests: make([]media.Digest, 1)})
	mux, w := http.NewServeMux(), httptest.NewRecorder()
	discovery.NewServer(nil, l).Mount(mux)
	mux.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/feeds", nil))
	var p discovery.Programme
	if err := json.Unmarshal(w.Body.Bytes(), &p); err != nil || len(p.Feeds) != 1 {
		t.Fatalf("the link lists %s: %v", w.Body, err)
	}
	return p.Feeds[0]
}

// ffmpeg holds a camera's first 2.5 s back. A fan who is 1 s behind changes to it in the seconds after that, and should be shown the same instant.
// Until its date is final the fan may be told to wait instead.
func TestACamerasFirstSecondsAreDatedRightlyForAFanWhoIsNearlyLive(t *testing.T) {
	const began, behind = media.Instant(1e12), time.Second
	var d dater
	l := link{directory.New()}
	for at := range media.Position(datingParts) {
		now := max(2500*time.Millisecond, media.Position(0).Until(at+1))
		d.see(at, began.Add(now))
		camera := l.listed(t, &d, at)
		if waits := len(camera.Dates) == 0 && len(camera.Provisional) > 0; waits && now <= 8*time.Second {
			continue
		}
		if shown := now - behind; shown < media.Position(0).Until(at+1) {
			if off := camera.Dates.FilmedAt(shown).Sub(began.Add(shown)); off.Abs() > 100*time.Millisecond {
				t.Errorf("after %v, the picture on the fan's screen is dated %v off", now, off)
			}
		}
	}
}

// A camera films for a moment and hangs up. ffmpeg has held all of that back, and encodes it at twice the speed of filming. The camera
// returns for good 4 s later. Its first pictures should be dated rightly or not at all, in every list and in a replay.
func TestASourceThatDropsBeforeFfmpegCatchesUpIsNotMisdated(t *testing.T) {
	const hungUp, start = media.Instant(1e12), media.Position(0)
	for _, c := range []struct {
		parts   media.Position
		backlog time.Duration // of the camera's own, which it would have caught up on
	}{{5, 0}, {12, 0}, {12, time.Second}} {
		var d dater
		l, began, back := link{directory.New()}, hungUp.Add(c.parts.Until(0)-c.backlog), media.PositionOf(c.parts.Seq()+1, 0)
		misdates := func(who string, dates media.Dates) bool {
			off := dates.FilmedAt(0).Sub(began)
			wrong := dates.FilmedAt(0) != 0 && off.Abs() > 100*time.Millisecond
			if wrong {
				t.Errorf("%s dates a source of %d parts, with a backlog of %v, %v off", who, c.parts, c.backlog, off)
			}
			return wrong
		}
		for at := range c.parts {
			d.see(at, hungUp.Add(start.Until(at+1)/2))
			misdates("an early list", l.listed(t, &d, at).Dates)
		}
		d.drop()
		for at, shown := back, false; at < back+2*datingParts; at++ {
			d.see(at, hungUp.Add(4*time.Second+back.Until(at+1)))
			shown = shown || misdates("a list", l.listed(t, &d, at).Dates)
		}
		misdates("a replay", d.dates.Cut(0, back.Seq()))
	}
}

// Only a source whose parts keep to a timetable, or that outlasts the time in which its date may move, is known to be dated rightly.
func TestASourceThatDropsKeepsItsDateOnlyIfThatIsSure(t *testing.T) {
	const began = media.Instant(1e12)
	for _, c := range []struct {
		parts    media.Position
		held     time.Duration
		punctual bool
		want     media.Instant
	}{
		{3, 0, true, began}, {12, 0, true, began}, {20, 2500 * time.Millisecond, true, began},
		{3, 0, false, 0}, {12, 0, false, 0}, {20, 2500 * time.Millisecond, false, 0},
		{4*media.Parts + 1, 2500 * time.Millisecond, false, began},
	} {
		d := dater{punctual: c.punctual}
		for at := range c.parts {
			d.see(at, began.Add(max(c.held, media.Position(0).Until(at+1))))
		}
		if d.drop(); d.dates.FilmedAt(0) != c.want {
			t.Errorf("%+v has the dates %v", c, d.dates)
		}
	}
}

func (link) Before(string) iter.Seq2[media.Description, *media.Statement] {
	return func(func(media.Description, *media.Statement) bool) {}
}
