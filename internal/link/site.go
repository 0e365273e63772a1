package link

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/link/hlsserver"
	"github.com/kestrel-fabric/kestrel/web"
)

// Pages take no ticket, so together they get no more than this part of the wire, after a burst of a few.
const pagesPercent, pagesBurstBytes = 5, 512 << 10

// site is all that a link serves to phones besides their paths: the fan page, the player library, discovery and HLS.
func (l *link) site(programme *discovery.Server, players *hlsserver.Server) *http.ServeMux {
	pages := http.NewServeMux()
	pages.Handle("/", web.Bundle("fan"))
	pages.Handle("/player/", http.StripPrefix("/player", web.Bundle("player")))
	limit := rate.NewLimiter(rate.Limit(l.told().Bytes(time.Second)*pagesPercent/100), pagesBurstBytes)

	mux := http.NewServeMux()
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*") // a venue's own page may import the library
		pages.ServeHTTP(pageWriter{w, r.Context(), limit, socketOf(r).caller}, r)
	})
	programme.Mount(mux)
	players.Mount(mux)
	return mux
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
	select {
	case w.caller.pageTurn <- struct{}{}:
	case <-w.request.Done():
		return 0, w.request.Err()
	}
	err := w.limit.WaitN(w.request, len(b))
	if <-w.caller.pageTurn; err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(b)
}
