package edge

import (
	"bytes"
	"context"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/web"
)

// Every page wants a new replay's picture just when the house taps that replay, so pictures have a smaller part and hardly
// any burst. On a wire of 300 Mbit/s, its 150 pages all have the picture in 0.6 s.
const picturesPercent, picturesBurstBytes = 2, 16 << 10

// answerHeadBytes is about what HTTP and TLS add to an answer.
const answerHeadBytes = 256

// site is all that a link serves without a ticket: the fan page, the walk test, the player library and discovery.
func (l *link) site(mountLists func(*http.ServeMux), servePicture http.HandlerFunc) *http.ServeMux {
	files, lists := http.NewServeMux(), http.NewServeMux()
	files.Handle("/", web.Bundle("fan"))
	files.HandleFunc("/v1/logo", l.serveLogo)
	files.Handle("/player/", http.StripPrefix("/player", web.Bundle("player")))
	files.Handle("/walk/", http.StripPrefix("/walk", web.Bundle("walk")))
	lists.HandleFunc("GET /v1/walk/{link}", l.serveLinkName)
	mountLists(lists)

	const urgent = true // those who watch need the lists, and must not wait behind those who arrive
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", l.ifRoom(l.paced(files, longestAnswerWait, !urgent)))
	mux.Handle("GET /", l.paced(files, longestFileWait, !urgent))
	mux.Handle("GET /v1/logo", l.paced(files, longestFileWait, !urgent))
	mux.Handle("GET /v1/", l.paced(lists, longestFileWait, urgent))
	mux.Handle(discovery.TicketPattern, l.paced(http.HandlerFunc(l.serveTicket), longestFileWait, urgent))
	mux.Handle("POST /v1/walk/{link}", l.paced(http.HandlerFunc(l.serveWalkTest), longestFileWait, urgent))
	mux.Handle(discovery.PicturePattern, l.pictures(servePicture))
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

// pictures holds the replays' pictures to their part of the wire, at which addresses take turns. They are not taken from an
// address's allowance as well, or behind one router they would hold up the news of the next replay.
func (l *link) pictures(serve http.HandlerFunc) http.HandlerFunc {
	limit := rate.NewLimiter(partOf(l.told(), picturesPercent), picturesBurstBytes)
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			limit.SetLimit(partOf(l.told(), picturesPercent))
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
	cost := pathrate.Cost(max(len(b)+answerHeadBytes, leastAnswerBytes))
	if err := w.socket.caller.pictureTurn.take(w.request, func() error { return w.limit.WaitN(w.request, cost) }); err != nil {
		return 0, err
	}
	w.socket.link.admission.unpaced.Add(int64(cost))
	w.socket.promise(len(b))
	return w.ResponseWriter.Write(b)
}
