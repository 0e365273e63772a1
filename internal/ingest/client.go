package ingest

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/shed"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// callTime bounds a call to one origin with all its retries. An origin that is away longer copies from the other.
	callTime = 8 * time.Second
	// angleTime is added to that for each further angle of a cut, which is as much again for the disk.
	angleTime = time.Second
	// partTime is callTime for a part that is not its seq's last, since the next part's call makes up for it.
	partTime = time.Second
	retry    = 200 * time.Millisecond
	// grace is how long a call that wants every origin's answer waits for the rest after the first.
	grace = time.Second
	// glance is the same for a call that fans are waiting for.
	glance = 100 * time.Millisecond
)

// MaxAnswerBytes bounds an origin's answer.
const MaxAnswerBytes = 16 << 20

// Client makes each call to all origins at once, so that one that is stuck holds up nothing. It is safe for
// concurrent use.
//
// A Client is one run of an encoder: it draws a take for each feed that it sends, and must never be given two contents
// for one seq. An encoder that starts to number again calls EndTake first.
type Client struct {
	venue        func() *venue.Venue // the newest
	ladder       plan.Ladder
	cameras      []venue.Feed
	delay        time.Duration // of the venue's slowest camera
	http         *http.Client
	life         context.Context // bounds the calls that go on after their caller has its answer
	end          context.CancelFunc
	unreachedFor time.Duration // see GiveUpUnreached
	calls        sync.WaitGroup
	clocks       clocks
	marks        marks
	spares       *spares

	mu      sync.Mutex
	runs    map[string]run    // by short name
	ranks   map[media.ID]rank // of live takes
	newest  map[string]turns  // of the last PutParts for each live feed
	unheard []string          // see Unheard
}

// New makes a client for the venue's origins.
func New(v *venue.Venue, config *tls.Config) *Client {
	c := &Client{venue: func() *venue.Venue { return v }, ladder: v.Ladder, cameras: v.Feeds, delay: LongestDelay(v), runs: map[string]run{}, ranks: map[media.ID]rank{}, newest: map[string]turns{}, spares: newSpares(), http: &http.Client{Transport: &http.Transport{
		TLSClientConfig:     config,
		TLSHandshakeTimeout: callTime,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     time.Minute,
	}}}
	c.life, c.end = context.WithCancel(context.Background())
	return c
}

// Follow has each call go to the origins that the newest venue file lists. It must come before any call.
func (c *Client) Follow(newest func() *venue.Venue) { c.venue = newest }

func (c *Client) origins() []venue.Origin { return c.venue().Origins }

// Window is how many seqs of each camera the origins keep.
func (c *Client) Window() int { return c.venue().Window().Window(len(c.venue().Feeds)) }

// DialWith makes the client reach the origins through dial. It must come before any call.
func (c *Client) DialWith(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	c.http.Transport.(*http.Transport).DialContext = dial
}

// GiveUpUnreached makes a call that changes nothing fail soon if it reaches no origin, for a caller that has another way to them. It must
// come before any call.
func (c *Client) GiveUpUnreached() { c.unreachedFor = 2 * grace } // which allows for one lost SYN

// Close ends the calls that are still under way.
func (c *Client) Close() {
	c.end()
	c.calls.Wait()
	c.http.CloseIdleConnections()
}

// run is one take of one feed, as this client sends it.
type run struct {
	feed Feed
	id   media.ID
	// next is the seq after all that have been given. Those under first were begun before the feed was withdrawn.
	first, next int
	// unreported says that no call has failed for the withdrawal, as when another origin took the part that one refused.
	unreported bool
	// place is the stamp of the take that was withdrawn, until the next has begun.
	place uint64
}

// rank is the highest that any origin has Declared of a live take. Until one has, place is the stamp that it asks for, if any.
type rank struct{ stamp, after, place uint64 }

// query has what a declaration says of the encoder.
func (r rank) query(began time.Time) string {
	query := fmt.Sprintf("?after=%d&place=%d", r.after, r.place)
	if r.stamp == 0 && !began.IsZero() {
		query += fmt.Sprint("&age_ms=", min(max(0, time.Since(began).Milliseconds()), math.MaxInt32))
	}
	return query
}

// noSeq stands for the seq of a call that has no video.
const noSeq = -1

// takeOf is the full name under which a seq is sent. A new take begins whenever the declaration changes, but for its dates.
func (c *Client) takeOf(f Feed, seq int) (media.ID, error) {
	if id := media.ParseID(f.Name); id.Take != 0 {
		return id, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.runs[f.Name]
	if seq != noSeq && r.unreported { // the encoder must hear of it, or it would send pictures that were still on their way
		r.first = max(r.first, seq+1)
		r.next, r.unreported = max(r.next, r.first), false
		c.runs[f.Name] = r
	}
	if seq != noSeq && seq < r.first {
		return r.id, Refuse(http.StatusGone, "%s has been withdrawn, and goes on at seq %d", f.Name, r.first)
	}
	if !r.feed.sameTake(f) {
		r.feed, r.id = f, media.ID{Feed: f.Name, Take: NewTake()}
		c.ranks[r.id], r.place = rank{place: r.place}, 0
	}
	r.next = max(r.next, seq+1)
	c.runs[f.Name] = r
	return r.id, nil
}

// EndTake makes whatever is next sent under a short name a new take, which may begin at any seq.
func (c *Client) EndTake(feed string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.runs, feed)
}

// withdrawn ends a camera's take. The next begins with a new seq, since the one that is being filmed has pictures that were withdrawn.
func (c *Client) withdrawn(id media.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.runs[id.Feed]; r.id == id {
		c.runs[id.Feed] = run{first: r.next, next: r.next, unreported: true, place: max(c.ranks[id].stamp, c.ranks[id].place)}
	}
}

// reported notes that a call has failed because its feed was withdrawn.
func (c *Client) reported(feed string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.runs[feed]; r.unreported {
		r.unreported = false
		c.runs[feed] = r
	}
}

// send makes a call about a take to every origin, and keeps trying each for some time.
func (c *Client) send(ctx context.Context, f Feed, seq int, limit time.Duration, call func(context.Context, venue.Origin, media.ID) error) error {
	id, err := c.takeOf(f, seq)
	if err != nil {
		return err
	}
	_, err = askFor(ctx, c, patience[any]{limit: limit, saves: f.Length > 0}, func(ctx context.Context, o venue.Origin) (any, error) {
		err := call(ctx, o, id)
		if Gone(err) && f.Length == 0 {
			c.withdrawn(id)
		}
		return nil, err
	})
	if Gone(err) {
		c.reported(f.Name)
	}
	return err
}

func (c *Client) declare(ctx context.Context, o venue.Origin, id media.ID, f Feed) (Declared, error) {
	c.mu.Lock()
	known := c.ranks[id]
	c.mu.Unlock()
	f.Stamp, f.Ladder = known.stamp, c.ladder
	var declared Declared
	err := c.callJSON(ctx, o, http.MethodPut, feedURL(id.String())+known.query(f.Began)+c.marks.query(id.Feed), f, &declared)
	c.mu.Lock()
	defer c.mu.Unlock()
	if known = c.ranks[id]; declared.Stamp != 0 {
		c.ranks[id] = rank{stamp: max(known.stamp, declared.Stamp), after: max(known.after, declared.After)}
	}
	return declared, err
}

// Declare makes a feed known, and returns once one origin has it.
func (c *Client) Declare(ctx context.Context, f Feed) error {
	return c.send(ctx, f, noSeq, callTime, func(ctx context.Context, o venue.Origin, id media.ID) error {
		_, err := c.declare(ctx, o, id, f)
		return err
	})
}

// Put sends one whole seq at every rung. It returns once one origin has published the seq and, if the feed is a replay, has
// it on disk. Neither the feed nor the bytes may be changed afterwards.
func (c *Client) Put(ctx context.Context, f Feed, seq int, rungs [][]byte) error {
	return c.send(ctx, f, seq, callTime, func(ctx context.Context, o venue.Origin, id media.ID) error {
		if _, err := c.declare(ctx, o, id, f); err != nil { // each time, in case the origin has lost the take
			return err
		}
		return c.put(ctx, o, id.String(), seq, rungs)
	})
}

// PutParts is Put for a seq's parts so far, of which the first so many have been given before. Those are sent again only
// to an origin that lacks them. A replay's parts must all come at once.
func (c *Client) PutParts(ctx context.Context, f Feed, seq int, parts []Part, sent int) error {
	return c.PutParcel(ctx, Parcel{Feed: f, Seq: seq, Parts: parts, Sent: sent})
}

// sendParts makes the call that gives one origin a parcel's parts from the first on, under a full name. The parcel was handed in at some time.
type sendParts func(ctx context.Context, o venue.Origin, id media.ID, first int, began time.Time) error

func (c *Client) putParcel(ctx context.Context, p Parcel, send sendParts) error {
	f, began, limit := p.Feed, time.Now(), callTime
	if len(p.Parts) < cmp.Or(f.Parts, media.Parts) && len(p.Parts[len(p.Parts)-1][0]) > 0 {
		limit = partTime
	}
	mine := c.takeTurns(p, limit == partTime && f.Length == 0)
	defer c.leave(mine)
	err := c.send(ctx, f, p.Seq, limit, func(ctx context.Context, o venue.Origin, id media.ID) error {
		ctx, watch, cancel := c.whileReceived(ctx)
		defer cancel()
		first, revised := p.Sent, f.Revised
		if turn := mine[o.Name]; turn != nil { // unless a reload has just added the origin
			defer turn.end()
			var err error
			if first, revised, err = c.await(ctx, turn); err != nil {
				return err
			}
		}
		if limit == partTime {
			go watch()
		}
		told := c.declarationOf(id, f)
		put := func(first int, declare bool) error {
			if declare {
				if _, err := c.declare(ctx, o, id, f); err != nil {
					return err
				}
				c.spares.declared(o.Name, told)
			}
			err := send(ctx, o, id, first, began)
			if err == nil && f.Length == 0 {
				c.spares.answered(o.Name, f.Name, began)
			}
			return err
		}
		if first > 0 || f.Length == 0 && c.spares.knows(o.Name, told) {
			err := put(first, revised && first > 0)
			if refusal, ok := errors.AsType[*Refusal](err); !ok || refusal.Status != http.StatusNotFound && refusal.Status != http.StatusPreconditionFailed {
				return err
			}
		}
		return put(0, true)
	})
	if Gone(err) { // the call may never have been made
		for _, turn := range mine {
			turn.end()
		}
	}
	return err
}

// partsCall is some parts of some tracks of a seq, from the first on. No tracks means all.
type partsCall struct {
	tracks media.Tracks
	first  int
	parts  []Part
	short  bool // see ShortQuery
}

func (c *Client) putParts(ctx context.Context, o venue.Origin, id media.ID, seq int, call partsCall) (said shed.Answer, _ error) {
	videos := slices.Concat(call.parts...)
	sizes := make([]string, len(videos))
	for i, video := range videos {
		sizes[i] = strconv.Itoa(len(video))
	}
	path := fmt.Sprintf("%s/%d?part=%d&sizes=%s", feedURL(id.String()), seq, call.first, strings.Join(sizes, ","))
	if call.tracks != 0 {
		path += "&tracks=" + call.tracks.String()
	}
	if call.short {
		path += "&" + ShortQuery
	}
	answer, err := c.call(ctx, o, http.MethodPut, path, slices.Concat(videos...), nil)
	if err != nil {
		return said, err
	}
	said.Tired = answer.Header.Get(TiredHeader) != ""
	c.spares.heard(o.Name, id.Feed, call.tracks, said.Tired)
	for name := range strings.SplitSeq(answer.Header.Get(WatchedHeader), ",") {
		if t, ok := media.ParseTrack(name); ok {
			said.Watched |= 1 << t
		}
	}
	return said, nil
}

// put sends the rungs side by side, so that the origin digests them side by side.
func (c *Client) put(ctx context.Context, o venue.Origin, feed string, seq int, rungs [][]byte) error {
	var puts sync.WaitGroup
	answers, errs := make([]httpcall.Answer, len(rungs)), make([]error, len(rungs))
	for rung, b := range rungs {
		path := fmt.Sprintf("%s/%d/%d", feedURL(feed), seq, rung)
		puts.Go(func() { answers[rung], errs[rung] = c.call(ctx, o, http.MethodPut, path, b, nil) })
	}
	puts.Wait()
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	for _, answer := range answers {
		if answer.StatusCode != http.StatusAccepted {
			return nil
		}
	}
	return fmt.Errorf("%s/%d is not whole after %d rungs", feed, seq, len(rungs))
}

// Feeds lists what the first origin to answer holds.
func (c *Client) Feeds(ctx context.Context) ([]Status, error) {
	lists, err := ask(ctx, c, 0, func(ctx context.Context, o venue.Origin) (all []Status, err error) {
		err = c.callJSON(ctx, o, http.MethodGet, "/v1/feeds", nil, &all)
		return all, err
	})
	if err != nil {
		return nil, err
	}
	return lists[0], nil
}

// Absent names the origins that are not among those that have saved something.
func (c *Client) Absent(savedOn []string) (absent []string) {
	for _, o := range c.origins() {
		if !slices.Contains(savedOn, o.Name) {
			absent = append(absent, o.Name)
		}
	}
	return absent
}

func feedURL(name string) string { return "/v1/feeds/" + url.PathEscape(name) }

func (c *Client) callJSON(ctx context.Context, o venue.Origin, method, path string, in, out any) (err error) {
	var body []byte
	if in != nil {
		if body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	_, err = c.call(ctx, o, method, path, body, out)
	return err
}

func (c *Client) call(ctx context.Context, o venue.Origin, method, path string, body []byte, out any) (httpcall.Answer, error) {
	called := time.Now()
	answer, err := httpcall.Do(ctx, c.http, method, "https://"+o.Address+path, body, MaxAnswerBytes)
	if err != nil {
		return answer, err
	}
	c.marks.hear(answer.Header.Get(MarksHeader))
	switch c.clocks.hear(o.Name, answer.Header.Get(ClockHeader), called, time.Now()); {
	case answer.Err() != nil:
		err = &Refusal{answer.StatusCode, answer.Err().Error()}
	case out != nil:
		err = answer.Decode(out)
	}
	return answer, err
}
