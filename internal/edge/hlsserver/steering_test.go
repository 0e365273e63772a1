package hlsserver

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

func TestBugASpareEdgeSendsNoPlayerBackToTheSenderThatHasFailedIt(t *testing.T) {
	m := &model{shared: true, standing: link.Standing{Draining: true, Sender: new(plan.EdgeID(2))}, refusal: stock.ErrElsewhere}
	get := m.open()
	m.publish(1, 5)
	var steering hls.Steering
	if err := json.NewDecoder(get(keyedTicket + "/camera/steering.json?folder=0_10000000a").Body).Decode(&steering); err != nil {
		t.Fatal(err)
	}
	if len(steering.Priority) != 3 || !strings.HasPrefix(steering.Clones[0].Replacement.URIs["0"], "https://e2/") {
		t.Fatalf("the sender is not the first of three: %+v", steering)
	}
	playlist := strings.TrimPrefix(steering.Clones[1].Replacement.URIs["0"], "https://e1/hls/")
	if w := get(playlist + "&_HLS_msn=5"); w.Code != http.StatusOK || !strings.Contains(w.Body.String(), "/5.m4s?steered=1\n") {
		t.Errorf("the playlist is answered with %d: %s", w.Code, w.Body)
	}
	segment := strings.Replace(playlist, "index.m3u8", "5.m4s", 1)
	if steered, other := get(segment).Code, get(strings.Split(segment, "?")[0]).Code; steered != http.StatusOK || other != http.StatusTemporaryRedirect {
		t.Errorf("a segment is answered with %d, and with %d for a player that was not steered", steered, other)
	}
}
