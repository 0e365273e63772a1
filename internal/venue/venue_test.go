package venue

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const smallest = `
controllers: [{name: c0, address: "c0:1", peer: "c0:2"}]
origins: [{name: o0, address: "o0:1"}]
links: [{name: L0, kbps: 300000, public: "[::1]:443"}]
`

func TestZerosComeBackAsDefaults(t *testing.T) {
	want, err := Parse([]byte(smallest))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "venue.yaml")
	if err := (&Venue{Controllers: want.Controllers, Origins: want.Origins, Links: want.Links}).Save(path); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(path); err != nil || !reflect.DeepEqual(got, want) || len(got.Ladder) != 6 {
		t.Errorf("loaded %+v, %v, want %+v", got, err, want)
	}
}

func TestEveryMistakeIsReportedByKey(t *testing.T) {
	_, err := Parse([]byte(`
ladder_kbps: [800, 700]
colour: red
brand: {accent: red, logo: crest.png}
revoked: [L1]
controllers:
  - {name: c0, address: "c0:1", peer: "c0:1"}
  - {name: operator, address: c1, peer: "c1:2"}
links:
  - {name: ../L0, id: 4, kbps: fast, public: "l:99999"}
  - {name: L1, id: 4, kbps: -1, public: "l:1", rate: 5}
  - name: L2
    id: 70000
    public: "l:2"
feeds: [{name: main}, {name: main}]
`))
	if err == nil {
		t.Fatal("no error")
	}
	for _, want := range []string{
		`ladder_kbps[1]: is 700`,
		`colour: no such key (line 3)`,
		`brand.accent: is "red"`,
		`brand.logo: is "crest.png"`,
		`controllers: has 2`,
		`controllers[0].peer: is "c0:1", and so is controllers[0].address`,
		`controllers[1].name: is "operator"`,
		`controllers[1].address: is "c1", want host:port`,
		`origins: has none`,
		`links[0].name: is "../L0"`,
		`links[0].kbps: cannot be "fast"`,
		`links[0].public: is "l:99999"`,
		`links[1].name: is "L1", and so is revoked[0]`,
		`links[1].id: is "4", and so is links[0].id`,
		`links[1].kbps: is -1`,
		`links[1].rate: no such key`,
		`links[2].id: cannot be "70000"`,
		`feeds[1].name: is "main"`,
	} {
		if !strings.Contains("\n"+err.Error(), "\n"+want) {
			t.Errorf("no line starts with %q in:\n%v", want, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(smallest))
	f.Add([]byte(smallest + "name: &a x\nrevoked: [*a]\nladder_kbps: [1, two]\netcd: {<<: {endpoints: y}, z: 1}"))
	f.Fuzz(func(t *testing.T, text []byte) {
		v, err := Parse(text)
		if err != nil {
			return
		}
		saved, err := v.Text()
		if err == nil {
			_, err = Parse(saved)
		}
		if err != nil {
			t.Errorf("a good venue went bad when saved: %v\n%s", err, saved)
		}
	})
}

func TestNoPartOfAVenueFileLoads(t *testing.T) {
	v, err := Parse([]byte(smallest + "revoked: [L7]"))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "venue.yaml")
	load := func(text []byte) (*Venue, error) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		return Load(path)
	}
	whole, _ := v.Text()
	_, older, _ := bytes.Cut(whole, []byte("\n")) // as versions with no checksum wrote it
	if got, err := load(whole); err != nil || !reflect.DeepEqual(got, v) {
		t.Errorf("a whole file loads as %+v, %v", got, err)
	}
	for end := range whole {
		if _, err := load(whole[:end]); err == nil {
			t.Errorf("the first %d of %d bytes load", end, len(whole))
		}
	}
	for end := range older {
		if got, err := load(older[:end]); err == nil {
			t.Errorf("the first %d bytes of an older file load, as %+v", end, got)
		}
		if got, err := LoadToCompare(path); err == nil {
			t.Errorf("init compares with the first %d bytes of an older file, as %+v", end, got)
		}
	}
	if _, err := load(bytes.Replace(whole, []byte("max_replays: 200"), []byte("max_replays: 20 "), 1)); err == nil {
		t.Error("a file with a flipped bit loads")
	}
}

// Versions with no checksum wrote an outside etcd's files after its prefix.
func TestNoPartOfAnOlderFileLoadsWithoutEtcdsCertificates(t *testing.T) {
	v, err := Parse([]byte(smallest + "etcd: {endpoints: ['https://etcd:2379'], ca: /ca.pem, cert: /cert.pem, key: /key.pem}"))
	if err != nil {
		t.Fatal(err)
	}
	whole, _ := v.Text()
	_, older, _ := bytes.Cut(whole, []byte("\n"))
	path := filepath.Join(t.TempDir(), "venue.yaml")
	for end := range older {
		if err := os.WriteFile(path, older[:end], 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := Load(path); err == nil {
			t.Errorf("the first %d of %d bytes load, with %+v", end, len(older), got.Etcd)
		}
	}
}

// They load for init to compare with, and for nothing else.
func TestWholeOlderFilesWithAnOutsideEtcdLoad(t *testing.T) {
	for _, etcd := range []string{
		"{endpoints: ['http://etcd:2379']}",
		"{endpoints: ['https://etcd:2379'], cert: /cert.pem, key: /key.pem}",
		"{endpoints: ['https://etcd:2379'], ca: /ca.pem}\nprofiling: true",
		"{endpoints: ['https://etcd:2379'], ca: /ca.pem}",
	} {
		v, err := Parse([]byte(smallest + "etcd: " + etcd))
		if err != nil {
			t.Fatal(err)
		}
		whole, _ := v.Text()
		_, older, _ := bytes.Cut(whole, []byte("\n"))
		path, newer := filepath.Join(t.TempDir(), "venue.yaml"), filepath.Join(t.TempDir(), "venue.yaml")
		if err := errors.Join(os.WriteFile(path, older, 0o600), v.Save(newer)); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil {
			t.Errorf("%s: a node runs on a file with no checksum", etcd)
		}
		last, errOlder := LoadToCompare(path)
		if _, err := Load(newer); err != nil || errOlder != nil || !reflect.DeepEqual(last, v) {
			t.Errorf("%s: %v, %v", etcd, err, errOlder)
		}
	}
}
