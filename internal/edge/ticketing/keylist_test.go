package ticketing

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

type members = map[string]any

// listOf publishes a key with some members changed.
func listOf(t *testing.T, key any, changes members) keyList {
	t.Helper()
	text, err := jose.JSONWebKey{Key: key, KeyID: "k"}.MarshalJSON()
	rig.Must(t, err)
	var all members
	rig.Must(t, json.Unmarshal(text, &all))
	maps.Copy(all, changes)
	text, _ = json.Marshal(members{"keys": []any{all}})
	list, err := parse(append([]byte("\ufeff"), text...))
	rig.Must(t, err)
	return list
}

func newRSA(bits int) *rsa.PrivateKey {
	key, _ := rsa.GenerateKey(rand.Reader, bits)
	return key
}

func newECDSA(curve elliptic.Curve) *ecdsa.PrivateKey {
	key, _ := ecdsa.GenerateKey(curve, rand.Reader)
	return key
}

func TestTicketsOfEveryKindOfPublishedKeyAreTaken(t *testing.T) {
	t.Parallel()
	_, edwards, _ := ed25519.GenerateKey(nil)
	long, p256, p521 := newRSA(2048), newECDSA(elliptic.P256()), newECDSA(elliptic.P521())
	for point, _ := p521.PublicKey.Bytes(); point[1] != 0; point, _ = p521.PublicKey.Bytes() {
		p521 = newECDSA(elliptic.P521())
	}
	point256, _ := p256.PublicKey.Bytes()
	point521, _ := p521.PublicKey.Bytes()
	edge := rig.New(t, 1, nil).Keys("L0")
	for _, c := range []struct {
		what, algorithm string
		key             crypto.Signer
		changes         members
	}{
		{"as the standard has it", "EdDSA", edwards, members{"alg": "Ed25519", "key_ops": []string{"verify"}}},
		{"as the standard has it", "ES384", newECDSA(elliptic.P384()), members{"alg": "ES384", "use": "sig"}},
		{"as the standard has it", "RS512", long, nil},
		{"as the standard has it", "PS256", long, members{"alg": "PS256"}},
		{"with a padded modulus", "RS256", long, members{"n": base64.URLEncoding.EncodeToString(long.N.Bytes())}},
		{"in plain base64, with a sign", "RS256", long, members{"n": append([]byte{0}, long.N.Bytes()...)}},
		{"with a thumbprint in hex and a bad certificate", "RS256", long, members{"x5t": "9F:86:D0", "x5c": []string{"MIIB"}}},
		{"with a sign", "ES256", p256, members{"x": append([]byte{0}, point256[1:33]...)}},
		{"without its leading zero", "ES512", p521, members{"x": point521[2:67]}},
	} {
		list := listOf(t, c.key.Public(), c.changes)
		edge.SetPublishedKeys(list.usable)
		token := jwt.NewWithClaims(jwt.GetSigningMethod(c.algorithm), jwt.MapClaims{
			"aud": "kestrel", "sub": "5", "exp": time.Now().Add(time.Hour).Unix(), "kestrel_key": proto.PublicHalf("key"),
		})
		token.Header["kid"] = "k"
		ticket, err := token.SignedString(c.key)
		rig.Must(t, err)
		if viewer, err := edge.VerifyTicket(ticket+".key", time.Now()); viewer != 5 || list.faults != nil {
			t.Errorf("%s %s: %v, %v", c.algorithm, c.what, err, list.faults)
		}
		edge.SetPublishedKeys(nil)
		if _, err := edge.VerifyTicket(ticket+".key", time.Now()); !strings.Contains(fmt.Sprint(err), "no key that this edge knows") {
			t.Errorf("%s, once its key has gone: %v", c.algorithm, err)
		}
	}
}

func TestAKeyThatCannotBeUsedIsNamedUnlessItIsForAnotherPurpose(t *testing.T) {
	t.Parallel()
	long, p256 := newRSA(2048), newECDSA(elliptic.P256())
	for i, c := range []struct {
		key     any
		changes members
		fault   string
	}{
		{newRSA(1024).Public(), nil, "1024 bits"},
		{long, nil, "a secret"},
		{[]byte("shared"), nil, "a secret"},
		{long.Public(), members{"alg": "RSA-OAEP"}, "RSA-OAEP"},
		{long.Public(), members{"n": "not base64!"}, "base64"},
		{p256.Public(), members{"crv": "secp256k1"}, "secp256k1"},
		{long.Public(), members{"use": "enc", "alg": "RSA-OAEP"}, ""},
		{long.Public(), members{"key_ops": []string{"wrapKey"}}, ""},
	} {
		list := listOf(t, c.key, c.changes)
		if said := fmt.Sprint(list.faults); list.usable != nil || !strings.Contains(said, c.fault) || strings.Contains(said, `"k"`) == (c.fault == "") {
			t.Errorf("case %d: %d keys are usable, with the faults %s, want %q", i, len(list.usable), said, c.fault)
		}
	}
}

func TestAFailedFetchDoesNotQuoteItsURL(t *testing.T) {
	o := newOffice(t)
	o.server.Close()
	if err := o.fetch(t.Context(), o.server.URL+"/keys?token=hidden"); err == nil || strings.Contains(err.Error(), "hidden") {
		t.Errorf("the error is %v", err)
	}
}
