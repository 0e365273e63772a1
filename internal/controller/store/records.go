package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// A drain's record has the key drain/TARGET, and the value drained or none.
const drainKeys, drained = "drain/", "drained"

// ErrOvertaken means that another wish about a target has been stored since the one that the call followed.
var ErrOvertaken = register.ErrOvertaken

// Wish is an operator's word on one target. Version counts the wishes about it that were stored before.
type Wish struct {
	Drain   bool
	Version int64
}

// Target is a link or an edge that can be drained.
type Target struct {
	edge bool
	id   uint16
}

// OfLink is a link as a Target.
func OfLink(id plan.LinkID) Target { return Target{false, uint16(id)} }

// OfEdge is an edge as a Target.
func OfEdge(id plan.EdgeID) Target { return Target{true, uint16(id)} }

// In keys, a link is its number, and an edge is edgeTargets and its number.
const edgeTargets = "edge-"

func drainKey(t Target) string {
	if t.edge {
		return fmt.Sprint(drainKeys+edgeTargets, t.id)
	}
	return fmt.Sprint(drainKeys, t.id)
}

// targetAfter reads the one that follows a prefix in a key.
func targetAfter(prefix, key string) (Target, bool) {
	text, prefixed := strings.CutPrefix(key, prefix)
	number, edge := strings.CutPrefix(text, edgeTargets)
	id, err := strconv.ParseUint(number, 10, 16)
	return Target{edge, uint16(id)}, prefixed && err == nil
}

// Register reads and writes records, on the witnesses and in this store.
func (s *Store) Register() register.Client {
	if s.Witnesses == nil {
		return register.Client{Store: whileOpen{records{s}}, FirstRound: time.Now().UnixMilli()}
	}
	return s.Witnesses.Client(whileOpen{records{s}})
}

// Drains is the targets that are drained, as confirmed after the call began.
func (s *Store) Drains(ctx context.Context) (map[Target]bool, error) {
	if err := s.etcd.waiting(); err != nil {
		return nil, err
	}
	all, err := s.Register().Read(ctx)
	drains := map[Target]bool{}
	for key, r := range all {
		if target, isDrain := targetAfter(drainKeys, key); isDrain && r.Value == drained {
			drains[target] = true
		}
	}
	return drains, err
}

// Wish is what stands for a target, as confirmed after the call began, with the version for the next.
func (s *Store) Wish(ctx context.Context, target Target) (Wish, error) {
	all, err := s.Register().Read(ctx)
	r := all[drainKey(target)]
	return Wish{r.Value == drained, r.Version}, err
}

// Drain records a wish, which outlives any leader and any restart. A try that timed out may land at any time. So each
// wish uses its version up, even if it changes nothing, and no try that began before it was stored can overwrite it.
func (s *Store) Drain(ctx context.Context, target Target, wish Wish) error {
	value := ""
	if wish.Drain {
		value = drained
	}
	return s.Register().Write(ctx, drainKey(target), wish.Version, value)
}

// whileOpen fails until a Mover has opened the store, and while an outside one has less than the Mover's copy.
type whileOpen struct{ records }

func (s whileOpen) Records(ctx context.Context) (map[string]register.Record, error) {
	if err := s.closed(); err != nil {
		return nil, err
	}
	var least carried
	if s.mover != nil && s.mover.outside {
		least = *s.mover.has.Load()
	}
	all, err := s.records.Records(ctx)
	if err == nil && least.exceeds(all) {
		return nil, errors.New("etcd has lost drains or revocations, which the controllers are putting back")
	}
	return all, err
}

func (s whileOpen) Advance(ctx context.Context, key string, r register.Record) (register.Record, error) {
	stands, err := s.records.Advance(ctx, key, r)
	if err == nil && s.mover != nil {
		s.mover.note(key, stands)
	}
	return stands, err
}

// records is the store's own copy of them, as a register.Store.
type records struct{ *Store }

func (s records) Records(ctx context.Context) (map[string]register.Record, error) {
	all, _, err := s.read(ctx)
	return all, err
}

// read also has the revision at which etcd last wrote each record.
func (s records) read(ctx context.Context) (map[string]register.Record, map[string]int64, error) {
	recordPrefix := s.prefix + "records/"
	for {
		answer, err := s.transact(ctx, nil, clientv3.OpGet(recordPrefix, clientv3.WithPrefix()), clientv3.OpGet(s.wishPrefix(), clientv3.WithPrefix()))
		if err != nil {
			return nil, nil, err
		}
		all, revisions := map[string]register.Record{}, map[string]int64{}
		for _, kv := range answer.results[0].GetResponseRange().GetKvs() {
			var r register.Record
			if err := json.Unmarshal(kv.Value, &r); err != nil {
				return nil, nil, fmt.Errorf("the store's %s is malformed: %w", kv.Key, err)
			}
			key := strings.TrimPrefix(string(kv.Key), recordPrefix)
			all[key], revisions[key] = r, kv.ModRevision
		}
		unrecorded := s.unrecorded(all, answer)
		if len(unrecorded) == 0 {
			return all, revisions, nil
		}
		for key, r := range unrecorded {
			if err := s.write(ctx, key, r, revisions[key]); err != nil && !errors.Is(err, ErrRefused) {
				return nil, nil, err
			}
		}
	}
}

func (s records) wishPrefix() string { return s.prefix + "wishes/" }

// unrecorded makes records of the wishes of v0.4.0 and before, which write only state/drain and perhaps wishes. A record's own
// write makes the first agree with it, and deletes the second. So any other state of those keys is newer than the record, as after a rollback.
func (s records) unrecorded(all map[string]register.Record, read answer) map[string]register.Record {
	wishes, values, found := map[string]int64{}, map[string]string{}, map[string]register.Record{}
	for _, kv := range read.results[1].GetResponseRange().GetKvs() {
		wishes[drainKeys+strings.TrimPrefix(string(kv.Key), s.wishPrefix())] = kv.Version
	}
	for link := range read.state.Draining {
		values[drainKey(OfLink(link))] = drained
	}
	for _, keys := range []iter.Seq[string]{maps.Keys(all), maps.Keys(wishes), maps.Keys(values)} {
		for key := range keys {
			if target, isDrain := targetAfter(drainKeys, key); isDrain && !target.edge && (wishes[key] > 0 || values[key] != all[key].Value) {
				found[key] = register.Record{Version: all[key].Version + max(wishes[key], 1), Value: values[key]}
			}
		}
	}
	return found
}

// write is refused unless the key's record is still of that revision.
func (s records) write(ctx context.Context, key string, r register.Record, revision int64) error {
	name := s.prefix + "records/" + key
	text, _ := json.Marshal(r) // strings and integers
	ops := []clientv3.Op{clientv3.OpPut(name, string(text)), clientv3.OpPut(s.prefix+recordedName, "")}
	if target, isDrain := strings.CutPrefix(key, drainKeys); isDrain {
		state := clientv3.OpDelete(s.drainPrefix() + target)
		if r.Value == drained {
			state = clientv3.OpPut(s.drainPrefix()+target, "")
		}
		ops = append(ops, state, clientv3.OpDelete(s.wishPrefix()+target))
	}
	_, err := s.transact(ctx, []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(name), "=", revision)}, ops...)
	return err
}

func (s records) Advance(ctx context.Context, key string, r register.Record) (register.Record, error) {
	return s.change(ctx, key, func(has register.Record) register.Record {
		if has.Version >= r.Version {
			return has
		}
		return r
	})
}

// change replaces a record by what next makes of it, and returns that.
func (s records) change(ctx context.Context, key string, next func(register.Record) register.Record) (register.Record, error) {
	for {
		all, revisions, err := s.read(ctx)
		if err != nil {
			return register.Record{}, err
		}
		r := next(all[key])
		if r == all[key] {
			return r, nil
		}
		if err := s.write(ctx, key, r, revisions[key]); !errors.Is(err, ErrRefused) {
			return r, err
		}
	}
}
