package rig

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Hall is a venue, and the folders that `kestrel init` writes for it.
type Hall struct {
	Venue *venue.Venue
	// Authority is nil until Init or OpenAuthority.
	Authority *trust.Authority

	t   testing.TB
	dir string
}

// NewHall stands for the folders in dir, which need not have been written yet.
func NewHall(t testing.TB, v *venue.Venue, dir string) *Hall { return &Hall{Venue: v, t: t, dir: dir} }

// Init writes the folders. It keeps the roots that are there.
func (h *Hall) Init() {
	var err error
	h.Authority, err = node.Init(h.Venue, h.dir)
	Must(h.t, err)
}

// OpenAuthority reads the authority of folders that something else has written.
func (h *Hall) OpenAuthority() {
	var err error
	h.Authority, err = trust.OpenAuthority(h.Dir(node.AuthorityFolder))
	Must(h.t, err)
}

// Dir is a node's folder, the encoder's or the operator's.
func (h *Hall) Dir(name string) string { return filepath.Join(h.dir, name) }

// Keys loads the keys in a folder, such as node.EncoderFolder.
func (h *Hall) Keys(folder string) *trust.Keys {
	keys, err := trust.Load(filepath.Join(h.Dir(folder), node.KeysFolder))
	Must(h.t, err)
	return keys
}

// CopyVenue has lists of nodes of its own, so that a test can put gates in their addresses.
func (h *Hall) CopyVenue() *venue.Venue {
	v := *h.Venue
	v.Controllers, v.Origins, v.Edges, v.Links = slices.Clone(v.Controllers), slices.Clone(v.Origins), slices.Clone(v.Edges), slices.Clone(v.Links)
	return &v
}

// SaveVenue gives one folder a venue file of its own.
func (h *Hall) SaveVenue(folder string, v *venue.Venue) {
	Must(h.t, v.Save(filepath.Join(h.Dir(folder), node.VenueFile)))
}

// Wipe empties the disk of a node that is stopped.
func (h *Hall) Wipe(name string) {
	Must(h.t, os.RemoveAll(filepath.Join(h.Dir(name), node.DataFolder)))
}

// ReplayFile finds the one file on an origin's disk with a replay's description, as "goal", or with one of its seqs, as "goal@1".
func (h *Hall) ReplayFile(origin, name string) string {
	return ReplayFile(h.t, filepath.Join(h.Dir(origin), node.DataFolder), name)
}

// ReplayFile is the same for any data folder.
func ReplayFile(t testing.TB, folder, name string) string {
	t.Helper()
	feed, _, _ := strings.Cut(name, "@")
	files, err := filepath.Glob(filepath.Join(folder, feed+"~????????????"+name[len(feed):]+".kestrel"))
	if len(files) != 1 {
		t.Fatalf("the files of %s are %v: %v", name, files, err)
	}
	return files[0]
}

// Proofs is what the machines of some controllers know of their disks, by the files that hold it.
func (h *Hall) Proofs(names ...string) map[string][]byte {
	found := map[string][]byte{}
	notes, _ := filepath.Glob(fmt.Sprintf("/dev/shm/kestrel-%d/*", os.Geteuid()))
	for _, path := range notes {
		text, _ := os.ReadFile(path) // another test's may be gone by now
		if slices.ContainsFunc(names, func(name string) bool { return bytes.Contains(text, fmt.Appendf(nil, "%q", h.Dir(name))) }) {
			found[path] = text
		}
	}
	return found
}

// Reboot has the machines of some controllers that are down forget what they knew of their disks, as a power cut does.
func (h *Hall) Reboot(names ...string) {
	for path := range h.Proofs(names...) {
		Must(h.t, os.Remove(path))
	}
}
