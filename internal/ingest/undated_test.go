package ingest

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Seqs 3, 4 and 7 are undated.
func TestMarksPassOverUndatedFootage(t *testing.T) {
	const t0 = media.Instant(1e12)
	camera := Camera{End: media.PositionOf(8, 0), Dates: media.Dates{
		{Seq: 0, Filmed: t0}, {Seq: 3, Filmed: media.Undated}, {Seq: 5, Filmed: t0 + 20_000}, {Seq: 7, Filmed: media.Undated},
	}}
	camera.Name, camera.FullName, camera.Seqs = "main", "main@1", []int{0, 1, 2, 3, 4, 5, 6, 7}
	for _, c := range []struct {
		cut          Cut
		first, parts int
	}{
		{Cut{From: t0, To: t0 + 7000}, 0, 30},
		{Cut{From: t0 + 7000}, 5, 20},
		{Cut{From: t0, To: t0 + 21_000}, 0, 55},
		{Cut{From: t0 + 7000, To: t0 + 9000}, 0, 0},
		{Cut{Seconds: 8}, 4, 40},
	} {
		var span Span
		c.cut.Feed = camera.Name
		if settled, err := c.cut.Settle([]Camera{camera}); err == nil {
			span = settled.Lead()
		}
		if span.FirstSeq != c.first || span.Parts != c.parts {
			t.Errorf("%+v has %+v", c.cut, span)
		}
	}
}

// A cut of the last seconds waits for a provisional date, and the source turns out to be undated.
func TestACutKeepsFootageThatLosesItsDate(t *testing.T) {
	for _, seconds := range []int{2, 4, 6} {
		synctest.Test(t, func(t *testing.T) {
			const t0 = media.Instant(1e12)
			camera := Camera{End: media.PositionOf(5, 3), FinalAt: 7, Dates: media.Dates{{Seq: 0, Filmed: t0}, {Seq: 3, Filmed: t0 + 20_000}}}
			camera.Name, camera.FullName, camera.Seqs = "main", "main@1", []int{0, 1, 2, 3, 4}
			cut, _, err := Cut{Feed: "main", Seconds: seconds}.SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) {
				view := camera
				camera.Dates = camera.Dates.Merge(media.Dates{{Seq: 3, Filmed: media.Undated}})
				camera.End, camera.Seqs = media.PositionOf(6, 0), []int{0, 1, 2, 3, 4, 5}
				return [][]Camera{{view}}, nil
			})
			seqs := min(seconds/2, 2) // those before were filmed 14 s earlier
			if want := (Span{"main@1", 5 - seqs, seqs * media.Parts}); err != nil || cut.Lead() != want || len(cut.Lacks) != seconds/2-seqs {
				t.Errorf("the last %d s are %+v: %v", seconds, cut, err)
			}
		})
	}
}

// One of two cameras was undated for a play, and has since returned. Each has footage that the cut may lack.
func TestACutNamesTheAnglesThatItLacksForWantOfDates(t *testing.T) {
	const t0 = media.Instant(1e12)
	dated := Camera{End: media.PositionOf(8, 0), Dates: media.Dates{{Seq: 0, Filmed: t0}}}
	dated.Name, dated.FullName, dated.Seqs = "main", "main~000000000001", []int{0, 1, 2, 3, 4, 5, 6, 7}
	dropped := Camera{End: media.PositionOf(6, 0), Dates: media.Dates{{Seq: 0, Filmed: t0}, {Seq: 2, Filmed: media.Undated}, {Seq: 4, Filmed: t0 + 12_000}}}
	dropped.Name, dropped.FullName, dropped.Seqs = "goal", "goal~000000000001", []int{0, 1, 2, 3, 4, 5}
	gone := dropped
	gone.End, gone.Dates, gone.Seqs = media.PositionOf(4, 0), dropped.Dates[:2], dropped.Seqs[:4]
	for _, c := range []struct {
		cut   Cut
		other Camera
		short []string
	}{
		{Cut{Feed: "main", From: t0 + 6000, To: t0 + 10_000}, dropped, []string{"goal"}},
		{Cut{Feed: "main", From: t0 + 6000, To: t0 + 10_000, Angles: []string{}}, dropped, nil},
		{Cut{Feed: "main", From: t0, To: t0 + 4000}, dropped, nil},
		{Cut{Feed: "main", From: t0 + 12_000, To: t0 + 14_000}, dropped, nil},
		{Cut{Feed: "goal", Seconds: 4}, gone, []string{"goal"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			cut, short, err := c.cut.SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) { return [][]Camera{{dated, c.other}}, nil })
			if err != nil || !slices.Equal(short, c.short) {
				t.Errorf("%+v has the angles %v and names %v: %v", c.cut, cut.Also, short, err)
			}
		})
	}
}

// A cut by marks waits for a date that is 2 s late, and the source turns out to be undated. What that date chose is another moment.
func TestMarksKeepNoFootageThatALostDateChose(t *testing.T) {
	const t0 = media.Instant(1e12)
	for _, marks := range []Cut{{From: t0 + 3000, To: t0 + 5000}, {From: t0 + 3000}, {To: t0 + 5000, Seconds: 2}} {
		synctest.Test(t, func(t *testing.T) {
			camera := Camera{End: media.PositionOf(3, 0), FinalAt: 4, Dates: media.Dates{{Seq: 0, Filmed: t0 + 2000}}}
			camera.Name, camera.FullName, camera.Seqs = "main", "main~000000000001", []int{0, 1, 2}
			marks.Feed = camera.Name
			cut, _, err := marks.SettleWhenFilmed(t.Context(), 0, func() ([][]Camera, error) {
				view := camera
				camera.Dates = media.Dates{{Seq: 0, Filmed: media.Undated}}
				return [][]Camera{{view}}, nil
			})
			if err == nil {
				t.Errorf("%+v has %+v", marks, cut.Lead())
			}
		})
	}
}
