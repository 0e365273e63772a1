package replaystore

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

var releases = []string{"a857d0a", "7725995", "9105861", "f23da6c", "a861d372"}

// folderOf is a copy of what an origin of a release wrote. "goal" and "wrong" were cut, and "wrong" was withdrawn.
func folderOf(t *testing.T, release string) string {
	files, err := zip.OpenReader("../../camera/testdata/" + release + ".zip")
	must(t, err)
	defer files.Close()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, files))
	return dir
}

// contents is all that a store gives.
type contents struct {
	takes  []media.Description
	sets   []media.Announcement
	videos [][]byte
}

func contentsOf(t *testing.T, s *Store) contents {
	takes, sets, unread, err := s.Load()
	if err != nil || len(unread) > 0 || len(takes) != 2 || len(sets) == 0 {
		t.Fatalf("it has %d takes and %d seqs, and cannot read %v: %v", len(takes), len(sets), unread, err)
	}
	c := contents{takes: takes, sets: sets}
	for _, set := range sets {
		for rung := range set.Sizes {
			video, _, err := s.Read(set.Ref(set.Seq, plan.Rung(rung)))
			must(t, err)
			c.videos = append(c.videos, video)
		}
	}
	return c
}

// fillingDisk has room for so many more files.
type fillingDisk struct {
	OS
	room *int
}

func (d fillingDisk) Rename(from, to string) error {
	if *d.room--; *d.room < 0 {
		return syscall.ENOSPC
	}
	return d.OS.Rename(from, to)
}

func TestEachReleasesFolderOpensWholeWhereverItsMigrationStops(t *testing.T) {
	for _, release := range releases {
		for room := range 5 {
			dir := folderOf(t, release)
			s := New(fillingDisk{room: &room}, dir)
			want := contentsOf(t, s)
			for range 2 {
				if must(t, s.Sync()); !reflect.DeepEqual(contentsOf(t, New(OS{}, dir)), want) {
					t.Fatalf("%s: the migration changed what is saved", release)
				}
				room = 100
			}
			names, _ := filepath.Glob(filepath.Join(dir, "[gw]*"+extension)) // goal, its seq, and wrong
			if len(names) != 3 {
				t.Errorf("%s: the files are %v", release, names)
			}
			for _, name := range names {
				file, err := os.ReadFile(name)
				if !bytes.HasPrefix(file, []byte(magic)) && (!strings.HasSuffix(name, "@0"+extension) || !bytes.HasPrefix(file, []byte(firstMagic))) {
					t.Errorf("%s: %s has not been migrated: %v", release, name, err)
				}
			}
			if buried, _ := filepath.Glob(filepath.Join(dir, "wrong*"+tombstone)); len(buried) != 1 {
				t.Errorf("%s: the tombstones are %v", release, buried)
			}
		}
	}
}

func TestAMigrationBringsBackNothingThatWasWithdrawnBeforeIt(t *testing.T) {
	dir := folderOf(t, "a857d0a")
	s := New(OS{}, dir)
	for _, d := range contentsOf(t, s).takes {
		d.Removal = media.Withdrawn
		must(t, s.SaveTake(d))
	}
	must(t, s.Sync())
	takes, sets, _, err := New(OS{}, dir).Load()
	if err != nil || len(sets) > 0 || len(takes) != 2 || takes[0].Removal != media.Withdrawn || takes[1].Removal != media.Withdrawn {
		t.Errorf("it has %+v and %+v: %v", takes, sets, err)
	}
}

// Every release before this format reads a file only if it has the first magic, or is a label's length and then JSON.
func TestNoEarlierReleaseCanReadADescription(t *testing.T) {
	angle := media.Description{Feed: "goal.net", Take: 2, Kind: media.Replay, Length: 1, Shot: media.Shot{Lead: media.ID{Feed: "goal", Take: 1}}}
	file := savedFile(t, t.TempDir(), angle)
	if bytes.HasPrefix(file, []byte(firstMagic)) || int(binary.BigEndian.Uint32(file)) <= maxLabelBytes {
		t.Errorf("it begins with %q", file[:headBytes])
	}
}

func TestAHeldReplayOfTheLastReleaseStaysHeld(t *testing.T) {
	dir, text := t.TempDir(), `{"Withheld":{"Feed":"goal","Take":1,"Kind":2,"Length":1,"Hold":1}}`
	head := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte(firstMagic), crc32.ChecksumIEEE([]byte(text))), uint32(len(text)))
	must(t, os.WriteFile(filepath.Join(dir, "goal~000000000001"+extension), append(head, text...), 0o600))
	for range 2 { // before its migration, and after
		s := New(OS{}, dir)
		if takes, _, _, err := s.Load(); len(takes) != 1 || takes[0].Hold != media.Held || takes[0].Length != 1 {
			t.Fatalf("it has %+v: %v", takes, err)
		}
		must(t, s.Sync())
	}
}
