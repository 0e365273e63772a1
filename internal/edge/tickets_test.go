package edge_test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/edge"
	"github.com/kestrel-fabric/kestrel/internal/edge/saved/savedtest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// firstIsRevoked ends every ticket of viewer 1.
var firstIsRevoked = &proto.Revocations{Version: 9, List: []proto.Revocation{{Viewer: 1, At: time.Now().Add(time.Hour).Unix()}}}

// loneHall has an edge's folder, and nothing running.
func loneHall(t *testing.T, edit func(*venue.Venue)) *linksHall {
	h := &linksHall{Rig: rig.New(t, 1, edit), t: t}
	h.client = &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	t.Cleanup(h.client.CloseIdleConnections)
	return h
}

// tellRevocations is a controller that takes some time over each handshake.
func (h *linksHall) tellRevocations(after time.Duration) {
	listener, err := tls.Listen("tcp", h.Venue.Controllers[0].Address, h.Keys("c0").ServerTLS(trust.Link))
	rig.Must(h.t, err)
	h.t.Cleanup(func() { _ = listener.Close() })
	go rig.Serve(h.t.Context(), listener, func(conn net.Conn) {
		time.Sleep(after)
		_ = proto.ReadControl(conn, func(proto.Message) error {
			_, err := conn.Write(proto.AppendFramed(nil, firstIsRevoked))
			return err
		})
	})
}

// The verdicts of an edge with no origins. It has no video for a good ticket, and says so by the same status as for no verdict.
const admitted, refused, noVerdict = "admitted", "refused", "no verdict"

// verdict is the edge's first answer to a ticket.
func (h *linksHall) verdict(ticket string) (verdict string) {
	rig.Eventually(h.t, func() error {
		status, body, err := h.get(0, ticket, "main/index.m3u8")
		switch {
		case status == http.StatusUnauthorized:
			verdict = refused
		case status == http.StatusServiceUnavailable && strings.Contains(string(body), "cannot judge"):
			verdict = noVerdict
		default:
			verdict = admitted
		}
		return err
	})
	return verdict
}

func TestAnEdgeThatStartsHearsASlowControllerBeforeItAdmitsAnybody(t *testing.T) {
	t.Parallel()
	h := loneHall(t, nil)
	h.tellRevocations(time.Second)
	h.Launch("L0", edge.Run)
	if first, second := h.verdict(h.ticket(1)), h.verdict(h.ticket(2)); first != refused || second != admitted {
		t.Errorf("the revoked ticket: %s; the good one: %s", first, second)
	}
}

func TestAnEdgeThatCannotReadItsRevocationsAdmitsNobodyUntilItKnowsThem(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]savedtest.Fault{"failing": savedtest.Fail, "hung": savedtest.Hang, "damaged": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := loneHall(t, nil)
			path := filepath.Join(h.Dir("L0"), node.DataFolder, "revocations.json")
			text, _ := json.Marshal(firstIsRevoked)
			rig.Must(t, os.WriteFile(path, text, 0o600))
			mend := func() { h.tellRevocations(0) }
			if fault != nil {
				mend = fault(t, path)
			} else {
				rig.Must(t, os.Truncate(path, 20))
			}
			n := h.Launch("L0", edge.Run)
			if got := h.verdict(h.ticket(1)); got != noVerdict || !strings.Contains(fmt.Sprint(n.Ready()), "revoked") {
				t.Errorf("the revoked ticket: %s; readiness: %v", got, n.Ready())
			}
			mend()
			if first, second := h.verdict(h.ticket(1)), h.verdict(h.ticket(2)); first != refused || second != admitted {
				t.Errorf("afterwards the revoked ticket: %s; the good one: %s", first, second)
			}
		})
	}
}

func TestAnEdgeThatStartsJudgesNoTicketBeforeItHasAskedForTheKeys(t *testing.T) {
	t.Parallel()
	var answered atomic.Bool
	ticketing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(1500 * time.Millisecond)
		answered.Store(true)
		fmt.Fprint(w, `{"keys": []}`)
	}))
	defer ticketing.Close()
	h := loneHall(t, func(v *venue.Venue) { v.Doors.JWKS = ticketing.URL })
	strangers := loneHall(t, nil).ticket(1)
	h.Launch("L0", edge.Run)
	if got := h.verdict(strangers); got != refused || !answered.Load() {
		t.Errorf("%s, and the keys had come: %v", got, answered.Load())
	}
}

func TestASilentKeyServerHoldsUpNoTicketOfKestrelsOwn(t *testing.T) {
	t.Parallel()
	var givenUp atomic.Bool
	ticketing := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		<-r.Context().Done()
		givenUp.Store(true)
	}))
	t.Cleanup(ticketing.Close)
	h := loneHall(t, func(v *venue.Venue) { v.Doors.JWKS = ticketing.URL })
	h.Launch("L0", edge.Run)
	if got := h.verdict(h.ticket(1)); got != admitted || givenUp.Load() {
		t.Errorf("%s, and the edge had given up on the keys: %v", got, givenUp.Load())
	}
}

// The rest of the segment is filmed 2 s after the revocation.
func TestAStockPlayersAnswerEndsWithItsTicket(t *testing.T) {
	t.Parallel()
	h := linksOpenHall(t, 1, 0)
	id := media.ID{Feed: "main", Take: 1}
	feed, ticket := h.feed(id, 0), h.ticket(1)
	rig.Must(t, h.film(feed, 0, 0, media.Parts))
	rig.Must(t, h.film(feed, 1, 0, 1))
	h.await(0, ticket, "main/0/index.m3u8?_HLS_msn=1&_HLS_part=0")
	answer, err := h.client.Get(fmt.Sprintf("https://%s/hls/%s/%v/0/1.m4s", h.Venue.Links[0].Public, ticket, id))
	rig.Must(t, err)
	defer answer.Body.Close()
	_, err = io.ReadFull(answer.Body, h.part(id.Ref(1, 0), 0))
	rig.Must(t, err)

	h.links[0].Keys.SetRevocations(firstIsRevoked.List)
	time.Sleep(2 * time.Second)
	rig.Must(t, h.film(feed, 1, 1, media.Parts))
	if more, err := io.ReadAll(answer.Body); len(more) > 0 || err == nil {
		t.Errorf("it got %d bytes more, and the error %v", len(more), err)
	}
}

func TestATicketThatWasFoundGoodIsRefusedOnceItIsRevokedOrAltered(t *testing.T) {
	t.Parallel()
	h := linksOpenHall(t, 1, 0)
	ticket := h.ticket(1)
	if first, again, altered := h.verdict(ticket), h.verdict(ticket), h.verdict(ticket+"A"); first != admitted || again != admitted || altered != refused {
		t.Errorf("it was %s, then %s, and with another ending %s", first, again, altered)
	}
	h.links[0].Keys.SetRevocations(firstIsRevoked.List)
	if got := h.verdict(ticket); got != refused {
		t.Errorf("once revoked, it was %s", got)
	}
}
