package playlist

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// Relay gives ffmpeg live DASH as a recording that has no end, each of whose segments comes when it has appeared. Given a live manifest, ffmpeg
// picks segments by its own rules: it goes back over all that are listed, or jumps ahead. Of a recording it reads each once, in order.
type Relay struct {
	open opener

	mu     sync.Mutex // guards the rest
	boxes  boxMarker  // of the pictures
	queues []queue    // one for each track
	added  chan struct{}
}

type opener func(ctx context.Context, manifest *url.URL, t track, pattern string, s dashSegment) (io.ReadCloser, error)

type queue struct {
	until    time.Duration // the end of the newest segment that it has had
	dropped  int
	segments []queued
}

type queued struct {
	dashSegment
	manifest *url.URL
	of       dashLevel
	listed   time.Time
}

// newRelay begins with the segments that end after some time.
func newRelay(open opener, l listing, from time.Duration) *Relay {
	r := &Relay{open: open, queues: make([]queue, len(l.playable())), added: make(chan struct{})}
	for i := range r.queues {
		r.queues[i].until = from
	}
	r.add(l)
	return r
}

// add takes a listing with the same playable tracks.
func (r *Relay) add(l listing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, t := range l.playable() {
		q := &r.queues[i]
		t.Template.Timeline = nil // which may be long
		for _, s := range t.segments {
			if s.end > q.until+time.Millisecond && (q.segments == nil || s.start > q.segments[len(q.segments)-1].start) {
				q.segments, q.until = append(q.segments, queued{s, l.at, t.dashLevel, time.Now()}), s.end
			}
		}
		old := max(0, len(q.segments)-keptSegments)
		q.segments, q.dropped = q.segments[old:], q.dropped+old
	}
	close(r.added)
	r.added = make(chan struct{})
}

// await gives a track's segment of some index once that has appeared, or the oldest that is kept.
func (r *Relay) await(ctx context.Context, track, index int) (queued, bool) {
	for {
		r.mu.Lock()
		q, added := r.queues[track], r.added
		r.mu.Unlock()
		if at := max(0, index-q.dropped); at < len(q.segments) {
			return q.segments[at], true
		}
		select {
		case <-added:
		case <-ctx.Done():
			return queued{}, false
		}
	}
}

// Serve calls read with a URL on loopback for ffmpeg. It ends read's context if a track cannot be begun.
func (r *Relay) Serve(ctx context.Context, read func(ctx context.Context, url string) error) error {
	meeting, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	secret := "/" + rand.Text() // others on this machine get no video
	server := &http.Server{Handler: http.StripPrefix(secret, r.handler(fail)), ReadHeaderTimeout: stall.Time}
	defer server.Close()
	go func() { _ = server.Serve(meeting) }() // until it is closed
	return read(ctx, "http://"+meeting.Addr().String()+secret+"/live.mpd")
}

func (r *Relay) handler(fail func(error)) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/live.mpd", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<MPD profiles="urn:mpeg:dash:profile:isoff-live:2011" type="static" mediaPresentationDuration="PT100000H"><Period>`)
		for i, kind := 0, "video"; i < len(r.queues); i, kind = i+1, "audio" {
			fmt.Fprintf(w, `<AdaptationSet contentType="%s"><Representation id="%d"><SegmentTemplate timescale="1" duration="1" startNumber="0" `+
				`initialization="%[2]d/init" media="%[2]d/$Number$"/></Representation></AdaptationSet>`, kind, i)
		}
		fmt.Fprint(w, `</Period></MPD>`)
	})
	for i := range r.queues {
		mux.HandleFunc(fmt.Sprintf("/%d/{index}", i), func(w http.ResponseWriter, request *http.Request) {
			index, err := strconv.Atoi(request.PathValue("index"))
			if err = r.pass(request.Context(), w, i, index, err != nil); err == nil {
				return
			}
			if index == 0 && request.Context().Err() == nil { // the next one would be shown at this one's time
				fail(err)
			}
			http.NotFound(w, request)
		})
	}
	return mux
}

// pass tries for as long as the segment lasts, since one track's may be stored a little after it is listed or found.
// It waits for a server that is away until the camera is nearly given up.
func (r *Relay) pass(ctx context.Context, w io.Writer, of, index int, init bool) error {
	s, ok := r.await(ctx, of, index)
	if !ok {
		return ctx.Err()
	}
	pattern := s.of.Template.Media
	if init {
		if pattern = s.of.Template.Init; pattern == "" {
			return nil
		}
	}
	for asked := time.Now(); ; {
		body, err := r.open(ctx, s.manifest, track{dashLevel: s.of}, pattern, s.dashSegment)
		if err == nil {
			in := bufio.NewReader(body)
			if start, _ := in.Peek(markBytes); of == 0 { // an error comes again
				r.mu.Lock()
				r.boxes.see(start)
				r.mu.Unlock()
			}
			_, _ = io.Copy(w, in) // ffmpeg plays what has come
			_ = body.Close()
			return nil
		}
		waits := time.Since(s.listed) <= s.end-s.start || errors.Is(err, ErrAway) && time.Since(asked) < stall.Time-time.Second
		if !waits || !sleep.For(ctx, lookEvery) {
			return err
		}
	}
}

func (f *Follower) open(ctx context.Context, manifest *url.URL, t track, pattern string, s dashSegment) (io.ReadCloser, error) {
	at, err := t.address(manifest, pattern, s)
	if err != nil {
		return nil, err
	}
	return f.Open(ctx, at)
}
