package origin_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestANewTakeMayBringTheStampOfAWithdrawnOne(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, oneOrigin)
	r.Start("o0", origin.Run)
	encoder := &http.Client{Transport: &http.Transport{TLSClientConfig: r.Keys(node.EncoderFolder).ClientTLS(trust.Origin)}}
	defer encoder.CloseIdleConnections()
	var last ingest.Declared
	for range 2 {
		body := fmt.Appendf(nil, `{"stamp": %d}`, last.Stamp)
		answer, err := httpcall.Do(t.Context(), encoder, http.MethodPut, "https://"+r.Venue.Origins[0].Address+"/v1/feeds/roof", body, ingest.MaxAnswerBytes)
		rig.Must(t, err)
		rig.Must(t, answer.Err())
		rig.Must(t, answer.Decode(&last))
		withdraw(t, r.Client(node.OperatorFolder), "roof")
	}
}
