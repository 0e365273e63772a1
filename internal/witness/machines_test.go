package witness

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestAMachineWithTwoNamesVotesOnce(t *testing.T) {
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

// Any two quorums must have two machines in common, and one machine with one name may be down.
func TestAMachineWithTwoNamesMakesNoQuorumSmaller(t *testing.T) {
	for _, hosts := range []string{"aabcd", "aabbcd", "aabcde", "aaabcde"} {
		var all []*remote
		for _, host := range hosts {
			all = append(all, &remote{host: string(host)})
		}
		quorums := func(writing bool, needed int) (found []map[string]bool) {
			for up := range 1 << len(all) {
				count, counted := machineCount{}, 0
				for i, r := range all {
					if up>>i&1 == 1 {
						counted += len(count.take(reply{r, register.Votes{}}, all, writing))
					}
				}
				if counted >= needed {
					found = append(found, count.heard)
				} else if up == 1<<(len(all)-1)-1 {
					t.Errorf("%s cannot do without the last", hosts)
				}
			}
			return found
		}
		read, write := register.Quorums(len(all))
		for _, reached := range quorums(false, read) {
			for _, written := range quorums(true, write) {
				common := 0
				for host := range reached {
					if written[host] {
						common++
					}
				}
				if common < 2 {
					t.Fatalf("of %s, a read of %v meets a write to %v in %d", hosts, reached, written, common)
				}
			}
		}
	}
}
