package trust

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"encoding/hex"
	"testing"
)

// Controllers check the signatures on plan IDs that links bring back, so two versions must derive the same key.
func TestThePlanKeyOfARootNeverChanges(t *testing.T) {
	root, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{1}, 32))
	if err != nil {
		t.Fatal(err)
	}
	key, err := planKeyOf(&tls.Certificate{PrivateKey: root})
	if err != nil || hex.EncodeToString(key.Seed()) != "5d9dee7bc28bf407c4c6614bb4ab4f5330bc7f7154ce1048e63d10fdc4a2a3ef" {
		t.Errorf("got %x, %v", key, err)
	}
}
