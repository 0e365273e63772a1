package controller_test

import (
	"encoding/json"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/operator"
)

func TestBugAControllerThatRestartsLearnsWhoIsCutOff(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	api := newConsoleAPI(h)
	awaitCounts := func(name string, watching, cutOff int) {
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
