package store

import (
	"context"
	"errors"
	"iter"
	"maps"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/kestrel-fabric/kestrel/internal/core/marks"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// v0.4.0 and before kept no records. They wrote state/drain/LINK while a link was drained, and v0.4.0 counted its changes by etcd's
// versions of wishes/LINK. A record's write makes the first agree with it. So any other state of those keys is newer than the record.
const changeCountsName = "wishes/"

// migrate makes records of those keys, once in each process, before it first reads any.
func (s records) migrate(ctx context.Context) error {
	counts := s.prefix + changeCountsName
	for !s.migrated.Load() {
		answer, err := s.transact(ctx, nil, s.getRecords(), clientv3.OpGet(counts, clientv3.WithPrefix()))
		if err != nil {
			return err
		}
		all, revisions, err := s.parse(answer)
		if err != nil {
			return err
		}
		unrecorded := s.unrecorded(all, answer)
		for key, r := range unrecorded {
			err := s.write(ctx, key, r, revisions[key], clientv3.OpDelete(counts+strings.TrimPrefix(key, register.DrainKeys)))
			if err != nil && !errors.Is(err, ErrRefused) {
				return err
			}
		}
		if len(unrecorded) == 0 {
			s.migrated.Store(true)
		}
	}
	return nil
}

func (s records) unrecorded(all map[string]register.Record, read answer) map[string]register.Record {
	changes, values, found := map[string]int64{}, map[string]string{}, map[string]register.Record{}
	for _, kv := range read.results[1].GetResponseRange().GetKvs() {
		changes[register.DrainKeys+strings.TrimPrefix(string(kv.Key), s.prefix+changeCountsName)] = kv.Version
	}
	for link := range read.state.Draining {
		values[drainKey(OfLink(link))] = marks.LegacyDrained
	}
	for _, keys := range []iter.Seq[string]{maps.Keys(all), maps.Keys(changes), maps.Keys(values)} {
		for key := range keys {
			if target, isDrain := targetAfter(register.DrainKeys, key); isDrain && !target.edge && (changes[key] > 0 || (values[key] != "") != isDrained(all[key])) {
				found[key] = register.Record{Version: all[key].Version + max(changes[key], 1), Value: values[key]}
			}
		}
	}
	return found
}
