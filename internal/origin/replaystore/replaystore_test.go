package replaystore

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

var video = []byte("video")

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func TestNoFlippedBitPassesForWhatWasSaved(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	dir := t.TempDir()
	set := media.Announcement{ID: media.ID{Feed: "goal", Take: 7}, Sizes: []int{len(video)}, Digests: []media.Digest{sha256.Sum256(video)}}
	set.Cuts = [][]int{{len(video), 0, 0, 0, 0, 0, 0, 0, 0, 0}}
	must(t, New(OS{}, dir).SaveSet(set, [][]byte{video}))
	path := filepath.Join(dir, "goal~000000000007@0.kestrel")
	saved, err := os.ReadFile(path)
	must(t, err)
	for bit := range 8 * len(saved) {
		saved[bit/8] ^= 1 << (bit % 8)
		must(t, os.WriteFile(path, saved, 0o600))
		saved[bit/8] ^= 1 << (bit % 8)
		s := New(OS{}, dir)
		s.unread = map[string]bool{filepath.Base(path): false} // which spares the syncs of a first Load
		_, sets, _, _ := s.Load()
		if _, _, err := s.Read(set.Ref(0, 0)); err == nil || len(sets) > 0 && !reflect.DeepEqual(sets[0], set) {
			t.Fatalf("with bit %d flipped it lists %v, and reading gives the error %v", bit, sets, err)
		}
	}
}

func TestReplaysThatKestrel01SavedAreKept(t *testing.T) {
	dir := t.TempDir()
	digest, _ := json.Marshal(sha256.Sum256(video))
	for name, label := range map[string]string{
		"goal":   `{"Feed":{"Feed":"goal","Kind":2,"Length":1,"Source":"main@5","Created":"2026-12-01T20:10:00Z","Withdrawn":false}}`,
		"goal@0": fmt.Sprintf(`{"Set":{"Feed":"goal","Seq":0,"Sizes":[5],"Digests":[%s]}}`, digest),
		"injury": `{"Feed":{"Feed":"injury","Kind":2,"Length":1,"Created":"2026-12-01T20:05:00Z","Withdrawn":true}}`,
		"main":   `{"Feed":{"Feed":"main","Kind":1,"Created":"2026-12-01T19:00:00Z"}}`,
	} {
		file := append(append(binary.BigEndian.AppendUint32(nil, uint32(len(label))), label...), video...)
		must(t, os.WriteFile(filepath.Join(dir, name+extension), file, 0o600))
	}
	s := New(OS{}, dir)
	takes, sets, _, err := s.Load()
	must(t, err)
	if len(takes) != 2 || takes[0].Removal != media.Withdrawn || takes[1].Take == 0 || len(sets) != 1 || sets[0].ID != takes[1].ID() {
		t.Fatalf("loaded %+v and %+v", takes, sets)
	}
	if got, _, err := s.Read(sets[0].Ref(0, 0)); string(got) != string(video) {
		t.Errorf("read %q: %v", got, err)
	}
}

// badSectors is the real disk, on which some files cannot be read until they are replaced.
type badSectors struct {
	OS
	bad map[string]bool
}

func (d badSectors) Open(path string) (File, error) {
	if d.bad[filepath.Base(path)] {
		return nil, syscall.EIO
	}
	return d.OS.Open(path)
}

func (d badSectors) Rename(from, to string) error {
	delete(d.bad, filepath.Base(to))
	return d.OS.Rename(from, to)
}

func TestAFileThatCannotBeReadGivesWayOnlyToItsOwnCopy(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	for _, name := range []string{"goal", "goal~000000000001"} { // an earlier release's, and today's
		t.Run(name, func(t *testing.T) { givesWayOnlyToItsOwnCopy(t, name+extension, name+"@0"+extension) })
	}
}

func givesWayOnlyToItsOwnCopy(t *testing.T, description, seq string) {
	save := func(s *Store, take media.Take, claim media.Claim) {
		d := media.Description{Feed: "goal", Take: take, Kind: media.Replay, Length: 1, Claim: claim}
		must(t, s.SaveTake(d))
		must(t, s.SaveSet(media.Announcement{ID: d.ID(), Sizes: []int{len(video)}, Digests: []media.Digest{sha256.Sum256(video)}}, [][]byte{video}))
	}
	for _, c := range []struct {
		bad    []string
		copied media.Take
		claim  media.Claim
		unread int
	}{
		{[]string{seq}, 1, media.Pending, 0},
		{[]string{description}, 1, media.Settled, 0},
		{[]string{description, seq}, 1, media.Settled, 0},
		{[]string{seq}, 2, media.Settled, 1},
		{[]string{description}, 2, media.Settled, 1},
		{[]string{description, seq}, 2, media.Pending, 2},
	} {
		dir, disk := t.TempDir(), badSectors{bad: map[string]bool{}}
		if save(New(disk, dir), 1, c.claim); hintOf(seq).id.Take == 0 {
			shortenNames(t, dir)
		}
		for _, name := range c.bad {
			disk.bad[name] = true
		}
		s := New(disk, dir)
		_, _, _, err := s.Load()
		must(t, err)
		save(s, c.copied, c.claim)
		for _, s := range []*Store{s, New(disk, dir)} {
			if _, _, unread, err := s.Load(); err != nil || len(unread) != c.unread {
				t.Errorf("%+v: it cannot read %v: %v", c, unread, err)
			}
		}
		clear(disk.bad)
		s = New(disk, dir)
		_, _, _, err = s.Load()
		must(t, err)
		if _, _, err := s.Read(media.Ref{Feed: "goal", Take: 1}); err != nil {
			t.Errorf("%+v: once the error has passed: %v", c, err)
		}
	}
}

func TestAWithdrawalThatAnEarlierVersionSavedOutlastsItsFileToo(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	for _, name := range []string{"injury", "injury~000000000001"} {
		dir, disk := t.TempDir(), badSectors{bad: map[string]bool{}}
		d := media.Description{Feed: "injury", Take: 1, Kind: media.Replay, Length: 1, Removal: media.Withdrawn}
		if must(t, New(disk, dir).save(label{Feed: &d}, nil)); name == d.Feed {
			shortenNames(t, dir)
		}
		for range 2 {
			s := New(disk, dir)
			takes, _, _, err := s.Load()
			must(t, s.Sync())
			if err != nil || len(takes) != 1 || takes[0].ID() != d.ID() || takes[0].Removal != media.Withdrawn {
				t.Fatalf("with %v bad it has %+v: %v", disk.bad, takes, err)
			}
			disk.bad[name+extension] = true
		}
	}
}

// unwritable fails a test that creates a file, as that may hang.
type unwritable struct {
	OS
	t *testing.T
}

func (d unwritable) Create(path string) (File, error) {
	d.t.Errorf("it waits for the disk to take %s", filepath.Base(path))
	return nil, syscall.EIO
}

func TestLoadWaitsForNoWrite(t *testing.T) {
	dir := t.TempDir()
	must(t, New(OS{}, dir).save(label{Feed: &media.Description{Feed: "injury", Take: 1, Kind: media.Replay, Length: 1, Removal: media.Withdrawn}}, nil))
	if takes, _, _, err := New(unwritable{t: t}, dir).Load(); err != nil || len(takes) != 1 {
		t.Errorf("it has %+v: %v", takes, err)
	}
}

// Three takes of one name are saved, copied again and withdrawn, over restarts at which any files may be unreadable.
func TestRivalsKeepTheirFilesWhicheverCannotBeRead(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	for run := range uint64(40) {
		seed, short := run/2, run%2 == 1
		random, dir, disk := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), badSectors{bad: map[string]bool{}}
		saved, withdrawn := map[media.Ref]bool{}, map[media.Take]bool{}
		for range 5 {
			if short {
				shortenNames(t, dir)
			}
			clear(disk.bad)
			names, err := disk.List(dir)
			must(t, err)
			for _, name := range names {
				disk.bad[name] = random.IntN(3) == 0
			}
			s := New(disk, dir)
			_, _, _, err = s.Load()
			must(t, err)
			for range 2 {
				d := media.Description{Feed: "goal", Take: media.Take(1 + random.IntN(3)), Kind: media.Replay, Length: 2, Claim: media.Claim(random.IntN(2))}
				if withdrawn[d.Take] = withdrawn[d.Take] || random.IntN(6) == 0; withdrawn[d.Take] {
					d.Removal = media.Withdrawn
				}
				if must(t, s.SaveTake(d)); !withdrawn[d.Take] {
					set := media.Announcement{ID: d.ID(), Seq: random.IntN(2), Sizes: []int{len(video)}, Digests: []media.Digest{sha256.Sum256(video)}}
					must(t, s.SaveSet(set, [][]byte{video}))
					saved[set.Ref(set.Seq, 0)] = true
				}
			}
		}
		s := New(OS{}, dir)
		takes, _, _, err := s.Load()
		must(t, err)
		for ref := range saved {
			known := slices.ContainsFunc(takes, func(d media.Description) bool {
				return d.Take == ref.Take && (d.Removal != media.Kept) == withdrawn[d.Take]
			})
			if _, _, err := s.Read(ref); !known || err != nil && !withdrawn[ref.Take] {
				t.Errorf("seed %d: the take of %v is known as it was left: %v; reading gives %v", seed, ref, known, err)
			}
		}
	}
}
