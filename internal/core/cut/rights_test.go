package cut

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestACutEndsAtABlackoutThatEitherOriginKnowsOf(t *testing.T) {
	from := func(p media.Position) func(*Take) { return func(t *Take) { t.BlackedOutFrom = &p } }
	before, during, side := take("main1", 25, 26, 27), take("main2", 29), take("side1", 25, 26, 27, 28, 29)
	aware := Origin{during.but(from(0)), before.but(from(274)), side}
	for want, request := range map[string]Request{
		"main1:26+14 side1:26+40 [main 54.8-60: it was blacked out]": {From: kickOff + 52_000},
		"side1:29+10 [main 58-60: it was blacked out]":               {From: kickOff + 58_000},
		"main was blacked out at that time":                          {From: kickOff + 58_000, Angles: []string{}},
	} {
		request.Feed, request.To, request.InVenue = "main", kickOff+60_000, true
		if got := (&Cutter{Request: request}).LookPastBlackouts([]Origin{{during, before, side}, aware}, time.Minute).String(); !strings.HasPrefix(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestACutWaitsForAnEndThatIsStillToCome(t *testing.T) {
	filmed := func(seconds int) []Origin {
		t := take("main1", 25)
		for seq := 26; seq < seconds/2; seq++ {
			t.Seqs = append(t.Seqs, seq)
		}
		t.End, t.Silence = media.PositionOf(seconds/2, 0), 0
		return []Origin{{t}}
	}
	request := Request{Feed: "main", From: kickOff + 52_000, To: kickOff + 80_000, Window: 30 * time.Second}
	c := Cutter{Request: request}
	for seconds := 60; seconds < 80; seconds += 2 {
		if d := c.Look(filmed(seconds), time.Duration(seconds-60)*time.Second); !d.Wait {
			t.Fatalf("%d s before the end it decides on %v", 80-seconds, d)
		}
	}
	if d := c.Look(filmed(78), 21*time.Second); !d.Wait {
		t.Errorf("it does not wait for pictures that are late: %v", d)
	}
	if got := c.Look(filmed(80), 22*time.Second).String(); got != "main1:26+140" {
		t.Errorf("it cuts %s", got)
	}
	request.To += 4000
	if got := (&Cutter{Request: request}).Look(filmed(60), 0).String(); got != "main1:26+40 [main 60-84: that video had not arrived yet]" {
		t.Errorf("a play that the window cannot hold gets %s", got)
	}
}
