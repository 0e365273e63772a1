package fans

import (
	"net/http"
	"testing"
)

// openHalfCut has a replay that only o1 holds, which L0 cannot reach. L1 reaches both origins, and L0.
func openHalfCut(t *testing.T) *fansHall {
	h := fansOpenDesk(t)
	h.cut([]string{"L0", "o0"}, []string{"o1"})
	h.cut([]string{"o1"}, []string{"o0"})
	h.kill("o0")
	h.publish("goal")
	h.start("o0")
	h.wantOffered("L1", "goal")
	h.wait(3)
	return h
}

func TestALinkThatMissesAnOriginDoesNotDenyThatOnesReplay(t *testing.T) {
	h := openHalfCut(t)
	_, ticket, from := h.newFan()
	if status, text, err := fansGet(h.ctx, h.web(from), h.url("L0")+"/hls/"+ticket+"/goal/index.m3u8"); err != nil || status == http.StatusNotFound {
		t.Errorf("it answers with %d %s: %v", status, text, err)
	}
}

func TestALinkThatMissesAnOriginPlaysThatOnesReplay(t *testing.T) {
	if openHalfCut(t).fetchReplay("L0", "goal") == "" {
		t.Error("it does not play, though a neighbour has it")
	}
}
