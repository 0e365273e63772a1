package fans

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

// One subject asks each edge for video with each kind of ticket that lacks its key.
func TestOneSubjectIsOneViewerOfASharedLinkWhereverItsPlayersStart(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 3, links: 1})
	h.film("main")
	web, newest := h.web(cluster.PhoneAddress(0, 55).AsSlice()), regexp.MustCompile(`(?s).*\n\.\./\.\./(main~\w+/0/\d+\.m4s)`)
	_, token := proto.SplitTicket(h.Ticket(55))
	_, key := proto.SplitToken(token)
	h.until(5)
	for _, e := range h.venue.Edges {
		made, err := h.Authority.StockTicket("55", time.Hour, e.ID)
		rig.Must(t, err)
		for _, ticket := range []string{made, proto.JoinTicket(proto.StockMark(key), proto.Shown(token, e.ID))} {
			rig.Eventually(t, func() error {
				_, playlist, _ := fansGet(h.ctx, web, e.URL()+"/hls/"+ticket+"/main/0/index.m3u8")
				segment := newest.FindStringSubmatch(playlist)
				if segment == nil {
					return fmt.Errorf("%s lists no segment: %s", e.Name, playlist)
				}
				if status, _, err := fansGet(h.ctx, web, e.URL()+"/hls/"+ticket+"/"+segment[1]); status != http.StatusOK {
					return fmt.Errorf("%s answers %d: %w", e.Name, status, err)
				}
				return nil
			})
			var status operator.Status
			rig.Must(t, json.Unmarshal([]byte(h.asOperator("status", "--json")), &status))
			if status.Viewers.Total > 1 {
				t.Fatalf("it is planned as %d viewers", status.Viewers.Total)
			}
		}
	}
}
