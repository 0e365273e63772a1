package node

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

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
	// Addresses is a digest of where the nodes dial each other. When it changes, all nodes must be reloaded together.
	Addresses string `json:"addresses"`
	// Loaded is a digest of the venue file and the keys, and changes with a reload.
	Loaded string `json:"loaded"`
}

// Fingerprint is the node's as of its last reload.
func (n *Node) Fingerprint() Fingerprint {
	v := n.Venue()
	return Fingerprint{
		Shared:    shared(n.opened, v),
		Version:   Version,
		Started:   digest(readAtStart(*n.opened, n.Keys.Identity()), n.firstSigner),
		Addresses: dialled(v),
		Loaded:    digest(v, n.Keys.Digest()),
	}
}

func dialled(v *venue.Venue) string {
	others := fmt.Append(nil, v.Witnesses())
	for _, e := range v.AllEdges() {
		others = fmt.Appendln(others, e.Address)
	}
	return digest(&venue.Venue{Controllers: v.Controllers, Origins: v.Origins}, others)
}

// shared has the controllers' peer addresses, each after an equals sign. Those alone a reload can change.
func shared(opened, newest *venue.Venue) string {
	var members []string
	for _, c := range opened.Controllers {
		listed, _ := newest.Controller(c.Name)
		members = append(members, c.Name+"="+listed.Peer)
	}
	text := fmt.Sprintf("protocol %d, ladder_kbps %v, controllers %v, etcd %v", proto.Version, opened.Ladder, members, opened.Etcd.Endpoints)
	if len(opened.Etcd.Endpoints) > 0 && opened.Etcd.Prefix != venue.Default().Etcd.Prefix {
		text += fmt.Sprintf(" under %q", opened.Etcd.Prefix)
	}
	return text
}

// readAtStart blanks what a reload applies, and what the node does not use. So a key that is added to the venue file
// takes a restart until it is listed here.
func readAtStart(v venue.Venue, id trust.Identity) *venue.Venue {
	edge, _ := v.Edge(id.Name)
	edge.Address, edge.Kbps, v.Rooms = "", 0, nil
	controller, _ := v.Controller(id.Name)
	controller.Address, controller.Peer, controller.Console = "", "", ""
	v.Edges, v.Links, v.Controllers, v.WitnessPort = []venue.Edge{edge}, nil, []venue.Controller{controller}, 0
	v.Origins = slices.Clone(v.Origins)
	for i := range v.Origins {
		if v.Origins[i].Address = ""; v.Origins[i].Name != id.Name {
			v.Origins[i].Ops = ""
		}
	}
	v.Brand, v.Doors = venue.Brand{}, venue.Doors{}
	v.Name, v.Revoked, v.LiveDelaySeconds, v.BookPercent, v.Profiling = "", nil, 0, 0, false
	v.WindowSeconds, v.WindowMB, v.MaxReplays, v.ReplaysMB, v.BoundsSetAt = 0, 0, 0, 0, 0
	if id.Role != trust.Origin {
		v.Origins = nil
	}
	if id.Role != trust.Link {
		v.CacheMB, v.CongestionControl, v.DSCP = 0, "", ""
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
