package ticketing

import (
	"bytes"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"

	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const (
	// A bad ticket with no kid costs a check by each key.
	mostKeys     = 32
	leastRSABits = 2048
)

// keyList is a JWKS (RFC 7517).
type keyList struct {
	Keys []json.RawMessage `json:"keys"`

	usable []trust.PublishedKey
	faults []error // of the keys that are meant for signatures, and cannot be used
}

// parse passes over the keys that cannot sign a ticket, as the standard asks.
func parse(text []byte) (list keyList, _ error) {
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &list); err != nil || list.Keys == nil {
		return list, errors.New(`its answer is no JSON with a list of "keys"`)
	}
	for _, text := range list.Keys {
		var k webKey
		err := json.Unmarshal(text, &k)
		if err == nil && (k.Use != "" && k.Use != "sig" || len(k.Operations) > 0 && !slices.Contains(k.Operations, "verify") && !slices.Contains(k.Operations, "sign")) {
			continue
		}
		var key trust.PublishedKey
		if err == nil {
			key, err = k.published()
		}
		if err != nil {
			list.faults = append(list.faults, fmt.Errorf("the key %.60q: %w", k.ID, err))
		} else {
			list.usable = append(list.usable, key)
		}
	}
	if len(list.usable) > mostKeys {
		return list, fmt.Errorf("it has %d keys, want at most %d", len(list.usable), mostKeys)
	}
	return list, nil
}

// webKey has the members that say what a key is. Certificates and their thumbprints add nothing to that, and are often encoded wrongly.
type webKey struct {
	ID         string   `json:"kid,omitempty"`
	Type       string   `json:"kty"`
	Use        string   `json:"use,omitempty"`
	Operations []string `json:"key_ops,omitempty"`
	Algorithm  string   `json:"alg,omitempty"`
	Curve      string   `json:"crv,omitempty"`
	N          number   `json:"n,omitempty"`
	E          number   `json:"e,omitempty"`
	X          number   `json:"x,omitempty"`
	Y          number   `json:"y,omitempty"`
	Private    number   `json:"d,omitempty"`
}

func (k webKey) published() (none trust.PublishedKey, _ error) {
	if k.Type == "oct" || len(k.Private) > 0 {
		return none, errors.New("it is a secret, with which anyone could now sign tickets")
	}
	if k.Algorithm != "" && k.Algorithm != "Ed25519" && !slices.Contains(trust.TicketAlgorithms, k.Algorithm) {
		return none, fmt.Errorf("it is for %.20q, want one of %s", k.Algorithm, strings.Join(trust.TicketAlgorithms, ", "))
	}
	if size, isECDSA := map[string]int{"P-256": 32, "P-384": 48, "P-521": 66}[k.Curve]; isECDSA {
		k.X, k.Y = k.X.sized(size), k.Y.sized(size)
	}
	text, _ := json.Marshal(k) // it has only strings
	var key jose.JSONWebKey
	if err := key.UnmarshalJSON(text); err != nil {
		return none, fmt.Errorf("of the type %.30q: %w", strings.TrimSpace(k.Type+" "+k.Curve), err)
	}
	if short, isRSA := key.Key.(*rsa.PublicKey); isRSA && short.N.BitLen() < leastRSABits {
		return none, fmt.Errorf("it has %d bits, want at least %d", short.N.BitLen(), leastRSABits)
	}
	return trust.PublishedKey{ID: k.ID, Key: key.Key}, nil
}

// number is written in base64url without padding. It is read in any base64, since common encoders pad it, or use the plain alphabet.
type number []byte

func (n number) MarshalText() ([]byte, error) { return base64.RawURLEncoding.AppendEncode(nil, n), nil }

func (n *number) UnmarshalText(text []byte) (err error) {
	*n, err = base64.RawURLEncoding.DecodeString(strings.NewReplacer("=", "", "+", "-", "/", "_").Replace(string(text)))
	return err
}

// sized has a curve's length. Encoders of big integers drop leading zeros, or add one for the sign.
func (n number) sized(size int) number {
	n = bytes.TrimLeft(n, "\x00")
	return append(make(number, max(0, size-len(n))), n...)
}
