package ingest

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// liveSeqs is how many of a camera's newest seqs fans may still be waiting for. An older one is of use only to a cut or a rewind.
const liveSeqs = 3

// Parcel is a live seq up to its newest part.
type Parcel struct {
	Feed Feed
	Seq  int
	// Tracks are those that each part has. Zero means all that the feed declares.
	Tracks media.Tracks
	Parts  []Part
	// Sent is how many of the parts an earlier parcel had, and need not be put again.
	Sent int
}

// Put hands a parcel to the origins, and returns once one has it.
type Put func(context.Context, Parcel) error

// PutParcel is PutParts as a Put.
func (c *Client) PutParcel(ctx context.Context, p Parcel) error {
	return c.putParcel(ctx, p, func(ctx context.Context, o venue.Origin, id media.ID, first int, _ time.Time) error {
		_, err := c.putParts(ctx, o, id, p.Seq, partsCall{tracks: p.Tracks, first: first, parts: p.Parts[first:]})
		return err
	})
}

// Outbox stands between one camera, which cannot wait, and origins that may be slow or away.
//
// A seq stays here until an origin has it, or its feed is withdrawn. It is lost only if an origin refuses it for good, if a whole window
// of later seqs is waiting too, or if the encoder stops. Each loss is logged.
//
// The newest seqs go first and in order, for the fans. The holes behind them are filled, oldest first, whenever none of those waits.
type Outbox struct {
	put    Put
	window int
	posted chan struct{}
	onAir  chan struct{}
	done   chan struct{}

	mu     sync.Mutex
	queue  []Parcel // one for each seq, in rising order, without the one that is being put
	newest int
	// withdrawn is when the feed was last found to be withdrawn. Nothing that began to be filmed before then is sent.
	withdrawn time.Time
	closed    bool
}

// NewOutbox starts an outbox that keeps as many seqs as the origins' window has. It works until ctx ends, or Close.
func NewOutbox(ctx context.Context, put Put, window int) *Outbox {
	o := &Outbox{put: put, window: window, posted: make(chan struct{}, 1), onAir: make(chan struct{}), done: make(chan struct{})}
	go o.deliver(ctx)
	return o
}

// Post takes in a parcel, and never waits. Neither its feed nor its bytes may be changed afterwards.
func (o *Outbox) Post(p Parcel) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.newest = max(o.newest, p.Seq)
	if i, found := o.search(p.Seq); found {
		o.queue[i] = p.including(o.queue[i])
	} else if !p.Feed.Began.Before(o.withdrawn) {
		o.queue = slices.Insert(o.queue, i, p)
	}
	for len(o.queue) > o.window+1 { // the newest is not whole yet
		o.queue[0].lose(errors.New("the origins have not taken it within the window"))
		o.queue = slices.Delete(o.queue, 0, 1)
	}
	o.wake()
}

// OnAir is closed once an origin has taken a parcel.
func (o *Outbox) OnAir() <-chan struct{} { return o.onAir }

// Close returns once all that was posted is delivered, or a call for it has failed.
func (o *Outbox) Close() {
	o.mu.Lock()
	o.closed = true
	o.wake()
	o.mu.Unlock()
	<-o.done
	for _, p := range o.queue {
		if p.Seq <= o.newest-liveSeqs { // the last moments go with any encoder
			p.lose(errors.New("the encoder has stopped"))
		}
	}
}

func (o *Outbox) search(seq int) (i int, found bool) {
	return slices.BinarySearchFunc(o.queue, seq, func(p Parcel, seq int) int { return p.Seq - seq })
}

func (o *Outbox) wake() {
	select {
	case o.posted <- struct{}{}:
	default:
	}
}

// including makes a parcel stand for an earlier one of its seq too.
func (p Parcel) including(earlier Parcel) Parcel {
	p.Sent, p.Feed.Revised = min(p.Sent, earlier.Sent), p.Feed.Revised || earlier.Feed.Revised
	return p
}

func (p Parcel) lose(why error) {
	slog.Error("footage is lost", "feed", p.Feed.Name, "seq", p.Seq, "why", why)
}

func (o *Outbox) deliver(ctx context.Context) {
	defer close(o.done)
	taken := sync.OnceFunc(func() { close(o.onAir) })
	for failing := false; ctx.Err() == nil; {
		p, found, closed := o.next()
		var again <-chan time.Time
		if found {
			err := o.put(ctx, p)
			if err == nil {
				taken()
			}
			kept := o.settle(p, err)
			if kept && !failing && ctx.Err() == nil {
				slog.Warn("no origin has taken a part, so the footage is kept for later", "feed", p.Feed.Name, "seq", p.Seq, "error", err)
			}
			if failing = kept; !failing {
				continue
			}
			again = time.After(retry)
		}
		if closed {
			return
		}
		select {
		case <-o.posted:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// next takes out the parcel whose turn it is.
func (o *Outbox) next() (p Parcel, found, closed bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queue) == 0 {
		return p, false, o.closed
	}
	oldest := o.queue[0].Feed
	i := slices.IndexFunc(o.queue, func(p Parcel) bool { return p.Seq > o.newest-liveSeqs })
	if i < 0 || !oldest.sameTake(o.queue[i].Feed) { // a Client cannot go back to an earlier take
		i = 0
	}
	p = o.queue[i]
	p.Feed.Began = oldest.Began // the take will have that footage too, so it must not begin after a withdrawal that came since
	o.queue = slices.Delete(o.queue, i, i+1)
	return p, true, o.closed
}

// settle follows a call, and tells whether its parcel is kept for another.
func (o *Outbox) settle(p Parcel, err error) (kept bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case err == nil:
		return false
	case Gone(err):
		slog.Info("the feed has been withdrawn, or a blackout has begun or ended, so it goes on as a new take", "feed", p.Feed.Name)
		o.withdrawn = time.Now()
		o.queue = slices.DeleteFunc(o.queue, func(p Parcel) bool { return p.Feed.Began.Before(o.withdrawn) })
		return false
	case refusedForGood(err):
		p.lose(err)
		return false
	}
	if i, found := o.search(p.Seq); found {
		o.queue[i] = o.queue[i].including(p)
	} else {
		o.queue = slices.Insert(o.queue, i, p)
	}
	return true
}

// refusedForGood tells whether an origin has refused a parcel for what it holds. A 400 may be of a body that was cut short, and a 404 or
// a 412 of an origin that restarted in the middle of the call.
func refusedForGood(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && slices.Contains([]int{http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}, refusal.Status)
}

// sameTake tells whether two declarations differ only in what may change within a take.
func (f Feed) sameTake(other Feed) bool {
	f.Dates, f.FinalAt, f.Doubts, f.Began, f.Revised, f.Signal = other.Dates, other.FinalAt, other.Doubts, other.Began, other.Revised, other.Signal
	return reflect.DeepEqual(f, other)
}
