package console

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestAnEdgeIsNotSparedForOneWhoseCertificateHasLapsed(t *testing.T) {
	s := serveStadium(t, 2, 6, 20)
	edges := s.stadium.snapshot.Edges
	edges[0].HearsPhones, edges[1].HearsPhones = true, true
	client, away := s.operator(t), []string{"c2", "L1"}
	rig.Eventually(t, func() error {
		if err := client.CanStop(t.Context(), "e0", away); err == nil || !strings.Contains(err.Error(), "kestrel drain e0") || strings.Contains(err.Error(), "\n") {
			return fmt.Errorf("got %w, want that only a drain is lacking", err)
		}
		return nil
	})
	s.stadium.mu.Lock()
	edges[1].Lapsed = true
	s.stadium.mu.Unlock()
	if err := client.CanStop(t.Context(), "e0", away); err == nil || !strings.Contains(err.Error(), "e1 has a certificate") {
		t.Errorf("got %v, want that e1 can take no new phone", err)
	}
}
