package controller_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// flipABit drains L1, stops every controller, flips one bit in the database of the last to stop, and starts them all.
// The bit is in the newest record whose key has the given text. The other two disks are sound, and hold all that was acknowledged.
func flipABit(t *testing.T, key string, flip func(*mvccpb.KeyValue)) (*hall, consoleAPI) {
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	api := newConsoleAPI(h)
	confirmDrain(h, "L1", true)
	h.awaitPlans()
	for _, l := range h.links {
		l.stop()
	}
	time.Sleep(2500 * time.Millisecond) // by then the last plan is in every database

	// The leader stops last, with an entry of no consequence that the others lack.
	last := h.leader()
	api.status(last)
	h.kill(h.names(last)...)
	api.put(last, "L2", `{"drain": false, "version": 0}`) // with no version it would need a majority to make the entry
	h.kill(last)

	path := filepath.Join(h.dataDir(last), "etcd", "member", "snap", "db")
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true})
	h.must(err)
	var sound, altered []byte
	h.must(db.View(func(tx *bolt.Tx) error {
		return tx.Bucket(schema.Key.Name()).ForEach(func(_, record []byte) (err error) {
			var kv mvccpb.KeyValue
			if proto.Unmarshal(record, &kv) == nil && bytes.Contains(kv.Key, []byte(key)) && kv.Version > 0 {
				flip(&kv)
				sound = slices.Clone(record)
				altered, err = proto.Marshal(&kv)
			}
			return err
		})
	}))
	h.must(db.Close())
	file, err := os.ReadFile(path)
	if h.must(err); sound == nil || len(sound) != len(altered) {
		t.Fatalf("the database has no record of %s to alter", key)
	}
	h.must(os.WriteFile(path, bytes.ReplaceAll(file, sound, altered), 0o600)) // all but one are in pages that are no longer used

	for _, l := range h.links {
		h.reconnect(l)
	}
	h.start(h.names()...)
	return h, api
}

func wantPlansAndAllReady(h *hall) {
	h.t.Helper()
	ready := func() bool {
		return !slices.ContainsFunc(h.names(), func(name string) bool { status, _ := h.get(name, "/readyz"); return status != http.StatusOK })
	}
	if !plansFlow(h, 25*time.Second) || !within(15*time.Second, ready) {
		h.t.Fatalf("one bit on one disk of three keeps the controllers from planning, or one from getting ready\n%s", readiness(h))
	}
}

// A damaged disk is a lost disk, and promise 3 covers the loss of one.
func TestOneFlippedBitOnOneDiskLosesNoDrain(t *testing.T) {
	t.Parallel()
	h, api := flipABit(t, "drain", func(kv *mvccpb.KeyValue) { kv.Key[len(kv.Key)-1] ^= 1 })
	wantPlansAndAllReady(h)
	api.wantDrains(h.names(), "L1")
}

func TestOneFlippedBitOnOneDiskDoesNotStopPlans(t *testing.T) {
	t.Parallel()
	for key, flip := range map[string]func(*mvccpb.KeyValue){
		"head": func(kv *mvccpb.KeyValue) { kv.Value[28] ^= 0x80 }, // among its flags
		"plan": func(kv *mvccpb.KeyValue) { kv.Value[0] ^= 0x40 },  // in the name of the plan that it changes
	} {
		t.Run("in the "+key, func(t *testing.T) {
			t.Parallel()
			h, api := flipABit(t, key, flip)
			wantPlansAndAllReady(h)
			api.wantDrains(h.names(), "L1")
		})
	}
}

// The bit is in etcd's own count of the entries that it has applied, on the disk of a controller that was down. That disk then seems
// to have the best log.
func TestOneFlippedBitDoesNotMakeAStaleLogTheBest(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	for range 4 { // by then the first elections are over
		h.awaitPlans()
	}
	behind := h.names(h.leader())[0]
	h.kill(behind)
	confirmDrain(h, "L1", true)
	h.awaitPlans()
	h.kill(h.names(behind)...)

	path := filepath.Join(h.dataDir(behind), "etcd", "member", "snap", "db")
	file, err := os.ReadFile(path)
	h.must(err)
	pieces := bytes.SplitAfter(file, schema.MetaConsistentIndexKeyName)
	for _, after := range pieces[1:] { // all but one are in pages that are no longer used
		after[5] ^= 1
	}
	h.must(os.WriteFile(path, file, 0o600))

	h.start(h.names()...)
	wantPlansAndAllReady(h)
	newConsoleAPI(h).wantDrains(h.names(), "L1")
}
