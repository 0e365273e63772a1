package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	etcdbackend "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
)

// etcd's log has checksums, but its database has none, and a replica that returns copies another's database. So one altered bit
// could spread to all. Each commit of the database therefore includes a checksum of every revision in it, and of the position
// in the log that those add up to. It is checked whenever a database is read or received. Nothing else is ever taken from one.

var (
	checksumKey = []byte("checksum")
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)

	errAltered = errors.New("the database does not match its checksum")
)

// checksum covers a series of keys and values.
type checksum uint32

func sumOf(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

func (c *checksum) add(sum uint32) {
	*c = checksum(crc32.Update(uint32(*c), castagnoli, binary.BigEndian.AppendUint32(nil, sum)))
}

// finish adds the applied position, by a way to read the bucket that has it.
func (c checksum) finish(meta func(key []byte) []byte) []byte {
	for _, key := range [][]byte{schema.MetaTermKeyName, schema.MetaConsistentIndexKeyName} {
		c.add(sumOf(key, meta(key)))
	}
	return binary.BigEndian.AppendUint32(nil, uint32(c))
}

// eachRevision visits a database's revisions in order, and returns the checksum that it should have.
func eachRevision(tx *bolt.Tx, visit func(revision, record []byte) error) ([]byte, error) {
	var sum checksum
	err := tx.Bucket(schema.Key.Name()).ForEach(func(revision, record []byte) error {
		sum.add(sumOf(revision, record))
		return visit(revision, record)
	})
	return sum.finish(tx.Bucket(schema.Meta.Name()).Get), err
}

// checkedRevisions is eachRevision for a database that may be damaged, and returns the position that it has applied. What was visited
// counts only if there is no error. A database that is not summed comes from a version that kept no checksum, or left an outdated one.
func checkedRevisions(tx *bolt.Tx, summed bool, visit func(revision, record []byte) error) (applied rejoin.Position, err error) {
	if err := checkTrees(tx); err != nil {
		return applied, err
	}
	sum, err := eachRevision(tx, visit)
	if err == nil && summed && !bytes.Equal(sum, tx.Bucket(schema.Meta.Name()).Get(checksumKey)) {
		err = errAltered
	}
	return appliedIn(tx), err
}

// checkTrees fails if a damaged pointer leads from a page back to itself. bbolt would follow it until memory ran out.
func checkTrees(tx *bolt.Tx) error {
	const headerBytes, pointerBytes, branchFlag = 16, 16, 1 // bbolt's layout of a page
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	page, seen := make([]byte, tx.DB().Info().PageSize), map[uint64]bool{}
	todo := []uint64{uint64(tx.Bucket(schema.Key.Name()).Root()), uint64(tx.Bucket(schema.Meta.Name()).Root())}
	for ; len(todo) > 0; todo = todo[1:] {
		id := todo[0]
		if id == 0 { // a small bucket has no page of its own
			continue
		}
		if _, err := file.ReadAt(page, int64(id)*int64(len(page))); err != nil || seen[id] {
			return fmt.Errorf("the database's pointer to page %d is damaged", id)
		}
		if seen[id] = true; binary.NativeEndian.Uint16(page[8:])&branchFlag != 0 {
			for i := range int(binary.NativeEndian.Uint16(page[10:])) {
				todo = append(todo, binary.NativeEndian.Uint64(page[headerBytes+i*pointerBytes+8:]))
			}
		}
	}
	return nil
}

// summingIndexer writes the checksum. etcd calls UnsafeSave just before each commit, under the database's lock.
type summingIndexer struct {
	cindex.ConsistentIndexer
	mu sync.Mutex // held in UnsafeSave, since the last commit of a database may overlap those of the leader's snapshot that replaces it
	// sums has each revision's as of the last commit. A revision never changes, so a new checksum must not bless one that has.
	sums map[string]uint32
	// altered is closed once one has. From then on the database gets no checksum.
	altered chan struct{}
}

func (s *summingIndexer) UnsafeSave(tx etcdbackend.UnsafeReadWriter) {
	s.ConsistentIndexer.UnsafeSave(tx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sound() && !s.write(tx) {
		close(s.altered)
	}
	if !s.sound() {
		tx.UnsafeDelete(schema.Meta, checksumKey)
	}
}

func (s *summingIndexer) sound() bool {
	select {
	case <-s.altered:
		return false
	default:
		return true
	}
}

func (s *summingIndexer) write(tx etcdbackend.UnsafeReadWriter) (sound bool) {
	var all checksum
	sums := make(map[string]uint32, len(s.sums))
	err := tx.UnsafeForEach(schema.Key, func(revision, record []byte) error {
		sum := sumOf(revision, record)
		if before, known := s.sums[string(revision)]; known && before != sum {
			return errAltered
		}
		sums[string(revision)] = sum
		all.add(sum)
		return nil
	})
	s.sums = sums
	tx.UnsafePut(schema.Meta, checksumKey, all.finish(func(key []byte) []byte {
		_, values := tx.UnsafeRange(schema.Meta, key, nil, 0)
		return bytes.Join(values, nil)
	}))
	return err == nil
}
