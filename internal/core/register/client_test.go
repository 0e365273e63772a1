package register

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

type memory struct{ sync.Map }

func (m *memory) Records(context.Context) (map[string]Record, error) {
	all := map[string]Record{}
	for key, r := range m.Range {
		all[key.(string)] = r.(Record)
	}
	return all, nil
}

func (m *memory) Advance(_ context.Context, key string, r Record) (Record, error) {
	stands, _ := m.LoadOrStore(key, r)
	return stands.(Record), nil
}

// Two writes have crossed, and neither has ended. A witness takes 50 ms for each sync, and a read begins every 30 ms.
func TestReadsDoNotKeepAWriteUnfinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := Proposal{Round: 1, Record: Record{Version: 1, Value: "drained"}}, Proposal{Round: 2, Record: Record{Version: 1}}
		var disks []chan Votes
		for i := range 5 {
			disks = append(disks, make(chan Votes, 1))
			disks[i] <- Votes{"drain/1": {Promised: second, Accepted: first}}
		}
		var calls sync.WaitGroup
		defer calls.Wait()
		client := Client{Store: &memory{}, Witnesses: len(disks), Sign: func(string, Proposal) string { return "" }}
		client.Ask = func(_ context.Context, message Votes) iter.Seq[Votes] {
			answers := make(chan Votes, len(disks))
			for _, disk := range disks {
				calls.Go(func() {
					votes := <-disk
					if votes.Take(message) {
						time.Sleep(50 * time.Millisecond)
					}
					answers <- maps.Clone(votes)
					disk <- votes
				})
			}
			return func(yield func(Votes) bool) {
				for i := 0; i < len(disks) && yield(<-answers); i++ {
				}
			}
		}
		for i := range 100 {
			calls.Go(func() {
				client, began := client, time.Now()
				client.FirstRound = began.UnixMilli()
				if all, err := client.Read(t.Context()); err != nil || all["drain/1"].Bare() != first.Record || time.Since(began) > 200*time.Millisecond {
					t.Errorf("read %d gives %v, %v after %v", i, all, err, time.Since(began))
				}
			})
			time.Sleep(30 * time.Millisecond)
		}
	})
}

func TestAWriteThatAnotherHasFollowedIsNotRefused(t *testing.T) {
	store, votes := &memory{}, Votes{}
	client := Client{Store: store, Witnesses: 4, FirstRound: 1, Sign: func(string, Proposal) string { return "" }}
	client.Ask = func(_ context.Context, message Votes) iter.Seq[Votes] {
		if votes.Take(message); votes["drain/1"].Accepted.Version == 1 {
			store.Store("drain/1", Record{Version: 2}.following(votes["drain/1"].Accepted.Record))
		}
		return slices.Values(slices.Repeat([]Votes{votes}, 4))
	}
	if err := client.Write(t.Context(), "drain/1", 0, "drained"); err != nil {
		t.Error(err)
	}
}

func TestAWriteThatTheStoreHasPassedOverIsNotConfirmed(t *testing.T) {
	for _, passed := range []Record{Record{Version: 2}.following(Record{Version: 1, Value: "another"}), {Version: 7}} {
		store, votes := &memory{}, Votes{}
		client := Client{Store: store, Witnesses: 4, FirstRound: 1, Sign: func(string, Proposal) string { return "" }}
		client.Ask = func(_ context.Context, message Votes) iter.Seq[Votes] {
			if votes.Take(message) {
				store.Store("drain/1", passed)
			}
			return slices.Values(slices.Repeat([]Votes{votes}, 4))
		}
		if err := client.Write(t.Context(), "drain/1", 0, "drained"); !errors.Is(err, ErrUnsure) {
			t.Errorf("beside %+v it ends with %v", passed, err)
		}
	}
}

func TestDatesRiseThoughAClockGoesBack(t *testing.T) {
	store := &memory{}
	store.Store("drain/1", Record{Version: 1, AtMs: 9000})
	client := Client{Store: overwriting{store}, FirstRound: 5}
	if err := client.Write(t.Context(), "drain/1", 1, "drained"); err != nil {
		t.Fatal(err)
	}
	if all, _ := store.Records(t.Context()); all["drain/1"].AtMs <= 9000 {
		t.Errorf("the store has %+v", all)
	}
}

type overwriting struct{ *memory }

func (m overwriting) Advance(_ context.Context, key string, r Record) (Record, error) {
	m.Store(key, r)
	return r, nil
}
