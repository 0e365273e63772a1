package ticketing

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

var confirmed = proto.Revocations{Version: 1_700_000_000_000, List: []proto.Revocation{{Viewer: 4711, At: 1_700_000_000}}}

// fileOf052 is as v0.5.2 saved that list.
const fileOf052 = `{"version":1700000000000,"list":[{"viewer":"4711","at":1700000000}]}`

func TestNoFlippedBitChangesWhoIsRevoked(t *testing.T) {
	var list []proto.Revocation
	restored := func(text []byte) *Revocations {
		list = nil
		r := NewRevocations("", func(l []proto.Revocation) { list = l })
		r.restore(text)
		return r
	}
	first, path := restored(nil), filepath.Join(t.TempDir(), "file")
	first.Take(&confirmed)
	if err := first.save(path); err != nil {
		t.Fatal(err)
	}
	file, _ := os.ReadFile(path)
	for text, checked := range map[string]bool{string(file): true, fileOf052: false} {
		if !restored([]byte(text)).Known() || !slices.Equal(list, confirmed.List) {
			t.Fatalf("%s is read as %v", text, list)
		}
		for bit := range 8 * len(text) {
			damaged := []byte(text)
			damaged[bit/8] ^= 1 << (bit % 8)
			r := restored(damaged)
			if checked && r.Known() && !slices.Equal(list, confirmed.List) {
				t.Errorf("it goes by %s", damaged)
			}
			if r.Take(&confirmed); !r.Known() || !slices.Equal(list, confirmed.List) {
				t.Errorf("%s outranks the controllers' list", damaged)
			}
		}
	}
	for _, text := range [][]byte{file, []byte(fileOf052)} {
		if restored(text).Take(&proto.Revocations{Version: 5}); !slices.Equal(list, confirmed.List) {
			t.Errorf("an older list outranks %s", text)
		}
	}
	first.Take(&proto.Revocations{Version: confirmed.Version + 1})
	if first.restore(file); len(list) > 0 {
		t.Error("a disk that is read late outranks a newer list")
	}
}

// The first list was made on a fast clock, and the store has since been lost.
func TestAListOfALaterEpochIsTakenWhateverItsVersion(t *testing.T) {
	var list []proto.Revocation
	r := NewRevocations("", func(l []proto.Revocation) { list = l })
	r.Take(&proto.Revocations{Version: confirmed.Version, Epoch: 4})
	if r.Take(&proto.Revocations{Version: 5, Epoch: 1004, List: confirmed.List}); !slices.Equal(list, confirmed.List) {
		t.Errorf("it goes by %v", list)
	}
}

func TestRevocationsOfControllersWithNoMajorityAddUpAndUndoNothing(t *testing.T) {
	var got []plan.ViewerID
	r := NewRevocations("", func(list []proto.Revocation) {
		got = nil
		for _, revoked := range list {
			got = append(got, revoked.Viewer)
		}
	})
	of := func(viewers ...plan.ViewerID) (list []proto.Revocation) {
		for _, viewer := range viewers {
			list = append(list, proto.Revocation{Viewer: viewer, UntilUndone: true})
		}
		return list
	}
	take := func(when string, m *proto.Revocations, want ...plan.ViewerID) {
		t.Helper()
		if r.Take(m); !slices.Equal(got, want) {
			t.Errorf("%s, the revoked are %v, not %v", when, got, want)
		}
	}
	first := proto.Revocations{Version: 5, List: of(1), Unstored: of(2)}
	take("on joining one controller", &first, 1, 2)
	r.restore(withChecksum([]byte(`{"version":5,"list":[{"viewer":"1","at":0,"until_undone":true}]}`)))
	take("on reading the disk late and joining another", &proto.Revocations{Version: 5, List: of(1), Unstored: of(3, 4)}, 1, 2, 3, 4)
	take("once the store has had 2 and undone it", &proto.Revocations{Version: 9, List: of(3, 4)}, 3, 4)
	take("on joining the first again", &first, 3, 4)
	second := proto.Revocations{Version: 5, List: of(1), Unstored: of(2, 6)}
	take("once that has taken another", second.Following(&first), 3, 4, 6)
}
