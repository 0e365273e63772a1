// Package store keeps the Head, the newest plan and the operators' records in etcd. It is all that knows etcd.
//
// Under its prefix it has these keys:
//
//	state/head                    the leadership.Head; every write of a leader is conditional on it
//	state/pulse                   empty; a leader that is at work for long writes it again and again
//	state/recorded                empty; it is written with every record
//	state/resumed                 the last rejoin.Resumption
//	state/drain/TARGET            one for each link or edge that an operator is draining
//	records/KEY                   a register.Record; state/drain follows those of the drains
//	wishes/LINK                   until it is read: see migrate.go
//	plan/EPOCH.SLOT/PART          a plan's record (see package delta), in parts that each fit one request; epoch 0 has restatements
//	names/NAME                    each name that an outside store has been used under (see Mover)
//	held/CONTROLLER               how much of the log that controller's disk has held, in the embedded store only
//
// Every call takes a context with a deadline, since a write sent towards a dead leader hangs for seconds. An error
// other than ErrRefused means that the outcome is unknown.
package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/witness"
)

const (
	headName     = "state/head"
	resumedName  = "state/resumed"
	recordedName = "state/recorded"
	recordsName  = "records/"
	glanceEvery  = 20 * time.Millisecond
	compactEvery = 3 * time.Second
)

// ErrRefused means that the Head was not the one that the call required, and nothing was written.
var ErrRefused = errors.New("another controller has written the head")

// backend is the way to etcd.
type backend interface {
	run(ctx context.Context) error
	// call runs f if etcd may answer.
	call(ctx context.Context, f func(context.Context, clientv3.KV) error) error
	// waiting is nil while etcd is worth calling, and otherwise says why not.
	waiting() error
	wonTerm() uint64
	campaign(ctx context.Context)
	yield(ctx context.Context)
}

// State is the small part of the store. It is shared, and must not be changed.
type State struct {
	Head         leadership.Head
	Pulse        int64 // see leadership.View
	Draining     map[plan.LinkID]bool
	DrainedEdges []plan.EdgeID
	ResumedIn    uint64 // see leadership.View
	recorded     int64  // changes with any record
}

// Store is safe for concurrent use.
type Store struct {
	// Witnesses is set before Run, if at all.
	Witnesses *witness.Panel

	etcd   backend
	prefix string
	mover  *Mover // is set before Run, if at all
	// migrated says that the store has been found to have records of all its drains.
	migrated atomic.Bool

	mu        sync.Mutex // guards the rest
	state     State
	revision  int64 // of state
	glanced   error // how the last glance ended
	closedFor error // see NewMover
}

func newStore(etcd backend, prefix string) *Store {
	return &Store{etcd: etcd, prefix: prefix, glanced: errors.New("the store has not answered yet")}
}

func (s *Store) headKey() string     { return s.prefix + headName }
func (s *Store) pulseKey() string    { return s.prefix + "state/pulse" }
func (s *Store) drainPrefix() string { return s.prefix + "state/drain/" }

// Run keeps the way to etcd open and State fresh, until ctx ends.
func (s *Store) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var glancer sync.WaitGroup
	defer glancer.Wait()
	defer cancel()
	glancer.Go(func() {
		for sleep.For(ctx, glanceEvery) {
			s.glance(ctx)
		}
	})
	return s.etcd.run(ctx)
}

// glance reads one replica without asking the others. A stale answer is harmless, since writes are conditional.
func (s *Store) glance(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, plan.Slot/2)
	defer cancel()
	_, err := s.transact(ctx, nil, s.getState(clientv3.WithSerializable()))
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil || s.revision == 0 {
		s.glanced = err
	}
}

// State is the newest that this controller has seen. Its error says why the store is not worth calling.
func (s *Store) State() (State, error) {
	state, err := s.seen()
	return state, cmp.Or(s.closed(), err)
}

func (s *Store) closeFor(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closedFor = why
}

// closed is nil once the store is open. Until then, what etcd waits for comes first.
func (s *Store) closed() error {
	s.mu.Lock()
	why := s.closedFor
	s.mu.Unlock()
	if why == nil {
		return nil
	}
	return cmp.Or(s.etcd.waiting(), why)
}

// seen is State, whether or not the store is open.
func (s *Store) seen() (State, error) {
	err := s.etcd.waiting()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		err = s.glanced
	}
	return s.state, err
}

// WonTerm is the Raft term in which this controller's own replica leads, and otherwise 0.
func (s *Store) WonTerm() uint64 { return s.etcd.wonTerm() }

// Campaign asks Raft to make this controller's own replica its leader, if it has one, and does not wait for the outcome.
func (s *Store) Campaign(ctx context.Context) { s.etcd.campaign(ctx) }

// Epoch is the current epoch, as confirmed by a majority after the call began.
func (s *Store) Epoch(ctx context.Context) (plan.Epoch, error) {
	answer, err := s.transact(ctx, nil)
	return answer.state.Head.Epoch, err
}

// Pulse changes State.Pulse, if the epoch is still the current one.
func (s *Store) Pulse(ctx context.Context, epoch plan.Epoch) error {
	afterItsPlans := leadership.Head{Epoch: epoch, Plan: plan.ID{Epoch: epoch + 1}}
	_, err := s.transact(ctx, s.headPrecedes(afterItsPlans), clientv3.OpPut(s.pulseKey(), ""))
	return err
}

// Resign lets a standby take over at once from the leader that last wrote mine.
func (s *Store) Resign(ctx context.Context, mine leadership.Head) error {
	s.etcd.yield(ctx)
	answer, err := s.transact(ctx, nil)
	if err != nil || answer.state.Head.Epoch != mine.Epoch {
		return err
	}
	vacant := answer.state.Head
	vacant.Vacant = true
	_, err = s.transact(ctx, s.headIs(answer.state.Head), s.putHead(vacant))
	if errors.Is(err, ErrRefused) {
		return nil
	}
	return err
}

// Compact drops old revisions while leading says so, until ctx ends. Without it a replica grows by gigabytes an hour.
func (s *Store) Compact(ctx context.Context, leading func() bool) {
	for old := int64(0); sleep.For(ctx, compactEvery); {
		if leading() && old > 0 {
			ctx, cancel := context.WithTimeout(ctx, compactEvery)
			_ = s.etcd.call(ctx, func(ctx context.Context, kv clientv3.KV) error { // the next round makes up for a failure
				_, err := kv.Compact(ctx, old)
				return err
			})
			cancel()
		}
		s.mu.Lock()
		old = s.revision
		s.mu.Unlock()
	}
}

type answer struct {
	state   State
	results []*pb.ResponseOp
}

func (s *Store) getState(options ...clientv3.OpOption) clientv3.Op {
	return clientv3.OpGet(s.prefix+"state/", append(options, clientv3.WithPrefix())...)
}

// transact runs ops if the conditions hold, and reads the State either way. It asks a majority, unless there are ops
// and all are serializable reads.
func (s *Store) transact(ctx context.Context, conditions []clientv3.Cmp, ops ...clientv3.Op) (answer, error) {
	get := s.getState()
	if len(ops) > 0 {
		get = s.getState(clientv3.WithSerializable())
	}
	var response *clientv3.TxnResponse
	err := s.etcd.call(ctx, func(ctx context.Context, kv clientv3.KV) (err error) {
		response, err = kv.Txn(ctx).If(conditions...).Then(append(ops, get)...).Else(get).Commit()
		return err
	})
	if err != nil {
		return answer{}, err
	}
	state, err := s.parseState(response.Responses[len(response.Responses)-1].GetResponseRange(), response.Header.RaftTerm)
	if err != nil {
		return answer{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// Revisions start again with a new cluster, so a higher epoch, or a refusal of what was believed, overrules them.
	if response.Header.Revision >= s.revision || state.Head.Epoch > s.state.Head.Epoch || !response.Succeeded {
		s.state, s.revision = state, response.Header.Revision
	}
	if !response.Succeeded {
		return answer{}, ErrRefused
	}
	return answer{state, response.Responses}, nil
}

func (s *Store) parseState(keys *pb.RangeResponse, term uint64) (state State, err error) {
	var resumed rejoin.Resumption
	for _, kv := range keys.GetKvs() {
		if string(kv.Key) == s.headKey() {
			if state.Head, err = parseHead(kv.Value); err != nil {
				return State{}, err
			}
		} else if string(kv.Key) == s.prefix+resumedName {
			resumed = parseResumption(kv.Value)
		} else if string(kv.Key) == s.prefix+recordedName {
			state.recorded = kv.ModRevision
		} else if string(kv.Key) == s.pulseKey() {
			state.Pulse = kv.ModRevision
		} else if target, isDrain := targetAfter(s.drainPrefix(), string(kv.Key)); isDrain && target.edge {
			state.DrainedEdges = append(state.DrainedEdges, plan.EdgeID(target.id))
		} else if isDrain {
			if state.Draining == nil {
				state.Draining = map[plan.LinkID]bool{}
			}
			state.Draining[plan.LinkID(target.id)] = true
		}
	}
	if rejoin.Leapt(resumed.Term, term) {
		state.ResumedIn = term
	}
	return state, nil
}

func formatResumption(r rejoin.Resumption) string {
	return fmt.Sprintf("%d %d %d %d", r.Term, r.Epoch, r.Found.Epoch, r.Found.Slot)
}

// parseResumption is zero for a malformed value, which the next claim then replaces.
func parseResumption(value []byte) (r rejoin.Resumption) {
	if _, err := fmt.Sscan(string(value), &r.Term, &r.Epoch, &r.Found.Epoch, &r.Found.Slot); err != nil {
		return rejoin.Resumption{}
	}
	return r
}

// A Head's bytes begin with its epoch and then its plan, so etcd's comparison of values orders them that way.
const (
	headEpochBytes = 8
	headOrderBytes = headEpochBytes + 16
	headFixedBytes = headOrderBytes + 5
)

// The bits of a Head's last fixed byte.
const vacantBit, tiredBit = 1, 2

func formatHead(h leadership.Head) string {
	var b []byte
	for _, n := range [...]uint64{uint64(h.Epoch), uint64(h.Plan.Epoch), h.Plan.Slot} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	b = append(binary.BigEndian.AppendUint32(b, uint32(h.Links)), 0)
	if h.Vacant {
		b[headFixedBytes-1] |= vacantBit
	}
	if h.Tired {
		b[headFixedBytes-1] |= tiredBit
	}
	return string(b) + h.Leader
}

func parseHead(b []byte) (leadership.Head, error) {
	if len(b) < headFixedBytes || b[headFixedBytes-1] > vacantBit|tiredBit {
		return leadership.Head{}, fmt.Errorf("the store's head is malformed: %q", b)
	}
	return leadership.Head{
		Epoch:  plan.Epoch(binary.BigEndian.Uint64(b)),
		Plan:   plan.ID{Epoch: plan.Epoch(binary.BigEndian.Uint64(b[8:])), Slot: binary.BigEndian.Uint64(b[16:])},
		Links:  int(binary.BigEndian.Uint32(b[headOrderBytes:])),
		Vacant: b[headFixedBytes-1]&vacantBit != 0,
		Tired:  b[headFixedBytes-1]&tiredBit != 0,
		Leader: string(b[headFixedBytes:]),
	}, nil
}

func (s *Store) putHead(h leadership.Head) clientv3.Op {
	return clientv3.OpPut(s.headKey(), formatHead(h))
}

// headIs holds while the store has exactly h.
func (s *Store) headIs(h leadership.Head) []clientv3.Cmp {
	if h == (leadership.Head{}) {
		return []clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(s.headKey()), "=", 0)}
	}
	return []clientv3.Cmp{clientv3.Compare(clientv3.Value(s.headKey()), "=", formatHead(h))}
}

// headPrecedes holds while the store has h's epoch and an older plan. The second half stops a commit that timed out
// from landing on top of a later one.
func (s *Store) headPrecedes(h leadership.Head) []clientv3.Cmp {
	value := formatHead(h)
	return []clientv3.Cmp{
		clientv3.Compare(clientv3.Value(s.headKey()), ">", value[:headEpochBytes]),
		clientv3.Compare(clientv3.Value(s.headKey()), "<", value[:headOrderBytes]),
	}
}
