package drill

import (
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// EdgeRole is that of an edge of shared links in the usage records.
const EdgeRole = "edge"

// giveSubnets gives each wire of a venue with edges a part of a range.
func (st *site) giveSubnets(s *scenario.Scenario, whole netip.Prefix) error {
	if s.Edges == 0 {
		return nil
	}
	var wires []string
	for _, l := range s.Links {
		if !l.IsRadio() {
			wires = append(wires, st.seats.split.wires(l.ID)...)
		}
	}
	subnets, err := emulate.Subnets(whole, len(wires), len(s.Viewers))
	st.subnets = map[string]netip.Prefix{}
	for i, subnet := range subnets {
		st.subnets[wires[i]] = subnet
	}
	return err
}

// phoneOn is how a link knows a viewer's phone.
func (st *site) phoneOn(link string, viewer int) emulate.Phone {
	if subnet, shared := st.subnets[st.seats.split.wireOf(link, viewer)]; shared {
		return emulate.PhoneIn(subnet, viewer)
	}
	return st.phone(viewer)
}

// fileLimits says so if the edges that are left when one fails could not hold every path, which would count against the system.
func fileLimits(s *scenario.Scenario) []string {
	var limit unix.Rlimit
	if s.Edges == 0 || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return nil
	}
	paths := 0
	for _, v := range s.Viewers {
		paths += len(v.Paths)
	}
	if each := uint64(paths / max(1, s.Edges-1)); each > limit.Max {
		return []string{fmt.Sprintf("a process here may open %d files, and an edge needs %d while another is down: give the scenario more edges", limit.Max, each)}
	}
	return nil
}
