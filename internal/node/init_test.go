package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestABackupOfTheAuthorityHasTheRadiusSecret(t *testing.T) {
	v, err := venue.Parse([]byte(`
controllers: [{name: c0, address: "c0:1"}]
origins: [{name: o0, address: "o0:1"}]
edges: [{name: e0, id: 100, public: "e0:443", address: "e0:1"}]
links: [{name: r1, id: 1, kbps: 100000, air: 0.88}]
wifi: {subnets: [10.30.0.0/16]}
`))
	if err != nil {
		t.Fatal(err)
	}
	out := t.TempDir()
	secretAfter := func(lost string) string {
		t.Helper()
		if err := os.RemoveAll(filepath.Join(out, lost)); err != nil {
			t.Fatal(err)
		}
		if _, err := Init(v, out); err != nil {
			t.Fatal(err)
		}
		secret, _ := os.ReadFile(filepath.Join(out, LocatorFolder, RadiusSecretFile))
		return string(secret)
	}
	first := secretAfter(LocatorFolder)
	for _, lost := range []string{LocatorFolder, AuthorityFolder + "/radius-secret", LocatorFolder} {
		if got := secretAfter(lost); got != first || got == "" {
			t.Errorf("without %s the secret is %q, and it was %q", lost, got, first)
		}
	}
}
