package console

import (
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestBugAnEdgeIsNotSparedForOneWhoseCertificateHasLapsed(t *testing.T) {
	s := serveStadium(t, 2, 6, 20)
	edges := s.stadium.snapshot.Edges
	edges[0].HearsPhones, edges[1].HearsPhones = true, true
	client, away := s.operator(t), []string{"c2", "L1"}
	rig.Eventually(t, func() error { return client.CanStop(t.Context(), "e0", away) })
	s.stadium.mu.Lock()
	edges[1].Lapsed = true
	s.stadium.mu.Unlock()
	if err := client.CanStop(t.Context(), "e0", away); err == nil || !strings.Contains(err.Error(), "e1 has a certificate") {
		t.Errorf("got %v, want that e1 can take no new phone", err)
	}
}

// The playbook starts the moved origin, and then asks whether the first controller can restart.
func TestBugAControllerCanRestartToLearnOfAnOriginThatHasMoved(t *testing.T) {
	if knownbug.Fails(t, "N-desk-8") {
		return
	}
	s := serveStadium(t, 0, 6, 20)
	s.stadium.snapshot.Replicas[2].Answers = true
	away, moved := []string{"L1"}, s.CopyVenue()
	rig.Eventually(t, func() error { return s.operator(t).CanStop(t.Context(), "c0", away) })
	s.Gates["o1"].Shut()
	moved.Origins[1].Address = s.Gates["o1"].Behind()
	s.SaveVenue(node.OperatorFolder, moved)
	if err := s.operator(t).CanStop(t.Context(), "c0", away); err != nil {
		t.Errorf("the playbook stops here at every run: %v", err)
	}
}
