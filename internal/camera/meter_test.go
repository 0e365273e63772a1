package camera

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestTheMetricsHaveEachTracksBytesAndASoundsRecentPeak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, m, registry := new(meters), newMeter("main", 1), prometheus.NewRegistry()
		all.Store("main", m)
		registry.MustRegister(all)
		m.picture()
		m.hear(0, []byte{0, 0, 0, 0xc0})
		m.part(ingest.Feed{Inits: [][]byte{{1}, nil, {1}}, Sound: make([]ingest.Side, 1)}, ingest.Part{{1, 1}, {1, 1, 1}, {1}})
		for _, level := range []int{-6, -6, -96} {
			families, err := registry.Gather()
			rig.Must(t, err)
			var got []string
			for _, family := range families {
				for _, metric := range family.Metric {
					got = append(got, fmt.Sprint(metric.Label[len(metric.Label)-1].GetValue(), "=", metric.GetCounter().GetValue()+metric.GetGauge().GetValue()))
				}
			}
			if want := fmt.Sprint("0=2 2=3 sound0=1 main=1 sound0=", level); strings.Join(got, " ") != want {
				t.Errorf("got %s, want %s", got, want)
			}
			time.Sleep(peakTime)
		}
	})
}

func TestTheSignalIsThatOfTheLastTwoSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMeter("main", 1)
		var got []string
		for _, rate := range []int{50, 50, 30, 30, 0, 0, 25} {
			if rate > 0 {
				got = append(got, fmt.Sprint(m.signal()))
			}
			for range 2 * rate {
				m.picture()
				m.coded(2500)
			}
			time.Sleep(2 * time.Second)
		}
		const want = "<nil>; 1000 kbit/s, 50 fps, silent; 1000 kbit/s, 50 fps, silent; 800 kbit/s, 40 fps, silent; <nil>"
		if strings.Join(got, "; ") != want {
			t.Errorf("got %q", got)
		}
	})
}
