package camera

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/icholy/digest"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/playlist"
	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

const (
	maxPlaylistBytes = 16 << 20
	// endlessBytes is a length from which a server may mean that there is no end.
	endlessBytes = 1e9 - 1
	// After maxReopenings, a playlist that is slow to open plays with its dates in doubt.
	maxReopenings = 2
)

var (
	errRefused   = errors.New("the server answers")
	errOvertaken = errors.New("its playlist grew while it was opened")
)

// webSource is fetched by HTTP. What it is shows only in the answer, and not in its URL.
type webSource struct {
	url       *url.URL
	client    *http.Client
	basic     atomic.Bool // the server has asked for the password in the clear
	stalls    *stall.Watch
	playlist  playlist.Follower
	overtaken int // how often in a row that has grown while it was opened
}

func newWebSource(source *url.URL, stalls *stall.Watch) *webSource {
	// Cameras sign their own certificates, and ffmpeg checks none either.
	plain := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	password, _ := source.User.Password()
	jar, _ := cookiejar.New(nil) // which never fails
	return &webSource{url: source, stalls: stalls, client: &http.Client{
		Jar: jar, Transport: &digest.Transport{Username: source.User.Username(), Password: password, Transport: plain},
	}}
}

func (w *webSource) get(ctx context.Context, address *url.URL) (*http.Response, error) {
	if address.User != nil && (address.Host != w.url.Host || address.User.String() != w.url.User.String()) { // a playlist has given its own password
		return newWebSource(address, w.stalls).get(ctx, address)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return nil, err
	}
	if request.URL.User = nil; w.basic.Load() && address.Host == w.url.Host {
		request.URL.User = w.url.User
	}
	answer, err := w.client.Do(request)
	if err != nil || answer.StatusCode/100 == 2 {
		return answer, err
	}
	_ = answer.Body.Close() // it is not wanted
	if request.URL.User == nil && address.Host == w.url.Host && w.url.User != nil &&
		strings.Contains(strings.ToLower(strings.Join(answer.Header.Values("WWW-Authenticate"), ",")), "basic") {
		w.basic.Store(true)
		return w.get(ctx, address)
	}
	return nil, fmt.Errorf("%w %w", errRefused, status(answer.StatusCode))
}

type status int

func (s status) Error() string { return fmt.Sprintf("%d %s", int(s), http.StatusText(int(s))) }

func (w *webSource) document(ctx context.Context, address *url.URL) (string, *url.URL, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, stall.Time, stall.Err)
	defer cancel()
	answer, err := w.get(ctx, address)
	if err != nil {
		return "", nil, err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(http.MaxBytesReader(nil, answer.Body, maxPlaylistBytes))
	return string(text), answer.Request.URL, err
}

// segment bounds only the wait for the answer, since its body is read as it is played.
func (w *webSource) segment(ctx context.Context, address *url.URL) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer time.AfterFunc(stall.Time, func() { cancel(stall.Err) }).Stop()
	answer, err := w.get(ctx, address)
	if err != nil {
		cancel(nil)
		if code, ok := errors.AsType[status](err); !ok || code >= http.StatusInternalServerError {
			err = fmt.Errorf("%w: %w", playlist.ErrAway, err)
		}
		return nil, err
	}
	return segmentBody{answer.Body, cancel}, nil
}

// timeIn gives what reads a time from one header of an answer.
func (w *webSource) timeIn(header string) func(context.Context, *url.URL) time.Time {
	return func(ctx context.Context, address *url.URL) (at time.Time) {
		ctx, cancel := context.WithTimeout(ctx, stall.Time)
		defer cancel()
		if answer, err := w.get(ctx, address); err == nil {
			_ = answer.Body.Close()                           // it is not wanted
			at, _ = http.ParseTime(answer.Header.Get(header)) // which gives zero if it fails
		}
		return at
	}
}

type segmentBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b segmentBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// request is made at its first read, so that a wait for the answer is a stall like any other.
type request struct {
	make   func() (*http.Response, error)
	answer *http.Response
}

func (r *request) Read(b []byte) (n int, err error) {
	if r.answer == nil {
		if r.answer, err = r.make(); err != nil { //nolint:bodyclose // the end of its context closes it
			return 0, err
		}
	}
	return r.answer.Body.Read(b)
}

func (w *webSource) decode(ctx context.Context, d *decode.Decoder) error {
	connected, hangUp := context.WithCancel(ctx)
	defer hangUp()
	r := &request{make: func() (*http.Response, error) { return w.get(connected, w.url) }}
	body := bufio.NewReader(w.stalls.Guard(r, hangUp))
	start, err := body.Peek(tracks.SniffBytes)
	switch {
	case errors.Is(err, errRefused), errors.Is(err, stall.Err):
		return err
	case r.answer == nil:
		return w.decodeOdd(ctx, d)
	case playlist.Is(start):
		hangUp()
		w.playlist.Fetch, w.playlist.Open, w.playlist.Stored, w.playlist.Clock = w.document, w.segment, w.timeIn("Last-Modified"), w.timeIn("Date")
		return w.play(ctx, d)
	case d.Told.Live, r.answer.ContentLength >= endlessBytes && (decode.IsMultipart(start) || decode.IsCounted(start) && !isStored(r.answer.Header)):
	case tracks.Splits(start) && 0 < r.answer.ContentLength && r.answer.ContentLength < endlessBytes:
		return d.Stream(ctx, body)
	case !tracks.Splits(start) && r.answer.ContentLength > 0: // ffmpeg may have to seek in it
		if hangUp(); r.answer.ContentLength < endlessBytes {
			return d.Input(ctx, fetchArgs(w.url.String()))
		}
		return d.Fetch(ctx, append(decode.FormatOptions(start), fetchArgs(w.url.String())...))
	}
	return d.FetchBody(ctx, body, r.answer.Header.Get("Content-Type"))
}

// isStored tells whether an answer has the marks of a file.
func isStored(h http.Header) bool {
	return h.Get("Last-Modified") != "" || h.Get("ETag") != "" || h.Get("Accept-Ranges") == "bytes"
}

// decodeOdd is for a camera whose HTTP or TLS is not quite that, and which only ffmpeg understands.
func (w *webSource) decodeOdd(ctx context.Context, d *decode.Decoder) error {
	var start []byte
	errOther := errors.New("it has no tracks to follow")
	err := receive(ctx, []string{"-i", w.url.String()}, func(receiver *ffmpeg.Process) (err error) {
		body := bufio.NewReader(w.stalls.Guard(receiver.Out, receiver.Close))
		if start, err = body.Peek(tracks.SniffBytes); errors.Is(err, stall.Err) {
			return err
		} else if len(start) > 0 && !tracks.Splits(start) && !decode.IsCounted(start) {
			return errOther
		}
		return d.FetchStream(ctx, body)
	})
	switch {
	case !errors.Is(err, errOther):
		return err
	case playlist.Is(start):
		w.playlist.Fetch, w.playlist.Open, w.playlist.Stored = oddDocument, nil, nil
		return w.play(ctx, d)
	}
	return d.Fetch(ctx, fetchArgs(w.url.String()))
}

func oddDocument(ctx context.Context, address *url.URL) (string, *url.URL, error) {
	var text []byte
	err := receive(ctx, fetchArgs(address.String()), func(receiver *ffmpeg.Process) (err error) {
		text, err = io.ReadAll(http.MaxBytesReader(nil, receiver.Out, maxPlaylistBytes))
		return err
	})
	return string(text), address, err
}

func (w *webSource) play(ctx context.Context, d *decode.Decoder) error {
	w.playlist.Live, w.playlist.Recording = w.playlist.Live || d.Told.Live || d.Told.Grew, d.Told.Recording
	w.playlist.Mark = d.Facts.Marks.Add
	start, err := w.playlist.Await(ctx, w.url)
	if err != nil {
		return err
	}
	args := fetchArgs(w.url.String())
	if start.Relay == nil { // which offers only the one
		d.Rendition.Variant, d.Rendition.Picture = w.playlist.Rendition()
	}
	if start.Live {
		d.Facts.Schedule.Store(&decode.Schedule{Due: start.Due, Lag: start.Lag, Stamped: start.Stamped, From: start.From})
	}
	if start.Lag == 0 {
		d.Facts.Unsure.Store(start.Live)
		return d.Fetch(ctx, args)
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	judged := func(doubted bool) {
		d.Facts.Unsure.Store(doubted)
		d.Facts.Drift.Store(int64(w.playlist.Drift()))
	}
	if start.DASH {
		watching.Go(func() { end(w.playlist.WatchStamps(ctx, start, judged)) })
		if start.Relay == nil {
			err = d.Fetch(ctx, args)
		} else {
			err = start.Relay.Serve(ctx, func(ctx context.Context, local string) error { return d.Fetch(ctx, []string{"-i", local}) })
		}
		return cmp.Or(context.Cause(ctx), err)
	}
	// ffmpeg counts in its own copy. If the playlist moves before the first picture, nothing tells which copy that was.
	overtaken := sync.OnceValue(func() bool {
		if w.overtaken++; d.Began() {
			w.overtaken = 0
		} else if w.overtaken <= maxReopenings {
			end(errOvertaken)
		}
		return w.overtaken > 0
	})
	watching.Go(func() {
		end(w.playlist.Watch(ctx, start, func(news playlist.News) {
			judged((news.Moved || d.Began()) && overtaken() || news.Doubted)
			d.Facts.Spliced.Store(news.Spliced)
		}))
	})
	err = d.Fetch(ctx, append([]string{"-live_start_index", strconv.Itoa(start.Index)}, args...))
	return cmp.Or(context.Cause(ctx), err)
}
