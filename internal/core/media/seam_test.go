package media

import (
	"crypto/sha256"
	"testing"
)

func TestASeamIsTheStateOfSHA256(t *testing.T) {
	// The one block of "abc", padded, leaves the state that FIPS 180 gives as its digest.
	block := make([]byte, sha256.BlockSize)
	copy(block, "abc\x80")
	block[len(block)-1] = 24
	h := sha256.New()
	h.Write(block)
	if got := seamOf(h); got != sha256.Sum256([]byte("abc")) {
		t.Errorf("the state is %x", got)
	}
}
