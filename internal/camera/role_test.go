package camera

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestAReloadStartsNewFeedsAndStopsRemovedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wanted atomic.Value
		events := make(chan string, 100)
		main, net, moved := venue.Feed{Name: "main", Source: "a"}, venue.Feed{Name: "net", Source: "b"}, venue.Feed{Name: "net", Source: "c"}
		wanted.Store([]venue.Feed{main})
		go func() {
			err := runFeeds(t.Context(), func() []venue.Feed { return wanted.Load().([]venue.Feed) }, func(ctx context.Context, f venue.Feed) error {
				if f.Source == "missing" {
					return errors.New("no such file")
				}
				events <- "start " + f.Source
				<-ctx.Done()
				events <- "stop " + f.Source
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		}()
		for _, step := range []struct {
			feeds []venue.Feed
			want  []string
		}{
			{[]venue.Feed{main}, []string{"start a"}},
			{[]venue.Feed{net, main}, []string{"start b"}},
			{[]venue.Feed{moved, main}, []string{"stop b", "start c"}},
			{[]venue.Feed{moved, {Name: "main", Source: "a", Title: "Main"}, {Name: "bench", Source: "missing"}}, nil},
			{[]venue.Feed{moved}, []string{"stop a"}},
		} {
			wanted.Store(step.feeds)
			time.Sleep(time.Second)
			var got []string
			for range len(events) {
				got = append(got, <-events)
			}
			if !slices.Equal(got, step.want) {
				t.Errorf("for %v: %q, want %q", step.feeds, got, step.want)
			}
		}
	})
}

func TestAFeedThatCannotStartEndsANewEncoderAndIsTriedAgainAfterAReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feeds, busy := []venue.Feed{{Name: "main", Source: "a"}}, errors.New("the port is in use")
		var tries atomic.Int32
		run := func(context.Context, venue.Feed) error { tries.Add(1); return busy }
		if err := runFeeds(t.Context(), func() []venue.Feed { return feeds }, run); !errors.Is(err, busy) {
			t.Errorf("at the start: %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var listed []venue.Feed
		if err := runFeeds(ctx, func() (now []venue.Feed) { now, listed = listed, feeds; return now }, run); err != nil || tries.Load() < 3 {
			t.Errorf("after a reload: %v, and %d tries", err, tries.Load())
		}
	})
}
