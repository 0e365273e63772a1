package media

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
)

// A statement's time can mislead: it goes through the same readings again if every node loses it, and it cannot show which take has a
// name just now. An attestation has no time. An origin signs what it is filming together with a nonce, so whoever drew the nonce knows
// that this was true afterwards. A link puts many phones' nonces under one root, so that one signature serves them all.

// NonceBytes is the length of a nonce, of a root, and of each hash between them.
const NonceBytes = 16

// attestationFeed stands in an attestation's header. No feed's name has a slash.
const attestationFeed = "/attestation"

// Filming is what an origin attests of a camera's take.
type Filming struct {
	ID
	// Seq is the one that it is filming, or would be if it had not stopped.
	Seq int
	// Named says that the feed's short name stands for it.
	Named bool
}

// ExpiredLine is how an origin attests that a replay has expired: it lists the take under the name that its expiry has.
func ExpiredLine(id ID) Filming {
	return Filming{ID: ID{id.Feed + "/" + statementSuffixes[Expired], id.Take}}
}

// Attest lists the takes, a line each, and signs the root followed by that list. The root is hashed once more, so that whatever
// a link sends has one length, and none of it can pass for a part of the list.
func Attest(key ed25519.PrivateKey, root []byte, takes []Filming) (list, signed []byte) {
	for _, t := range takes {
		list = fmt.Appendf(list, "%s/%d/%d/%t\n", t.Feed, uint64(t.Take), t.Seq, t.Named)
	}
	return list, Vouch(key, Ref{Feed: attestationFeed}, bytes.Join([][]byte{Nonce(root), list}, nil))
}

// Attested tells whether an origin has signed a list with this root.
func Attested(checker Checker, root, list, signed []byte) bool {
	h, err := checker.Open(signed)
	return err == nil && h.Ref.Feed == attestationFeed && h.Matches([][]byte{Nonce(root), list})
}

// FindFilming looks a take up in a list, which need not have been checked.
func FindFilming(list []byte, id ID) (Filming, bool) {
	_, rest, found := strings.Cut("\n"+string(list), fmt.Sprintf("\n%s/%d/", id.Feed, uint64(id.Take)))
	digits, rest, _ := strings.Cut(rest, "/")
	seq, err := strconv.ParseUint(digits, 10, 32)
	return Filming{id, int(seq), strings.HasPrefix(rest, "true")}, found && err == nil
}

// Nonce hashes some bytes down to one.
func Nonce(of []byte) []byte {
	sum := sha256.Sum256(of)
	return sum[:NonceBytes]
}

// RootOf follows a nonce up its tree. Each pair is hashed in sorted order, so no position is needed.
func RootOf(nonce []byte, siblings ...[]byte) []byte {
	for _, sibling := range siblings {
		if bytes.Compare(nonce, sibling) > 0 {
			nonce, sibling = sibling, nonce
		}
		nonce = Nonce(bytes.Join([][]byte{nonce, sibling}, nil))
	}
	return nonce
}

// NonceTree has the nonces, then the hashes of their pairs, and so on up to the root.
type NonceTree [][][]byte

// NewNonceTree needs at least one nonce.
func NewNonceTree(nonces [][]byte) NonceTree {
	tree := NonceTree{nonces}
	for len(nonces) > 1 {
		var above [][]byte
		for i := 0; i < len(nonces); i += 2 {
			above = append(above, RootOf(nonces[i], nonces[i+1:min(i+2, len(nonces))]...))
		}
		tree, nonces = append(tree, above), above
	}
	return tree
}

// Root is what an origin is to sign.
func (t NonceTree) Root() []byte { return t[len(t)-1][0] }

// Siblings is what RootOf needs for the nonce at some place.
func (t NonceTree) Siblings(place int) (siblings [][]byte) {
	for _, level := range t {
		if place^1 < len(level) {
			siblings = append(siblings, level[place^1])
		}
		place /= 2
	}
	return siblings
}
