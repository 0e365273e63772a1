package console

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

func TestAReplayThatOnlyOneOriginHasSavedIsCounted(t *testing.T) {
	camera, shared := ingest.Status{FullName: "main~1"}, ingest.Status{FullName: "a~1", Saved: true}
	got := soleCopies([][]ingest.Status{
		{camera, shared, {FullName: "b~1", Saved: true}, {FullName: "c~1", Saved: true}},
		{camera, shared, {FullName: "b~1"}},
	})
	if !slices.Equal(got, []int{2, 0}) {
		t.Errorf("got %v", got)
	}
}
