package ingest

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

const testNow = media.Instant(1e12)

// filming is a camera with a window of 15 seqs, whose newest part ended so long ago.
func filming(name string, end media.Position, ago time.Duration) Camera {
	c := Camera{Status: Status{Name: name, FullName: name + "~000000000001"}, End: end}
	c.Dates = media.Dates{{Seq: 0, Filmed: testNow.Add(end.Until(0) - ago)}}
	for seq := end.Seq() - 15; seq < end.Seq(); seq++ {
		c.Seqs = append(c.Seqs, seq)
	}
	return c
}

func (c Camera) instants(s Span) (from, to media.Instant) {
	start := media.PositionOf(s.FirstSeq, 0)
	return c.Dates.FilmedAt(media.Position(0).Until(start)), c.Dates.FilmedAt(media.Position(0).Until(start + media.Position(s.Parts)))
}

func TestEveryAngleCoversTheMarksWhereverItsKeyFramesAre(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var cameras []Camera
		for _, name := range []string{"main", "net", "side"} {
			cameras = append(cameras, filming(name, media.Position(200+random.IntN(1000)), time.Duration(random.IntN(200))*time.Millisecond))
		}
		from := testNow - 201 - media.Instant(random.IntN(25_000))
		to := from + 1 + media.Instant(random.IntN(int(testNow-200-from)))
		cut, err := Cut{Feed: "main", From: from, To: to}.Settle(cameras)
		if err != nil || len(cut.Also) != 2 {
			t.Fatalf("settled on %+v, %v", cut, err)
		}
		leadFrom, leadTo := cameras[0].instants(cut.Lead())
		if leadFrom > from || leadFrom <= from-2000 || leadTo < to || leadTo >= to+200 {
			t.Fatalf("marked %d to %d, and cut %d to %d", from, to, leadFrom, leadTo)
		}
		for i, span := range cut.Also {
			if angleFrom, angleTo := cameras[1+i].instants(span); angleFrom > leadFrom || angleFrom <= leadFrom-2000 || angleTo < to || angleTo >= leadTo+200 {
				t.Fatalf("the lead is %d to %d, and an angle %d to %d", leadFrom, leadTo, angleFrom, angleTo)
			}
		}
	}
}

func TestACutTakesWhatTheCamerasHave(t *testing.T) {
	main, stopped, long, undated := filming("main", 1005, 0), filming("stopped", 500, 5*time.Second), filming("gone", 500, time.Hour), filming("undated", 500, 0)
	gappy := filming("gappy", 500, 0)
	gappy.Seqs, undated.Dates = append(gappy.Seqs[:12:12], 48, 49), nil
	cameras := []Camera{main, stopped, long, undated, gappy}
	for _, c := range []struct {
		cut  Cut
		want []Span
	}{
		{Cut{Feed: "main", From: testNow - 9000}, []Span{{"main", 96, 45}, {"stopped", 48, 20}, {"gappy", 48, 20}}},
		{Cut{Feed: "main", Seconds: 3, Angles: []string{"gappy", "nowhere"}}, []Span{{"main", 98, 20}, {"gappy", 48, 15}}},
		{Cut{Feed: "main", Seconds: 1, To: testNow - 200}, []Span{{"main", 99, 14}, {"gappy", 48, 19}}},
		{Cut{Feed: "main", From: 1, To: testNow + 9000, Angles: []string{}}, []Span{{"main", 85, 155}}},
		{Cut{Feed: "undated", Seconds: 4}, []Span{{"undated", 48, 20}}},
	} {
		settled, err := c.cut.Settle(cameras)
		if err != nil || len(settled.Also) != len(c.want)-1 {
			t.Fatalf("%+v settles on %+v, %v", c.cut, settled, err)
		}
		for i, span := range append([]Span{settled.Lead()}, settled.Also...) {
			if span.Feed = media.ParseID(span.Feed).Feed; span != c.want[i] {
				t.Errorf("%+v has %v, want %v", c.cut, span, c.want[i])
			}
		}
	}
	for words, cut := range map[string]Cut{
		"no feed":         {Feed: "nowhere", Seconds: 2},
		"give either":     {Feed: "main", From: testNow - 9000, Seconds: 2},
		"after the start": {Feed: "main", From: testNow - 9000, To: testNow - 9000},
		"nothing between": {Feed: "main", From: testNow - 60_000, To: testNow - 40_000},
		"only seconds":    {Feed: "undated", From: testNow - 9000},
	} {
		if _, err := cut.Settle(cameras); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%+v: got %v, want %q", cut, err, words)
		}
	}
}

func TestAMarkIsATimeOfDayOrHowLongAgo(t *testing.T) {
	now := time.Date(2031, time.May, 1, 0, 0, 10, 0, time.FixedZone("", 7200))
	for text, ago := range map[string]time.Duration{"12.5s": 12500, "0s": 0, "00:00:05.2": 4800, "23:59:58": 12000, "00:00:11": -1000} {
		if mark, err := ParseMark(text, now); err != nil || media.InstantOf(now).Sub(mark) != ago*time.Millisecond {
			t.Errorf("%s is %v ago, %v", text, media.InstantOf(now).Sub(mark), err)
		}
	}
	if _, err := ParseMark("12", now); err == nil {
		t.Error("a bare number is a mark")
	}
}
