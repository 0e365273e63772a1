package origin_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The origin that is away may be in another room with the standby, and with some fans.
func TestABlackoutBesideAnAbsentOriginIsConfirmedOnlyOnceEachEncoderCarriesIt(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, func(v *venue.Venue) {
		v.Feeds = []venue.Feed{{Name: "main", Source: "pattern", StandbySources: []string{"pattern"}}}
	})
	r.Start("o0", origin.Run)
	operator := r.Client(node.OperatorFolder)
	_, err := r.Client(node.OperatorFolder, "o0").BlackOut(t.Context(), ingest.BlackoutOrder{Cameras: []string{"main"}})
	rig.Must(t, err)
	for encoder, confirmed := range []bool{false, true} {
		asking := r.Client(node.EncoderFolder, "o0")
		for range 3 {
			_, err := asking.Air(t.Context(), "main", true)
			rig.Must(t, err)
		}
		rig.Eventually(t, func() error {
			all, err := operator.Blackouts(t.Context())
			if err != nil || (all.Standing[0].Unconfirmed == "") != confirmed || !confirmed && !strings.Contains(all.Standing[0].Unconfirmed, "neither o1") {
				return errors.Join(err, fmt.Errorf("with %d encoders it is %+v", encoder+1, all))
			}
			return nil
		})
	}
}
