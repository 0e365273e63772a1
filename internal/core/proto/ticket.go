package proto

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Any link that a phone dials may be stolen, so what it is shown must be worth nothing at another. A ticket is therefore
// written SECRET~JWT.KEY. The JWT names the public half of KEY, and a link takes it as the fan's only with one of two endings:
//
//   - ~JWT.PROOF is what a phone shows. PROOF is KEY's signature of the link's ID, so it is good at that link alone.
//   - JWT.KEY is good at every link. A stock player, which cannot sign, shows it to the link at which it starts. That link
//     passes on only proofs, and one that has only a proof passes on a voucher (see trust.Keys.Vouch).
//
// A ticket may lack the secret (see seal.go), but no link takes one that lacks the key.

const (
	secretEnd = "~"
	jwtFields = 3
)

// JoinTicket makes a ticket with a secret.
func JoinTicket(secret, token string) string { return secret + secretEnd + token }

// SplitTicket takes a ticket apart. The secret is empty if it has none.
func SplitTicket(ticket string) (secret, token string) {
	if secret, token, found := strings.Cut(ticket, secretEnd); found {
		return secret, token
	}
	return "", ticket
}

// SplitToken parts a JWT from the key or the proof that follows it, which is empty if there is none.
func SplitToken(token string) (jwt, ending string) {
	fields := strings.SplitN(token, ".", jwtFields+1)
	if len(fields) <= jwtFields {
		return token, ""
	}
	return strings.Join(fields[:jwtFields], "."), fields[jwtFields]
}

// Shown is what a phone shows one link of its ticket: no secret, and a proof in place of the key.
func Shown(ticket string, edge plan.EdgeID) string {
	secret, _ := SplitTicket(ticket)
	jwt, key := SplitToken(ticket[len(secret):])
	if key == "" { // the link refuses it, and says why
		return jwt
	}
	return jwt + "." + base64.RawURLEncoding.EncodeToString(ed25519.Sign(signerOf(key), proven(edge)))
}

// PublicHalf is how a JWT names its ticket's key.
func PublicHalf(key string) string {
	return base64.RawURLEncoding.EncodeToString(signerOf(key).Public().(ed25519.PublicKey))
}

// Proves tells whether what follows a JWT is a proof for this link by the key that the JWT names, or is that key itself.
func Proves(ending, publicHalf string, edge plan.EdgeID) bool {
	proof := decodeProof(ending)
	if proof == nil {
		return PublicHalf(ending) == publicHalf
	}
	public, err := base64.RawURLEncoding.DecodeString(publicHalf)
	return err == nil && len(public) == ed25519.PublicKeySize && ed25519.Verify(public, proven(edge), proof)
}

// IsKey tells whether what follows a good JWT is the key itself, and not a proof or a voucher.
func IsKey(ending string) bool { return decodeProof(ending) == nil && !strings.Contains(ending, ".") }

// decodeProof returns nil for what is no proof.
func decodeProof(ending string) []byte {
	proof, err := base64.RawURLEncoding.DecodeString(ending)
	if err != nil || len(proof) != ed25519.SignatureSize {
		return nil
	}
	return proof
}

// signerOf overlooks white space, such as the newline after a ticket that was read from a file.
func signerOf(key string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(strings.TrimSpace(key)))
	return ed25519.NewKeyFromSeed(seed[:])
}

func proven(edge plan.EdgeID) []byte { return fmt.Appendf(nil, "kestrel link %d", edge) }

// EdgeAddress is what a manifest key signs of an edge. A phone shows an edge's proof to that URL, so it must not take a stolen edge's word for it.
func EdgeAddress(edge plan.EdgeID, url string) []byte {
	return fmt.Appendf(nil, "kestrel edge %d at %s", edge, url)
}
