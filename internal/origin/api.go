package origin

import (
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/supply"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// api is an origin's one port. docs/video-in.md describes its calls.
type api struct {
	catalogue *catalogue
	supply    *supply.Server
	// open is closed once the other origins have been heard. Before that, a call could contradict what they published.
	open    chan struct{}
	refused prometheus.Counter
}

// call answers with a status and a value for JSON, or with an error.
type call func(r *http.Request) (status int, value any, err error)

func (a *api) handler() http.Handler {
	// Controllers call on behalf of the operators who are signed in to their console.
	operators := []trust.Role{trust.Operator, trust.Controller}
	anyone := append([]trust.Role{trust.Encoder}, operators...)
	mux := http.NewServeMux()
	mux.Handle("GET "+supply.URL, only(a.supply, trust.Link, trust.Origin))
	mux.Handle("PUT /v1/feeds/{feed}", only(a.answer(a.declare), trust.Encoder))
	mux.Handle("PUT /v1/feeds/{feed}/{seq}/{rung}", only(a.answer(a.put), trust.Encoder))
	mux.Handle("GET /v1/feeds", only(a.answer(a.list), anyone...))
	mux.Handle("GET /v1/feeds/{feed}", only(a.answer(a.status), anyone...))
	mux.Handle("POST /v1/replays", only(a.answer(a.cut), anyone...))
	mux.Handle("DELETE /v1/feeds/{feed}", only(a.answer(a.withdraw), operators...))
	return http.NewCrossOriginProtection().Handler(mux) // a browser may have been given an operator's certificate
}

func only(h http.Handler, roles ...trust.Role) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if peer, err := trust.PeerOf(*r.TLS); err != nil || !slices.Contains(roles, peer.Role) {
			http.Error(w, "this call is not for the role "+string(peer.Role), http.StatusForbidden)
			return
		}
		h.ServeHTTP(w, r)
	}
}

func (a *api) answer(c call) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-a.open:
		case <-r.Context().Done():
			http.Error(w, "the origin is catching up", http.StatusServiceUnavailable)
			return
		}
		status, value, err := c(r)
		if err != nil {
			status = http.StatusInternalServerError
			if refusal, ok := errors.AsType[*ingest.Refusal](err); ok {
				status = refusal.Status
			}
			a.refused.Inc()
			slog.Warn("refused", "call", r.Method+" "+r.URL.Path, "error", err)
			http.Error(w, err.Error(), status)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		if w.WriteHeader(status); value != nil {
			_ = json.NewEncoder(w).Encode(value) // it fails only if the caller has gone
		}
	}
}

func decode(r *http.Request, value any) error {
	decoder := json.NewDecoder(io.LimitReader(r.Body, 1<<20))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return ingest.Refuse(http.StatusBadRequest, "the body is not the JSON of this call: %v", err)
	}
	return nil
}

func (a *api) declare(r *http.Request) (int, any, error) {
	f := ingest.Feed{Name: r.PathValue("feed")}
	if err := decode(r, &f); err != nil {
		return 0, nil, err
	}
	d, err := a.catalogue.describe(f)
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, nil, a.catalogue.declare(d)
}

func (a *api) put(r *http.Request) (int, any, error) {
	seq, err := strconv.Atoi(r.PathValue("seq"))
	if err != nil || seq < 0 || seq > maxSeq {
		return 0, nil, ingest.Refuse(http.StatusBadRequest, "the seq must be from 0 to %d, not %q", maxSeq, r.PathValue("seq"))
	}
	rung, err := strconv.Atoi(r.PathValue("rung"))
	if top := int(a.catalogue.ladder.Top()); err != nil || rung < 0 || rung > top {
		return 0, nil, ingest.Refuse(http.StatusBadRequest, "the rung must be from 0 to %d, not %q", top, r.PathValue("rung"))
	}
	ref := segment.Ref{Feed: r.PathValue("feed"), Seq: seq, Rung: plan.Rung(rung)}
	bytes, err := readSegment(r, ref, a.catalogue.maxBytes(ref.Rung))
	if err != nil {
		return 0, nil, err
	}
	status, err := a.catalogue.put(ref, bytes)
	return status, nil, err
}

func readSegment(r *http.Request, ref segment.Ref, most int) (bytes []byte, err error) {
	// The rest is read only to be dropped: a sender that is cut off in mid-flow never sees the reason.
	defer func() { _, _ = io.CopyN(io.Discard, r.Body, segment.MaxBytes) }()
	if 0 <= r.ContentLength && r.ContentLength <= int64(most) {
		bytes = make([]byte, r.ContentLength)
		_, err = io.ReadFull(r.Body, bytes)
	} else {
		bytes, err = io.ReadAll(io.LimitReader(r.Body, int64(most)+1))
	}
	switch {
	case err != nil:
		return nil, ingest.Refuse(http.StatusServiceUnavailable, "%v was cut short: %v", ref, err)
	case len(bytes) == 0:
		return nil, ingest.Refuse(http.StatusUnprocessableEntity, "%v is empty", ref)
	case len(bytes) > most:
		return nil, ingest.Refuse(http.StatusRequestEntityTooLarge, "%v is oversized: this rung takes at most %d bytes", ref, most)
	}
	return bytes, nil
}

func (a *api) list(*http.Request) (int, any, error) {
	return http.StatusOK, a.catalogue.statuses(), nil
}

func (a *api) status(r *http.Request) (int, any, error) {
	status, err := a.catalogue.status(r.PathValue("feed"))
	return http.StatusOK, status, err
}

func (a *api) cut(r *http.Request) (int, any, error) {
	var cut ingest.Cut
	if err := decode(r, &cut); err != nil {
		return 0, nil, err
	}
	replay, err := a.catalogue.cut(cut)
	return http.StatusCreated, replay, err
}

func (a *api) withdraw(r *http.Request) (int, any, error) {
	return http.StatusOK, nil, a.catalogue.withdraw(r.PathValue("feed"))
}
