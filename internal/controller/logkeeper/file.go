package logkeeper

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/kestrel-fabric/kestrel/internal/core/originlog"
)

// File is in the controller's data folder. Its first line is the SHA-256 of the rest, which is the entries as JSON.
const File = "origin-log"

func encode(entries []originlog.Entry) []byte {
	text, _ := json.Marshal(entries) // strings
	return fmt.Appendf(nil, "%x\n%s", sha256.Sum256(text), text)
}

func decode(file []byte) (entries []originlog.Entry, _ error) {
	sum, text, _ := bytes.Cut(file, []byte("\n"))
	if string(sum) != fmt.Sprintf("%x", sha256.Sum256(text)) {
		return nil, errors.New("it does not match its checksum")
	}
	err := json.Unmarshal(text, &entries)
	return entries, err
}
