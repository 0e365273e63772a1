package fans

import (
	"net/http"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

// It cannot learn of what happens beyond the cut, and to refuse all would fail every honest fan.
func TestAnEdgeThatHearsNobodyGoesByItsLastListUntilItHearsAgain(t *testing.T) {
	h, answer := openForRevocations(t)
	h.asOperator("revoke", "56")
	h.within(40, "P170", "e0 tells them apart", func() bool { return answer("e0", 55) == http.StatusOK && answer("e0", 56) == http.StatusUnauthorized })
	heal := h.partition()
	h.asOperator("revoke", "55")
	h.within(40, "P170", "e1 refuses it", func() bool { return answer("e1", 55) == http.StatusUnauthorized })
	if before, since := answer("e0", 56), answer("e0", 55); before != http.StatusUnauthorized || since != http.StatusOK {
		t.Errorf("beyond the cut, a ticket that was revoked before it gets %d, and one that was good then %d", before, since)
	}
	heal()
	h.within(40, "P170", "e0 refuses it too", func() bool { return answer("e0", 55) == http.StatusUnauthorized })
}

func TestAnEdgeThatHearsOnlyOtherEdgesAdmitsNoRevokedTicket(t *testing.T) {
	if knownbug.Fails(t, "N-trust-5", "e0 still admits it") {
		return
	}
	h, answer := openForRevocations(t)
	h.within(40, "P170", "e0 admits it", func() bool { return answer("e0", 55) == http.StatusOK })
	h.cut([]string{"e0"}, h.names('c'))
	h.cut(h.names('c'), []string{"e0"})
	h.asOperator("revoke", "55")
	h.within(40, "P170", "e1 refuses it", func() bool { return answer("e1", 55) == http.StatusUnauthorized })
	if h.wait(2); answer("e0", 55) == http.StatusOK {
		t.Error("e0 still admits it")
	}
}

// openForRevocations has tickets for viewers 55 and 56. answer is an edge's status for one of them.
func openForRevocations(t *testing.T) (h *fansHall, answer func(edge string, viewer int) int) {
	h = fansOpen(t, fansSetup{edges: 3, links: 1})
	h.film("main")
	web, tokens := h.web(cluster.PhoneAddress(0, 55).AsSlice()), map[int]string{}
	_, tokens[55] = proto.SplitTicket(h.Ticket(55))
	_, tokens[56] = proto.SplitTicket(h.Ticket(56))
	return h, func(edge string, viewer int) int {
		status, _, _ := fansGet(h.ctx, web, h.url(edge)+"/hls/"+tokens[viewer]+"/main/index.m3u8")
		return status
	}
}
