package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/witness"
)

// An origin has one port. docs/api.md describes its calls.

// call answers with a status and a value for JSON, or with an error.
type call func(r *http.Request) (status int, value any, err error)

const declaring, asking = "PUT /v1/feeds/{feed}", "GET /v1/feeds/{feed}"

func (o *origin) handler() http.Handler {
	// Controllers call on behalf of the operators who are signed in to their console.
	operators := []trust.Role{trust.Operator, trust.Controller}
	anyone := append([]trust.Role{trust.Encoder}, operators...)
	open, informed := (*catalog.Catalog).Open, (*catalog.Catalog).Informed
	mux := http.NewServeMux()
	mux.Handle("GET "+relay.URL, trust.Only(&o.server, trust.Link, trust.Origin))
	mux.Handle(declaring, trust.Only(o.answer(open, o.serveDeclare), trust.Encoder, trust.Operator))
	mux.Handle("PUT /v1/feeds/{feed}/{seq}/{rung}", trust.Only(o.answer(open, o.fromEncoder(o.servePut)), trust.Encoder))
	mux.Handle("PUT /v1/feeds/{feed}/{seq}", trust.Only(o.answer(open, o.fromEncoder(o.servePutParts)), trust.Encoder, trust.Operator))
	mux.Handle("GET /v1/feeds/{feed}/{seq}/{rung}", trust.Only(http.HandlerFunc(o.servePlayed), trust.Origin))
	mux.Handle("GET /v1/feeds/{feed}/{seq}/tracks/{track}", trust.Only(http.HandlerFunc(o.serveCopy), trust.Origin))
	mux.Handle("GET /v1/unfinished", trust.Only(o.afterVideo(o.answer(open, o.serveUnfinished)), trust.Origin))
	mux.Handle("GET /v1/feeds", trust.Only(o.answer(informed, o.forVenue(o.serveList)), anyone...))
	mux.Handle(asking, trust.Only(o.answer(informed, o.serveStatus), anyone...))
	mux.Handle("GET /v1/room", trust.Only(o.answer(informed, o.serveRoom), anyone...))
	mux.Handle("GET /v1/ready", trust.Only(o.answer(informed, o.serveReady), operators...))
	mux.Handle("GET /v1/contacts", trust.Only(o.answer(informed, o.serveContacts), operators...))
	mux.Handle("GET /v1/cameras", trust.Only(o.answer(informed, o.serveCameras), anyone...))
	mux.Handle("GET /v1/cameras/{feed}/{seq}", trust.Only(http.HandlerFunc(o.servePreview), operators...))
	mux.Handle("GET /v1/replays", trust.Only(o.answer(informed, o.serveRecall), anyone...))
	mux.Handle("POST /v1/replays", trust.Only(o.answer(informed, o.serveCut), anyone...))
	mux.Handle("PUT /v1/replays/{feed}/answered", trust.Only(o.answer(informed, o.serveAnswered), anyone...))
	mux.Handle("PUT /v1/replays/{feed}/approved", trust.Only(o.answer(informed, o.serveApprove), operators...))
	mux.Handle("GET /v1/replays/{feed}/mp4", trust.Only(http.HandlerFunc(o.serveMP4), operators...))
	mux.Handle("DELETE /v1/feeds/{feed}", trust.Only(o.answer(informed, o.serveWithdraw), operators...))
	mux.Handle("DELETE /v1/replays/{feed}", trust.Only(o.answer(informed, o.serveWithdrawReplay), operators...))
	mux.Handle("PATCH /v1/feeds/{feed}", trust.Only(o.answer(informed, o.serveEdit), operators...))
	mux.Handle("GET /v1/blackouts", trust.Only(o.answer(informed, o.serveBlackouts), anyone...))
	mux.Handle("POST /v1/blackouts", trust.Only(o.answer(open, o.serveBlackOut), operators...))
	mux.Handle("POST /v1/blackouts/lift", trust.Only(o.answer(open, o.serveLift), operators...))
	mux.Handle("GET /v1/actions", trust.Only(o.answer(open, o.serveActions), operators...))
	mux.Handle("POST /v1/actions", trust.Only(o.answer(open, writing[ingest.Action](o.books[actionsBook])), operators...))
	mux.Handle("GET /v1/walk", trust.Only(o.answer(open, o.serveWalk), operators...))
	mux.Handle("POST /v1/walk", trust.Only(o.answer(open, o.serveLogTest), trust.Link))
	mux.Handle("POST /v1/walk/heard", trust.Only(o.answer(open, o.serveHeard), trust.Link))
	mux.Handle("GET /v1/books/{book}", trust.Only(o.afterVideo(o.answer(open, o.serveBook)), trust.Origin))
	mux.Handle("GET /v1/event", trust.Only(o.afterVideo(o.answer(informed, o.forVenue(o.serveEvent))), anyone...))
	mux.Handle("GET /v1/event/next", trust.Only(o.answer(informed, o.serveNextEvent), operators...))
	mux.Handle("PUT /v1/event", trust.Only(o.answer(informed, o.serveStartEvent), operators...))
	mux.Handle("POST "+ingest.LogPath, trust.Only(o.answer(func(*catalog.Catalog) bool { return true }, o.serveLog), trust.Controller))
	mux.Handle(witness.Route, trust.Only(o.asWitness(witness.Open(o.node.DataDir)), trust.Controller))
	timed := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(ingest.ClockHeader, strconv.FormatInt(time.Now().UnixMilli(), 10))
		mux.ServeHTTP(w, r)
	})
	return http.NewCrossOriginProtection().Handler(timed) // a browser may have been given an operator's certificate
}

// mayPut refuses an operator a take of some length, unless that is a replay.
func mayPut(r *http.Request, length int) error {
	if peer, _ := trust.PeerOf(*r.TLS); peer.Role != trust.Encoder && length == 0 {
		return ingest.Refuse(http.StatusForbidden, "a live feed is not for the role %s", peer.Role)
	}
	return nil
}

// httpStatus is the status for an error.
func httpStatus(err error) int {
	if refusal, ok := errors.AsType[*ingest.Refusal](err); ok {
		return refusal.Status
	}
	for kind, status := range map[error]int{
		catalog.ErrUnknown: http.StatusNotFound, catalog.ErrRemoved: http.StatusGone, catalog.ErrInvalid: http.StatusBadRequest,
		catalog.ErrConflict: http.StatusConflict, catalog.ErrMistimed: http.StatusUnprocessableEntity, catalog.ErrNotSaved: http.StatusInsufficientStorage,
		catalog.ErrUnread: http.StatusServiceUnavailable, catalog.ErrTooSoon: http.StatusServiceUnavailable,
		context.Canceled: http.StatusServiceUnavailable, // the origin is stopping
	} {
		if errors.Is(err, kind) {
			return status
		}
	}
	return http.StatusInternalServerError
}

// headers, as a call's value, go in the answer's header and not its body.
type headers map[string]string

// answer makes a call once the catalog is in a state to take it.
func (o *origin) answer(state func(*catalog.Catalog) bool, c call) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if o.await(r.Context(), func(time.Time) (bool, error) { return state(o.catalog), nil }) != nil {
			http.Error(w, "the origin is catching up", http.StatusServiceUnavailable)
			return
		}
		o.takeMarks(r)
		status, value, err := c(r)
		if o.passMarks(w, r, err); err != nil {
			o.refused.Inc()
			slog.Warn("refused", "call", r.Method+" "+r.URL.Path, "error", err)
			http.Error(w, err.Error(), httpStatus(err))
			return
		}
		if some, are := value.(headers); are {
			for name, text := range some {
				w.Header().Set(name, text)
			}
			value = nil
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

// serveReady is /readyz for a controller, which may not reach the ops port.
func (o *origin) serveReady(*http.Request) (int, any, error) {
	var answer struct {
		Unready string `json:"unready,omitempty"`
		Saving  bool   `json:"saving,omitempty"`
	}
	if err := o.node.Ready(); err != nil {
		answer.Unready = err.Error()
		o.look(func(now time.Time) { answer.Saving = o.catalog.OnlySaving(now, err) })
	}
	return http.StatusOK, answer, nil
}

// serveDeclare starts a new take if it is given a short name.
func (o *origin) serveDeclare(r *http.Request) (int, any, error) {
	var f ingest.Feed
	if err := decode(r, &f); err != nil {
		return 0, nil, err
	} else if err := mayPut(r, f.Length); err != nil {
		return 0, nil, err
	}
	id := media.ParseID(r.PathValue("feed"))
	run, err := runOf(r.URL.Query())
	if err != nil {
		return 0, nil, err
	}
	if id.Take == 0 { // so a stamp is that of the encoder's last take
		id.Take, run.place, f.Stamp = ingest.NewTake(), cmp.Or(run.place, f.Stamp), 0
	}
	declared, err := ingest.Declared{FullName: id.String()}, o.declare(r.Context(), id, f, run)
	if f.Length == 0 {
		d, _ := o.describe(id)
		if declared.Stamp, declared.After = d.Stamps.High, d.AfterCutoff; err == nil && f.Signal != nil {
			o.contacts.hearSignal(id, f.Signal)
		}
	} else {
		declared.Short = o.short()
	}
	return http.StatusOK, declared, err
}

// refOf reads the segment in a call's path. Its rung is 0 if the path has none.
func refOf(r *http.Request, top plan.Rung) (media.Ref, error) {
	id := media.ParseID(r.PathValue("feed"))
	if id.Take == 0 {
		return media.Ref{}, ingest.Refuse(http.StatusBadRequest, "a segment goes to the full name that declaring the feed gave, not to %q", id.Feed)
	}
	seq, err := strconv.Atoi(r.PathValue("seq"))
	if err != nil || seq < 0 || seq >= media.MaxSeq {
		return media.Ref{}, ingest.Refuse(http.StatusBadRequest, "the seq must be from 0 to %d, not %q", media.MaxSeq-1, r.PathValue("seq"))
	}
	rung, err := strconv.Atoi(cmp.Or(r.PathValue("rung"), "0"))
	if err != nil || rung < 0 || rung > int(top) {
		return media.Ref{}, ingest.Refuse(http.StatusBadRequest, "the rung must be from 0 to %d, not %q", top, r.PathValue("rung"))
	}
	return id.Ref(seq, plan.Rung(rung)), nil
}

// drain reads the rest of a body only to drop it: a sender that is cut off in mid-flow never sees the reason.
func drain(r *http.Request) { _, _ = io.CopyN(io.Discard, r.Body, media.MaxBytes) }

func (o *origin) servePut(r *http.Request) (_ int, _ any, err error) {
	defer drain(r)
	ref, err := refOf(r, o.ladder.Top())
	if err != nil {
		return 0, nil, err
	}
	defer func() { o.noteRefusal(ref, err) }()
	bytes, err := readVideo(r, ref, o.maxBytes(media.Description{}, ref.Track()))
	if err != nil {
		return 0, nil, err
	} else if len(bytes) == 0 {
		return 0, nil, ingest.Refuse(http.StatusUnprocessableEntity, "%v is empty", ref)
	}
	status, err := o.put(r.Context(), ref, bytes)
	return status, nil, err
}

func (o *origin) servePutParts(r *http.Request) (_ int, _ any, err error) {
	defer drain(r)
	ref, err := refOf(r, o.ladder.Top())
	if err != nil {
		return 0, nil, err
	}
	d, err := o.describeFitting(ref.ID())
	if err != nil || mayPut(r, d.Length) != nil {
		return 0, nil, cmp.Or(err, mayPut(r, d.Length))
	}
	defer func() { o.noteRefusal(ref, err) }()
	query := r.URL.Query()
	some, err := tracksIn(query, d.Tracks(o.ladder))
	if err = cmp.Or(err, o.accepts(d.ID(), some)); err != nil {
		return 0, nil, err
	}
	if d.Kind == media.Replay && some&^ingest.FirstTracks != 0 {
		defer o.yield(r.Context(), time.Now())
	}
	var sizes []int
	first, err := strconv.Atoi(query.Get("part"))
	err = errors.Join(err, json.Unmarshal([]byte("["+query.Get("sizes")+"]"), &sizes))
	if n, parts := some.Len(), d.Cadence.Parts(); err != nil || first < 0 || len(sizes) == 0 || len(sizes)%n != 0 || len(sizes)/n > parts-first {
		return 0, nil, ingest.Refuse(http.StatusBadRequest, "give a part from 0 to %d, and %d sizes for it and for each part that follows it", parts-1, n)
	}
	bytes, err := readVideo(r, ref, some.Len()*max(o.maxBytes(d, media.Track(o.ladder.Top())), (some&media.AllSides).Len()*3*mostSideKbps.Bytes(plan.SegmentTime)))
	if err != nil {
		return 0, nil, err
	}
	videos, err := cutAt(bytes, sizes)
	if err != nil {
		return 0, nil, err
	}
	status, err := o.putParts(r.Context(), d, ref.Seq, some, first, slices.Collect(slices.Chunk(videos, some.Len())))
	var watched media.Tracks
	o.look(func(now time.Time) {
		if watched = o.catalog.Watched(now, d.ID()); query.Has(ingest.ShortQuery) {
			o.catalog.HoldsBack(now, d.ID())
		}
	})
	answer := headers{ingest.WatchedHeader: watched.String()}
	if o.lag.Strained() {
		answer[ingest.TiredHeader] = "1"
	}
	return status, answer, err
}

// tracksIn reads which of a take's tracks a call brings.
func tracksIn(query url.Values, all media.Tracks) (some media.Tracks, _ error) {
	if !query.Has("tracks") {
		return all, nil
	}
	for name := range strings.SplitSeq(query.Get("tracks"), ",") {
		t, ok := media.ParseTrack(name)
		if !ok || !all.Has(t) || some>>t != 0 {
			return 0, ingest.Refuse(http.StatusBadRequest, "tracks must list some of %v in that order, not %q", all, query.Get("tracks"))
		}
		some |= 1 << t
	}
	return some, nil
}

func readVideo(r *http.Request, ref media.Ref, most int) (bytes []byte, err error) {
	if 0 <= r.ContentLength && r.ContentLength <= int64(most) {
		bytes = make([]byte, r.ContentLength)
		_, err = io.ReadFull(r.Body, bytes)
	} else {
		bytes, err = io.ReadAll(io.LimitReader(r.Body, int64(most)+1))
	}
	switch {
	case err != nil:
		return nil, ingest.Refuse(http.StatusServiceUnavailable, "%v was cut short: %v", ref, err)
	case len(bytes) > most:
		return nil, oversized(ref, most)
	}
	return bytes, nil
}

func statusOf(now time.Time, s catalog.Status) ingest.Status {
	status := ingest.Status{Name: s.ID().String(), FullName: s.ID().String(), Title: s.Title, Length: s.Length, Seqs: append([]int{}, s.Seqs...), Saved: s.Saved}
	if s.Kind == media.Replay {
		status.Created, status.LengthMs, status.Retitled, status.Earlier = media.InstantOf(s.Created), s.Duration().Milliseconds(), s.Retitled, s.Earlier
		status.Settled, status.Removed = s.Claim == media.Settled, s.Removal != media.Kept
		status.CutKey, status.CutTo, status.Held, status.Cleared = s.Shot.Key, s.Try().To, s.Hold == media.Held, s.Hold == media.Cleared
		status.CutFrom, status.Answered = s.Try().From, s.Try().Answered
		status.Withdrawn, status.Draft = s.Removal == media.Withdrawn, s.IsDraft()
		status.Unapproved, status.Approved = s.Review == media.Unapproved, s.Review == media.Approved
		status.ThinMs = min(int64(s.Thin)*plan.SegmentTime.Milliseconds(), status.LengthMs)
	}
	if s.IsDraft() {
		status.Fault = "its upload has not been finished"
	} else if s.Broken {
		status.Fault = "some of its video is missing, or cannot be read"
	} else if s.NotCurrent {
		status.Fault = catalog.ErrNotCurrent.Error()
	}
	if n := len(s.Dates); s.Kind == media.Live && n > 0 {
		status.CaptureTimes = map[bool]string{true: ingest.TimesStated, false: ingest.TimesByArrival}[s.Dates[n-1].Stated]
	}
	status.BlackedOutFrom, status.Camera = s.BlackedOutFrom, s.Shot.Camera
	if s.IsAngle() {
		status.AngleOf = s.Shot.Lead.String()
	}
	if s.Current {
		status.Name = s.Feed
	}
	if !s.Newest.IsZero() {
		status.SilentMs, status.LostMs = now.Sub(s.Newest).Milliseconds(), int64(s.Lost)*plan.SegmentTime.Milliseconds()
		status.OnAir, status.LastOnAir = s.OnAir(now), media.InstantOf(now).Add(s.Newest.Sub(now))
		if status.SlowPercent = s.SlowPercent; s.Lost > 0 {
			status.LostAgoMs = now.Sub(s.LostAt).Milliseconds()
		}
		if !s.CountedAt.IsZero() {
			status.CountedMs = now.Sub(s.CountedAt).Milliseconds()
		}
	}
	return status
}

func (o *origin) serveList(r *http.Request) (int, any, error) {
	all, query := []ingest.Status{}, r.URL.Query()
	o.look(func(now time.Time) {
		add := func(list []catalog.Status) {
			for _, s := range list {
				all = append(all, statusOf(now, s))
				all[len(all)-1].Standby = s.Kind == media.Live && o.contacts.hasStandby(s.Feed)
				all[len(all)-1].Signal = o.contacts.signalOf(s.ID())
			}
		}
		if query.Has("removed") {
			add(o.catalog.Removed())
			return
		}
		if query.Has("name") {
			add(o.catalog.Claimants(query.Get("name")))
			return
		}
		if add(o.catalog.Statuses()); query.Has("venue") {
			for _, id := range o.catalog.Unreadable() {
				all = append(all, ingest.Status{Name: id.String(), FullName: id.String(), Seqs: []int{}, Fault: "its description is missing, or cannot be read"})
			}
		}
	})
	return http.StatusOK, all, nil
}

func (o *origin) serveRoom(*http.Request) (int, any, error) {
	var room ingest.Room
	o.look(func(time.Time) { room.Bytes, room.While = o.catalog.RoomBytes() })
	return http.StatusOK, room, nil
}

func (o *origin) serveStatus(r *http.Request) (_ int, _ any, err error) {
	var s catalog.Status
	o.look(func(time.Time) { s, err = o.catalog.Status(media.ParseID(r.PathValue("feed"))) })
	if err == nil && r.URL.Query().Has("standby") {
		o.contacts.hear(standbyOf(s.Feed))
	}
	return http.StatusOK, statusOf(time.Now(), s), err
}

func (o *origin) serveCameras(*http.Request) (int, any, error) {
	return http.StatusOK, o.cameras(), nil
}

// servePreview gives an operator the lowest rung of a seq with its sound, from one position on and as far as it has been filmed.
func (o *origin) servePreview(w http.ResponseWriter, r *http.Request) {
	ref, err := refOf(r, o.ladder.Top())
	if err != nil {
		http.Error(w, err.Error(), httpStatus(err))
		return
	}
	var rung, sound *media.Segment
	o.look(func(now time.Time) {
		rung, _ = o.catalog.Find(now, ref)
		sound, _ = o.catalog.Find(now, ref.ID().TrackRef(ref.Seq, media.FirstSound))
	})
	var parts [][]byte
	per := 1
	if rung != nil {
		parts, per = media.Played(rung, sound), rung.Parts[0].Cadence.PerPosition()
	}
	first, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("part"), "0"))
	end := len(parts) / per
	if err != nil || first < 0 || first >= end {
		http.Error(w, "that part is not in the window", http.StatusNotFound)
		return
	}
	w.Header().Set(ingest.PartsHeader, strconv.Itoa(end))
	_, _ = w.Write(slices.Concat(parts[first*per : end*per]...)) // it fails only if the caller has gone
}

// serveRecall lists the settled cut that has a name and a key, if there is one.
func (o *origin) serveRecall(r *http.Request) (int, any, error) {
	found := []ingest.Cut{}
	if settled, _, ok := o.settledAs(r.URL.Query().Get("name"), r.URL.Query().Get("key")); ok {
		found = append(found, settled)
	}
	return http.StatusOK, found, nil
}

func (o *origin) serveCut(r *http.Request) (int, any, error) {
	cut := ingest.Cut{Fresh: r.URL.Query().Has("fresh")}
	if err := decode(r, &cut); err != nil {
		return 0, nil, err
	}
	replay, err := o.cut(r.Context(), cut)
	return http.StatusCreated, replay, err
}
