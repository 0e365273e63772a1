package operator

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestALongerReportOfAnOlderEventIsNotPreferred(t *testing.T) {
	report := func(started int64, minutes float64) audience.Report {
		return audience.Report{Event: media.Event{Started: time.Unix(started, 0)}, All: audience.Row{Minutes: minutes}}
	}
	answers := []audience.Report{{}, report(1, 900), report(2, 5), report(2, 6)}
	for i, better := range answers[1:] {
		if worse := answers[i]; !knowsMore(better, worse) || knowsMore(worse, better) {
			t.Errorf("answer %d is preferred to the next", i)
		}
	}
}
