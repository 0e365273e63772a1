// Package register keeps small records that cannot be recomputed, such as drains, so that none is lost when a whole machine is put
// back from a snapshot. It does no I/O of its own.
//
// Nothing on such a machine shows that it has forgotten anything. Two majorities of the controllers may have only that machine in
// common, so the store alone can lose a confirmed write. Each record is therefore chosen first by witnesses, one to a machine, whose
// quorums have two in common. It is then copied to the store. These hold:
//
//   - A record is confirmed, or returned by a read, only once it is on the disks of a write quorum and in the store.
//   - While at most one witness forgets, one value is chosen for each version of a key, and a read finds the newest.
//   - The store's versions never fall, and it wins a tie. So whatever the witnesses forget, a record is as safe as the store is.
//
// The choice is single-decree Paxos for each key, as in CASPaxos. A proposal is its own ballot, so not even a proposer that is
// put back in time can use one ballot for two values.
package register

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Record is a key's value. Version counts the writes, so the zero Record is that of a key that was never written.
type Record struct {
	Version int64 `json:"version"`
	// Value is UTF-8.
	Value string `json:"value"`
	// The rest is zero in a Proposal, and if an earlier release stored the record.

	// AtMs is the round in which it was chosen, and so about its Unix time. It never falls from one version to the next.
	AtMs int64 `json:"at_ms,omitempty"`
	// After is a digest of the store's record of the version before, if that is known.
	After string `json:"after,omitempty"`
}

// Bare is what witnesses vote on.
func (r Record) Bare() Record { return Record{Version: r.Version, Value: r.Value} }

func (r Record) digest() string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s", r.Version, r.Value))
	return hex.EncodeToString(sum[:8])
}

func (r Record) following(stored Record) Record {
	if r.Version == stored.Version+1 {
		r.After = stored.digest()
	}
	return r
}

// Proposal is one try to have a record chosen.
type Proposal struct {
	Round int64 `json:"round"`
	Record
	// Signature is a controller's, of the key and the rest. So a compromised witness can forget, but not invent.
	Signature string `json:"signature"`
}

func (p Proposal) dated() Record { return Record{Version: p.Version, Value: p.Value, AtMs: p.Round} }

func (p Proposal) compare(o Proposal) int {
	return cmp.Or(cmp.Compare(p.Round, o.Round), cmp.Compare(p.Version, o.Version), cmp.Compare(p.Value, o.Value))
}

func higher(a, b Proposal) Proposal {
	if a.compare(b) > 0 {
		return a
	}
	return b
}

// Vote is what a witness holds for one key. It accepts nothing lower than it has promised.
type Vote struct {
	Promised Proposal `json:"promised"`
	Accepted Proposal `json:"accepted,omitzero"`
}

// Votes is by key. It is all of a witness's state, its answer to any message, and also the message: the votes that it is asked for.
type Votes map[string]Vote

// Take is a witness's one rule. If it changes anything, the witness must sync that before it answers.
func (v Votes) Take(message Votes) (changed bool) {
	for key, asked := range message {
		vote := v[key]
		if asked.Accepted.compare(vote.Promised) >= 0 {
			vote.Accepted = asked.Accepted
		}
		if vote.Promised = higher(vote.Promised, asked.Promised); vote != v[key] {
			v[key], changed = vote, true
		}
	}
	return changed
}

// raise keeps the highest of each that any witness has answered.
func (v Votes) raise(answer Votes) {
	for key, vote := range answer {
		v[key] = Vote{higher(v[key].Promised, vote.Promised), higher(v[key].Accepted, vote.Accepted)}
	}
}

const (
	// overlap is how many witnesses a write has in common with any read or other write: one that may have forgotten, and one more.
	overlap = 2
	// LeastWitnesses is the fewest whose quorums can do without any one of them.
	LeastWitnesses = overlap + 2
)

// Quorums is how many of some witnesses a read needs, and how many a write.
func Quorums(witnesses int) (read, write int) {
	return (witnesses + overlap) / 2, (witnesses + overlap + 1) / 2
}
