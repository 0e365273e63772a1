package replaystore

import (
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

type fullDisk struct{ OS }

func (fullDisk) Create(string) (File, error) { return nil, syscall.ENOSPC }

func TestSeqsThatAFullDiskGivesUpDoNotPassForLost(t *testing.T) {
	dir, d := t.TempDir(), media.Description{Feed: "goal", Take: 1, Kind: media.Replay, Length: 1, WasWhole: true}
	if err := New(OS{}, dir).SaveTake(d); err != nil {
		t.Fatal(err)
	}
	full := New(fullDisk{}, dir)
	_, _, _, _ = full.Load()
	if d.Removal = media.Expired; full.SaveTake(d) == nil {
		t.Error("a full disk has saved it")
	}
	if takes, _, _, err := New(OS{}, dir).Load(); len(takes) != 1 || takes[0].Removal != media.Expired {
		t.Errorf("the next life has %+v: %v", takes, err)
	}
}
