package replaystore

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// shortenNames names a folder's files as earlier releases did.
func shortenNames(t *testing.T, dir string) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"+extension))
	must(t, err)
	for _, path := range paths {
		short, _ := hintOf(filepath.Base(path)).names()
		if _, err := os.Stat(filepath.Join(dir, short)); err != nil {
			must(t, os.Rename(path, filepath.Join(dir, short)))
		}
	}
}

// unpack writes over files of the same names, as tar does, and opens the folder.
func unpack(t *testing.T, backup, dir string) *Store {
	names, err := OS{}.List(backup)
	must(t, err)
	for _, name := range names {
		file, err := os.ReadFile(filepath.Join(backup, name))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, name), file, 0o600))
	}
	return New(OS{}, dir)
}

func goal(take media.Take) media.Description {
	return media.Description{Feed: "goal", Take: take, Kind: media.Replay, Length: 1}
}

func folderWith(t *testing.T, d media.Description) string {
	s := New(OS{}, t.TempDir())
	must(t, s.SaveTake(d))
	must(t, s.SaveSet(media.Announcement{ID: d.ID(), Sizes: []int{len(video)}, Digests: []media.Digest{sha256.Sum256(video)}}, [][]byte{video}))
	return s.dir
}

func TestNoReleasesBackupWritesOverANewerReplayOfTheSameName(t *testing.T) {
	backups := map[string]string{"today": folderWith(t, goal(1))}
	for _, release := range releases {
		backups[release] = folderOf(t, release)
	}
	for release, backup := range backups {
		oldTakes, oldSets, _, err := New(OS{}, backup).Load()
		must(t, err)
		s := unpack(t, backup, folderWith(t, goal(2)))
		takes, sets, _, err := s.Load()
		if err != nil || len(takes) != len(oldTakes)+1 || len(sets) != len(oldSets)+1 {
			t.Errorf("%s: it has %d takes and %d seqs, and the backup %d and %d: %v", release, len(takes), len(sets), len(oldTakes), len(oldSets), err)
		}
		for _, set := range sets {
			_, _, err := s.Read(set.Ref(set.Seq, 0))
			must(t, err)
		}
	}
}

func TestAReplayThatABackupBringsAgainIsReadFromEitherFileAndWithdrawnFromBoth(t *testing.T) {
	for _, damaged := range []string{"goal@0", "goal~000000000001@0"} {
		d := goal(1)
		backup := folderWith(t, d)
		shortenNames(t, backup)
		s := unpack(t, backup, folderWith(t, d))
		_, _, _, err := s.Load()
		must(t, err)
		must(t, os.Truncate(s.path(damaged+extension), 20))
		_, _, err = s.Read(d.ID().Ref(0, 0))
		must(t, err)
		d.Removal = media.Withdrawn
		must(t, s.SaveTake(d))
		if left, _ := filepath.Glob(s.path("*" + extension)); len(left) != 1 {
			t.Errorf("the withdrawal leaves %v", left)
		}
	}
}

func TestABackupDoesNotUndoANewerEvent(t *testing.T) {
	backup, dir, tonight := t.TempDir(), t.TempDir(), time.Unix(1e9, 0).UTC()
	must(t, New(OS{}, backup).SaveEvent(media.Event{Number: 7, Title: "last week", Started: tonight.AddDate(0, 0, -7)}))
	must(t, New(OS{}, dir).SaveEvent(media.Event{Number: 1, Title: "tonight", Started: tonight}))
	s := unpack(t, backup, dir)
	got, _, err := s.LoadEvent()
	if want := (media.Event{Number: 8, Title: "tonight", Started: tonight}); got != want || err != nil {
		t.Errorf("the event is %+v, want %+v: %v", got, want, err)
	}
	must(t, s.SaveEvent(got))
	if left, _ := filepath.Glob(s.path("*")); len(left) != 2 {
		t.Errorf("saving it leaves %v", left)
	}
}
