package store

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/delta"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// partBytes keeps a request under the 1.5 MiB that a stock etcd allows.
	partBytes = 1 << 20
	// maxChanges is the most records of changes that a new leader has to replay.
	maxChanges = 10
)

func (s *Store) planPrefix() string { return s.prefix + "plan/" }

func (s *Store) recordPrefix(id plan.ID) string {
	return fmt.Sprintf("%s%016x.%016x/", s.planPrefix(), uint64(id.Epoch), id.Slot)
}

// Reign commits the plans of one epoch, one at a time.
type Reign struct {
	store *Store
	last  plan.Plan // the newest that is known to be stored
	// changes counts the records since the last whole plan, and changeBytes adds them up.
	changes, changeBytes int
	wholeBytes           int                     // of last
	restated             atomic.Pointer[plan.ID] // the newest plan that has a restatement
	// unsure says that older records may be gone, since a commit that deletes them has no receipt. Only a whole plan may follow.
	unsure bool
	// Unreadable is why the plan that the reign found has lost its grants, if it has.
	Unreadable error
}

// Receipt is what the store acknowledged.
type Receipt struct {
	Digest string
	Bytes  int
}

// Claim replaces the Head, and in the same transaction reads the newest plan.
func (s *Store) Claim(ctx context.Context, claim leadership.Step) (*Reign, error) {
	ops := []clientv3.Op{clientv3.OpGet(s.planPrefix(), clientv3.WithPrefix()), s.putHead(claim.Head)}
	if claim.ResumedIn > 0 {
		note := rejoin.Resumption{Term: claim.ResumedIn, Epoch: claim.Head.Epoch, Found: claim.Over.Plan}
		ops = append(ops, clientv3.OpPut(s.prefix+resumedName, formatResumption(note)))
	}
	answer, err := s.transact(ctx, s.headIs(claim.Over), ops...)
	if err != nil {
		return nil, err
	}
	// The claim has landed, and no later one would read anything better. The reign's first plan is whole, and replaces the records.
	last, err := s.rebuild(answer)
	last.ID = answer.state.Head.Plan
	return &Reign{store: s, last: last, unsure: true, Unreadable: err}, nil
}

// Last is the newest plan that the reign found or had acknowledged. It is shared, and must not be changed.
func (r *Reign) Last() plan.Plan { return r.last }

// Digest names a plan's content, and is empty for no plan.
func Digest(p plan.Plan) string {
	if p.ID == (plan.ID{}) {
		return ""
	}
	return delta.Digest(delta.Whole(p))
}

// Commit stores p, which it keeps, and head. It writes only what changed since Last, unless the changes since the last whole plan
// are too many or too long, and Last has not been restated.
func (r *Reign) Commit(ctx context.Context, head leadership.Head, p plan.Plan) (Receipt, error) {
	whole, digest := sync.OnceValue(func() []byte { return delta.Whole(p) }), make(chan string, 1)
	go func() { digest <- delta.Digest(whole()) }()

	var record []byte
	var deletes []clientv3.Op
	all, own, base := r.store.planPrefix(), r.store.recordPrefix(head.Plan), r.last
	if restated := r.restated.Swap(nil); restated != nil && *restated == r.last.ID && !r.unsure {
		base.ID = restatementOf(r.last.ID)
		kept := r.store.recordPrefix(base.ID)
		record = delta.Encode(base, p)
		deletes = []clientv3.Op{clientv3.OpDelete(all, clientv3.WithRange(kept)), clientv3.OpDelete(clientv3.GetPrefixRangeEnd(kept), clientv3.WithRange(own))}
	} else if r.changes < maxChanges && r.changeBytes <= 2*r.wholeBytes && !r.unsure {
		record = delta.Encode(base, p)
	} else {
		record, deletes = whole(), []clientv3.Op{clientv3.OpDelete(all, clientv3.WithRange(own))}
	}
	r.unsure = deletes != nil
	if err := r.store.write(ctx, head, own, record, append(deletes, r.store.putHead(head))...); err != nil {
		return Receipt{}, err
	}
	r.last, r.changes, r.changeBytes, r.wholeBytes = p, r.changes+1, r.changeBytes+len(record), len(whole())
	if deletes != nil {
		r.changes, r.changeBytes, r.unsure = 0, 0, false
	}
	return Receipt{Digest: <-digest, Bytes: len(record)}, nil
}

// A whole plan takes several times as long to store as its changes. So a large one is stored between two slots, as a restatement of the
// last plan, and the next record is of the changes from that. A restatement is named for its slot in epoch 0, which no plan has. No other
// reign can use that name, since the slot is one that the Head has reached.
func restatementOf(id plan.ID) plan.ID { return plan.ID{Slot: id.Slot} }

// Restatement is work that spares the next Commit a whole plan, if that is nearly due. It may run beside any other call, or not at all.
func (r *Reign) Restatement() (work func()) {
	if r.changes+1 < maxChanges && r.changeBytes <= r.wholeBytes {
		return func() {}
	}
	last := r.last
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), leadership.CallTime)
		defer cancel()
		beforeTheNext := leadership.Head{Epoch: last.ID.Epoch, Plan: plan.ID{Epoch: last.ID.Epoch, Slot: last.ID.Slot + 1}}
		if r.store.write(ctx, beforeTheNext, r.store.recordPrefix(restatementOf(last.ID)), delta.Whole(last)) == nil {
			r.restated.Store(&last.ID)
		}
	}
}

// write stores a record while the Head precedes next. The last part takes some more ops with it, so the Head never names a record that is not all there.
func (s *Store) write(ctx context.Context, next leadership.Head, prefix string, record []byte, last ...clientv3.Op) error {
	for part := 0; len(record) > 0; part++ {
		n := min(len(record), partBytes)
		ops := []clientv3.Op{clientv3.OpPut(fmt.Sprintf("%s%04x", prefix, part), string(record[:n]))}
		if record = record[n:]; len(record) == 0 {
			ops = append(ops, last...)
		}
		if _, err := s.transact(ctx, s.headPrecedes(next), ops...); err != nil {
			return err
		}
	}
	return nil
}

// Plan is the newest plan on one replica, which may be behind the others.
func (s *Store) Plan(ctx context.Context) (plan.Plan, error) {
	answer, err := s.transact(ctx, nil, clientv3.OpGet(s.planPrefix(), clientv3.WithPrefix(), clientv3.WithSerializable()))
	if err != nil {
		return plan.Plan{}, err
	}
	return s.rebuild(answer)
}

// rebuild follows the records in an answer's first result from the Head back to a whole plan, and replays them.
// Records that are not on that way are of commits that timed out.
func (s *Store) rebuild(a answer) (plan.Plan, error) {
	records := map[string][]byte{}
	for _, kv := range a.results[0].GetResponseRange().GetKvs() {
		prefix := string(kv.Key[:strings.LastIndexByte(string(kv.Key), '/')+1])
		records[prefix] = append(records[prefix], kv.Value...)
	}
	var way [][]byte
	for id := a.state.Head.Plan; id != (plan.ID{}); {
		record := records[s.recordPrefix(id)]
		base, err := delta.Base(record)
		if err != nil || !base.Before(id) {
			return plan.Plan{}, fmt.Errorf("the store's record of plan %v is missing or malformed", id)
		}
		way, id = append(way, record), base
	}
	slices.Reverse(way)
	p, err := delta.Apply(plan.Plan{}, way...)
	if err != nil {
		return plan.Plan{}, fmt.Errorf("the store's records of plan %v: %w", a.state.Head.Plan, err)
	}
	p.ID = a.state.Head.Plan
	return p, nil
}
