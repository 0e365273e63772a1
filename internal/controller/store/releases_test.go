package store

import (
	"archive/zip"
	"maps"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Each folder was written by one of that release's three controllers. Link 1 was drained, and then another controller restarted.
func TestBugAStoreWhoseLogAddsMembersIsRead(t *testing.T) {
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
