package camera

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// sender numbers a feed's segments and puts them to the origins, in order.
type sender struct {
	next  int // the seq of the next footage
	feed  ingest.Feed
	queue chan parcel
	done  chan struct{}
}

type parcel struct {
	feed  ingest.Feed
	seq   int
	rungs [][]byte
}

func startSender(ctx context.Context, client *ingest.Client, feed ingest.Feed) *sender {
	s := &sender{next: firstSeq(ctx, client, feed.Name), feed: feed, queue: make(chan parcel, queueLength), done: make(chan struct{})}
	go func() {
		defer close(s.done)
		for p := range s.queue {
			if err := client.Put(ctx, p.feed, p.seq, p.rungs); err != nil && ctx.Err() == nil {
				slog.Error("no origin took a segment", "feed", feed.Name, "seq", p.seq, "error", err)
			}
		}
	}()
	return s
}

// firstSeq tries to number on from the feed's last take, which keeps stock players' playlists moving forward. The clock
// does that even if the origins have lost everything, and the origins even if the clock has gone back. Nothing else
// rests on it: each process is a new take, which may start at any seq.
func firstSeq(ctx context.Context, client *ingest.Client, name string) int {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	feeds, _ := client.Feeds(ctx) // with no origin up, the clock must do
	seq := int(time.Now().Unix() / int64(plan.SegmentTime/time.Second))
	for _, f := range feeds {
		if f.Name == name && len(f.Seqs) > 0 {
			seq = max(seq, slices.Max(f.Seqs)+1)
		}
	}
	return seq
}

// send makes footage the feed's next seq. It never waits.
func (s *sender) send(f *footage) error {
	rungs, err := f.take(s.next)
	if err != nil {
		return err
	}
	p := parcel{s.feed, s.next, rungs}
	p.feed.Inits = f.inits
	for s.next++; ; {
		select {
		case s.queue <- p:
			return nil
		default:
		}
		select {
		case late := <-s.queue:
			slog.Error("dropping a segment that the origins are too late for", "feed", s.feed.Name, "seq", late.seq)
		default:
		}
	}
}

func (s *sender) stop() {
	close(s.queue)
	<-s.done
}
