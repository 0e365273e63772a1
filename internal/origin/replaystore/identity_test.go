package replaystore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func savedFile(t *testing.T, dir string, d media.Description) []byte {
	t.Helper()
	saveErr := New(OS{}, dir).SaveTake(d)
	file, err := os.ReadFile(filepath.Join(dir, d.ID().String()+extension))
	if err = errors.Join(saveErr, err); err != nil {
		t.Fatal(err)
	}
	return file
}

// The backup has its description from before it expired, and its seq was gone when its turn came.
func TestAReplayThatExpiredDuringABackupKeepsNoOriginUnready(t *testing.T) {
	own, restored, d := t.TempDir(), t.TempDir(), media.Description{Feed: "goal", Take: 1, Kind: media.Replay, Length: 1, WasWhole: true}
	if err := os.WriteFile(filepath.Join(restored, d.ID().String()+extension), savedFile(t, own, d), 0o600); err != nil {
		t.Fatal(err)
	}
	for dir, lost := range map[string]bool{own: true, restored: false} {
		if takes, _, _, err := New(OS{}, dir).Load(); len(takes) != 1 || takes[0].WasWhole != lost {
			t.Errorf("a folder that has lost the seq (%v) has %+v: %v", lost, takes, err)
		}
	}
}

func TestSeqsAreNotReportedOnceTheirDamagedDescriptionIsDeleted(t *testing.T) {
	dir, d := t.TempDir(), media.Description{Feed: "goal", Take: 1, Kind: media.Replay, Length: 1}
	s, file := New(OS{}, dir), filepath.Join(dir, d.ID().String()+extension)
	if err := errors.Join(os.WriteFile(file, savedFile(t, dir, d)[:10], 0o600), s.SaveSet(media.Announcement{ID: d.ID()}, nil)); err != nil {
		t.Fatal(err)
	}
	_, orphans, _, _ := s.Load()
	if len(s.Undescribed(orphans)) != 1 || os.Remove(file) != nil {
		t.Fatalf("it has not reported %v", orphans)
	}
	for _, life := range []*Store{s, New(OS{}, dir)} {
		if _, _, unread, _ := life.Load(); len(unread)+len(life.Undescribed(orphans)) > 0 {
			t.Errorf("it reports %v and %v", unread, life.Undescribed(orphans))
		}
	}
}
