package node

import (
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestEachSecretIsOnlyInTheFoldersThatNeedIt(t *testing.T) {
	v, err := venue.Parse([]byte(`
controllers: [{name: c0, address: "c0:1"}]
origins: [{name: o0, address: "o0:1"}]
edges: [{name: e0, id: 100, public: "e0:443", address: "e0:1"}]
links: [{name: r1, id: 1, kbps: 100000, air: 0.88}]
wifi: {subnets: [10.30.0.0/16]}
feeds: [{name: main, source: "rtsp://admin:of-the-camera@cam/live"}, {name: net, source: "srt://cam:9000?passphrase=of-the-sender"}]
doors: {jwks: "https://tickets.example/keys?token=of-the-ticketing"}
etcd: {endpoints: ["https://root:of-the-store@etcd:2379"]}
`))
	if err != nil {
		t.Fatal(err)
	}
	out := t.TempDir()
	if _, err := Init(v, out); err != nil {
		t.Fatal(err)
	}
	files := os.DirFS(out)
	read := func(path string) string {
		text, err := fs.ReadFile(files, path)
		if err != nil {
			t.Fatal(err)
		}
		return strings.TrimSpace(string(text))
	}
	for secret, want := range map[string]string{
		"of-the-camera": "encoder", "of-the-sender": "encoder", "of-the-ticketing": "e0", "of-the-store": "",
		read("authority/radius-secret"): "authority locator", read("authority/camera-key"): "authority encoder", read("authority/password"): "authority operator",
	} {
		holders := map[string]bool{}
		err := fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
			if folder, _, _ := strings.Cut(path, "/"); err == nil && !entry.IsDir() && strings.Contains(read(path), secret) {
				holders[folder] = true
			}
			return err
		})
		if got := strings.Join(slices.Sorted(maps.Keys(holders)), " "); got != want || err != nil {
			t.Errorf("%s is in the folders %q, want %q: %v", secret, got, want, err)
		}
	}
}
