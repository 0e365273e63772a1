package trust

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Controllers that have lost their stores learn from the links how far the plans had come. A link may be stolen, so
// controllers sign the ID of everything that they send, and believe only the IDs that come back with a signature.

// planKeyOf derives the key that signs plans' IDs from the controllers' root, so that the two are replaced together.
func planKeyOf(root *tls.Certificate) (ed25519.PrivateKey, error) {
	key, ok := root.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.New("the controllers' root has no ECDSA key")
	}
	secret, err := key.Bytes()
	if err != nil {
		return nil, err
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, "kestrel plan key", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

func planBytes(id plan.ID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(id.Epoch)), id.Slot)
}

// SignPlan is a controller's word that the store has acknowledged this plan or, with slot 0, this epoch.
func (k *Keys) SignPlan(id plan.ID) string {
	return string(ed25519.Sign(k.current.Load().planKey, planBytes(id)))
}

// CheckPlan tells whether a controller of this venue made the signature, under any roots that are still trusted.
func (k *Keys) CheckPlan(id plan.ID, signature string) bool {
	return k.controllerSigned(planBytes(id), []byte(signature))
}

// proposalContext is longer than planBytes, so that neither kind of signature can pass for the other.
const proposalContext = "kestrel register proposal\n"

// SignProposal is a controller's word that it has made this proposal to the witnesses.
func (k *Keys) SignProposal(text string) []byte {
	return ed25519.Sign(k.current.Load().planKey, []byte(proposalContext+text))
}

// CheckProposal is CheckPlan for such a signature.
func (k *Keys) CheckProposal(text string, signature []byte) bool {
	return k.controllerSigned([]byte(proposalContext+text), signature)
}

func (k *Keys) controllerSigned(message, signature []byte) bool {
	return slices.ContainsFunc(k.current.Load().planKeys, func(key crypto.PublicKey) bool {
		public, ok := key.(ed25519.PublicKey)
		return ok && ed25519.Verify(public, message, signature)
	})
}
