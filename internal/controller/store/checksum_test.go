package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

var flips = flag.Int("flips", 300, "how many bits of each file TestNoFlippedBitIsBelieved flips")

// busyDisk is a stopped replica's folder with enough plans for its database to have a tree of pages.
func busyDisk(t *testing.T) (dir string) {
	s, etcd, _ := openStore(t)
	reign, epoch := claim(t, s)
	for slot := range uint64(20) {
		must(commit(t, reign, makePlan(epoch, slot+1, 20)))
	}
	dir = t.TempDir()
	if err := errors.Join(s.SetDrain(t.Context(), OfLink(1), Drain{On: true}), pair.write(dir, must(etcd.member().image()), 0, "lineage")); err != nil {
		t.Fatal(err)
	}
	return dir
}

// content is all that a replica would take from a folder.
func content(dir string) (revisions []string, log raftLog, err error) {
	copied, _, err := readStopped(dir)
	if err != nil {
		return nil, log, err
	}
	db := must(openToRead(datadir.ToBackendFileName(dir)))
	defer db.Close()
	err = db.View(func(tx *bolt.Tx) error {
		revisions = append(revisions, fmt.Sprint(appliedIn(tx)))
		return tx.Bucket(schema.Key.Name()).ForEach(func(k, v []byte) error { revisions = append(revisions, string(k), string(v)); return nil })
	})
	return revisions, copied.Log, err
}

// A damaged disk must fail, or hold what it held. Only the end of its log may seem torn off, and the proof notices that.
func TestNoFlippedBitIsBelieved(t *testing.T) {
	dir, random := busyDisk(t), rand.New(rand.NewPCG(1, 1))
	wantRevisions, wantLog, err := content(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{datadir.ToBackendFileName(dir), must(filepath.Glob(filepath.Join(datadir.ToWALDir(dir), "*.wal")))[0]} {
		sound, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
		defer file.Close()
		used := len(bytes.TrimRight(sound, "\x00"))
		for range *flips {
			at, bit := random.IntN(used), random.IntN(8)
			must(file.WriteAt([]byte{sound[at] ^ 1<<bit}, int64(at)))
			revisions, log, err := content(dir)
			if n := min(len(log.Entries), len(wantLog.Entries)); err == nil && (!reflect.DeepEqual(revisions, wantRevisions) ||
				wantLog.end().Before(log.end()) || n > 0 && !reflect.DeepEqual(log.Entries, wantLog.Entries[:n])) {
				t.Errorf("bit %d of byte %d of %s is believed", bit, at, filepath.Base(path))
			}
			must(file.WriteAt(sound[at:at+1], int64(at)))
		}
	}
}

func TestAPageThatPointsToItselfIsRefused(t *testing.T) {
	dir := busyDisk(t)
	path := datadir.ToBackendFileName(dir)
	db := must(openToRead(path))
	tx := must(db.Begin(false))
	root, file := uint64(tx.Bucket(schema.Key.Name()).Root()), must(os.ReadFile(path))
	binary.NativeEndian.PutUint64(file[int(root)*db.Info().PageSize+24:], root)
	if err := errors.Join(tx.Rollback(), db.Close(), os.WriteFile(path, file, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := readStopped(dir); err == nil {
		t.Error("the disk can be read")
	}
}

func TestACopyThatWasAlteredOnItsWayIsRefused(t *testing.T) {
	_, copied := twoImages(t)
	copied.Database = bytes.ReplaceAll(copied.Database, []byte(headName), []byte("state/heae"))
	if err := pair.write(t.TempDir(), copied, 0, "lineage"); !errors.Is(err, errAltered) {
		t.Errorf("writing it: %v", err)
	}
}

func TestABitThatFlipsUnderARunningReplicaStopsIt(t *testing.T) {
	s, etcd, disk := openStore(t)
	claim(t, s)
	m := etcd.member()
	m.server.Backend().ForceCommit()
	path := datadir.ToBackendFileName(disk.etcdDir())
	file, text := must(os.OpenFile(path, os.O_WRONLY, 0)), must(os.ReadFile(path))
	defer file.Close()
	for at := range text {
		if bytes.HasPrefix(text[at:], []byte(heldPrefix)) {
			must(file.WriteAt([]byte{text[at] ^ 1}, int64(at)))
		}
	}
	for began := time.Now(); etcd.member() == m; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the replica runs on")
		}
	}
}

// An existing etcd has no checksum of ours.
func TestAClaimOutlastsAPlanThatCannotBeRead(t *testing.T) {
	s, _, _ := openStore(t)
	reign, epoch := claim(t, s)
	must(commit(t, reign, makePlan(epoch, 1, 5)))
	must(s.transact(t.Context(), nil, clientv3.OpDelete(s.planPrefix(), clientv3.WithPrefix())))
	if reign, epoch = claim(t, s); reign.Unreadable == nil {
		t.Error("the reign does not say what it has lost")
	}
	must(commit(t, reign, makePlan(epoch, 2, 5)))
	if got := must(s.Plan(t.Context())); !reflect.DeepEqual(got, makePlan(epoch, 2, 5)) {
		t.Errorf("the next plan reads back as %+v", got)
	}
}
