package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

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
		return register.Client{Store: records{s}}
	}
	return s.Witnesses.Client(records{s})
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

// records is the store's own copy of them, as a register.Store.
type records struct{ *Store }

func (s records) Records(ctx context.Context) (map[string]register.Record, error) {
	all, _, err := s.read(ctx)
	return all, err
}

// read also has the revision at which etcd last wrote each record.
func (s records) read(ctx context.Context) (map[string]register.Record, map[string]int64, error) {
	recordPrefix, wishPrefix := s.prefix+"records/", s.prefix+"wishes/"
	answer, err := s.transact(ctx, nil, clientv3.OpGet(recordPrefix, clientv3.WithPrefix()), clientv3.OpGet(wishPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, nil, err
	}
	all, revisions := map[string]register.Record{}, map[string]int64{}
	// A wish of v0.4.0 or before has no record, and stands until the link's next.
	for _, kv := range answer.results[1].GetResponseRange().GetKvs() {
		all[drainKeys+strings.TrimPrefix(string(kv.Key), wishPrefix)] = register.Record{Version: kv.Version}
	}
	for link := range answer.state.Draining {
		all[drainKey(OfLink(link))] = register.Record{Version: max(all[drainKey(OfLink(link))].Version, 1), Value: drained}
	}
	for _, kv := range answer.results[0].GetResponseRange().GetKvs() {
		var r register.Record
		if err := json.Unmarshal(kv.Value, &r); err != nil {
			return nil, nil, fmt.Errorf("the store's %s is malformed: %w", kv.Key, err)
		}
		key := strings.TrimPrefix(string(kv.Key), recordPrefix)
		all[key], revisions[key] = r, kv.ModRevision
	}
	return all, revisions, nil
}

func (s records) Advance(ctx context.Context, key string, r register.Record) (register.Record, error) {
	name := s.prefix + "records/" + key
	text, _ := json.Marshal(r) // a string and an integer
	ops := []clientv3.Op{clientv3.OpPut(name, string(text))}
	if target, isDrain := strings.CutPrefix(key, drainKeys); isDrain && r.Value == drained {
		ops = append(ops, clientv3.OpPut(s.drainPrefix()+target, ""))
	} else if isDrain {
		ops = append(ops, clientv3.OpDelete(s.drainPrefix()+target))
	}
	for {
		all, revisions, err := s.read(ctx)
		if err != nil || all[key].Version >= r.Version {
			return all[key], err
		}
		unchanged := clientv3.Compare(clientv3.ModRevision(name), "=", revisions[key])
		if _, err := s.transact(ctx, []clientv3.Cmp{unchanged}, ops...); !errors.Is(err, ErrRefused) {
			return r, err
		}
	}
}
