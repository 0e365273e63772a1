package witness

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestBugAMachineWithTwoNamesVotesOnce(t *testing.T) {
	if knownbug.Fails(t, "N-witness-1", "four machines have") {
		return
	}
	v := venue.Default()
	for _, host := range []string{"localhost", "127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4"} {
		v.Origins = append(v.Origins, venue.Origin{Name: host, Address: host + ":7200"})
	}
	if all := v.Witnesses(); len(all) != 4 {
		t.Errorf("four machines have the witnesses %v", all)
	}
}
