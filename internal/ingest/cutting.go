package ingest

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/cut"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// A cut is made in two steps. It is settled first, so that all origins cut the same footage, however late one of them hears of it.
//
// Settling twice may give other footage, since the window moves. So the origins save a settled cut with its replay, and a repeat of the
// request goes by that: it finishes the same replay, or only confirms it. The caller keeps nothing, so any other may repeat it.

// Cut makes a replay, and returns once it is safely on an origin's disk. After a Refusal with a status under 500 it has made none.
func (c *Client) Cut(ctx context.Context, request Cut) (Replay, error) {
	request = request.Keyed()
	replays, err := c.settleAndPost(ctx, request)
	if errors.Is(err, errUnreached) && request.FirstSeq == nil { // it may have been settled on footage that has gone with that origin
		replays, err = c.settleAndPost(ctx, request)
	}
	if err != nil {
		return Replay{}, err
	}
	replay := slices.MaxFunc(replays, func(a, b Replay) int { return len(a.Angles) - len(b.Angles) })
	replay.SavedOn = nil
	for _, r := range replays {
		if slices.Equal(r.Angles, replay.Angles) {
			replay.SavedOn = append(replay.SavedOn, r.SavedOn...)
		}
		if r.From < replay.From { // dates only ever move earlier, and the other origin has yet to hear of it
			replay.From, replay.To = r.From, r.To
		}
		if r.Name == request.Name {
			replay.Name = r.Name
		}
	}
	if request.FirstSeq == nil && replay.Name != request.Name && (media.Try{Key: request.Key}).Run() {
		c.acknowledge(ctx, replay.Name)
	}
	if slices.ContainsFunc(replay.Lacks, func(l Lack) bool { return l.Why == cut.Unheard }) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.unheard = c.Absent(replay.SavedOn)
	}
	return replay, nil
}

// acknowledge tells the origins that a cut will not be repeated, so that they take a later one of the same words for another play.
func (c *Client) acknowledge(ctx context.Context, fullName string) {
	_, _ = askFor(ctx, c, patience[any]{limit: grace}, func(ctx context.Context, o venue.Origin) (any, error) { // the cut is saved in any case
		return nil, c.callJSON(ctx, o, http.MethodPut, "/v1/replays/"+url.PathEscape(fullName)+"/answered", nil, nil)
	})
}

// errUnreached comes with a refusal that some origin has had no part in.
var errUnreached = errors.New("another origin has not answered")

// errStale says that some of a Fresh cut's footage has left the window since it was settled, as after a pause.
var errStale = errors.New("the cut must be settled again")

func (c *Client) settleAndPost(ctx context.Context, request Cut) ([]Replay, error) {
	if request.FirstSeq != nil {
		return c.post(ctx, request)
	}
	settled, err := c.settleOnce(ctx, request)
	if err != nil {
		return nil, err
	}
	settled.Fresh = settled.playFrom < settled.playTo
	if replays, err := c.post(ctx, settled); !errors.Is(err, errStale) {
		return replays, err
	}
	request.From, request.To, request.Seconds, settled.Fresh = settled.playFrom, settled.playTo, 0, false
	if again, err := c.settleOnce(ctx, request); err == nil {
		settled = again
	}
	return c.post(ctx, settled)
}

// settleOnce settles a request, unless an origin knows how it was settled before. It asks that meanwhile, since fans are waiting.
func (c *Client) settleOnce(ctx context.Context, request Cut) (Cut, error) {
	request.Cameras, request.WindowSeqs = CameraNames(c.cameras), c.Window()
	settling, stop := context.WithCancel(ctx)
	defer stop()
	recalled := make(chan *Cut, 1)
	go func() {
		first, _ := c.recall(ctx, request, glance)
		if recalled <- first; first != nil {
			stop()
		}
	}()
	partial, everyOrigin := request.needsMoreThan, false
	settled, _, err := request.SettleWhenFilmed(settling, c.delay, func() ([][]Camera, error) {
		began := time.Now()
		views, err := c.views(settling, partial)
		if everyOrigin = len(views) == len(c.origins()); time.Since(began) >= grace { // an origin is away. To wait for it at each look would let the footage leave the window
			partial = nil
		}
		return views, err
	})
	if first := <-recalled; first != nil {
		return *first, nil
	}
	for i, lack := range settled.Lacks {
		if !everyOrigin && lack.Why.OfFootage() { // an origin that is cut off from a camera cannot tell that from its silence
			settled.Lacks[i].Why = cut.Unheard
		}
	}
	if refusal, ok := errors.AsType[*Refusal](err); ok && (refusal.Status == http.StatusConflict || refusal.Status == http.StatusNotFound) {
		if first, unheard := c.recall(ctx, request, grace); first != nil {
			return *first, nil
		} else if len(unheard) > 0 {
			err = Refuse(http.StatusServiceUnavailable, "%v. But %s has not answered, and may have the play, or have cut it already", err, strings.Join(unheard, " or "))
		}
	}
	return settled, err
}

// needsMoreThan tells whether one origin lacks footage that another may have. That one's answer is then worth a longer wait.
func (c Cut) needsMoreThan(cameras []Camera) bool {
	settled, err := c.Settle(cameras)
	return err != nil && !errors.Is(err, errAhead) || slices.ContainsFunc(settled.Lacks, func(l Lack) bool { return l.Why != cut.Late && !l.Why.OfDates() })
}

// recall is how a request was settled before, or nil if no origin knows that answers within linger of the first.
func (c *Client) recall(ctx context.Context, request Cut, linger time.Duration) (first *Cut, unheard []string) {
	path := "/v1/replays?" + url.Values{"name": {request.Name}, "key": {request.Key}}.Encode()
	answers, _ := ask(ctx, c, linger, func(ctx context.Context, o venue.Origin) (said[[]Cut], error) {
		found := said[[]Cut]{origin: o.Name}
		err := c.callJSON(ctx, o, http.MethodGet, path, nil, &found.value)
		return found, err
	})
	var heard []string
	for _, found := range answers {
		if heard = append(heard, found.origin); first == nil && len(found.value) > 0 {
			first = &found.value[0]
		}
	}
	return first, c.Absent(heard)
}

// post gives a settled cut to every origin, and returns the confirmations.
func (c *Client) post(ctx context.Context, settled Cut) ([]Replay, error) {
	p := patience[Replay]{
		limit: callTime + time.Duration(len(settled.Also))*angleTime, linger: grace, saves: true,
		partial: func(r Replay) bool {
			return slices.ContainsFunc(r.Lacks, func(l Lack) bool { return l.Why == cut.NotSaved })
		},
	}
	var undecided sync.Map // the origins that have been sent the cut, and have not refused it
	var refusals atomic.Int32
	var stale atomic.Bool
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	began, path := time.Now(), "/v1/replays"
	if settled.Fresh {
		path += "?fresh"
	}
	replays, err := askFor(ctx, c, p, func(ctx context.Context, o venue.Origin) (r Replay, err error) {
		// Every client asks the origins in the same order. So of two cuts under one name at once, the first origin takes
		// one, and has told the others before they are asked. Otherwise both would lose the short name.
		sleep.For(ctx, time.Until(began.Add(time.Duration(slices.Index(c.origins(), o))*glance)))
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { undecided.Store(o.Name, true) }})
		err = c.callJSON(ctx, o, http.MethodPost, path, settled, &r)
		if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.final() {
			undecided.Delete(o.Name)
			refusals.Add(1)
			if refusal.Status == http.StatusPreconditionFailed && !stale.Swap(true) { // more footage leaves while another origin is waited for
				time.AfterFunc(grace, giveUp)
			}
		}
		return r, err
	})
	if err == nil {
		return replays, nil
	} else if stale.Load() {
		return nil, errStale
	}
	for origin := range undecided.Range {
		return nil, Refuse(http.StatusGatewayTimeout, "%v has not answered, and may have cut %s. Ask again under that name, which cannot make a second replay (%v)", origin, settled.Name, err)
	}
	err = gravestFirst(err)
	refusal, ok := errors.AsType[*Refusal](err)
	if ok && (refusal.Status == http.StatusConflict || refusal.Status == http.StatusNotFound) && int(refusals.Load()) < len(c.origins()) {
		err = errors.Join(err, errUnreached)
	}
	return nil, err
}

// gravestFirst orders the origins' joined refusals. One that could not save a replay shows it to fans all the same, and that outweighs
// another's plain no.
func gravestFirst(err error) error {
	joined, ok := err.(interface{ Unwrap() []error })
	if !ok {
		return err
	}
	status := func(err error) int {
		if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.final() {
			return refusal.Status
		}
		return 0
	}
	return errors.Join(slices.SortedStableFunc(slices.Values(joined.Unwrap()), func(a, b error) int { return status(b) - status(a) })...)
}
