package fans

import (
	"net/http"
	"strings"
	"testing"
)

func TestAnEdgeThatHasYetToHearAnOriginSaysThatItsListIsStale(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 1})
	h.film("main")
	h.until(3)
	_, _, from := h.newFan()
	lists := func(stale bool) func() bool {
		return func() bool {
			status, text, _ := fansGet(h.ctx, h.web(from), h.url("L0")+"/v1/feeds")
			return status == http.StatusOK && strings.Contains(text, `"stale":true`) == stale && strings.Contains(text, `"main"`) != stale
		}
	}
	h.kill(append(h.names('o'), "L0")...)
	h.start("L0")
	h.within(10, "the list of feeds", "it is empty, and says that it is stale", lists(true))
	h.start(h.names('o')...)
	h.within(15, "the list of feeds", "it is current again", lists(false))
	h.verdict()
}
