package console

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"time"

	corecut "github.com/kestrel-fabric/kestrel/internal/core/cut"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// The replay desk's calls go on to the origins. A controller keeps nothing of them, so any other can take its place.

// atOrigins gives a call a client of the origins, and passes their refusal on.
func (c *console) atOrigins(do func(http.ResponseWriter, *http.Request, *ingest.Client) (any, error)) call {
	return func(w http.ResponseWriter, r *http.Request) (any, error) {
		origins := ingest.New(c.node.Venue(), c.node.Keys.ClientTLS(trust.Origin))
		defer origins.Close()
		if len(c.node.Venue().Controllers) > 1 && r.Method == http.MethodPost { // a cut's footage leaves the window meanwhile
			origins.GiveUpUnreached()
		}
		answer, err := do(w, r, origins)
		if unheard := origins.Unheard(); len(unheard) > 0 {
			w.Header().Set("Kestrel-Unheard", strings.Join(unheard, ", "))
		}
		if refusal, ok := errors.AsType[*ingest.Refusal](err); ok {
			return nil, refuse(refusal.Status, "%s", refusal.Reason)
		}
		return answer, err
	}
}

func cut(w http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	cut := ingest.Cut{ToNow: true}
	if err := decode(w, r, &cut); err != nil {
		return nil, err
	}
	if err := allow(r, trust.OperatorPost); err != nil && cut.OverrideBlackout {
		return nil, err
	}
	cut.Draft = cut.Draft || !callerOf(r).Post.May(trust.ReplayPost)
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(corecut.MostAhead + time.Minute)) // it may wait for its end, for a late camera, and then for a slow disk
	return origins.Cut(r.Context(), cut)
}

func replays(_ http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	if r.URL.Query().Has("held") {
		return origins.AllReplays(r.Context())
	}
	return origins.Replays(r.Context())
}

func editReplay(w http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	var edit struct {
		Title   *string `json:"title"`
		Earlier *bool   `json:"earlier"`
	}
	if err := decode(w, r, &edit); err != nil {
		return nil, err
	}
	switch {
	case edit.Title != nil && edit.Earlier == nil:
		return origins.Retitle(r.Context(), r.PathValue("name"), *edit.Title)
	case edit.Title == nil && edit.Earlier != nil && !*edit.Earlier:
		return origins.Relist(r.Context(), r.PathValue("name"))
	}
	return nil, refuse(http.StatusBadRequest, `give either a "title" or "earlier": false`)
}

func approveReplay(_ http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	return origins.Approve(r.Context(), r.PathValue("name"))
}

func downloadReplay(w http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	replay, err := origins.Find(r.Context(), r.PathValue("name"))
	if err != nil {
		return nil, err
	}
	file := &attachment{w: w, name: media.ParseID(replay.FullName).Feed + ".mp4"}
	if err = origins.Download(r.Context(), file, replay, r.URL.Query().Has("lowest")); err != nil && file.begun {
		panic(http.ErrAbortHandler) // so that a part of the replay cannot pass for all of it
	}
	return written{}, err
}

// attachment is an answer that is a file. Until its first bytes, it can still be an error.
type attachment struct {
	w     http.ResponseWriter
	name  string // a feed's, which needs no quoting
	begun bool
}

func (a *attachment) Write(b []byte) (int, error) {
	if !a.begun {
		a.begun = true
		a.w.Header().Set("Content-Type", ingest.MP4)
		a.w.Header().Set("Content-Disposition", "attachment; filename="+a.name)
	}
	http.NewResponseController(a.w).SetWriteDeadline(time.Now().Add(time.Minute))
	return a.w.Write(b)
}

func withdrawReplay(_ http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	withdrawal, err := origins.WithdrawReplay(r.Context(), r.PathValue("name"))
	return withdrawal, cmp.Or(err, origins.Unknown(r.PathValue("name"), withdrawal))
}

func event(_ http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	return origins.Event(r.Context())
}

func startEvent(w http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	var event struct {
		Title string  `json:"title"`
		After *uint64 `json:"after"`
	}
	if err := decode(w, r, &event); err != nil {
		return nil, err
	}
	return origins.StartEventAfter(r.Context(), event.Title, event.After)
}

func walkSheet(_ http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	return origins.Walk(r.Context())
}
