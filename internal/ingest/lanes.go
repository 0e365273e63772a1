package ingest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/shed"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Lanes sends one camera's tracks. The base goes to all origins by an outbox, and waits for nothing else. The higher rungs, which have
// most of the bytes, go by a lane for each origin, as far as that origin and the way to it have room (package shed).
//
// The base alone decides which take a part is of. Its higher rungs follow once the origin has it, under that take's full name. So however far
// they fall behind, they can neither begin a take nor bring footage that was withdrawn.
type Lanes struct {
	client *Client
	base   *Outbox
	life   context.Context
	end    context.CancelFunc

	mu     sync.Mutex // guards the rest, and each lane's fields
	lanes  map[string]*lane
	queues []*shed.Queue // of the lanes
	held   *Parcel       // one that waits for the next part, while the origins gather
	feed   string
	// closed says that the base has all gone, and spare that each rung has too, to some origin. idle is nil until Close.
	closed, spare bool
	idle          *time.Timer
}

const (
	// StopTime is the longest that a stopping encoder sends what it holds. systemd allows it 30 s.
	StopTime = 20 * time.Second
	// stopSilence is how long it waits for any origin to take a part of the base, and stopTries how often a lane's call may then fail in a row.
	stopSilence, stopTries = 2 * time.Second, 3
)

// lane has the higher rungs for one origin.
type lane struct {
	origin      venue.Origin
	queue       *shed.Queue
	posted      chan struct{}
	done        chan struct{}
	sheds, lost bool // as last logged
}

// NewLanes starts them. They work until ctx ends, or Close. A client that knows no ladder has no rates to shed by, and sends all tracks with the base.
func (c *Client) NewLanes(ctx context.Context) *Lanes {
	l := &Lanes{client: c, lanes: map[string]*lane{}}
	l.life, l.end = context.WithCancel(ctx)
	put := l.putBase
	if len(c.ladder) == 0 {
		put = c.PutParcel
	}
	l.base = NewOutbox(l.life, func(ctx context.Context, p Parcel) error {
		err := put(ctx, p)
		l.mu.Lock()
		defer l.mu.Unlock()
		if err == nil {
			l.taken()
		}
		return err
	}, c.Window())
	return l
}

// Post is Outbox.Post, for a parcel that has all of its feed's tracks. A higher rung that has dropped out has no bytes from then to the end of the seq.
func (l *Lanes) Post(p Parcel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.feed = p.Feed.Name; l.held != nil && l.held.Seq == p.Seq {
		p, l.held = p.including(*l.held), nil
	}
	l.release()
	pair := 2 * cmp.Or(p.Feed.Parts, media.Parts) / media.Parts
	if len(p.Parts)%pair == 0 || len(p.Parts[len(p.Parts)-1][0]) == 0 || !l.gathers() {
		l.base.Post(p)
		return
	}
	l.held = &p
	time.AfterFunc(2*media.PartTime, func() { // in case the camera has stopped
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.held == &p {
			l.release()
		}
	})
}

// gathers tells whether some origin wants two parts at a time, and none takes every rung part by part. It needs the lock.
func (l *Lanes) gathers() bool {
	now := time.Now()
	return slices.ContainsFunc(l.queues, func(q *shed.Queue) bool { return q.Gathers(now) }) &&
		!slices.ContainsFunc(l.queues, func(q *shed.Queue) bool { return q.Prompt(now) })
}

// release posts the parcel that is held, if any. It needs the lock.
func (l *Lanes) release() {
	if l.held != nil {
		l.base.Post(*l.held)
		l.held = nil
	}
}

// OnAir is Outbox.OnAir, of the base.
func (l *Lanes) OnAir() <-chan struct{} { return l.base.OnAir() }

// Close sends all that is held, for up to StopTime, and logs what no origin has by then. It does not wait for origins that take nothing.
func (l *Lanes) Close() {
	defer l.end()
	defer time.AfterFunc(StopTime, l.end).Stop()
	l.mu.Lock()
	l.release()
	l.idle = time.AfterFunc(stopSilence, l.end)
	l.mu.Unlock()
	defer l.idle.Stop()
	l.base.Close()
	l.mu.Lock()
	l.closed = true
	l.taken()
	for _, to := range l.lanes {
		to.wake()
	}
	l.mu.Unlock()
	for _, to := range l.lanes {
		<-to.done
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, lost := range shed.UnsentBy(l.queues) {
		slog.Error("footage has lost its top rungs, and so has any cut of it", "feed", l.feed, "seq", lost.Seq, "rungs", lost.Rungs.String(), "why", "the encoder has stopped")
	}
}

// taken gives lanes that are being closed more time, since an origin has just taken something. It needs the lock.
func (l *Lanes) taken() {
	switch {
	case l.idle == nil:
	case !l.closed:
		l.idle.Reset(stopSilence)
	case len(shed.UnsentBy(l.queues)) > 0:
		l.idle.Reset(callTime)
	case !l.spare:
		l.spare = true
		l.idle.Reset(grace)
	}
}

func (l *Lanes) putBase(ctx context.Context, p Parcel) error {
	all := p.declared()
	return l.client.putParcel(ctx, p, func(ctx context.Context, o venue.Origin, id media.ID, first int, began time.Time) error {
		f := p.higher(id, all)
		with, first, short, ended := l.ask(o, f, first, len(p.Parts))
		defer ended()
		put := func() (shed.Answer, error) {
			some := all.Base() | with
			return l.client.putParts(ctx, o, id, p.Seq, partsCall{some, first, p.only(all, some).Parts[first:], short})
		}
		answer, err := put()
		if with != 0 && refusedForGood(err) { // a bad rung must not cost the base
			with = 0
			answer, err = put()
		}
		if answer.Took = time.Since(began); err == nil && all != all.Base() {
			l.follow(o, f, with, answer)
		}
		return err
	})
}

// ask comes before the base's call to an origin, and ended after it. It tells which rungs go in that call, from which part, and whether others are held back.
func (l *Lanes) ask(o venue.Origin, f shed.Footage, first, end int) (with media.Tracks, from int, short bool, ended func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	to, now := l.lanes[o.Name], time.Now()
	if to == nil {
		return 0, first, false, func() {}
	}
	to.queue.Beside(now, l.queues)
	to.queue.Asked(now)
	with, from = to.queue.With(now, f, first, end)
	return with, from, to.queue.Short(), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		to.queue.Ended(now)
		to.wake()
	}
}

// follow gives an origin's lane the higher rungs of a base that the origin has just taken, with some of them.
func (l *Lanes) follow(o venue.Origin, f shed.Footage, with media.Tracks, answer shed.Answer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	to := l.lanes[o.Name]
	if to == nil && l.closed {
		return
	} else if to == nil {
		to = &lane{queue: shed.New(l.client.ladder), posted: make(chan struct{}, 1), done: make(chan struct{})}
		l.lanes[o.Name], l.queues = to, append(l.queues, to.queue)
		go l.deliver(to)
	}
	to.origin = o
	to.queue.Beside(time.Now(), l.queues)
	lost := to.queue.Post(time.Now(), f, with, l.client.Window())
	to.queue.Answered(time.Now(), answer)
	to.log(f.ID.Feed, to.queue.Top() < l.client.ladder.Top(), lost)
}

// log tells of each spell of shedding, and of the first footage in it that stays without some rungs.
func (to *lane) log(feed string, sheds, lost bool) {
	switch {
	case sheds && !to.sheds:
		slog.Warn("holding back the top rungs, since the uplink or the origin is short", "feed", feed, "origin", to.origin.Name)
	case !sheds && to.sheds:
		slog.Info("every rung is live again", "feed", feed, "origin", to.origin.Name)
		to.lost = false
	case lost && !to.lost:
		slog.Warn("footage has left the window without its top rungs", "feed", feed, "origin", to.origin.Name)
		to.lost = true
	}
	to.sheds = sheds
}

func (to *lane) wake() {
	select {
	case to.posted <- struct{}{}:
	default:
	}
}

func (l *Lanes) deliver(to *lane) {
	defer close(to.done)
	for failures := 0; l.life.Err() == nil; {
		l.mu.Lock()
		to.queue.Beside(time.Now(), l.queues)
		call, due := to.queue.Next(time.Now(), l.closed)
		o, closed, empty := to.origin, l.closed, to.queue.Empty()
		l.mu.Unlock()
		listed := slices.ContainsFunc(l.client.origins(), func(other venue.Origin) bool { return other.Name == o.Name })
		if due && listed && l.put(to, o, call) {
			failures = 0
			continue
		}
		if closed {
			if failures++; !due || !listed || failures == stopTries {
				return
			}
		}
		var again <-chan time.Time
		if !empty && listed {
			again = time.After(shed.Step)
		}
		select {
		case <-to.posted:
		case <-again:
		case <-l.life.Done():
		}
	}
}

// put makes a call, and is false if that must be tried again later.
func (l *Lanes) put(to *lane, o venue.Origin, call shed.Call) (settled bool) {
	ctx, cancel := context.WithTimeout(l.life, callTime)
	defer cancel()
	_, err := l.client.putParts(ctx, o, call.ID, call.Seq, partsCall{tracks: call.Rungs, first: call.First, parts: call.Parts})
	l.mu.Lock()
	defer l.mu.Unlock()
	switch refusal, refused := errors.AsType[*Refusal](err); {
	case err == nil:
		if to.queue.Taken(time.Now(), call); l.closed {
			l.taken()
		}
	case Gone(err), refused && refusal.Status == http.StatusNotFound: // if the take goes on, its base declares it again
		to.queue.Forget(call.ID)
	case refused && refusal.Status == http.StatusPreconditionFailed:
		to.queue.Restart(call)
	case refusedForGood(err):
		slog.Warn("an origin has refused higher rungs", "feed", call.ID.Feed, "seq", call.Seq, "rungs", call.Rungs.String(), "origin", o.Name, "why", err)
		to.queue.GiveUp(call)
	default:
		return false
	}
	return true
}

// declared is the tracks of a parcel that has all of its feed's.
func (p Parcel) declared() (all media.Tracks) {
	f := p.Feed
	if f.Inits == nil {
		return 1<<len(p.Parts[0]) - 1
	}
	for rung, init := range f.Inits {
		if len(init) > 0 {
			all |= 1 << rung
		}
	}
	return all | (1<<len(f.Sound)-1)<<media.FirstSound | (1<<len(f.Captions)-1)<<media.FirstCaptions
}

// only keeps some of all the tracks that a parcel has.
func (p Parcel) only(all, some media.Tracks) Parcel {
	parts := make([]Part, len(p.Parts))
	for i, part := range p.Parts {
		for t := range some.All() {
			parts[i] = append(parts[i], part[all.Place(t)])
		}
	}
	p.Tracks, p.Parts = some, parts
	return p
}

// higher is a parcel's higher rungs, each up to where it has dropped out.
func (p Parcel) higher(id media.ID, all media.Tracks) shed.Footage {
	f := shed.Footage{ID: id, Seq: p.Seq}
	for rung := range (all &^ all.Base()).All() {
		for _, part := range p.Parts {
			video := part[all.Place(rung)]
			if len(video) == 0 && len(part[0]) > 0 {
				break
			}
			f.Rungs[rung] = append(f.Rungs[rung], video)
		}
	}
	return f
}
