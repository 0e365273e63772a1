package ingest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestAnEncodersClockGivesWayOnlyToWhatTheOriginsProve(t *testing.T) {
	const ms, s = time.Millisecond, time.Second
	for _, c := range []struct {
		ahead []time.Duration // of each origin that answers
		want  time.Duration
	}{{nil, 0}, {[]time.Duration{0, 0}, 0}, {[]time.Duration{9 * s, 9 * s}, 9 * s}, {[]time.Duration{-9 * s}, -9 * s}, {[]time.Duration{0, 9 * s}, 0}} {
		var clocks clocks
		now := time.Unix(1_800_000_000, 0)
		for _, took := range []time.Duration{s, 2 * ms, 5 * s} {
			for i, ahead := range c.ahead {
				clocks.hear(fmt.Sprint("o", i), fmt.Sprint(now.Add(ahead+ms).UnixMilli()), now, now.Add(took))
				now = now.Add(took)
			}
		}
		if got := clocks.skew(now, []venue.Origin{{Name: "o0"}, {Name: "o1"}}); (got-c.want).Abs() > 2*ms || c.want == 0 && got != 0 {
			t.Errorf("with origins that are %v ahead, the skew is %v", c.ahead, got)
		}
	}
}

func TestAnyAnswerOfAnOriginTellsItsClock(t *testing.T) {
	origin := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(ClockHeader, strconv.FormatInt(time.Now().Add(time.Hour).UnixMilli(), 10))
		fmt.Fprint(w, "[]")
	}))
	defer origin.Close()
	v := venue.Default()
	v.Origins = []venue.Origin{{Name: "o0", Address: origin.Listener.Addr().String()}}
	c := New(v, origin.Client().Transport.(*http.Transport).TLSClientConfig)
	defer c.Close()
	if _, err := c.Feeds(t.Context()); err != nil || (c.Skew()-time.Hour).Abs() > callTime {
		t.Errorf("the skew is %v: %v", c.Skew(), err)
	}
}
