package locations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
)

func TestBugAnEdgeCatchesUpInAnswersOfBoundedSize(t *testing.T) {
	const stations = mostChanges + 3*locator.PageSize
	s, now := NewServer(nil), time.Now()
	for i := range stations {
		if err := s.tell(now, locator.News{Station: fmt.Sprint(i), Place: &locator.Place{Known: true}, Since: now}); err != nil {
			t.Fatal(err)
		}
	}
	var at cursor
	heard := map[string]bool{}
	for range 2 {
		w, answer := httptest.NewRecorder(), changes{}
		s.serveChanges(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("/?life=%s&after=%d", at.Life, at.Version), nil))
		if err := json.Unmarshal(w.Body.Bytes(), &answer); err != nil || len(answer.News) > mostChanges+locator.PageSize {
			t.Fatalf("an answer has %d changes: %v", len(answer.News), err)
		}
		for _, news := range answer.News {
			heard[news.Station] = true
		}
		at = answer.cursor
	}
	if len(heard) != stations {
		t.Errorf("two answers tell of %d stations of %d", len(heard), stations)
	}
}
