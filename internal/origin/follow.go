package origin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// copyTime bounds the copy of one segment.
const copyTime = 5 * time.Second

func addressOf(name string) node.Address {
	return func(v *venue.Venue) string { o, _ := v.Origin(name); return o.Address }
}

// keepUpWith follows a peer wherever the venue file puts it, until ctx ends. One that has left the file is a peer until this origin restarts.
func (o *origin) keepUpWith(ctx context.Context, index int, line *relay.Peer) {
	o.node.Follow(ctx, addressOf(line.Name), func(ctx context.Context, address string) {
		line.Address = cmp.Or(address, line.Address)
		var hearing sync.WaitGroup
		defer hearing.Wait()
		hearing.Go(func() { line.Run(ctx) })
		o.copyFrom(ctx, index, venue.Origin{Name: line.Name, Address: line.Address})
	})
}

// lineTo is the connection on which a peer's news is heard.
func (o *origin) lineTo(index int, other venue.Origin) *relay.Peer {
	return &relay.Peer{
		Name: other.Name, Address: other.Address, TLS: o.node.Keys.ClientTLS(trust.Origin), Ladder: o.ladder,
		Connected: func(conn *relay.Conn) func(proto.Message) error {
			o.update(func(time.Time) { o.catalog.Connected(index) })
			f := &follower{o, index, other.Name, map[media.ID]bool{}}
			news := conn.Subscribe(f)
			return func(m proto.Message) error {
				switch m := m.(type) {
				case *proto.Bounded:
					f.bounded(m.Bounds)
				case *proto.EventStarted:
					o.update(func(time.Time) { o.catalog.StartEvent(m.Event) })
				default:
					news.Hear(m)
				}
				return nil
			}
		},
		Lost: func() { o.update(func(now time.Time) { o.catalog.Lost(now, index) }) },
	}
}

// copyFrom copies from a peer whatever this origin lacks, until ctx ends.
func (o *origin) copyFrom(ctx context.Context, index int, other venue.Origin) {
	config := o.node.Keys.ClientTLS(trust.Origin)
	copier := &http.Client{Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: media.MaxTracks}, Timeout: copyTime}
	defer copier.CloseIdleConnections()
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { o.copyUnfinished(ctx, index, copier, other) })
	var a media.Announcement
	for o.await(ctx, func(now time.Time) (ok bool, _ error) { a, ok = o.catalog.NextCopy(now, index); return ok, nil }) == nil {
		began := time.Now()
		o.copy(ctx, index, copier, other, a)
		o.yield(ctx, began)
	}
}

// follower hears one connection's news.
type follower struct {
	origin *origin
	index  int
	name   string
	misfit map[media.ID]bool // the takes whose segments would not fit here
}

func (f *follower) Describe(d media.Description, saved bool) {
	o := f.origin
	_, err := o.describe(d.ID())
	if d.Kind == media.Live && !o.limits().Fits(d) {
		err = plan.ErrOtherLadder
	} else if err != nil { // it is new here
		err = o.signRenditions(&d)
	}
	if err == nil {
		o.update(func(now time.Time) { err = o.catalog.Described(now, f.index, d, saved) })
	}
	if err != nil {
		slog.Error("another origin has a take that does not fit here", "origin", f.name, "take", d.ID().String(), "error", err)
		f.misfit[d.ID()] = true
	}
}

func (f *follower) Announce(a media.Announcement) {
	a.Fingerprints = nil
	if f.misfit[a.ID] {
		return
	}
	var err error
	if f.origin.look(func(now time.Time) { err = f.origin.catalog.Announced(now, f.index, a) }); err != nil {
		slog.Error("the origins were sent different bytes: do two encoders share one take?", "origin", f.name, "error", err)
	}
}

func (f *follower) bounded(theirs media.Bounds) {
	if ours := f.origin.limits().Bounds(); ours.Newer(theirs) != ours {
		slog.Warn("another origin has a newer venue file, whose bounds apply: give this one the file too",
			"origin", f.name, "max_replays", theirs.Replays, "replays_mb", theirs.Bytes>>20)
	}
	f.origin.look(func(time.Time) { f.origin.catalog.Bounded(f.index, theirs) })
}

func (f *follower) CaughtUp(whole bool) {
	f.origin.update(func(now time.Time) { f.origin.catalog.CaughtUp(now, f.index, whole) })
}

// copy fetches a seq and publishes it. If that fails, the catalog asks for it again later.
func (o *origin) copy(ctx context.Context, index int, client *http.Client, from venue.Origin, a media.Announcement) {
	tracks, err := o.fetchCopy(ctx, client, from, a)
	if err == nil {
		o.update(func(now time.Time) {
			_ = o.catalog.Copied(now, tracks)
			o.supplyWaiting(now)
		})
	} else if errors.Is(err, catalog.ErrUnknown) {
		o.update(func(time.Time) { o.catalog.Missing(index, a) })
	}
}

// fetchCopy gets a seq from a peer, as far as it is announced, and signs it.
func (o *origin) fetchCopy(ctx context.Context, client *http.Client, from venue.Origin, a media.Announcement) ([]*media.Segment, error) {
	d, err := o.describe(a.ID)
	if err != nil {
		return nil, err
	}
	return eachTrack(len(a.Sizes), a.Reaching(1), func(t media.Track) (*media.Segment, error) {
		address := fmt.Sprintf("https://%s/v1/feeds/%v/%d/tracks/%v", from.Address, a.ID, a.Seq, t)
		answer, err := httpcall.Do(ctx, client, http.MethodGet, address, nil, media.MaxBytes)
		if err != nil {
			return nil, err
		} else if answer.Err() != nil || sha256.Sum256(answer.Bytes) != a.Digests[t] {
			return nil, catalog.ErrUnknown
		}
		return o.signSaved(d, a, t, answer.Bytes)
	})
}

// serveCopy gives a peer one track of a seq as it is saved, or as far as it has come.
func (o *origin) serveCopy(w http.ResponseWriter, r *http.Request) {
	defer o.yield(r.Context(), time.Now()) // the peer waits for the answer's end
	o.serveRuns(w, r, func(ref media.Ref) ([][]byte, error) {
		t, ok := media.ParseTrack(r.PathValue("track"))
		if !ok {
			return nil, catalog.ErrUnknown
		}
		var segment *media.Segment
		ref = ref.ID().TrackRef(ref.Seq, t)
		if o.look(func(now time.Time) { segment, _ = o.catalog.Find(now, ref) }); segment != nil {
			return segment.Runs, nil
		}
		segment, err := o.get(r.Context(), ref)
		if err != nil {
			return nil, err
		}
		return segment.Runs, nil
	})
}

// servePlayed gives a whole segment of a rung as players get it, which is what an audit holds their bytes against.
func (o *origin) servePlayed(w http.ResponseWriter, r *http.Request) {
	o.serveRuns(w, r, func(ref media.Ref) ([][]byte, error) { return o.played(r.Context(), ref) })
}

func (o *origin) serveRuns(w http.ResponseWriter, r *http.Request, find func(media.Ref) ([][]byte, error)) {
	ref, err := refOf(r, plan.MaxRungs-1) // it may be of an earlier ladder
	var runs [][]byte
	if err == nil {
		runs, err = find(ref)
	}
	if err != nil {
		http.Error(w, err.Error(), httpStatus(err))
		return
	}
	for _, run := range runs {
		n, _ := w.Write(run) // it fails only if the peer has gone
		o.server.SentBytes.Add(int64(n))
	}
}
