package counter

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

func TestAnEventBeginsByTheControllersClock(t *testing.T) {
	for _, skews := range [][]time.Duration{{0, 0}, {-time.Hour, 0}, {0, -time.Hour}, {time.Hour, 0}, {0, time.Hour}, {-time.Hour, -time.Hour}} {
		began := time.Now().Add(-time.Minute)
		var answers []*datedEvent
		for _, skew := range skews {
			origin := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Date", time.Now().Add(skew).UTC().Format(http.TimeFormat))
				_ = json.NewEncoder(w).Encode(media.Event{Started: began.Add(skews[0])})
			}))
			answers = append(answers, (&origins{http: origin.Client()}).askEvent(t.Context(), origin.Listener.Addr().String()))
			origin.Close()
		}
		if off := newestOf(time.Now(), answers).began.Sub(began); off.Abs() > 30*time.Second {
			t.Errorf("with clocks that are off by %v, its start is off by %v", skews, off)
		}
	}
}

func TestEachAngleIsNamedByItsCamera(t *testing.T) {
	const goal = "goal~000000000001"
	o := origins{feeds: map[plan.FeedKey]audience.Label{}}
	o.label([]ingest.Status{
		{FullName: goal, Title: "1-0", Camera: "Main", Length: 4}, {FullName: "goal.net~000000000001", AngleOf: goal, Camera: "Net", Length: 4},
		{FullName: "save~000000000002", Title: "Save", Camera: "Main", Length: 4},
	})
	for name, want := range map[string]string{"goal": "1-0 (Main)", "goal.net": "1-0 (Net)", "save": "Save"} {
		if got := o.feeds[plan.KeyOf(name)].Title; got != want {
			t.Errorf("%s is called %q, want %q", name, got, want)
		}
	}
}
