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
