package origin_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/origin/replaystore"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// originsDisk is the real disk. Each of its functions that is set comes before a kind of call, and may hold it up or fail it.
type originsDisk struct {
	replaystore.OS
	write, sync func() error
	read        func(*os.File) error
}

type originsFile struct {
	*os.File
	disk originsDisk
}

func (d originsDisk) Create(path string) (replaystore.File, error) {
	if d.write != nil {
		if err := d.write(); err != nil {
			return nil, err
		}
	}
	f, err := os.Create(path)
	return originsFile{f, d}, err
}

func (d originsDisk) Open(path string) (replaystore.File, error) {
	f, err := os.Open(path)
	return originsFile{f, d}, err
}

func (f originsFile) Sync() error {
	if f.disk.sync != nil {
		if err := f.disk.sync(); err != nil {
			return err
		}
	}
	return f.File.Sync()
}

func (f originsFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.disk.read != nil {
		if err := f.disk.read(f.File); err != nil {
			return 0, err
		}
	}
	return f.File.ReadAt(b, offset)
}

// originsWithin is rig.Eventually with a limit that matters.
func originsWithin(limit time.Duration, check func() error) (err error) {
	for start := time.Now(); time.Since(start) < limit; time.Sleep(20 * time.Millisecond) {
		if err = check(); err == nil {
			break
		}
	}
	return err
}

func originsPlays(t *testing.T, l rig.Link, name string, seq int) func() error {
	return func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := l.Video(ctx, l.Ref(name, seq, 0))
		return err
	}
}

// After an error ext4 turns read-only, as Debian sets it up. Every file can still be read, and every write and sync fails.
func TestSavedReplaysPlayFromADiskThatHasTurnedReadOnly(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	film(t, r, "main", 0, 0)
	cut(t, r, "goal", "main")
	r.Stop("o0")

	readOnly := func() error { return syscall.EROFS }
	o0 := r.Launch("o0", origin.On(originsDisk{write: readOnly, sync: readOnly}))
	if err := originsWithin(35*time.Second, originsPlays(t, r.StartLink(0, nil), "goal", 1)); err != nil {
		t.Errorf("a confirmed replay whose files can all be read does not play: %v; the origin says: %v", err, o0.Ready())
	}
}

// journal/origin-what-is-saved.md: "A file that cannot be read is never deleted. It is tried again every second, and replaced by the
// other origin's copy if there is one."
func TestAFileOnABadSectorIsReplacedByTheOtherOriginsCopy(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	_, o1 := r.StartOrigins()
	film(t, r, "main", 0, 0)
	cut(t, r, "goal", "main")
	waitForSaved(t, r, "o0", "goal")
	waitForSaved(t, r, "o1", "goal")
	r.Stop("o0")
	file, err := os.Open(r.ReplayFile("o0", "goal@1")) // while it is open, no new file gets its inode
	rig.Must(t, err)
	defer file.Close()
	bad, err := file.Stat()
	rig.Must(t, err)

	o0 := r.Launch("o0", origin.On(originsDisk{read: func(f *os.File) error {
		if info, err := f.Stat(); err == nil && os.SameFile(info, bad) {
			return syscall.EIO
		}
		return nil
	}}))
	waitForSaved(t, r, "o0", "goal")
	if err := originsWithin(10*time.Second, func() error { return errors.Join(o0.Ready(), o1.Ready()) }); err != nil {
		t.Errorf("both origins have a good copy, and are not ready: %v", err)
	}
	if name := cut(t, r, "next", "main").Name; name != "next" {
		t.Errorf("both origins are up, and the next replay is confirmed only as %s", name)
	}
}

// journal/origin-what-is-saved.md: "A full or hung disk confirms nothing and stops nothing. The newest replays play from memory."
func TestWithAHungDiskACutFromSixCamerasIsPublishedAsFastAsItPlays(t *testing.T) {
	const cameras, seqs = 6, 4
	r := rig.New(t, 1, func(v *venue.Venue) { oneOrigin(v); v.Ladder = venue.Default().Ladder })
	var hung sync.RWMutex
	r.Start("o0", origin.On(originsDisk{write: func() error { hung.RLock(); defer hung.RUnlock(); return nil }}))
	c, rungs := r.Client(node.EncoderFolder), r.Rungs(0, 0)
	for i := range cameras * seqs {
		rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: fmt.Sprint("camera", i%cameras), Dates: media.Dates{{Seq: 0, Filmed: kickOff}}}, i/cameras, rungs))
	}
	var operators sync.WaitGroup
	defer operators.Wait()
	hung.Lock()
	defer hung.Unlock()
	for _, name := range []string{"first", "second", "third"} {
		operators.Go(func() {
			_, _ = c.Cut(t.Context(), ingest.Cut{Name: name, Feed: "camera0", To: kickOff + 2000*seqs, Seconds: 2 * seqs})
		}) // none is confirmed
		var listed time.Time
		for seq := range seqs {
			waitFor(t, "it has another segment", func() bool { return len(seqsOf(t, c, name)) > seq })
			if seq == 0 {
				listed = time.Now()
			}
			if late := time.Since(listed) - time.Duration(seq)*plan.SegmentTime; late > time.Second {
				t.Fatalf("seq %d of the %s replay came %v after a fan needed it", seq, name, late.Round(time.Millisecond))
			}
		}
	}
}

// The same promise. Fans of one link have asked for many segments that are only on the disk.
func TestFetchesThatWaitForAHungDiskHoldUpNoLiveVideo(t *testing.T) {
	t.Parallel()
	const replays, length = 2, 180
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	encoder := r.Client(node.EncoderFolder)
	for i := range replays * length {
		rig.Must(t, encoder.Put(t.Context(), ingest.Feed{Name: fmt.Sprint("goal", i%replays), Length: length}, i/replays, [][]byte{{1}, {2}, {3}}))
	}
	r.Stop("o0")
	var hangs atomic.Bool
	over := make(chan struct{})
	defer close(over)
	r.Start("o0", origin.On(originsDisk{read: func(*os.File) error {
		if hangs.Load() {
			<-over
		}
		return nil
	}}))
	l := r.StartLink(0, nil)
	rig.Must(t, encoder.Put(t.Context(), live, 0, r.Rungs(0, 0)))
	wantServed(t, l, "main", 0, r.Rungs(0, 0))
	waitFor(t, "the link has heard all", l.Informed)

	hangs.Store(true)
	for i := range replays * length * len(r.Venue.Ladder) {
		_, _ = l.Await(t.Context(), l.Ref(fmt.Sprint("goal", i%replays), i/replays%length, plan.Rung(i/replays/length)), 0) // it only asks
	}
	rig.Must(t, encoder.Put(t.Context(), live, 1, r.Rungs(1, 0)))
	if err := originsWithin(10*time.Second, originsPlays(t, l, "main", 1)); err != nil {
		t.Errorf("the link gets no more live video: %v", err)
	}
}

func TestAnOriginThatCanSaveNothingSaysSoBeforeACutHasFailed(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, oneOrigin)
	var full atomic.Bool
	o0 := r.Start("o0", origin.On(originsDisk{write: func() error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}}))
	full.Store(true)
	waitFor(t, "it names the full disk", func() bool { return errors.Is(o0.Ready(), syscall.ENOSPC) })
	full.Store(false)
	rig.Eventually(t, o0.Ready)
}

func TestAnOriginCarriesLiveVideoThoughReadingItsVotesHangs(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	data := filepath.Join(r.Dir("o0"), node.DataFolder)
	rig.Must(t, errors.Join(os.MkdirAll(data, 0o700), syscall.Mkfifo(filepath.Join(data, "votes.json"), 0o600)))
	r.Launch("o0", origin.Run)
	film(t, r, "main", 0, 0)
	wantServed(t, r.StartLink(0, nil), "main", 0, r.Rungs(0, 0))
}
