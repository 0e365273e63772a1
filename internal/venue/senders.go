package venue

import (
	"cmp"
	"fmt"

	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Nodes read a changed file at different times. Shards that are cut from two files add up to no more than the higher rate only if both
// have the same number. So that number must not change while the venue runs.

// senders is how many the link has, or 0 if it is not a shared wire.
func (l Link) senders() int {
	if len(l.Subnets) == 0 {
		return 0
	}
	return cmp.Or(l.Senders, topology.ShardsFor(l.Kbps))
}

// sendersIn is how many the link has in another venue, or 0 unless it is a shared wire in both.
func (l Link) sendersIn(other *Venue) int {
	if other == nil || l.senders() == 0 {
		return 0
	}
	same, _ := find(other.Links, func(o Link) bool { return o.ID == l.ID })
	return same.senders()
}

// KeepSenders gives each link that names no number of senders the one that it has had, and says where its rate calls for another.
// last is the venue as the nodes were last given it, or nil.
func (v *Venue) KeepSenders(last *Venue) (kept []string) {
	for i, l := range v.Links {
		if had := l.sendersIn(last); l.Senders == 0 && had > 0 && had != l.senders() {
			v.Links[i].Senders = had
			kept = append(kept, fmt.Sprintf("%s keeps senders: %d, though its rate calls for %d", l.Name, had, l.senders()))
		}
	}
	return kept
}

// CheckSendersKept names a link that has another number than in last.
func (v *Venue) CheckSendersKept(last *Venue) error {
	for i, l := range v.Links {
		if had := l.sendersIn(last); had > 0 && had != l.senders() {
			return fmt.Errorf("links[%d].senders is %d, and was %d, so edges that run with both could send more than %s carries", i, l.senders(), had, l.Name)
		}
	}
	return nil
}
