package ticketing

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
)

// Both files end in a JSON object, whose last field is a digest of all that comes before it. Those of v0.5.2 have none.
var checksumField = regexp.MustCompile(`(?s),"sha256":".{64}"}$`)

func withChecksum(text []byte) []byte {
	text = bytes.TrimSuffix(text, []byte("}"))
	return fmt.Appendf(bytes.Clone(text), `,"sha256":"%x"}`, sha256.Sum256(text))
}

// verifyChecksum tells whether a file has one, and fails if that is wrong.
func verifyChecksum(text []byte) (has bool, _ error) {
	at := checksumField.FindIndex(text)
	if at != nil && !bytes.Equal(text, withChecksum(text[:at[0]])) {
		return true, errors.New("its checksum is wrong")
	}
	return at != nil, nil
}
