package store

import (
	"archive/zip"
	"maps"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Each folder was written by one of that release's three controllers. Link 1 was drained, and then another controller restarted.
func TestAStoreWhoseLogAddsMembersIsRead(t *testing.T) {
	for release, last := range map[string]plan.ID{"v0.1.0": {Epoch: 2, Slot: 17}, "v0.2.0": {Epoch: 1, Slot: 16}} {
		t.Run(release, func(t *testing.T) {
			files := must(zip.OpenReader("testdata/" + release + ".zip"))
			defer files.Close()
			s, _, _ := openStoreOn(t, files)
			if got := must(s.Drains(t.Context())); !maps.Equal(got, map[Target]bool{OfLink(1): true}) {
				t.Errorf("the drains are %v", got)
			}
			if reign, epoch := claim(t, s); reign.Last().ID.Before(last) || epoch <= last.Epoch {
				t.Errorf("epoch %d finds plan %v, and %v was acknowledged", epoch, reign.Last().ID, last)
			}
		})
	}
}

// Each folder was written by one of three controllers of the release that it is named after. Links 1 and 2 were drained, and link 2 let back.
func TestEachReleasesDrainsAreRead(t *testing.T) {
	for _, release := range []string{"a857d0a", "7725995", "9105861", "f23da6c"} {
		t.Run(release, func(t *testing.T) {
			files := must(zip.OpenReader("testdata/" + release + ".zip"))
			defer files.Close()
			s, _, _ := openStoreOn(t, files)
			if got := must(s.Drains(t.Context())); !maps.Equal(got, map[Target]bool{OfLink(1): true}) {
				t.Errorf("the drains are %v", got)
			}
			if reign, epoch := claim(t, s); reign.Unreadable != nil || reign.Last().ID.Slot == 0 || epoch <= reign.Last().ID.Epoch {
				t.Errorf("epoch %d finds plan %v, and %v", epoch, reign.Last().ID, reign.Unreadable)
			}
		})
	}
}
