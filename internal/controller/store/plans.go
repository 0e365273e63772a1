package store

import (
	"context"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/delta"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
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
	// Unreadable is why the plan that the reign found has lost its grants, if it has.
	Unreadable error
}

// Receipt is what the store acknowledged.
type Receipt struct {
	Digest string
	Bytes  int
}

// Claim replaces the Head over with next, and in the same transaction reads the newest plan.
func (s *Store) Claim(ctx context.Context, over, next leadership.Head) (*Reign, error) {
	answer, err := s.transact(ctx, s.headIs(over), clientv3.OpGet(s.planPrefix(), clientv3.WithPrefix()), s.putHead(next))
	if err != nil {
		return nil, err
	}
	// The claim has landed, and no later one would read anything better. The reign's first plan is whole, and replaces the records.
	last, err := s.rebuild(answer)
	last.ID = answer.state.Head.Plan
	return &Reign{store: s, last: last, changes: maxChanges, Unreadable: err}, nil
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

// Commit stores p, which it keeps, and head. It writes only what changed since Last, until the changes since the last
// whole plan outweigh a whole one.
func (r *Reign) Commit(ctx context.Context, head leadership.Head, p plan.Plan) (Receipt, error) {
	whole := delta.Whole(p)
	digest := make(chan string, 1)
	go func() { digest <- delta.Digest(whole) }()

	var record []byte
	if r.changes < maxChanges {
		record = delta.Encode(r.last, p)
	}
	isWhole := record == nil || r.changeBytes+len(record) > 2*len(whole) || len(record) >= len(whole)
	if isWhole {
		// A whole plan deletes the older records, even if the call times out. So changes may follow only its receipt.
		record, r.changes = whole, maxChanges
	}
	if err := r.store.write(ctx, head, record, isWhole); err != nil {
		return Receipt{}, err
	}
	r.last, r.changes, r.changeBytes = p, r.changes+1, r.changeBytes+len(record)
	if isWhole {
		r.changes, r.changeBytes = 0, 0
	}
	return Receipt{Digest: <-digest, Bytes: len(record)}, nil
}

// write moves the Head with the last part, so the Head never names a record that is not all there.
func (s *Store) write(ctx context.Context, head leadership.Head, record []byte, whole bool) error {
	prefix := s.recordPrefix(head.Plan)
	for part := 0; len(record) > 0; part++ {
		n := min(len(record), partBytes)
		ops := []clientv3.Op{clientv3.OpPut(fmt.Sprintf("%s%04x", prefix, part), string(record[:n]))}
		if record = record[n:]; len(record) == 0 {
			ops = append(ops, s.putHead(head))
			if whole {
				ops = append(ops, clientv3.OpDelete(s.planPrefix(), clientv3.WithRange(prefix)))
			}
		}
		if _, err := s.transact(ctx, s.headPrecedes(head), ops...); err != nil {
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
