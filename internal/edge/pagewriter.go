package edge

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
)

const (
	// A browser asks again for a page that was refused, but not for its script. So a crowd is turned away at the page,
	// after longestAnswerWait, and those who have got that far may wait much longer for the rest.
	longestFileWait = time.Minute
	// retrySeconds is when one who was turned away is told to ask again.
	retrySeconds = "2"
	// pageChunkBytes is the most that an address is sent in one turn.
	pageChunkBytes = 32 << 10
)

// paced holds a handler's answers to the pages' allowance. One that cannot begin within patience is refused. An urgent
// one passes the line if its address's own allowance covers it.
func (l *link) paced(handler http.Handler, patience time.Duration, urgent bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s := socketOf(r)
		s.visit()
		w.Header().Set("Access-Control-Allow-Origin", "*") // a venue's own page may import the library
		paced := &pageWriter{ResponseWriter: w, request: r.Context(), allowance: l.pages, socket: s, patience: patience, urgent: urgent}
		handler.ServeHTTP(paced, r)
		if paced.begin(0) != nil && r.Context().Err() == nil {
			l.turnAway(w)
		}
	}
}

// ifRoom refuses at once when waiters would take over half of the lobby, which would otherwise close them to make room.
func (l *link) ifRoom(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s := socketOf(r)
		if l.pages.hasRoom(s.caller.pageTurn, l.admission.places.Load()/2) {
			handler.ServeHTTP(w, r)
			return
		}
		s.visit()
		l.turnAway(w)
	}
}

// turnAway answers so that both a program and a browser ask again.
func (l *link) turnAway(w http.ResponseWriter) {
	l.admission.refuse(refusedAnswer)
	clear(w.Header())
	for name, value := range map[string]string{
		"Retry-After": retrySeconds, "Refresh": retrySeconds, "Cache-Control": "no-store", "Access-Control-Allow-Origin": "*", "Connection": "close",
	} {
		w.Header().Set(name, value)
	}
	http.Error(w, "Many fans are arriving at once. Trying again in a moment.", http.StatusServiceUnavailable)
}

// pageWriter keeps an answer's status back until its first bytes may go, so that a refusal can take its place. An answer
// that has begun is never cut short.
type pageWriter struct {
	http.ResponseWriter
	request   context.Context
	allowance *pageAllowance
	socket    *socket
	patience  time.Duration
	urgent    bool

	status  int
	decided bool
	refusal error
}

func (w *pageWriter) WriteHeader(status int) { w.status = status }

// begin waits for the head and the first bytes of the body. Later calls only repeat how that went.
func (w *pageWriter) begin(bytes int) error {
	if w.decided {
		return w.refusal
	}
	ctx, cancel := context.WithTimeout(w.request, w.patience)
	defer cancel()
	if w.decided, w.refusal = true, w.pay(ctx, max(answerHeadBytes+bytes, leastAnswerBytes)); w.refusal == nil {
		w.socket.paid.Store(true)
		w.ResponseWriter.WriteHeader(cmp.Or(w.status, http.StatusOK))
	}
	return w.refusal
}

func (w *pageWriter) Write(b []byte) (written int, err error) {
	for chunk := range slices.Chunk(b, pageChunkBytes) {
		if w.decided && w.refusal == nil {
			err = w.pay(w.request, len(chunk))
		} else {
			err = w.begin(len(chunk))
		}
		if err != nil {
			return written, err
		}
		n, err := w.ResponseWriter.Write(chunk)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (w *pageWriter) pay(ctx context.Context, bytes int) error {
	admission, caller := w.socket.link.admission, w.socket.caller
	if w.urgent && admission.allowNow(caller, bytes) {
		return nil
	}
	fromVideo, err := w.allowance.await(ctx, caller, pathrate.Cost(bytes))
	if err == nil && fromVideo {
		admission.unpaced.Add(int64(pathrate.Cost(bytes)))
	}
	return err
}
