package controller_test

import (
	"encoding/json"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/operator"
)

// countsOf returns what waits for a controller's counts.
func countsOf(h *hall) func(name string, watching, cutOff int) {
	api := newConsoleAPI(h)
	return func(name string, watching, cutOff int) {
		h.await(name+" counts all fans", func() bool {
			response, err := api.http.Get(api.url(name, "status"))
			if err != nil {
				return false
			}
			defer response.Body.Close()
			var s operator.Status
			return json.NewDecoder(response.Body).Decode(&s) == nil &&
				s.Viewers.Total == watching && s.Viewers.CutOff == cutOff && s.Links[0].CutOff == cutOff
		})
	}
}

func TestAControllerThatRestartsLearnsWhoIsCutOff(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	awaitCounts := countsOf(h)
	for _, name := range h.names() {
		awaitCounts(name, 30, 0)
	}
	h.links[0].stop()
	for _, name := range h.names() {
		h.kill(name)
		h.start(name)
		awaitCounts(name, 20, 10)
	}
}

func TestFansWhoHungUpAtAnEdgeThatWasUnheardAreNotCutOff(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	awaitCounts, l := countsOf(h), h.links[0]
	for _, name := range h.names() {
		awaitCounts(name, 30, 0)
	}
	l.stop()
	for _, name := range h.names() {
		awaitCounts(name, 20, 10)
	}
	for _, seat := range l.crowd.seats[0][:4] {
		l.goodbyes.Note(seat.Viewer)
	}
	l.crowd.seats[0] = nil
	h.reconnect(l)
	for _, name := range h.names() {
		awaitCounts(name, 20, 6)
	}
}
