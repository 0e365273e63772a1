package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The playbook copies a folder only if its fingerprint has changed.
func TestTheRadiusSecretIsReplacedWhenAskedAndChangesTheLocatorsFingerprint(t *testing.T) {
	v, dir := venue.Default(), t.TempDir()
	v.Controllers, v.Origins = []venue.Controller{{Name: "c0", Address: "unused:1", Peer: "unused:2"}}, []venue.Origin{{Name: "o0", Address: "unused:3"}}
	v.Edges, v.Links = []venue.Edge{{Name: "e0", ID: 9, Public: "unused:4", Address: "unused:5"}}, []venue.Link{{Name: "a", Kbps: 9000, Air: 0.8}}
	v.WiFi.Subnets = []string{"10.0.0.0/8"}
	c := initCmd{Venue: filepath.Join(dir, "venue.yaml"), Out: filepath.Join(dir, "hall"), KeepCertificates: true}
	rig.Must(t, v.Save(c.Venue))
	var secret, loaded string
	for i, replace := range []bool{false, false, true, false} {
		c.NewRadiusSecret = replace
		rig.Must(t, c.Run())
		locator, err := node.Open(filepath.Join(c.Out, node.LocatorFolder), "")
		rig.Must(t, err)
		now, err := os.ReadFile(filepath.Join(c.Out, node.LocatorFolder, node.RadiusSecretFile))
		rig.Must(t, err)
		if newSecret, newPrint := string(now) != secret, locator.Fingerprint().Loaded != loaded; i > 0 && (newSecret != replace || newPrint != replace) {
			t.Errorf("run %d changed the secret: %v, and the fingerprint: %v", i, newSecret, newPrint)
		}
		secret, loaded = string(now), locator.Fingerprint().Loaded
	}
}
