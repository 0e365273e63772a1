package proto

import (
	"crypto/ed25519"
	"encoding/base64"
)

const stockPlayer = "kestrel stock player"

// StockMark shows that a ticket's key has been given to a stock player. No phone ever makes one. It is written in the secret's place,
// and by itself lets nobody in (see trust.Keys.Vouch).
func StockMark(key string) string {
	return base64.RawURLEncoding.EncodeToString(ed25519.Sign(signerOf(key), []byte(stockPlayer)))
}

// IsStockMark tells whether some text has the form of one, which no secret has.
func IsStockMark(text string) bool { return decodeProof(text) != nil }

// MarksStock tells whether some text is the StockMark of the key that a JWT names.
func MarksStock(text, publicHalf string) bool {
	public, err := base64.RawURLEncoding.DecodeString(publicHalf)
	return err == nil && len(public) == ed25519.PublicKeySize && ed25519.Verify(public, []byte(stockPlayer), decodeProof(text))
}
