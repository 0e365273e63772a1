package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

var pair = cluster{self: "c1", urls: map[string]string{"c0": "https://unused:2", "c1": "https://unused:3"}}

// twoImages copies a real replica after its first plan, and after its second.
func twoImages(t *testing.T) (first, second image) {
	s, etcd, _ := openStore(t)
	reign, epoch := claim(t, s)
	must(commit(t, reign, makePlan(epoch, 1, 5)))
	first = must(etcd.member().image())
	must(commit(t, reign, makePlan(epoch, 2, 5)))
	must(etcd.member().commit(t.Context(), nothing)) // by then the plan is in the log's file too
	return first, must(etcd.member().image())
}

func read(t *testing.T, dir string) rejoin.Log {
	t.Helper()
	_, log, err := readStopped(dir)
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func TestTheNewestPlanIsFoundWhereverItIs(t *testing.T) {
	first, second := twoImages(t)
	for where, copied := range map[string]image{
		"in both":                              second,
		"in the log only":                      {second.Log, first.Database, true},
		"in a database that is ahead of a log": {first.Log, second.Database, true},
	} {
		dir := t.TempDir()
		if err := pair.write(dir, copied, 77, "lineage"); err != nil {
			t.Fatal(err)
		}
		if log := read(t, dir); log.Plan != (plan.ID{Epoch: 1, Slot: 2}) || !first.Log.end().Before(log.End) || log.Term < log.End.Term {
			t.Errorf("%s: the disk holds %+v", where, log)
		}
	}
}

// etcd was killed after it had entered a leader's snapshot in its log, and before it had moved that file into place.
func TestASnapshotThatIsNotYetInPlaceCounts(t *testing.T) {
	first, second := twoImages(t)
	dir := t.TempDir()
	if err := pair.write(dir, image{first.Log, second.Database, true}, 0, "lineage"); err != nil {
		t.Fatal(err)
	}
	want, database := read(t, dir), datadir.ToBackendFileName(dir)
	received := filepath.Join(datadir.ToSnapDir(dir), fmt.Sprintf("%016x.snap.db", want.End.Index))
	if err := errors.Join(os.Rename(database, received), os.WriteFile(database, first.Database, 0o600)); err != nil {
		t.Fatal(err)
	}
	if got := read(t, dir); !reflect.DeepEqual(got, want) {
		t.Errorf("the disk holds %+v, want %+v", got, want)
	}
}

func TestACrashWhileReplacingLeavesTheOldLogOrTheNew(t *testing.T) {
	// Each is the folders that a crash leaves, and what they hold.
	for want, crashes := range map[string][]map[string]string{
		"old": {{"etcd": "old", "etcd.part": "half"}, {"etcd": "old", "etcd.previous": "older"}},
		"new": {{"etcd": "old", "etcd.next": "new", "etcd.previous": "older"}, {"etcd.next": "new", "etcd.previous": "old"}, {"etcd.next": "new"}},
	} {
		for _, folders := range crashes {
			d := disk(t.TempDir())
			for name, holds := range folders {
				if err := os.MkdirAll(filepath.Join(d.path(name), holds), 0o700); err != nil {
					t.Fatal(err)
				}
			}
			if d.replace(func(string) error { return os.ErrPermission }) == nil || !exists(filepath.Join(d.etcdDir(), want)) {
				t.Errorf("after %v, and a write that failed, the %s log is not in place", folders, want)
			}
		}
	}
}
