package trust

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// edgesFile has the signature of each proto.EdgeAddress, by edge. Only the edges that share links have it.
const edgesFile = "edge-signatures.json"

// SignEdges adds to a folder of keys what phones need in order to believe the edges' URLs.
func (a *Authority) SignEdges(dir string, urls map[plan.EdgeID]string) error {
	signatures := map[plan.EdgeID][]byte{}
	for id, url := range urls {
		signatures[id] = ed25519.Sign(a.generations[0].manifestKey, proto.EdgeAddress(id, url))
	}
	text, _ := json.Marshal(signatures) // these types always encode
	return writeFiles(dir, map[string][]byte{edgesFile: text})
}

func readEdgeSignatures(dir string) (signatures map[plan.EdgeID][]byte, _ error) {
	text, err := os.ReadFile(filepath.Join(dir, edgesFile))
	if err == nil {
		err = json.Unmarshal(text, &signatures)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", edgesFile, err)
	}
	return signatures, nil
}

// EdgeSignature is nil for an edge that kestrel init has not signed.
func (k *Keys) EdgeSignature(id plan.EdgeID) []byte { return k.current.Load().edgeSignatures[id] }
