package edge

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/edge/hlsserver"
	"github.com/kestrel-fabric/kestrel/web"
)

// Pages take no ticket, so together they get no more than this part of the wire, after a burst of a few.
const pagesPercent, pagesBurstBytes = 5, 512 << 10

// Every page wants a new replay's picture just when the house taps that replay, so pictures have a smaller part and hardly
// any burst. On a wire of 300 Mbit/s, its 150 pages all have the picture in 0.6 s.
const picturesPercent, picturesBurstBytes = 2, 16 << 10

// pictureHeadBytes is about what HTTP and TLS add to a picture.
const pictureHeadBytes = 256

// share is a part of the wire as the venue file now has it, in bytes a second. A link that carries no video still serves a few
// pages, as if it had leastWire: at a rate of zero they would wait for ever.
func (l *link) share(percent int) rate.Limit {
	const leastWire plan.Kbps = 1000
	return rate.Limit(cmp.Or(l.told(), leastWire).Bytes(time.Second) * percent / 100)
}

// site is all that a link serves to phones besides their paths: the fan page, the player library, discovery and HLS.
func (l *link) site(programme *discovery.Server, players *hlsserver.Server) *http.ServeMux {
	pages := http.NewServeMux()
	pages.Handle("/", web.Bundle("fan"))
	pages.HandleFunc("/v1/logo", l.serveLogo)
	pages.Handle("/player/", http.StripPrefix("/player", web.Bundle("player")))
	limit := rate.NewLimiter(l.share(pagesPercent), pagesBurstBytes)

	mux := http.NewServeMux()
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*") // a venue's own page may import the library
		limit.SetLimit(l.share(pagesPercent))
		pages.ServeHTTP(pageWriter{w, r.Context(), limit, socketOf(r).caller}, r)
	})
	mux.Handle(discovery.PicturePattern, l.pictures(programme.ServePicture))
	programme.Mount(mux)
	players.Mount(mux)
	return mux
}

func (l *link) serveLogo(w http.ResponseWriter, r *http.Request) {
	picture, mediaType := l.node.Venue().Brand.Picture()
	if picture == nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", mediaType)
	w.Header().Set("Content-Security-Policy", "sandbox") // an SVG may hold a script, and this origin keeps tickets
	w.Header().Set("Cache-Control", "max-age=3600")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(picture))
}

// pageWriter holds a page to the limit. The limit serves its waiters in order, so an address may have only one of
// them: addresses then take turns, however many connections each has.
type pageWriter struct {
	http.ResponseWriter
	request context.Context
	limit   *rate.Limiter
	caller  *caller
}

func (w pageWriter) Write(b []byte) (int, error) {
	if err := takeTurn(w.request, w.caller.pageTurn, w.limit, len(b)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(b)
}

func takeTurn(request context.Context, turn chan struct{}, limit *rate.Limiter, bytes int) error {
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
		return limit.WaitN(request, bytes)
	case <-request.Done():
		return request.Err()
	}
}

// pictures holds the replays' pictures to their part of the wire, at which addresses take turns. They are not taken from an
// address's allowance as well, or behind one router they would hold up the news of the next replay.
func (l *link) pictures(serve http.HandlerFunc) http.HandlerFunc {
	limit := rate.NewLimiter(l.share(picturesPercent), picturesBurstBytes)
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			limit.SetLimit(l.share(picturesPercent))
			w = pictureWriter{w, r.Context(), limit, socketOf(r)}
		}
		serve(w, r)
	}
}

type pictureWriter struct {
	http.ResponseWriter
	request context.Context
	limit   *rate.Limiter
	socket  *socket
}

func (w pictureWriter) Write(b []byte) (int, error) {
	cost := meter.Cost(max(len(b)+pictureHeadBytes, leastAnswerBytes))
	if err := takeTurn(w.request, w.socket.caller.pictureTurn, w.limit, cost); err != nil {
		return 0, err
	}
	w.socket.admission.unpaced.Add(int64(cost))
	w.socket.promise(len(b))
	return w.ResponseWriter.Write(b)
}
