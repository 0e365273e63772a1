package fans

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// The gateway reaches its link through a proxy, at which two of every three requests for an init segment fail.
func TestTheGatewayGivesAllOfAReplayThoughItsInitSegmentsFail(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 1})
	h.film("main")
	h.until(9)
	rig.Must(t, h.cutReplay("main", "goal", 6))
	link, _ := url.Parse(h.url("L0"))
	proxy, isInit := httputil.NewSingleHostReverseProxy(link), regexp.MustCompile(`^/v1/feeds/.*/\d$`)
	var asked atomic.Int32
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isInit.MatchString(r.URL.Path) && asked.Add(1)%3 != 0 {
			http.Error(w, "out of order", http.StatusBadGateway)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()
	proxy.Transport = h.web(nil).Transport
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path == "/v1/venue" {
			text, _ := io.ReadAll(r.Body)
			r.Header.Del("Content-Length")
			r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(text, []byte(link.String()), []byte(front.URL))))
		}
		return nil
	}
	_, ticket, _ := h.newFan()
	address := freeport.Address(t)
	h.launch("gateway", h.bin, "gateway", "--ticket", ticket, "--listen", address, front.URL)
	rig.Eventually(t, func() error {
		_, _, err := fansGet(h.ctx, http.DefaultClient, "http://"+address+"/")
		return err
	})
	h.wantWhole("with init segments that fail", "goal", h.playReplay("http://"+address, "goal", func(int) {}))
	h.verdict()
}
