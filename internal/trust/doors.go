package trust

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// With open doors an edge signs tickets under its own certificate, which each ticket carries. So it needs no other node for that,
// and no folder lists the edges' keys. The invariants:
//
//   - Such a ticket is good only while the doors are open, and its signer is trusted.
//   - It is for one of its signer's own viewers (proto.WalkIn). A stolen edge can pose as no fan whom it did not let in.

// WalkInLife is how long such a ticket is good.
const WalkInLife = 12 * time.Hour

// SetDoors says whether edges' tickets are good.
func (k *Keys) SetDoors(open bool) { k.doorsOpen.Store(open) }

// WalkInTicket signs one for the edge's viewer of some number.
func (k *Keys) WalkInTicket(number uint32, now time.Time) (string, error) {
	ring, key := k.current.Load(), rand.Text()
	if ring.doorSealKey == "" {
		return "", fmt.Errorf("this edge's folder has no %s: run kestrel init, and apply it", doorSealKeyFile)
	}
	viewer := proto.WalkIn(ring.identity.Edge, number)
	token := jwt.NewWithClaims(jwt.SigningMethodES256, newClaims(fmt.Sprint(uint64(viewer)), key, now.Add(WalkInLife)))
	token.Header[doorHeader] = base64.StdEncoding.EncodeToString(ring.node.Leaf.Raw)
	signed, err := token.SignedString(ring.node.PrivateKey)
	return proto.JoinTicket(proto.Secret(ring.doorSealKey, viewer), signed+"."+key), err
}

// doorHeader is the field of a JWT's header that has the edge's certificate.
const doorHeader = "kestrel_door"

// door is an edge that has signed a ticket.
type door struct {
	Identity
	key crypto.PublicKey
}

// door checks a certificate, in base64. Only the first check after a reload costs anything.
func (k *Keys) door(certificate string) (door, error) {
	ring := k.current.Load()
	if !k.doorsOpen.Load() {
		return door{}, errors.New("the venue's doors are not open")
	}
	if known, ok := ring.doors.Load(certificate); ok {
		return known.(door), k.checkRevoked(known.(door).Name)
	}
	der, _ := base64.StdEncoding.DecodeString(certificate) // what does not decode fails below
	leaf, err := x509.ParseCertificate(der)
	if err != nil || base64.StdEncoding.EncodeToString(der) != certificate || ring.rootOf(leaf) == nil {
		return door{}, errors.New("its signer is none of the venue's")
	}
	id, err := identityOf(leaf)
	if err != nil || id.Role != Link {
		return door{}, errors.New("its signer is no edge")
	}
	ring.doors.Store(certificate, door{id, leaf.PublicKey})
	return door{id, leaf.PublicKey}, k.checkRevoked(id.Name)
}

// PublishedKey is one with which the venue's own ticketing signs, and ID is its kid.
type PublishedKey struct {
	ID  string
	Key crypto.PublicKey
}

// SetPublishedKeys replaces those that may sign tickets besides the folder's.
func (k *Keys) SetPublishedKeys(keys []PublishedKey) { k.published.Store(&keys) }

// SetRevocations replaces those of tickets.
func (k *Keys) SetRevocations(all []proto.Revocation) {
	byViewer := make(map[plan.ViewerID]int64, len(all))
	for _, r := range all {
		byViewer[r.Viewer] = r.At
	}
	k.revokedAt.Store(&byViewer)
}

func (k *Keys) isRevoked(pass Pass) bool {
	return slices.ContainsFunc([]plan.ViewerID{pass.Viewer, pass.holder, pass.named}, func(viewer plan.ViewerID) bool {
		at, revoked := (*k.revokedAt.Load())[viewer]
		return revoked && pass.issued <= at
	})
}

// ViewerNamed is the one that an operator means by a whole ticket, by a ticket's subject, or by a number from the status.
func ViewerNamed(text string) (plan.ViewerID, error) {
	_, token := proto.SplitTicket(text[strings.LastIndex(text, "=")+1:]) // it may be a page's whole address
	token, _ = proto.SplitToken(token)
	var claims ticketClaims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err == nil {
		return ViewerOf(claims.Subject), nil
	} else if text == "" || strings.HasPrefix(token, "eyJ") { // as every JWT begins
		return 0, errors.New("the ticket is empty or cut short: give all of it, or its subject")
	}
	if hashed, err := strconv.ParseUint(text, 10, 64); err == nil && hashed >= 1<<63 {
		return plan.ViewerID(hashed), nil
	}
	return ViewerOf(text), nil
}
