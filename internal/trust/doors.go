package trust

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// With open doors an edge signs tickets under its own certificate, which each ticket carries. So it needs no other node for that,
// and no folder lists the edges' keys. The invariants:
//
//   - Such a ticket is good only until the doors are next closed or its signer is revoked, and while its signer is trusted.
//   - It is for one of its signer's own viewers (proto.WalkIn). A stolen edge can pose as no fan whom it did not let in.

// WalkInLife is how long such a ticket is good.
const WalkInLife = 12 * time.Hour

// Doors is what the venue file says of edges' tickets.
type Doors struct {
	Open bool
	// ClosedAt is when the doors were last closed, and ReinstatedAt when an edge, by its name, last ceased to be revoked. Both only rise.
	ClosedAt     int64
	ReinstatedAt map[string]int64
}

// since is what the tickets of an edge must have been made under.
func (d *Doors) since(edge string) int64 { return max(d.ClosedAt, d.ReinstatedAt[edge]) }

// SetDoors replaces what was set before.
func (k *Keys) SetDoors(d Doors) { k.doors.Store(&d) }

// WalkInTicket signs one for the edge's viewer of some number.
func (k *Keys) WalkInTicket(number uint32, now time.Time) (string, error) {
	ring, key := k.current.Load(), rand.Text()
	if ring.doorSealKey == "" {
		return "", fmt.Errorf("this edge's folder has no %s: run kestrel init, and apply it", doorSealKeyFile)
	}
	viewer := proto.WalkIn(ring.identity.Edge, number)
	claims := newClaims(fmt.Sprint(uint64(viewer)), key, now.Add(WalkInLife))
	claims.DoorsClosedAt = k.doors.Load().since(ring.identity.Name)
	token := jwt.NewWithClaims(jwt.SigningMethodES256, claims)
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

// door checks the signer of a pass.
func (k *Keys) door(pass Pass) (door, error) {
	doors := k.doors.Load()
	if !doors.Open {
		return door{}, errors.New("the venue's doors are not open")
	}
	if pass.doorsClosedAt < doors.ClosedAt {
		return door{}, errors.New("the venue's doors have been closed since it was made")
	}
	signer, err := k.current.Load().door(pass.door)
	if err != nil {
		return door{}, err
	}
	if pass.doorsClosedAt < doors.since(signer.Name) {
		return door{}, fmt.Errorf("%s has been revoked since it was made", signer.Name)
	}
	return signer, k.checkRevoked(signer.Name)
}

// door checks an edge's certificate. Only the first check after a reload costs anything.
func (r *keyring) door(certificate string) (door, error) {
	if known, ok := r.doors.Load(certificate); ok {
		return known.(door), nil
	}
	der, _ := base64.StdEncoding.DecodeString(certificate) // what does not decode fails below
	leaf, err := x509.ParseCertificate(der)
	if err != nil || base64.StdEncoding.EncodeToString(der) != certificate || r.rootOf(leaf) == nil {
		return door{}, errors.New("its signer is none of the venue's")
	}
	id, err := identityOf(leaf)
	if err != nil || id.Role != Link {
		return door{}, errors.New("its signer is no edge")
	}
	r.doors.Store(certificate, door{id, leaf.PublicKey})
	return door{id, leaf.PublicKey}, nil
}

// PublishedKey is one with which the venue's own ticketing signs, and ID is its kid.
type PublishedKey struct {
	ID  string
	Key crypto.PublicKey
}

// SetPublishedKeys replaces those that may sign tickets besides the folder's.
func (k *Keys) SetPublishedKeys(keys []PublishedKey) { k.published.Store(&keys) }

// ByPublishedKey tells whether a pass rests on one of those.
func (k *Keys) ByPublishedKey(pass Pass) bool {
	return pass.door == "" && !hasKey(k.current.Load().ticketKeys, pass.signer)
}

// SetRevocations replaces those of tickets.
func (k *Keys) SetRevocations(all []proto.Revocation) {
	byViewer := make(map[plan.ViewerID]int64, len(all))
	for _, r := range all {
		if byViewer[r.Viewer] = r.At; r.UntilUndone {
			byViewer[r.Viewer] = math.MaxInt64
		}
	}
	k.revokedAt.Store(&byViewer)
}

func (k *Keys) isRevoked(pass Pass) bool {
	return slices.ContainsFunc([]plan.ViewerID{pass.Viewer, pass.holder, pass.named}, func(viewer plan.ViewerID) bool {
		at, revoked := (*k.revokedAt.Load())[viewer]
		return revoked && pass.issued <= at
	})
}

// SameTicket tells whether two numbers can stand for one ticket. The status shows a long barcode by its hash, and a stock player that an edge
// has vouched for by a number of its own.
func SameTicket(a, b plan.ViewerID, edges []plan.EdgeID) bool {
	return slices.Contains(numbersOf(a, edges), b) || slices.Contains(numbersOf(b, edges), a)
}

func numbersOf(named plan.ViewerID, edges []plan.EdgeID) (all []plan.ViewerID) {
	for _, holder := range slices.Compact([]plan.ViewerID{named, ViewerOf(fmt.Sprint(uint64(named)))}) {
		all = append(all, holder, Pass{Sponsor: new(plan.EdgeID), holder: holder}.OnSharedLink().Viewer)
		for _, edge := range edges {
			all = append(all, guestOf(edge, holder))
		}
	}
	return all
}

// A JWT's header and its claims are each a JSON object, in base64. jwtWords finds both, and ticketWords the start of either.
var jwtWords, ticketWords = regexp.MustCompile(`eyJ[\w-]*\.eyJ[\w-]*\.`), regexp.MustCompile(`(^|\W|%7[Ee])eyJ`)

var errNoTicket = errors.New("that holds no ticket, or one that is cut short: give all of it, or its subject")

// HolderOf is the viewer that is named by the subject of the ticket in some text, such as a page's or a playlist's address.
func HolderOf(text string) (plan.ViewerID, error) {
	var holders []plan.ViewerID
	for _, words := range jwtWords.FindAllString(text, -1) {
		var claims ticketClaims
		if _, _, err := jwt.NewParser().ParseUnverified(words, &claims); err != nil {
			return 0, errNoTicket
		}
		holders = append(holders, viewerCalled(claims.Subject))
	}
	switch holders = slices.Compact(holders); len(holders) {
	case 0:
		return 0, errNoTicket
	case 1:
		return holders[0], nil
	}
	return 0, errors.New("that holds the tickets of several viewers: give each by itself")
}

// ViewerNamed is the one that an operator means by a whole ticket, by a ticket's subject, or by a number from the status.
func ViewerNamed(text string) (plan.ViewerID, error) {
	if text == "" || ticketWords.MatchString(text) {
		return HolderOf(text)
	}
	subjects, err := Subjects([]string{text})
	if err != nil {
		return 0, err
	}
	return viewerCalled(subjects[0]), nil
}
