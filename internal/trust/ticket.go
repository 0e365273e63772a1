package trust

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// ticketAudience keeps a token that the venue's system signed for another purpose from passing as a ticket.
const ticketAudience = "kestrel"

const maxTicketBytes = 4096

// Ticket signs a ticket. All tickets of one subject are one viewer.
func (a *Authority) Ticket(subject string, life time.Duration) (string, error) {
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.RegisteredClaims{
		Subject:   subject,
		Audience:  jwt.ClaimStrings{ticketAudience},
		ExpiresAt: jwt.NewNumericDate(time.Now().Add(life)),
	}).SignedString(a.ticketKey)
}

// VerifyTicket tells which viewer holds a ticket: a JWT with a sub, an exp and the aud "kestrel", signed by one of
// the ticket keys. Its errors never quote the token.
func (k *Keys) VerifyTicket(token string, now time.Time) (plan.ViewerID, error) {
	if len(token) > maxTicketBytes {
		return 0, fmt.Errorf("bad ticket: longer than %d bytes", maxTicketBytes)
	}
	var keys jwt.VerificationKeySet
	for _, key := range k.current.Load().ticketKeys {
		keys.Keys = append(keys.Keys, key)
	}
	var claims jwt.RegisteredClaims
	_, err := jwt.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) { return keys, nil },
		jwt.WithValidMethods([]string{"EdDSA", "ES256", "RS256"}), jwt.WithAudience(ticketAudience),
		jwt.WithExpirationRequired(), jwt.WithStrictDecoding(), jwt.WithTimeFunc(func() time.Time { return now }))
	if err != nil {
		return 0, fmt.Errorf("bad ticket: %w", err)
	}
	if claims.Subject == "" {
		return 0, errors.New("bad ticket: it has no sub")
	}
	return ViewerOf(claims.Subject), nil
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
