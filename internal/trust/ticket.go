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
)

// ticketAudience keeps a token that the venue's system signed for another purpose from passing as a ticket.
const ticketAudience = "kestrel"

const maxTicketBytes = 4096

type ticketClaims struct {
	jwt.RegisteredClaims
	// PublicHalf names the ticket's key (see proto.Shown).
	PublicHalf string `json:"kestrel_key,omitempty"`
}

// Ticket signs a ticket. All tickets of one subject are one viewer.
func (a *Authority) Ticket(subject string, life time.Duration) (string, error) {
	if !hasKey(a.ticketKeys, a.ticketKey.Public()) {
		return "", fmt.Errorf("no link would take the ticket, since the public half of %s is not in %s: run kestrel init --new-ticket-key, and apply it",
			ticketFile, ticketKeysFolder)
	}
	key := rand.Text()
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, ticketClaims{jwt.RegisteredClaims{
		Subject:   subject,
		Audience:  jwt.ClaimStrings{ticketAudience},
		ExpiresAt: jwt.NewNumericDate(time.Now().Add(life)),
	}, proto.PublicHalf(key)}).SignedString(a.ticketKey)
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
	until   time.Time
	signer  crypto.PublicKey
}

// CheckTicket wants a JWT with a sub, an exp, a kestrel_key and the aud "kestrel", signed by one of the ticket keys. The key, or
// a proof or a voucher for this link, must follow. It takes no heed of a secret before the JWT. Its errors never quote the token.
func (k *Keys) CheckTicket(token string, now time.Time) (pass Pass, err error) {
	if len(token) > maxTicketBytes {
		return pass, fmt.Errorf("bad ticket: longer than %d bytes", maxTicketBytes)
	}
	_, token = proto.SplitTicket(token)
	token, ending := proto.SplitToken(token)
	parser := jwt.NewParser(jwt.WithValidMethods([]string{"EdDSA", "ES256", "RS256"}), jwt.WithAudience(ticketAudience),
		jwt.WithExpirationRequired(), jwt.WithStrictDecoding(), jwt.WithTimeFunc(func() time.Time { return now }))
	var claims ticketClaims
	for _, pass.signer = range k.current.Load().ticketKeys { // there is always one
		_, err = parser.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) { return pass.signer, nil })
		if !errors.Is(err, jwt.ErrTokenSignatureInvalid) {
			break
		}
	}
	if err != nil {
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
	if voucher, isGuest := strings.CutPrefix(ending, voucherPrefix); isGuest {
		sponsor, err := k.checkVoucher(token, voucher)
		if err != nil {
			return Pass{}, fmt.Errorf("bad ticket: %w", err)
		}
		pass.Viewer, pass.Sponsor = guestOf(sponsor, pass.Viewer), &sponsor
	} else if !proto.Proves(ending, claims.PublicHalf, k.Identity().Edge) {
		return Pass{}, fmt.Errorf("bad ticket: %w", k.notMeantForHere())
	}
	return pass, nil
}

func (k *Keys) notMeantForHere() error {
	return fmt.Errorf("it is cut short, or was not meant for link %d", k.Identity().Edge)
}

// VerifyTicket is CheckTicket for a request that is over at once. It tells which viewer holds the ticket.
func (k *Keys) VerifyTicket(token string, now time.Time) (plan.ViewerID, error) {
	pass, err := k.CheckTicket(token, now)
	return pass.Viewer, err
}

// Honours tells whether a pass is still good: its ticket has not expired, and the key that signed it is still trusted.
// It checks no signature, and so costs next to nothing.
func (k *Keys) Honours(pass Pass, now time.Time) bool {
	return now.Before(pass.until) && hasKey(k.current.Load().ticketKeys, pass.signer)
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
