package node

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Fingerprint says what a node runs. An installer compares a running node's with that of the folder that the node
// should run, and the first field that differs says what to do. What files were copied would not tell it: an
// earlier run may have been cut short after copying them, and a node may refuse a reload.
type Fingerprint struct {
	// Shared is what all running nodes must agree on, so it cannot change one node at a time. It is compared between
	// versions, so its wording must stay as it is.
	Shared string `json:"shared"`
	// Version and Started change only with a restart. Started is a digest of the settings that a reload does not apply.
	Version string `json:"version"`
	Started string `json:"started"`
	// Loaded is a digest of the venue file and the keys, and changes with a reload.
	Loaded string `json:"loaded"`
}

// Fingerprint is the node's as of its last reload.
func (n *Node) Fingerprint() Fingerprint {
	f := n.opened
	f.Loaded = digest(n.Venue(), n.Keys.Digest())
	return f
}

func (n *Node) fingerprintAtStart() Fingerprint {
	v := n.Venue()
	var members []string
	for _, c := range v.Controllers {
		members = append(members, c.Name+"="+c.Peer)
	}
	shared := fmt.Sprintf("protocol %d, ladder_kbps %v, controllers %v, etcd %v", proto.Version, v.Ladder, members, v.Etcd.Endpoints)
	if len(v.Etcd.Endpoints) > 0 && v.Etcd.Prefix != venue.Default().Etcd.Prefix {
		shared += fmt.Sprintf(" under %q", v.Etcd.Prefix)
	}
	return Fingerprint{
		Shared:  shared,
		Version: Version,
		Started: digest(readAtStart(*v, n.Keys.Identity()), n.Keys.Signer()),
	}
}

// readAtStart blanks what a reload applies, and what the node does not use. So a key that is added to the venue file
// takes a restart until it is listed here.
func readAtStart(v venue.Venue, id trust.Identity) *venue.Venue {
	self, _ := v.Edge(id.Name)
	v.Edges, v.Links = []venue.Edge{self}, nil
	v.Brand, v.Doors = venue.Brand{}, venue.Doors{}
	v.Name, v.Revoked, v.LiveDelaySeconds, v.BookPercent, v.Profiling = "", nil, 0, 0, false
	v.WindowSeconds, v.WindowMB, v.MaxReplays, v.ReplaysMB, v.BoundsSetAt = 0, 0, 0, 0, 0
	if id.Role != trust.Link {
		v.CacheMB, v.CongestionControl = 0, ""
	}
	if id.Role != trust.Locator {
		v.WiFi.Locator = venue.Locator{}
	}
	if id.Role != trust.Encoder {
		v.Feeds, v.FrameRate = nil, 0
	}
	return &v
}

func digest(v *venue.Venue, keys []byte) string {
	text, _ := v.Text() // it was parsed from text
	return fmt.Sprintf("%.8x", sha256.Sum256(append(text, keys...)))
}

// publishFingerprint writes it to the folder that systemd keeps for as long as the process runs.
func (n *Node) publishFingerprint() {
	dir := os.Getenv("RUNTIME_DIRECTORY")
	if dir == "" {
		return
	}
	text, _ := json.Marshal(n.Fingerprint()) // it has only strings
	if err := atomicfile.Write(filepath.Join(dir, "fingerprint.json"), text); err != nil {
		slog.Error("cannot write the fingerprint", "node", n.Name, "error", err)
	}
}
