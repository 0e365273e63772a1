package trust

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
)

// ticketAudience keeps a token that the venue's system signed for another purpose from passing as a ticket.
const ticketAudience = "kestrel"

// TicketAlgorithms are those of RFC 7518 and RFC 8037 that sign with a private key.
var TicketAlgorithms = []string{"EdDSA", "ES256", "ES384", "ES512", "RS256", "RS384", "RS512", "PS256", "PS384", "PS512"}

const maxTicketBytes = 4096

type ticketClaims struct {
	jwt.RegisteredClaims
	// PublicHalf names the ticket's key (see proto.Shown).
	PublicHalf string `json:"kestrel_key,omitempty"`
	// DoorsClosedAt is that of the venue file of the edge that made it.
	DoorsClosedAt int64 `json:"kestrel_closed,omitempty"`
	// Stock says that it was made for a stock player, and that nobody has its key.
	Stock bool `json:"kestrel_stock,omitempty"`
	// Feeds are those that it opens.
	Feeds rights.Set `json:"kestrel_feeds,omitzero"`
	// Walk says that the results of its walk tests are kept.
	Walk bool `json:"kestrel_walk,omitempty"`
}

// clockLeeway is how far an edge's clock may be behind that of the venue's ticketing. It does not put off an expiry.
const clockLeeway = time.Minute

// GetNotBefore implements jwt.Claims.
func (c ticketClaims) GetNotBefore() (*jwt.NumericDate, error) {
	if c.NotBefore == nil {
		return c.RegisteredClaims.GetNotBefore()
	}
	return jwt.NewNumericDate(c.NotBefore.Add(-clockLeeway)), nil
}

func newClaims(subject, key string, until time.Time) ticketClaims {
	return ticketClaims{
		RegisteredClaims: jwt.RegisteredClaims{Subject: subject, Audience: jwt.ClaimStrings{ticketAudience}, ExpiresAt: jwt.NewNumericDate(until)},
		PublicHalf:       proto.PublicHalf(key),
	}
}

// ErrUnknownSigner is why a ticket is bad that no known key has signed.
var ErrUnknownSigner = jwt.ErrTokenSignatureInvalid

// Ticket signs a ticket. All tickets of one subject are one viewer. With no feeds it opens all that are not restricted.
func (a *Authority) Ticket(subject string, life time.Duration, feeds ...rights.Grant) (string, error) {
	return a.ticket(subject, life, ticketClaims{Feeds: feeds})
}

// WalkTicket signs one whose walk tests go to the console.
func (a *Authority) WalkTicket(subject string, life time.Duration, feeds ...rights.Grant) (string, error) {
	return a.ticket(subject, life, ticketClaims{Feeds: feeds, Walk: true})
}

// StockTicket signs one with which a stock player can start at a single edge.
func (a *Authority) StockTicket(subject string, life time.Duration, edge plan.EdgeID, feeds ...rights.Grant) (string, error) {
	ticket, err := a.ticket(subject, life, ticketClaims{Feeds: feeds, Stock: true})
	_, token := proto.SplitTicket(ticket)
	return proto.Shown(token, edge), err
}

func (a *Authority) ticket(subject string, life time.Duration, grants ticketClaims) (string, error) {
	if !hasKey(a.ticketKeys, a.ticketKey.Public()) {
		return "", fmt.Errorf("no link would take the ticket, since the public half of %s is not in %s: run kestrel init --new-ticket-key, and apply it",
			ticketFile, ticketKeysFolder)
	}
	key := rand.Text()
	claims := newClaims(subject, key, time.Now().Add(life))
	claims.IssuedAt, claims.Stock, claims.Feeds, claims.Walk = jwt.NewNumericDate(time.Now()), grants.Stock, grants.Feeds, grants.Walk
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(a.ticketKey)
	if len(token) > maxTicketBytes/2 { // a voucher must fit after it
		return "", errors.New("the ticket would be too long: name fewer feeds")
	}
	return proto.JoinTicket(proto.Secret(strings.TrimSpace(string(a.sealKey)), ViewerOf(subject)), token+"."+key), err
}

// RotateSealKey gives the authority in dir a new key for the secrets of tickets. Older tickets' seals are then no good.
func RotateSealKey(dir string) error {
	return writeFiles(dir, map[string][]byte{sealKeyFile: []byte(rand.Text() + "\n")})
}

// SealKey gives the secret of every ticket (see proto.Secret). Only controllers know.
func (k *Keys) SealKey() string { return k.current.Load().sealKey }

// Pass is a ticket that was found good.
type Pass struct {
	Viewer plan.ViewerID
	// Sponsor is the link whose guest the viewer is, or nil if the fan showed the ticket's key or its proof.
	Sponsor *plan.EdgeID
	Rights  rights.Set
	// Walker is the subject of a WalkTicket, and otherwise empty.
	Walker string
	until  time.Time
	// These tell whether it is a stock player's.
	madeForStock     bool
	mark, publicHalf string
	// Either signer or door, which is an edge's certificate, has signed it.
	signer        crypto.PublicKey
	door          string
	doorsClosedAt int64
	// holder is the ticket's own viewer, and named is the one that an operator means by its subject.
	holder, named plan.ViewerID
	issued        int64 // in Unix seconds, or 0
}

// CheckTicket wants a JWT with a sub, an exp, a kestrel_key and the aud "kestrel", signed by one of the ticket keys. The key, or
// a proof or a voucher for this link, must follow. It takes no heed of a secret before the JWT. Its errors never quote the token.
func (k *Keys) CheckTicket(token string, now time.Time) (pass Pass, err error) {
	if len(token) > maxTicketBytes {
		return pass, fmt.Errorf("bad ticket: longer than %d bytes", maxTicketBytes)
	}
	mark, token := proto.SplitTicket(token)
	token, ending := proto.SplitToken(token)
	var claims ticketClaims
	if pass, err = k.checkJWT(token, now, &claims); err != nil {
		return Pass{}, fmt.Errorf("bad ticket: %w", err)
	}
	if claims.Subject == "" {
		return Pass{}, errors.New("bad ticket: it has no sub")
	}
	if claims.PublicHalf == "" {
		return Pass{}, errors.New("bad ticket: it has no kestrel_key, so ask the venue for a new one")
	}
	// Counted from now, so that setting the machine's clock later ends no pass.
	pass.Viewer, pass.until = ViewerOf(claims.Subject), now.Add(claims.ExpiresAt.Sub(now))
	pass.holder, pass.named = pass.Viewer, viewerCalled(trimUnseen(claims.Subject))
	pass.madeForStock, pass.mark, pass.publicHalf = claims.Stock, strings.Clone(mark), claims.PublicHalf
	if voucher, isGuest := strings.CutPrefix(ending, voucherPrefix); isGuest {
		sponsor, err := k.checkVoucher(token, voucher)
		if err != nil {
			return Pass{}, fmt.Errorf("bad ticket: %w", err)
		}
		pass.Viewer, pass.Sponsor = guestOf(sponsor, pass.Viewer), &sponsor
	} else if !proto.Proves(ending, claims.PublicHalf, k.Identity().Edge) {
		return Pass{}, fmt.Errorf("bad ticket: %w", k.notMeantForHere())
	}
	if pass.door == "" { // or a stolen edge could open a restricted camera at the others
		if pass.Rights = claims.Feeds; claims.Walk {
			pass.Walker = claims.Subject
		}
	}
	if claims.IssuedAt != nil && pass.door == "" {
		pass.issued = claims.IssuedAt.Unix()
	}
	if k.isRevoked(pass) {
		return Pass{}, errors.New("bad ticket: the venue has revoked it")
	}
	return pass, nil
}

// ClaimedRights is what a ticket says that it opens. It checks nothing, and so is only for the ticket's holder.
func ClaimedRights(ticket string) rights.Set {
	var claims ticketClaims
	_, token := proto.SplitTicket(ticket)
	signed, _ := proto.SplitToken(token)
	_, _, _ = jwt.NewParser().ParseUnverified(signed, &claims) // an edge says what is wrong with it
	return claims.Feeds
}

// checkJWT fills in claims, and the pass's signer or door.
func (k *Keys) checkJWT(token string, now time.Time, claims *ticketClaims) (pass Pass, err error) {
	parser := jwt.NewParser(jwt.WithValidMethods(TicketAlgorithms), jwt.WithAudience(ticketAudience),
		jwt.WithExpirationRequired(), jwt.WithStrictDecoding(), jwt.WithTimeFunc(func() time.Time { return now }))
	unchecked, _, err := parser.ParseUnverified(token, claims)
	if err != nil {
		return pass, err
	}
	kid, _ := unchecked.Header["kid"].(string)
	signers := k.ticketKeys(kid)
	if pass.door, _ = unchecked.Header[doorHeader].(string); pass.door != "" {
		pass.doorsClosedAt = claims.DoorsClosedAt
		door, err := k.door(pass)
		if err != nil {
			return pass, err
		}
		if edge, walkIn := proto.DoorOf(ViewerOf(claims.Subject)); !walkIn || edge != door.Edge {
			return pass, fmt.Errorf("%s may sign none for that viewer", door.Name)
		}
		signers = []crypto.PublicKey{door.key}
	}
	for _, pass.signer = range signers { // there is always one
		_, err = parser.ParseWithClaims(token, claims, func(*jwt.Token) (any, error) { return pass.signer, nil })
		if !errors.Is(err, ErrUnknownSigner) {
			return pass, err
		}
	}
	return pass, fmt.Errorf("%w: no key that this edge knows has signed it, by one of %s", ErrUnknownSigner, strings.Join(TicketAlgorithms, ", "))
}

// ticketKeys are the published ones that a kid, unless it is empty, may stand for, and then the folder's.
func (k *Keys) ticketKeys(kid string) (keys []crypto.PublicKey) {
	for _, published := range *k.published.Load() {
		if kid == "" || published.ID == "" || published.ID == kid {
			keys = append(keys, published.Key)
		}
	}
	return append(keys, k.current.Load().ticketKeys...)
}

func (k *Keys) notMeantForHere() error {
	return fmt.Errorf("it is cut short, or was not meant for link %d", k.Identity().Edge)
}

// VerifyTicket is CheckTicket for a request that is over at once. It tells which viewer holds the ticket.
func (k *Keys) VerifyTicket(token string, now time.Time) (plan.ViewerID, error) {
	pass, err := k.CheckTicket(token, now)
	return pass.Viewer, err
}

// Honours tells whether a pass is still good: its ticket has neither expired nor been revoked, and the key that signed it is still trusted.
// It checks no signature, and so costs next to nothing.
func (k *Keys) Honours(pass Pass, now time.Time) bool {
	if !now.Before(pass.until) || k.isRevoked(pass) {
		return false
	}
	if pass.door != "" {
		_, err := k.door(pass)
		return err == nil
	}
	return hasKey(k.current.Load().ticketKeys, pass.signer) || hasKey(k.ticketKeys(""), pass.signer)
}

// ViewerOf is the viewer that a ticket's subject stands for. A plain decimal is itself, so an operator can search
// for it. Any other is hashed into the upper half of the range, where no decimal lands.
func ViewerOf(subject string) plan.ViewerID {
	if n, err := strconv.ParseUint(subject, 10, 63); err == nil && strconv.FormatUint(n, 10) == subject {
		return plan.ViewerID(n)
	}
	sum := sha256.Sum256([]byte(subject))
	return plan.ViewerID(binary.BigEndian.Uint64(sum[:]) | 1<<63)
}
