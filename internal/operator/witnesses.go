package operator

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// trouble is empty while it is well for every controller.
func (w Witness) trouble() string {
	switch {
	case w.Fault != "":
		return w.Fault
	case len(w.MissedBy) > 0:
		return "is not reached by " + strings.Join(w.MissedBy, " or ")
	case w.Twin != "":
		return fmt.Sprintf("is on %s's machine, which counts twice: give both the same host name", w.Twin)
	}
	return ""
}

// ailingWitnesses leaves out those whose whole node is already shown to be out of service.
func (s Status) ailingWitnesses() []Witness {
	return slices.DeleteFunc(slices.Clone(s.Witnesses), func(w Witness) bool {
		return w.trouble() == "" || s.misses(w.Name) || slices.ContainsFunc(s.Controllers, func(c Replica) bool { return c.Name == w.Name && !c.Healthy })
	})
}

// witnessesRemain refuses a stop that takes a witness and leaves too few. An operator who names every other missing one as away knows that.
func (s Status) witnessesRemain(v *venue.Venue, stopping, away []string) error {
	taken, machines, short := 0, map[string]bool{}, map[string]bool{}
	var left int
	var missing []string
	for _, w := range s.Witnesses {
		machine := cmp.Or(w.Twin, w.Name)
		switch machines[machine] = true; {
		case slices.Contains(stopping, w.Name) && w.Fault == "":
			taken++
		case slices.Contains(stopping, w.Name), slices.ContainsFunc(away, func(node string) bool { return witnessOf(v, node) == w.Name }):
		case w.Fault != "":
			missing = append(missing, w.Name)
		default:
			left++
			continue
		}
		short[machine] = true
	}
	all := len(s.Witnesses)
	if len(machines) >= register.LeastMachines { // each then counts only with all its witnesses
		left, all = len(machines)-len(short), len(machines)
	}
	if _, quorum := register.Quorums(all); taken == 0 || left >= quorum || taken == 1 && missing == nil {
		return nil
	}
	err := fmt.Errorf("without %s, %d of the %d witnesses would be left: too few to confirm a drain or a revocation, or for controllers to resume while one is away",
		strings.Join(stopping, " and "), left, all)
	if missing != nil {
		err = fmt.Errorf("%w. Bring back the witness %s, or accept that with --without=%s", err, strings.Join(missing, " and "), strings.Join(missing, ","))
	}
	return err
}

// witnessOf is the name by which a node would be a witness. The cameras of one machine are one.
func witnessOf(v *venue.Venue, node string) string {
	for _, w := range v.Witnesses() {
		host, _, _ := net.SplitHostPort(w.Address)
		if w.Node == venue.EncoderName && slices.ContainsFunc(v.Feeds, func(f venue.Feed) bool { return venue.EncoderOf(f.Name) == node && f.Host == host }) {
			return w.Node
		}
	}
	return node
}
