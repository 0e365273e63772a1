package origin_test

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestAnOriginThatReturnsAloneDoesNotAnswerForTheVenue(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	o0, _ := r.StartOrigins()
	c := r.Client(node.OperatorFolder)
	r.Stop("o0")
	_, err := c.StartEvent(t.Context(), "Final")
	rig.Must(t, err)
	r.Stop("o1")

	r.Start("o0", origin.Run)
	if _, err := c.Replays(t.Context()); err != nil || !slices.Equal(c.Unheard(), []string{"o1"}) {
		t.Errorf("from an old disk, the list lacks the word of %v: %v", c.Unheard(), err)
	}
	if _, err := c.Retitle(t.Context(), "goal", "1-0"); err == nil || !strings.Contains(err.Error(), "o1 has not answered") {
		t.Errorf("a retitle gives %v", err)
	}

	r.Stop("o0")
	rig.Must(t, os.RemoveAll(o0.DataDir))
	r.Launch("o0", origin.Run)
	_, listing := c.Replays(t.Context())
	_, err = c.Event(t.Context())
	for _, err := range []error{listing, err} {
		if refusal, ok := errors.AsType[*ingest.Refusal](err); !ok || refusal.Status != http.StatusServiceUnavailable {
			t.Errorf("an empty disk answers with %v", err)
		}
	}

	r.Start("o1", origin.Run)
	rig.Eventually(t, func() error {
		if event, err := c.Event(t.Context()); event.Title != "Final" || len(c.Unheard()) > 0 {
			return errors.Join(err, errors.New("the origins have not both answered"))
		}
		return nil
	})
}
