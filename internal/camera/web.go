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

	"github.com/icholy/digest"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/playlist"
	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

const (
	maxPlaylistBytes = 16 << 20
	// endlessBytes is a length from which a server may mean that there is no end.
	endlessBytes = 1e9 - 1
)

var errRefused = errors.New("the server answers")

// webSource is fetched by HTTP. What it is shows only in the answer, and not in its URL.
type webSource struct {
	url      *url.URL
	client   *http.Client
	basic    bool // the server has asked for the password in the clear
	stalls   *stall.Watch
	playlist playlist.Follower
}

func newWebSource(source *url.URL, stalls *stall.Watch) *webSource {
	// Cameras sign their own certificates, and ffmpeg checks none either.
	plain := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	password, _ := source.User.Password()
	jar, _ := cookiejar.New(nil) // which never fails
	w := &webSource{url: source, stalls: stalls, client: &http.Client{
		Jar: jar, Transport: &digest.Transport{Username: source.User.Username(), Password: password, Transport: plain},
	}}
	w.playlist.Fetch = w.document
	return w
}

func (w *webSource) get(ctx context.Context, address *url.URL) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return nil, err
	}
	if request.URL.User = nil; w.basic && address.Host == w.url.Host {
		request.URL.User = w.url.User
	}
	answer, err := w.client.Do(request)
	if err != nil || answer.StatusCode/100 == 2 {
		return answer, err
	}
	_ = answer.Body.Close() // it is not wanted
	if !w.basic && strings.Contains(strings.ToLower(strings.Join(answer.Header.Values("WWW-Authenticate"), ",")), "basic") {
		w.basic = true
		return w.get(ctx, address)
	}
	return nil, fmt.Errorf("%w %d %s", errRefused, answer.StatusCode, http.StatusText(answer.StatusCode))
}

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
	case r.answer == nil: // ffmpeg also understands cameras whose HTTP or TLS is not quite that
		return streamInput(false, w.stalls, "-i", w.url.String()).decode(ctx, d)
	case playlist.Is(start):
		hangUp()
		return w.play(ctx, d)
	case tracks.Splits(start) && 0 < r.answer.ContentLength && r.answer.ContentLength < endlessBytes:
		return d.Stream(ctx, body)
	case !tracks.Splits(start) && r.answer.ContentLength > 0: // ffmpeg may have to seek in it
		hangUp()
		return d.Fetch(ctx, fetchArgs(w.url.String()))
	}
	return d.FetchBody(ctx, body, r.answer.Header.Get("Content-Type"))
}

func (w *webSource) play(ctx context.Context, d *decode.Decoder) error {
	start, err := w.playlist.Await(ctx, w.url)
	if err != nil {
		return err
	}
	args := fetchArgs(w.url.String())
	if start.Live {
		d.Facts.Schedule.Store(&decode.Schedule{Due: start.Due, Lag: start.Lag})
	}
	if start.Lag == 0 {
		d.Facts.Unsure.Store(start.Live)
		return d.Fetch(ctx, args)
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	watching.Go(func() { end(w.playlist.Watch(ctx, start.Lag, d.Facts.Unsure.Store)) })
	err = d.Fetch(ctx, append([]string{"-live_start_index", strconv.Itoa(-start.Segments)}, args...))
	return cmp.Or(context.Cause(ctx), err)
}
