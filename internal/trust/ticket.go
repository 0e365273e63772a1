package trust

import (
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

// Ticket signs a ticket. All tickets of one subject are one viewer.
func (a *Authority) Ticket(subject string, life time.Duration) (string, error) {
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.RegisteredClaims{
		Subject:   subject,
		Audience:  jwt.ClaimStrings{ticketAudience},
		ExpiresAt: jwt.NewNumericDate(time.Now().Add(life)),
	}).SignedString(a.ticketKey)
	return proto.JoinTicket(proto.Secret(strings.TrimSpace(string(a.sealKey)), ViewerOf(subject)), token), err
}

// RotateSealKey gives the authority in dir a new key for the secrets of tickets. Older tickets' seals are then no good.
func RotateSealKey(dir string) error {
	return writeFiles(dir, map[string][]byte{sealKeyFile: []byte(rand.Text() + "\n")})
}

// SealKey gives the secret of every ticket (see proto.Secret). Only controllers know.
func (k *Keys) SealKey() string { return k.current.Load().sealKey }

// VerifyTicket tells which viewer holds a ticket: a JWT with a sub, an exp and the aud "kestrel", signed by one of
// the ticket keys. It takes no heed of a secret before that. Its errors never quote the token.
func (k *Keys) VerifyTicket(token string, now time.Time) (plan.ViewerID, error) {
	if len(token) > maxTicketBytes {
		return 0, fmt.Errorf("bad ticket: longer than %d bytes", maxTicketBytes)
	}
	_, token = proto.SplitTicket(token)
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
