package store

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// The venue file may come to name another store: another etcd or prefix, or the embedded one. The old one may be gone by then. So each
// controller keeps its own copy of what cannot be recomputed, with the name of the store that it is from. These hold:
//
//   - After a move, a controller uses the store only once every other controller has moved too, or an operator has switched it off. So there
//     are never two leaders. Other endpoints of the same etcd are no move: an outside store notes each name that it has been used under.
//   - It first gives the store all of their copies. join.go says what stands, and arrive.go has the case of a store that was used before.
//   - The store is given the copy whenever it has less, since it can be replaced under the same name. Until then an outside one's records are not read.

// carried is a controller's copy. It never changes.
type carried struct {
	// Store is empty if there is no copy.
	Store   string
	Epoch   plan.Epoch
	Records map[string]register.Record
}

// whereabouts is a controller's word to the others.
type whereabouts struct {
	Uses      string
	Has       carried
	Overruled bool
}

const (
	carriedFile     = "records.json.gz"
	whereaboutsPath = "/kestrel/whereabouts"
)

var errUnsettled = errors.New("this controller has not read the drains and revocations yet")

// Mover keeps a controller's copy, and brings it to a store that lacks it.
type Mover struct {
	store     *Store
	name      string
	disk      disk
	outside   bool
	peers     *peer.Peers
	has       atomic.Pointer[carried] // nil until the disk has been read
	saved     atomic.Pointer[carried] // the last that is on the disk
	movedAt   atomic.Uint64           // the last epoch of the old store, if this process has seen every controller move from there
	overruled atomic.Bool             // an operator has said to go on without the controllers that do not answer
}

// NewMover closes a store to all other use until Run has opened it. name tells that store from any other. It adds its handler to peers.
func NewMover(s *Store, name, dataDir string, peers *peer.Peers) *Mover {
	m := &Mover{store: s, name: name, disk: disk(dataDir), peers: peers}
	_, m.outside = s.etcd.(*external)
	s.closeFor(errUnsettled)
	s.mover = m
	peer.HandleLarge(peers, whereaboutsPath, func(context.Context) (whereabouts, error) {
		if has := m.has.Load(); has != nil {
			return whereabouts{name, *has, m.overruled.Load()}, nil
		}
		return whereabouts{}, errReading
	})
	return m
}

// note adds a record to the copy before it is confirmed, since an outside etcd may be lost before the next glance.
func (m *Mover) note(key string, r register.Record) {
	for had := m.has.Load(); had != nil; had = m.has.Load() {
		joined := register.Join(key, had.Records[key], r)
		next := carried{Store: had.Store, Epoch: had.Epoch, Records: map[string]register.Record{}}
		maps.Copy(next.Records, had.Records)
		if next.Records[key] = joined; joined == had.Records[key] || m.has.CompareAndSwap(had, &next) {
			return
		}
	}
}

// awaitSaved follows note.
func (m *Mover) awaitSaved(ctx context.Context, key string, r register.Record) error {
	for {
		if saved := m.saved.Load(); saved != nil && register.Join(key, saved.Records[key], r) == saved.Records[key] {
			return nil
		} else if !sleep.For(ctx, glanceEvery/4) {
			return errors.New("this controller has not saved its own copy")
		}
	}
}

// Keep joins what next makes of a record into the copy alone, and saves that. The store gets it once it answers. The key must join by union.
func (m *Mover) Keep(ctx context.Context, key string, next func(has register.Record) (string, error)) (map[string]register.Record, error) {
	had := m.has.Load()
	if had == nil || had.Store == "" {
		return nil, errUnsettled
	}
	value, err := next(had.Records[key])
	if err != nil {
		return nil, err
	}
	r := register.Record{Version: had.Records[key].Version + 1, Value: value}
	m.note(key, r)
	return m.has.Load().Records, m.awaitSaved(ctx, key, r)
}

// Run gives take the records of this controller's copy, then those of the store before it opens, and again soon after each change, until ctx ends.
func (m *Mover) Run(ctx context.Context, take func(map[string]register.Record)) error {
	if m.outside { // or else the replica does
		lock, err := m.disk.occupy()
		if err != nil {
			return err
		}
		defer lock.Close()
	} else if err := m.disk.forgetOverrule(); err != nil { // it may not have got so far yet
		return err
	}
	saved := make(chan struct{})
	go func() { defer close(saved); m.keepSaved(ctx) }()
	err := m.moveIn(ctx, take)
	for ; err != nil; err = m.moveIn(ctx, take) {
		if m.store.closeFor(err); !sleep.For(ctx, askEvery) {
			break
		}
	}
	if err == nil {
		m.follow(ctx, take)
	}
	select {
	case <-saved:
	case <-time.After(writeTime): // the disk hangs
	}
	return nil
}

func (m *Mover) moveIn(ctx context.Context, take func(map[string]register.Record)) error {
	if m.has.Load() == nil {
		own, err := readCarried(m.disk.path(carriedFile))
		if err != nil {
			return err
		}
		m.saved.Store(&own)
		m.has.Store(&own)
		if own.Store != "" {
			take(own.Records)
		}
	}
	own, names := *m.has.Load(), []string{"", m.name}
	moved := func(c carried) bool { return !slices.Contains(names, c.Store) }
	if m.disk.overruled() {
		m.overruled.Store(true)
	}
	if m.outside {
		known, err := m.noteName(ctx)
		if err != nil {
			return err
		}
		names = append(names, known...)
	} else if own.Store == m.name {
		return nil
	}
	if _, err := m.store.seen(); err != nil && own.Store == "" { // once the embedded store runs, so does a controller that can tell of a move
		return err
	}
	others, silence := m.askOthers(ctx)
	copies, overruled := []carried{own}, m.overruled.Load()
	for _, name := range slices.Sorted(maps.Keys(others)) {
		overruled = overruled || others[name].Overruled
		if copies = append(copies, others[name].Has); !slices.Contains(names, others[name].Uses) {
			return fmt.Errorf("%s uses %s, and this controller %s: restart every controller with the same venue file", name, others[name].Uses, m.name)
		}
	}
	copies = slices.DeleteFunc(copies, func(c carried) bool { return apart(c.Records, own.Records) })
	from, moving := leftBy(copies, moved)
	if !m.outside && !moving && !moved(own) {
		return nil
	}
	unsure := from.Store == "" && !m.disk.isNew() && !m.predatesCopies(ctx) // only those that are silent can say whether this is the venue's store
	if (moving || unsure) && silence != nil && !overruled {
		return fmt.Errorf("the move to %s needs every controller's drains and revocations (%w): start them all. Failing that, switch the "+
			"missing one off and run `kestrel resume` here, which may lose those that only it has", m.name, silence)
	}
	if !moving { // each that has missed the move brings its own
		from, copies = own, append(slices.DeleteFunc(copies[1:], moved), own)
	}
	if moved(from) {
		if err := m.arrive(ctx, from, slices.DeleteFunc(slices.Clone(copies), func(c carried) bool { return !moved(c) })); err != nil {
			return fmt.Errorf("moving to %s: %w", m.name, err)
		}
	}
	for _, c := range copies {
		if apart(c.Records, from.Records) {
			continue
		}
		// A copy that is refused holds up only its own controller.
		if err := m.give(ctx, c); err != nil && (!errors.Is(err, errUsed) || c.history() == own.history()) {
			return fmt.Errorf("bringing the drains and revocations to %s: %w", m.name, err)
		}
		if silence == nil && moved(c) {
			m.movedAt.Store(max(m.movedAt.Load(), uint64(c.Epoch)))
		}
	}
	return nil
}

// predatesCopies tells whether the store was last led by a release before v0.5.3, whose controllers kept none.
func (m *Mover) predatesCopies(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	stored, err := records{m.store}.Records(ctx)
	state, _ := m.store.seen()
	return err == nil && state.Head.Epoch > 0 && stored[historyKey].Version == 0
}

// LeftBehind tells whether a plan has only stayed in the old store, from which all else has been brought.
func (m *Mover) LeftBehind(id plan.ID) bool { return uint64(id.Epoch) <= m.movedAt.Load() }

// Restored gives apply the records of a backup, if an operator has put one in the data folder, and then removes it.
func (m *Mover) Restored(apply func(map[string]register.Record) error) error {
	path := m.disk.path(carriedFile + ".restored")
	backup, err := readCarried(path)
	if err != nil || backup.Store == "" {
		return err
	}
	if err := apply(backup.Records); err != nil {
		return err
	}
	slog.Info("restored the drains and revocations of a backup", "file", path)
	return remove(path)
}

// noteName adds this name of the store to those that it has been used under, and returns them all.
func (m *Mover) noteName(ctx context.Context) (names []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	prefix := m.store.prefix + "names/"
	answer, err := m.store.transact(ctx, nil, clientv3.OpPut(prefix+m.name, m.name), clientv3.OpGet(prefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	for _, kv := range answer.results[1].GetResponseRange().GetKvs() {
		names = append(names, string(kv.Value))
	}
	return names, nil
}

// askOthers leaves out the controllers that have no peer address.
func (m *Mover) askOthers(ctx context.Context) (others map[string]whereabouts, silence error) {
	others = map[string]whereabouts{}
	var asking sync.WaitGroup
	var mu sync.Mutex
	for _, name := range m.peers.Names() {
		if name == m.peers.Self() || m.peers.Address(name) == "" {
			continue
		}
		asking.Go(func() {
			answer, err := peer.AskLarge[whereabouts](ctx, m.peers, name, whereaboutsPath, askTime)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silence = fmt.Errorf("%s: %w", name, err)
			} else {
				others[name] = answer
			}
		})
	}
	asking.Wait()
	return others, silence
}

// give raises the store to a copy, and to its epoch.
func (m *Mover) give(ctx context.Context, c carried) error {
	ctx, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	ours, err := m.giveRecords(ctx, c)
	if state, _ := m.store.seen(); ours && err == nil && state.Head.Epoch < c.Epoch {
		_, err = m.store.transact(ctx, m.store.headIs(state.Head), m.store.putHead(leadership.Head{Epoch: c.Epoch, Plan: state.Head.Plan, Vacant: true}))
	}
	return err
}

// giveRecords tells whether the store is then of the copy's history. If its time runs out, the next call goes on from there.
func (m *Mover) giveRecords(ctx context.Context, c carried) (ours bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	own := records{m.store}
	stored, err := own.Records(ctx)
	if apart(stored, c.Records) && c.exceeds(stored) { // the store has begun again without this controller
		if err = m.arrive(ctx, c, []carried{c}); err == nil || errors.Is(err, errUsed) && c.Store == m.name {
			stored, err = own.Records(ctx)
		}
	}
	for key, r := range c.news(stored) {
		if err == nil {
			_, err = own.join(ctx, key, r)
		}
	}
	if ours = !apart(stored, c.Records); err == nil && ours && stored[historyKey].Version < c.Records[historyKey].Version {
		_, err = own.join(ctx, historyKey, c.Records[historyKey])
	}
	return ours, err
}

// follow reads after each change, and once a second.
func (m *Mover) follow(ctx context.Context, take func(map[string]register.Record)) {
	var last State
	for read := (time.Time{}); sleep.For(ctx, glanceEvery); {
		state, err := m.store.seen()
		if err != nil || state.recorded == last.recorded && state.Head.Epoch == last.Head.Epoch && time.Since(read) < time.Second {
			continue
		}
		had := m.has.Load()
		if m.outside {
			err = m.give(ctx, *had)
		}
		var all map[string]register.Record
		if err == nil {
			all, err = m.readNamed(ctx)
		}
		if err == nil && had.exceeds(all) {
			if _, err = m.giveRecords(ctx, *had); err == nil {
				continue
			}
		}
		if errors.Is(err, errUsed) {
			m.store.closeFor(fmt.Errorf("%s: %w", m.name, err))
		}
		if err != nil {
			continue
		}
		if had.Store != m.name || had.Epoch < state.Head.Epoch || !maps.Equal(had.Records, all) {
			m.has.CompareAndSwap(had, &carried{Store: m.name, Epoch: max(had.Epoch, state.Head.Epoch), Records: all})
		}
		last, read = state, time.Now()
		take(all)
		m.store.closeFor(nil)
	}
}

// keepSaved saves each new copy, for the last time when ctx ends.
func (m *Mover) keepSaved(ctx context.Context) {
	for ok := true; ok; {
		ok = sleep.For(ctx, glanceEvery)
		if has := m.has.Load(); has == nil || has == m.saved.Load() {
			continue
		} else if err := has.write(m.disk.path(carriedFile)); err == nil {
			m.saved.Store(has)
		} else {
			slog.Warn("cannot save this controller's copy of the drains and revocations", "error", err)
			sleep.For(ctx, writeTime)
		}
	}
}

// write uses gzip for its checksum.
func (c carried) write(path string) error {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(packer).Encode(c), packer.Close()); err != nil {
		return err
	}
	return atomicfile.WriteDurably(path, packed.Bytes())
}

// readCarried gives no copy for a file that is missing or damaged, and fails for one that cannot be read.
func readCarried(path string) (c carried, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return carried{}, nil
	} else if err != nil {
		return carried{}, err
	}
	unpacker, err := gzip.NewReader(bytes.NewReader(text))
	if err == nil {
		text, err = io.ReadAll(unpacker)
	}
	if err != nil || json.Unmarshal(text, &c) != nil {
		slog.Warn("a copy of the drains and revocations is damaged, so it is not used", "file", path)
		return carried{}, nil
	}
	return c, nil
}
