package fans

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// partition cuts server 0, with its edge and its origin, from the other servers and from the controllers. It returns what mends that.
func (h *fansHall) partition() (mend func()) {
	one, rest := []string{"e0", "o0"}, slices.Concat([]string{"e1", "e2", "o1"}, h.names('c'))
	there, back := h.cut(one, rest), h.cut(rest, one)
	return func() { there(); back() }
}

// openForPartition has fans of two links, and on each link one who has no other.
func openForPartition(t *testing.T) (*fansHall, []*fansPhone) {
	h, fans := fansOpenOnEdges(t)
	for _, link := range h.names('L') {
		fans = append(fans, h.phone(link))
		fans[len(fans)-1].tap("main")
	}
	h.wait(4)
	return h, fans
}

// wantPartitionOutlasted has the encoder lose one origin as the servers part. It wants no stall from 10 s later, through the mending.
func (h *fansHall) wantPartitionOutlasted(fans []*fansPhone, unfed string) {
	from, servers, encoder := h.now(), h.partition(), h.cut([]string{node.EncoderFolder}, []string{unfed})
	h.wait(20)
	servers()
	encoder()
	h.wait(14)
	longest, _ := fansLongestStall(fans, from, from+10)
	h.note("the longest stall in the first 10 s was %.2f s", longest)
	h.wantNoStall(fans, from+10)
}

// Promise 5.
func TestFansPlayOnWhenOnlyACutOffServerGetsTheCameras(t *testing.T) {
	h, fans := openForPartition(t)
	h.wantPartitionOutlasted(fans, "o1")
	if granted := h.senders(h.now()-2, h.now()); len(granted) != h.links {
		t.Errorf("fans have not returned to the senders: %v", granted)
	}
}

// Promise 4.
//
//suite:test takes=60s
func TestWithNoControllerFansLeaveAServerThatIsCutOffWithItsOrigin(t *testing.T) {
	h, fans := openForPartition(t)
	h.kill(h.names('c')...)
	h.wait(6)
	h.wantPartitionOutlasted(fans, "o0")
}

// Promise 1. The lowest rung of the fans who leave takes half of the link, and those of the replay could fill all of it.
//
//suite:test cores=1.3 takes=60s
func TestEdgesThatCannotHearEachOtherKeepToTheLinksBudget(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 3, links: 1, linkKbps: 8000})
	h.film("main")
	h.until(3)
	var fans []*fansPhone
	for i := range 30 {
		fans = append(fans, h.phone("L0"))
		fans[i].tap("main")
	}
	h.until(28)
	rig.Must(t, h.cutReplay("main", "goal", 26))
	h.wait(1)
	h.partition()
	h.cut([]string{node.EncoderFolder}, []string{"o1"})
	h.wait(8)
	from := h.now()
	for _, p := range fans[20:] {
		p.tap("goal")
	}
	h.wait(22)
	most, slots := 0, h.records("e", "slot")
	for _, first := range slots {
		sent := 0
		for _, s := range slots {
			if s.T >= first.T && s.T < first.T+1.99 {
				sent += s.Sent
			}
		}
		most = max(most, sent)
	}
	share := float64(most) / float64(h.linkKbps.Bytes(2*time.Second))
	if h.note("the edges sent at most %.2f of the link in 2 s", share); share > 1.25 {
		t.Error("that is over a quarter more than it carries")
	}
	h.wantNoStall(fans[:20], from+2)
}
