// Package rejoin decides how a replica that has just started may take part in the store. It is pure.
//
// etcd lets a replica vote with whatever its disk holds, and an old disk looks like a kept one from inside. So no
// replica trusts its own disk. It asks the others where they stand, and then:
//
//   - If a majority is running without it, it gives up its disk and its vote, and rejoins as a learner.
//   - If not, the replicas compare their Raft logs. They start only if the best log holds the newest plan that any link
//     has accepted, and until they have caught up they listen only to the holders of that log, so nobody else can win.
//   - A cluster is founded only by replicas that carry the founding mark, with all present and none holding a log.
package rejoin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Mark is the permission to found a cluster.
type Mark uint8

const (
	// Unmarked replicas never found one.
	Unmarked Mark = iota
	// First is the mark of a new venue. A copy of a disk may still carry it, so the links' word overrules it.
	First
	// Again is an operator's word that every store is lost.
	Again
)

// Log is where a replica's Raft log ends. The zero Log means that it has none that it may vote with.
type Log struct {
	// Cluster is chosen at random when the cluster is founded.
	Cluster     string
	Term, Index uint64
	// Plan is the newest in the log, committed or not.
	Plan plan.ID
}

// foundingTerm is the term of the entries that a cluster is founded with, before its first election.
const foundingTerm = 1

func (l Log) endsBefore(o Log) bool { return l.Term < o.Term || l.Term == o.Term && l.Index < o.Index }

// Standing is a replica's answer when it is asked where it stands.
type Standing struct {
	Name string
	Mark Mark
	// Led says that its member is running and has a Raft leader, and Leads that this is itself.
	Led, Leads bool
	// Log is given only by a replica that is not Led.
	Log Log
}

// Witness is what the links say.
type Witness struct {
	// Accepted is the newest plan for which any link has shown a controller's signature.
	Accepted plan.ID
	// Heard links have spoken and are still connected, of Listed in the venue file.
	Heard, Listed int
	// Patient says that links that are running have had the time to speak.
	Patient bool
}

// Action is a kind of Decision.
type Action uint8

const (
	// Wait and ask again, for the reason Why.
	Wait Action = iota
	// Rejoin as a learner, by asking the replica Through.
	Rejoin
	// Resume from the disk, listening only to the replicas Trusted until caught up. No Trusted means all.
	Resume
	// Found the cluster named Cluster. With no name, choose one.
	Found
)

// Decision is what a replica does next.
type Decision struct {
	Action  Action
	Why     string
	Through string
	Trusted []string
	Cluster string
}

func wait(format string, args ...any) Decision { return Decision{Why: fmt.Sprintf(format, args...)} }

// Decide is given the venue's controllers, the standing of those that answered, self among them, and the links' word.
func Decide(self Standing, all []string, present []Standing, links Witness) Decision {
	if i := slices.IndexFunc(present, func(s Standing) bool { return s.Leads }); i >= 0 {
		return Decision{Action: Rejoin, Through: present[i].Name}
	}
	if i := slices.IndexFunc(present, func(s Standing) bool { return s.Led }); i >= 0 {
		return wait("%s follows a leader that does not answer", present[i].Name)
	}
	absent := slices.DeleteFunc(slices.Clone(all), func(name string) bool {
		return slices.ContainsFunc(present, func(s Standing) bool { return s.Name == name })
	})
	best := bestLog(present)
	founding := self.Mark != Unmarked && best.Term <= foundingTerm
	switch missing := strings.Join(absent, ", "); {
	case founding && self.Log == Log{} && len(absent) > 0:
		return wait("founding the cluster needs every controller, and there is no answer from %s", missing)
	case founding && self.Mark == Again: // the operator overrules the links
	case best.Plan.Before(links.Accepted) && len(absent) > 0:
		return wait("a link has accepted plan %v, the best log here ends at plan %v, and there is no answer from %s", links.Accepted, best.Plan, missing)
	case best.Plan.Before(links.Accepted):
		return wait("a link has accepted plan %v, but the best log of all ends at plan %v: %s", links.Accepted, best.Plan, foundAgain)
	case links.Heard*2 <= links.Listed && links.Listed > 0 && len(absent) > 0:
		return wait("there is no answer from %s, and only %d of %d links can vouch for the logs here", missing, links.Heard, links.Listed)
	case links.Heard*2 <= links.Listed && !links.Patient:
		return wait("listening for the links")
	}
	if founding && self.Log == (Log{}) {
		return found(self, all, best)
	}
	return resume(self, all, present, best)
}

const foundAgain = "if every store is lost, run `kestrel found` on each controller"

// bestLog is the one that Raft would elect. Logs of different clusters cannot be compared that way, so the newest
// plan picks the cluster: a cluster that is founded again starts above the old one's epochs.
func bestLog(present []Standing) (best Log) {
	for _, s := range present {
		if best.Cluster == "" || best.Plan.Before(s.Log.Plan) {
			best = s.Log
		}
	}
	for _, s := range present {
		if s.Log.Cluster == best.Cluster && best.endsBefore(s.Log) {
			best = s.Log
		}
	}
	return best
}

func found(self Standing, all []string, best Log) Decision {
	if best.Cluster == "" && self.Name != all[0] {
		return wait("waiting for %s to found the cluster", all[0])
	}
	return Decision{Action: Found, Cluster: best.Cluster}
}

func resume(self Standing, all []string, present []Standing, best Log) Decision {
	if best.Cluster == "" {
		return wait("no controller that answers has a store: %s", foundAgain)
	}
	if self.Log.Cluster != best.Cluster {
		return wait("this disk has no log of the cluster, so it can rejoin only when a majority is running without it")
	}
	d, voters := Decision{Action: Resume}, 0
	for _, s := range present {
		if s.Log.Cluster != best.Cluster {
			continue
		}
		if voters++; self.Log.endsBefore(best) && !s.Log.endsBefore(best) {
			d.Trusted = append(d.Trusted, s.Name)
		}
	}
	if voters*2 <= len(all) && best.Term > foundingTerm {
		return wait("only %d of %d controllers answer and have a log, which is no majority", voters, len(all))
	}
	return d
}
