package origin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/internal/witness"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// A drain is confirmed by reads, and a controller waits 2 s for those at the very most.
func TestATiredOriginHoldsUpPollsButAnswersAsAWitnessAtOnce(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.Origins = v.Origins[:1] })
	r.Start("o0", origin.Tired)
	c0, err := node.Open(r.Dir("c0"), "")
	rig.Must(t, err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c0.Keys.ClientTLS(trust.Origin)}}
	defer client.CloseIdleConnections()
	call := func(method, path, body string) (httpcall.Answer, time.Duration) {
		began := time.Now()
		answer, err := httpcall.Do(t.Context(), client, method, "https://"+r.Venue.Origins[0].Address+path, []byte(body), 1<<20)
		rig.Must(t, err)
		rig.Must(t, answer.Err())
		return answer, time.Since(began)
	}
	call(http.MethodPost, "/v1/votes", "null") // which reads the disk
	film(t, r, "main", 0, 0)
	time.Sleep(300 * time.Millisecond) // for a tick
	read, readTook := call(http.MethodPost, "/v1/votes", "null")
	_, pollTook := call(http.MethodGet, "/v1/event", "")
	if pollTook < time.Second || readTook > pollTook/2 || read.Header.Get(witness.StrainedHeader) == "" {
		t.Errorf("a poll took %v, and a read %v, with the header %v", pollTook, readTook, read.Header)
	}
}
