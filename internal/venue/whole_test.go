package venue

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestBugNoPartOfTheSamplePassesForWhole(t *testing.T) {
	sample, err := os.ReadFile("../../deploy/venue.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if err := CheckWhole(sample, nil, nil); err != nil {
		t.Error(err)
	}
	for end := range len(sample) - 1 {
		if _, err := Parse(sample[:end]); err == nil && CheckWhole(sample[:end], nil, nil) == nil {
			t.Fatalf("the first %d of %d bytes pass", end, len(sample))
		}
	}
}

// The file has no mark of its end, as none had in v0.3.0. It is edited near its start, and cut anywhere.
func TestBugNoPartOfAnEditedFileLosesWhatTheVenueHad(t *testing.T) {
	const before = `name: Old Hall
controllers: [{name: c0, address: c0:1, peer: c0:2}]
origins: [{name: o0, address: o0:1}]
links:
  - {name: L0, kbps: 1000, public: L0:1}
  # the south stand
  - name: L1
    public: L1:1
    id: 1
    kbps: 1000
    ops: L1:9
`
	for _, tail := range []string{"", "cache_mb: 800\n", "revoked:\n  - L7\n  - L8\n", "brand:\n  accent: '#ffffff'\n  background: '#000000'\n",
		"ladder_kbps:\n  - 800\n  - 1400\n  - 2400\n", "etcd:\n  endpoints: ['https://e:1']\n  ca: /ca.pem\n", "profiling: true\n"} {
		last, errLast := Parse([]byte(before + tail))
		edited := []byte(strings.Replace(before, "Old", "New", 1) + tail)
		meant, errMeant := Parse(edited)
		if err := CheckWhole(edited, last, nil); err != nil || errLast != nil || errMeant != nil {
			t.Fatal(err, errLast, errMeant)
		}
		for end := range edited {
			if v, err := Parse(edited[:end]); err == nil && !reflect.DeepEqual(v, meant) && CheckWhole(edited[:end], last, nil) == nil {
				t.Errorf("this passes:\n%s", edited[:end])
			}
		}
		if err := CheckWhole([]byte(before+EndMark), last, nil); err != nil {
			t.Errorf("a whole file cannot drop %q: %v", tail, err)
		}
	}
}

// The file has no mark of its end. An edit adds lines there, and a cut takes them off again.
func TestBugNoPartOfAnUnmarkedFileLosesWhatAnEditAdded(t *testing.T) {
	if knownbug.Fails(t, "N-venue-1") {
		return
	}
	const before = `name: Old Hall
controllers: [{name: c0, address: c0:1, peer: c0:2}]
origins: [{name: o0, address: o0:1}]
links: [{name: L0, kbps: 1000, public: L0:1}]
`
	edited := []byte(before + "revoked:\n  - L7\n  - L8\n")
	last, _ := Parse([]byte(before))
	meant, _ := Parse(edited)
	for end := range edited {
		if v, err := Parse(edited[:end]); err == nil && !reflect.DeepEqual(v, meant) && CheckWhole(edited[:end], last, []byte(before)) == nil {
			t.Errorf("this passes:\n%s", edited[:end])
		}
	}
}

// An older init wrote its default for cache_mb into the nodes' files, and kept no copy of the operator's.
func TestBugAFileThatLeftTheCacheToAnOlderDefaultIsWhole(t *testing.T) {
	const file = "controllers: [{name: c0, address: c0:1, peer: c0:2}]\norigins: [{name: o0, address: o0:1}]\nlinks: [{name: L0, kbps: 1000, public: L0:1}]\n"
	for _, line := range []string{"cache_mb: 48\n", "cache_mb: 80\n"} {
		last, err := Parse([]byte(file + line))
		if err != nil {
			t.Fatal(err)
		}
		if err := CheckWhole([]byte(file), last, nil); err != nil {
			t.Errorf("after the default of %s%v", line, err)
		}
		if CheckWhole([]byte(file), last, []byte(file+line)) == nil {
			t.Errorf("a file may drop the operator's own %s", line)
		}
	}
}
