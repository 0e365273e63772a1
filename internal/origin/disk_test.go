package origin_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/origin/replaystore"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// memDisk keeps, across a power cut, only what was synced. It calls step before each change, which may fail it.
type memDisk struct {
	*vfs.MemFS
	step func() error
}

func newMemDisk(t *testing.T, r *rig.Rig, step func() error) memDisk {
	fs := vfs.NewCrashableMem()
	rig.Must(t, fs.MkdirAll(filepath.Join(r.Dir("o0"), node.DataFolder), 0o700))
	// All is safe but the data folder's own name, as when a node has just made it.
	for dir := r.Dir("o0"); dir != "/"; {
		dir = filepath.Dir(dir)
		f, err := fs.OpenDir(dir)
		rig.Must(t, err)
		rig.Must(t, errors.Join(f.Sync(), f.Close()))
	}
	return memDisk{fs, step}
}

type memFile struct {
	vfs.File
	step func() error
}

func (d memDisk) Create(path string) (replaystore.File, error) {
	if err := d.step(); err != nil {
		return nil, err
	}
	f, err := d.MemFS.Create(path, vfs.WriteCategoryUnspecified)
	return memFile{f, d.step}, err
}

func (d memDisk) Open(path string) (replaystore.File, error) {
	f, err := d.MemFS.Open(path)
	return memFile{f, d.step}, err
}

func (d memDisk) Rename(from, to string) error {
	if err := d.step(); err != nil {
		return err
	}
	return d.MemFS.Rename(from, to)
}

// Write copies, since this file system scribbles on what it is given to catch those who rely on it.
func (f memFile) Write(b []byte) (int, error) { return f.File.Write(slices.Clone(b)) }

func (f memFile) Sync() error {
	if err := f.step(); err != nil {
		return err
	}
	return f.File.Sync()
}

func oneOrigin(v *venue.Venue) { v.Origins = v.Origins[:1] }

// The power fails before every step of every write, and after every confirmation.
func TestWhatWasConfirmedSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	type outage struct {
		disk      *vfs.MemFS
		confirmed map[string][]int // each replay's seqs; nil once it is withdrawn
	}
	var mu sync.Mutex
	var outages []outage
	var disk memDisk
	confirmed, random := map[string][]int{}, rand.New(rand.NewPCG(1, 2))
	cutPower := func() error {
		mu.Lock()
		defer mu.Unlock()
		for _, percent := range []int{0, 50} {
			outages = append(outages, outage{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), maps.Clone(confirmed)})
		}
		return nil
	}
	confirm := func(feed string, seqs []int, err error) {
		rig.Must(t, err)
		mu.Lock()
		confirmed[feed] = seqs
		mu.Unlock()
		rig.Must(t, cutPower())
	}
	disk = newMemDisk(t, r, cutPower)
	r.Start("o0", origin.On(disk))
	encoder, pushed := r.Client(node.EncoderFolder), ingest.Feed{Name: "pushed", Length: 2}
	confirm("pushed", []int{0}, encoder.Put(t.Context(), pushed, 0, r.Rungs(0, 0)))
	confirm("pushed", []int{0, 1}, encoder.Put(t.Context(), pushed, 1, r.Rungs(1, 0)))
	confirm("parts", []int{0}, encoder.PutParts(t.Context(), ingest.Feed{Name: "parts", Length: 1}, 0, r.Parts(0, 0), 0))
	rig.Must(t, encoder.Put(t.Context(), live, 0, r.Rungs(0, 0)))
	rig.Must(t, encoder.Put(t.Context(), live, 1, r.Rungs(1, 0)))
	_, err := encoder.Cut(t.Context(), ingest.Cut{Name: "cut", Feed: "main", Seconds: 4})
	confirm("cut", []int{0, 1}, err)
	rig.Must(t, encoder.Declare(t.Context(), ingest.Feed{Name: "regretted", Length: 1}))
	_, err = r.Client(node.OperatorFolder).Withdraw(t.Context(), "regretted")
	confirm("regretted", nil, err)
	r.Stop("o0")

	for i, o := range outages {
		rig.Must(t, o.disk.MkdirAll(filepath.Join(r.Dir("o0"), node.DataFolder), 0o700)) // as node.Open does
		r.Start("o0", origin.On(memDisk{o.disk, func() error { return nil }}))
		l, c := r.StartLink(0, nil), r.Client(node.EncoderFolder)
		for feed, want := range o.confirmed {
			got := seqsOf(t, c, feed)
			if want == nil && c.Declare(t.Context(), ingest.Feed{Name: feed, Length: 1}) == nil {
				t.Fatalf("outage %d: %s is not withdrawn", i, feed)
			}
			if len(got) < len(want) {
				t.Fatalf("outage %d: %s has %v, and %v was confirmed", i, feed, got, want)
			}
			for _, seq := range got {
				wantServed(t, l, feed, seq, r.Rungs(seq, 0))
			}
		}
		r.Stop("L0")
		r.Stop("o0")
	}
	t.Logf("%d power cuts", len(outages))
}

func TestAFullDiskConfirmsNothingAndStopsNothing(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	var full atomic.Bool
	disk := newMemDisk(t, r, func() error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	o0 := r.Start("o0", origin.On(disk))
	full.Store(true)
	encoder, l := r.Client(node.EncoderFolder), r.StartLink(0, nil)
	rig.Must(t, encoder.Put(t.Context(), live, 0, r.Rungs(0, 0)))
	goal := ingest.Cut{Name: "goal", Feed: "main", Seconds: 2}
	_, err := encoder.Cut(t.Context(), goal)
	wantRefusal(t, err, http.StatusInsufficientStorage, "not saved")
	wantServed(t, l, "goal", 0, r.Rungs(0, 0))
	rig.Eventually(t, func() error {
		if o0.Ready() == nil {
			return errors.New("the origin does not say that its disk fails")
		}
		return nil
	})

	full.Store(false)
	rig.Eventually(t, o0.Ready)
	r.Stop("o0")
	r.Start("o0", origin.On(memDisk{disk.CrashClone(vfs.CrashCloneCfg{}), disk.step}))
	if got := seqsOf(t, encoder, "goal"); fmt.Sprint(got) != "[0]" {
		t.Errorf("once there was room it saved %v", got)
	}
}

func TestAHungDiskDelaysOnlyTheConfirmation(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	var hung sync.RWMutex
	r.Start("o0", origin.On(newMemDisk(t, r, func() error { hung.RLock(); defer hung.RUnlock(); return nil })))
	encoder, l := r.Client(node.EncoderFolder), r.StartLink(0, nil)
	hung.Lock()
	release := sync.OnceFunc(hung.Unlock)
	defer release()
	confirmed := make(chan error, 1)
	go func() { confirmed <- encoder.Put(t.Context(), ingest.Feed{Name: "goal", Length: 1}, 0, r.Rungs(0, 0)) }()
	wantServed(t, l, "goal", 0, r.Rungs(0, 0))
	rig.Must(t, encoder.Put(t.Context(), live, 0, r.Rungs(0, 1)))
	wantServed(t, l, "main", 0, r.Rungs(0, 1))
	if len(confirmed) > 0 {
		t.Fatalf("answered with nothing on disk: %v", <-confirmed)
	}
	release()
	rig.Must(t, <-confirmed)
}

func waitForSaved(t *testing.T, r *rig.Rig, origin, name string) {
	t.Helper()
	c := r.Client(node.OperatorFolder, origin)
	waitFor(t, origin+" has saved "+name, func() bool {
		all, _ := c.Feeds(t.Context())
		return slices.ContainsFunc(all, func(s ingest.Status) bool { return s.Name == name && s.Saved })
	})
}

// Each disk is replaced as soon as the other origin says that it is ready.
func TestARollingChangeOfDisksLosesNothing(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	film(t, r, "main", 0, 0)
	for i := range 5 {
		cut(t, r, fmt.Sprint("goal", i), "main")
	}
	for _, o := range []string{"o0", "o1"} {
		waitForSaved(t, r, o, "goal4")
	}
	for _, o := range []string{"o0", "o1"} {
		r.Stop(o)
		r.Wipe(o)
		r.Start(o, origin.Run)
	}
	r.Stop("o0")
	l := r.StartLink(0, nil)
	for _, name := range []string{"main", "goal0", "goal1", "goal2", "goal3", "goal4"} {
		wantServed(t, l, name, 1, r.Rungs(1, 0))
	}
}

func TestAnEmptyDiskCarriesLiveVideoButIsNotReadyWhileItsPeerIsAway(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.Wipe("o0")
	o0 := r.Launch("o0", origin.Run)
	film(t, r, "main", 0, 0)
	wantServed(t, r.StartLink(0, nil), "main", 1, r.Rungs(1, 0))
	if err := o0.Ready(); err == nil || !strings.Contains(err.Error(), "this disk is new") {
		t.Errorf("ready: %v", err)
	}
	r.Start("o1", origin.Run)
	rig.Eventually(t, o0.Ready)
}

// fileFinder is like Rig.ReplayFile, for an origin that is stopped.
type fileFinder func(t *testing.T, r *rig.Rig, origin, name string) string

// underEitherName runs a test on files with today's names, and on files with the short ones that earlier releases gave.
func underEitherName(t *testing.T, test func(*testing.T, fileFinder)) {
	t.Run("full", func(t *testing.T) {
		test(t, func(_ *testing.T, r *rig.Rig, origin, name string) string { return r.ReplayFile(origin, name) })
	})
	t.Run("short", func(t *testing.T) { test(t, shortenedFile) })
}

func shortenedFile(t *testing.T, r *rig.Rig, origin, name string) string {
	dir, take := filepath.Dir(r.ReplayFile(origin, name)), regexp.MustCompile("~[0-9a-f]{12}")
	paths, err := filepath.Glob(filepath.Join(dir, "*.kestrel"))
	rig.Must(t, err)
	for _, path := range paths {
		rig.Must(t, os.Rename(path, filepath.Join(dir, take.ReplaceAllString(filepath.Base(path), ""))))
	}
	return filepath.Join(dir, name+".kestrel")
}

func TestDamageIsRepairedWithNobodyWatching(t *testing.T) { underEitherName(t, damageIsRepaired) }

func damageIsRepaired(t *testing.T, find fileFinder) {
	for name, damage := range map[string]struct{ file, after string }{
		"a digest":        {"goal@1", `"Digests":[[`},
		"a part's length": {"goal@1", `"Cuts":[[`},
		"a description":   {"goal", `"Length":`},
		"the video":       {"goal@1", `]]}}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 1, nil)
			r.StartOrigins()
			film(t, r, "main", 0, 0)
			cut(t, r, "goal", "main")
			waitForSaved(t, r, "o0", "goal")
			waitForSaved(t, r, "o1", "goal")
			r.Stop("o0")
			path := find(t, r, "o0", damage.file)
			bad, err := os.ReadFile(path)
			rig.Must(t, err)
			bad[bytes.Index(bad, []byte(damage.after))+len(damage.after)] ^= 1
			rig.Must(t, os.WriteFile(path, bad, 0o600))
			o0 := r.Start("o0", origin.Run)
			waitFor(t, "the file is written again", func() bool { now, _ := os.ReadFile(path); return !bytes.Equal(now, bad) })
			rig.Eventually(t, o0.Ready)
			r.Stop("o0")
			r.Stop("o1")
			r.Start("o0", origin.Run)
			wantServed(t, r.StartLink(0, nil), "goal", 1, r.Rungs(1, 0))
		})
	}
}

// flakyDisk cannot open the files with a suffix, for as long as there is one.
type flakyDisk struct {
	replaystore.OS
	suffix *atomic.Value
}

func (d flakyDisk) Open(path string) (replaystore.File, error) {
	if suffix := d.suffix.Load().(string); suffix != "" && strings.HasSuffix(path, suffix) {
		return nil, syscall.EIO
	}
	return d.OS.Open(path)
}

func TestAPassingReadErrorLosesNothing(t *testing.T) { underEitherName(t, readErrorLosesNothing) }

func readErrorLosesNothing(t *testing.T, find fileFinder) {
	for _, c := range []struct {
		file    string
		atStart bool
	}{{"goal@1", false}, {"goal@1", true}, {"goal", true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			r, disk := rig.New(t, 1, oneOrigin), flakyDisk{suffix: new(atomic.Value)}
			r.Start("o0", origin.Run)
			film(t, r, "main", 0, 0)
			cut(t, r, "goal", "main")
			r.Stop("o0")
			c.file = find(t, r, "o0", c.file)
			disk.suffix.Store(map[bool]string{true: c.file}[c.atStart])
			o0, l := r.Launch("o0", origin.On(disk)), r.StartLink(0, nil)
			if c.atStart {
				waitFor(t, "it names the file", func() bool { return strings.Contains(fmt.Sprint(o0.Ready()), c.file) })
				wantRefusal(t, r.Client(node.EncoderFolder).Declare(t.Context(), ingest.Feed{Name: "goal", Length: 1}), http.StatusConflict, "taken")
			} else {
				rig.Eventually(t, o0.Ready)
				disk.suffix.Store(c.file)
				wantServed(t, l, "goal", 0, r.Rungs(0, 0)[:1])
				if _, err := l.Video(t.Context(), l.Ref("goal", 1, 2)); err == nil || o0.Ready() == nil {
					t.Fatalf("while the file is unreadable: %v; ready: %v", err, o0.Ready())
				}
			}
			disk.suffix.Store("")
			wantServed(t, l, "goal", 1, r.Rungs(1, 0))
			rig.Eventually(t, o0.Ready)
		})
	}
}

func TestAnEmptyDiskIsNotReadyWhileItsPeerCannotReadAFile(t *testing.T) {
	t.Parallel()
	r, disk := rig.New(t, 1, nil), flakyDisk{suffix: new(atomic.Value)}
	r.Start("o0", origin.Run)
	film(t, r, "main", 0, 0, "o0")
	name := cut(t, r, "goal", "main", "o0").Name
	r.Stop("o0")
	r.Wipe("o1")
	disk.suffix.Store(r.ReplayFile("o0", "goal"))
	r.Launch("o0", origin.On(disk))
	o1 := r.Launch("o1", origin.Run)
	waitFor(t, "o1 says why it is not ready", func() bool { return strings.Contains(fmt.Sprint(o1.Ready()), "o0 cannot read") })
	disk.suffix.Store("")
	rig.Eventually(t, o1.Ready)
	r.Stop("o0")
	wantServed(t, r.StartLink(0, nil), name, 1, r.Rungs(1, 0))
}

func TestADiskThatHangsFromTheStartHoldsUpNoLiveVideo(t *testing.T) {
	t.Parallel()
	r, hung := rig.New(t, 1, oneOrigin), make(chan struct{})
	o0 := r.Launch("o0", origin.On(newMemDisk(t, r, func() error { <-hung; return nil })))
	defer close(hung)
	film(t, r, "main", 0, 0)
	wantServed(t, r.StartLink(0, nil), "main", 1, r.Rungs(1, 0))
	if o0.Ready() == nil {
		t.Error("it is ready without its disk")
	}
}

func TestWithdrawingAReplayDeletesItsDamagedFilesToo(t *testing.T) {
	t.Parallel()
	underEitherName(t, withdrawalDeletesDamagedFiles)
}

func withdrawalDeletesDamagedFiles(t *testing.T, find fileFinder) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	film(t, r, "main", 0, 0)
	cut(t, r, "goal", "main")
	r.Stop("o0")
	path := find(t, r, "o0", "goal@1")
	rig.Must(t, os.Truncate(path, 20))
	o0 := r.Launch("o0", origin.Run)
	waitFor(t, "it names the file", func() bool { return strings.Contains(fmt.Sprint(o0.Ready()), path) })
	withdraw(t, r.Client(node.OperatorFolder), "goal")
	rig.Eventually(t, o0.Ready)
	if _, err := os.Stat(path); err == nil {
		t.Error("the file is still there")
	}
}

func TestAReplayWithNoGoodCopyIsBrokenUntilOneReturns(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"in the video": func(b []byte) []byte { return append(b[:len(b)-1:len(b)-1], ^b[len(b)-1]) },
		"in the label": func(b []byte) []byte { return b[:20] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 1, nil)
			r.StartOrigins()
			film(t, r, "main", 0, 0)
			goal := cut(t, r, "goal", "main").Name
			file := func(o string) string { return r.ReplayFile(o, "goal@1") }
			waitForSaved(t, r, "o0", "goal")
			waitForSaved(t, r, "o1", "goal")
			good, err := os.ReadFile(file("o1"))
			rig.Must(t, err)
			for _, o := range []string{"o0", "o1"} {
				r.Stop(o)
				rig.Must(t, os.WriteFile(file(o), damage(good), 0o600))
			}
			r.Launch("o0", origin.Run)
			r.Launch("o1", origin.Run)
			l := r.StartLink(0, nil)
			waitFor(t, "the link knows that it is broken", func() bool { d, _ := l.Describe(goal); return d.Broken })
			wantServed(t, l, goal, 0, r.Rungs(0, 0))
			rig.Must(t, os.WriteFile(file("o1"), good, 0o600))
			waitFor(t, "the link knows that it is mended", func() bool { d, ok := l.Describe(goal); return ok && !d.Broken })
			wantServed(t, l, goal, 1, r.Rungs(1, 0))
		})
	}
}
