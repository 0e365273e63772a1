package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// What origins' faults do to a directory is in lab/sim/origins.

func TestAReplayThatStopsShortIsNotShownUntilItGoesOn(t *testing.T) {
	d, now, goal := New(), time.Unix(1e9, 0), media.ID{Feed: "goal", Take: 1}
	announce := func(seq int) {
		d.Announce(now, media.Announcement{ID: goal, Seq: seq, Sizes: []int{1}, Digests: make([]media.Digest, 1)})
	}
	wantShown := func(after time.Duration, want int) {
		t.Helper()
		now = now.Add(after)
		if d.Tidy(now); len(d.Shown()) != want || d.Find("goal") == nil {
			t.Errorf("%d are shown, want %d", len(d.Shown()), want)
		}
	}
	d.Describe(now, "o0", media.Description{Feed: goal.Feed, Take: goal.Take, Kind: media.Replay, Length: 2})
	announce(0)
	wantShown(time.Second, 1)
	wantShown(media.Abandoned, 0)
	announce(1)
	wantShown(time.Hour, 1)
}

func TestAnglesAreShownJustBeforeTheirLeadAndNeverWithoutIt(t *testing.T) {
	d := New()
	describe := func(feed string, stamp uint64, lead string, removal media.Removal) {
		desc := media.Description{Feed: feed, Take: 1, Kind: media.Replay, Length: 1, Stamps: media.Stamps{Low: stamp, High: stamp}, Removal: removal}
		if lead != "" {
			desc.Shot.Lead = media.ID{Feed: lead, Take: 1}
		}
		d.Describe(time.Time{}, "o0", desc)
	}
	wantShown := func(want string) {
		t.Helper()
		shown := ""
		for _, take := range d.Shown() {
			shown += take.Feed + " "
		}
		if shown != want {
			t.Errorf("it shows %q, want %q", shown, want)
		}
	}
	describe("goal.side", 1, "goal", media.Kept)
	describe("goal.net", 2, "goal", media.Kept)
	describe("save", 3, "", media.Kept)
	wantShown("save ")
	describe("goal", 4, "", media.Kept)
	wantShown("goal.net goal.side goal save ")
	describe("goal", 4, "", media.Withdrawn)
	wantShown("save ")
}

func TestAnOriginThatIsCutOffHidesNoReplayThatAnotherHasMended(t *testing.T) {
	d, goal := New(), media.ID{Feed: "goal", Take: 1}
	say := func(origin string, broken, want bool) {
		t.Helper()
		d.Describe(time.Time{}, origin, media.Description{Feed: goal.Feed, Take: goal.Take, Kind: media.Replay, Length: 1, Broken: broken})
		if d.Take(goal).Broken != want {
			t.Errorf("%s says broken: %v, and the link says %v", origin, broken, !want)
		}
	}
	say("o0", true, true)
	say("o1", true, true)
	say("o1", false, false)
	d.Disconnected("o0")
	say("o0", true, false)
	if d.Disconnected("o1"); !d.Take(goal).Broken || !slices.Equal(d.Unlisted(), []string{"goal"}) {
		t.Error("it is offered, though its only good copy is out of reach")
	}
	say("o1", false, false)
}

func TestAnAbandonedUploadIsNamedOnceAsUnlisted(t *testing.T) {
	d, now := New(), time.Unix(1e9, 0)
	d.Describe(now, "o0", media.Description{Feed: "goal", Take: 1, Kind: media.Replay, Length: 2})
	for i, want := range [][]string{nil, nil, {"goal"}, nil} {
		d.Tidy(now.Add(time.Duration(i) * media.Abandoned))
		if got := d.Unlisted(); !slices.Equal(got, want) {
			t.Errorf("at look %d it names %v", i, got)
		}
	}
}
