package fans

import (
	"net/http"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

func TestAnEdgeBeyondAPartitionAdmitsNoRevokedTicket(t *testing.T) {
	if knownbug.Fails(t, "N-trust-5", "e0 still admits it") {
		return
	}
	h := fansOpen(t, fansSetup{edges: 3, links: 1})
	h.film("main")
	web := h.web(cluster.PhoneAddress(0, 55).AsSlice())
	_, token := proto.SplitTicket(h.Ticket(55))
	answer := func(edge string) int {
		status, _, _ := fansGet(h.ctx, web, h.url(edge)+"/hls/"+token+"/main/index.m3u8")
		return status
	}
	h.within(40, "P170", "e0 admits it", func() bool { return answer("e0") == http.StatusOK })
	h.partition()
	h.asOperator("revoke", "55")
	h.within(40, "P170", "e1 refuses it", func() bool { return answer("e1") == http.StatusUnauthorized })
	if answer("e0") == http.StatusOK {
		t.Error("e0 still admits it")
	}
}
