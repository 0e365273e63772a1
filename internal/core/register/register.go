// Package register keeps small records that cannot be recomputed, such as drains, so that none is lost when a whole machine is put
// back from a snapshot, or the store is lost. It does no I/O of its own.
//
// Nothing on such a machine shows that it has forgotten anything. Two majorities of the controllers may have only that machine in
// common, so the store alone can lose a write. Witnesses, one to a machine, therefore keep copies, and their quorums have two machines
// in common. These hold:
//
//   - The store orders writes, and a write acts as soon as the store has it. A witness gets only what the store has had.
//   - A write is confirmed once a write quorum has it on disk. Until then it is stored but unconfirmed, and the leader goes on offering it.
//   - A read first joins a read quorum's copies into the store. So while at most one machine forgets, it finds every confirmed write.
//   - A witness gives a copy up only for a record that it has been joined into (join.go).
package register

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
)

// Record is a key's value. Version rises with each write, so the zero Record is that of a key that was never written.
type Record struct {
	Version int64 `json:"version"`
	// Value is UTF-8.
	Value string `json:"value"`
	// Confirmed says that a write quorum has had it. The store notes that, so it is still known while some of them are away.
	Confirmed bool `json:"confirmed,omitempty"`
	// AtMs is when v0.5.3 stored it, and otherwise 0.
	AtMs int64 `json:"at_ms,omitempty"`
}

// Bare is what witnesses keep of it.
func (r Record) Bare() Record { return Record{Version: r.Version, Value: r.Value} }

// Digest names what witnesses keep of it.
func (r Record) Digest() string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s", r.Version, r.Value))
	return hex.EncodeToString(sum[:16])
}

// Copy is what a witness keeps for one key.
type Copy struct {
	Record
	// Round is 0 unless a release before v0.6.0 wrote the copy. Those asked the witnesses first, so the store may have refused it.
	Round int64 `json:"round,omitempty"`
	// Signature is a controller's, of the key and the rest. So a compromised witness can forget, but not invent.
	Signature string `json:"signature"`
}

// Copies is by key. It is all of a witness's state, and its answer to any call.
type Copies map[string]Copy

// Offer asks a witness to keep a copy, if it has none or one of these digests.
type Offer struct {
	Copy     Copy     `json:"copy"`
	Replaces []string `json:"replaces,omitempty"`
}

// Offers is by key.
type Offers map[string]Offer

// Take is a witness's one rule. If it changes anything, the witness must sync that before it answers.
func (c Copies) Take(offers Offers) (changed bool) {
	for key, offer := range offers {
		if has, kept := c[key]; has != offer.Copy && (!kept || slices.Contains(offer.Replaces, has.Digest())) {
			c[key], changed = offer.Copy, true
		}
	}
	return changed
}
