package ingest

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// One origin refuses the last part of a seq, and the other has yet to hear of the withdrawal. A camera that was never told would
// open its new take with the pictures that delay_ms has held back.
func TestAnEncoderHearsOfAWithdrawalThoughTheOtherOriginTookThePart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(&venue.Venue{Origins: []venue.Origin{{Name: "o0"}, {Name: "o1"}}}, nil)
		defer c.Close()
		var withdrawn media.ID
		put := func(seq int) error {
			defer c.calls.Wait()
			return c.send(t.Context(), Feed{Name: "main"}, seq, callTime, func(_ context.Context, o venue.Origin, id media.ID) error {
				if o.Name == "o0" && id == withdrawn {
					return Refuse(http.StatusGone, "withdrawn")
				}
				return nil
			})
		}
		withdrawn, _ = c.takeOf(Feed{Name: "main"}, noSeq)
		for i, want := range []struct {
			seq  int
			gone bool
		}{{7, false}, {8, true}, {8, true}, {9, false}, {10, false}} {
			if err := put(want.seq); Gone(err) != want.gone {
				t.Errorf("call %d, for seq %d: %v", i, want.seq, err)
			}
		}
	})
}
