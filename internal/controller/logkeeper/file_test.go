package logkeeper

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/originlog"
)

// stored is a file as version 0.6.0 writes it.
const stored = `d10d738920721a47f528a5137985a089613584b5058c5397107155748d938b0e
[{"kind":"founded","name":"c0"}]`

func TestAStoredLogOpensWholeOrNotAtAll(t *testing.T) {
	if entries, err := decode([]byte(stored)); err != nil || !slices.Equal(entries, []originlog.Entry{originlog.FoundingOf("c0")}) {
		t.Errorf("it has %v: %v", entries, err)
	}
	for i := range len(stored) {
		flipped := []byte(stored)
		flipped[i] ^= 1
		for _, file := range [][]byte{flipped, flipped[:i]} {
			if entries, err := decode(file); err == nil || len(entries) > 0 {
				t.Fatalf("%q is read as %v", file, entries)
			}
		}
	}
}
