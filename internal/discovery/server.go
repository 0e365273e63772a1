package discovery

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"iter"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
)

const (
	// longestHold is how long a request for a new programme waits before it gets the old one.
	longestHold = 10 * time.Second
	// glance is the least time between two readings of the catalogue. A link that catches up hears thousands of changes.
	glance = 100 * time.Millisecond
	// remembered is how many programmes a change can be told from. A page that asks without pause is one or two behind.
	remembered = 16
	// mostArchives is how many kinds of ticket have their answer to ?all kept.
	mostArchives = 8
)

// Catalogue is what a link knows of the feeds.
type Catalogue interface {
	// Feeds yields each feed with the name to watch it by, in the order to show: the cameras, then the replays, the
	// newest first, each just after its other angles. A camera has a FinalAt only until that seq has begun.
	Feeds() iter.Seq2[string, media.Description]
	// Earlier yields the replays of earlier events in the same way.
	Earlier() iter.Seq2[string, media.Description]
	// Before yields the takes that a camera has left, the newest first.
	Before(camera string) iter.Seq2[media.Description, *media.Statement]
	Describe(feed string) (media.Description, bool)
	// Unsure tells whether a feed that is not known may exist all the same, as just after a start.
	Unsure(feed string) bool
	// Deaf tells whether it hears no origin.
	Deaf() bool
	// Partial tells whether it is Unsure of any feed.
	Partial() bool
	// Withdrawals lists the takes that operators have withdrawn, the oldest first.
	Withdrawals() []media.Description
}

// Server serves one link's descriptions of the venue and its feeds. It reads the catalogue only after a change, and then only as far as a programme
// goes, unless somebody asks for all of it.
type Server struct {
	// Viewers, unless it is nil, tells who has made a request. It must be set before any.
	Viewers func(*http.Request) (Viewer, error)

	venue     func(asker *http.Request) Venue
	catalogue Catalogue
	due       atomic.Bool // a reading is on its way
	archive   archiveCopy

	mu       sync.Mutex // guards the fields below
	read     time.Time
	past     []Programme   // the oldest first, and up to the current one
	outdated chan struct{} // closed when the current one is replaced
	// replies holds the current programme as it has been told to those who had each past version, or "", and have each
	// mask. Every page asks at a goal, so each reply is made once.
	replies map[[2]string]reply
}

// reply is a document as JSON, and the same compressed. With six angles to each replay, that makes a programme a fifth as long.
type reply struct{ plain, zipped []byte }

// archiveCopy is the answer to ?all. It may run to megabytes, which slow readers hold for long, so they share one copy.
type archiveCopy struct {
	fresh atomic.Bool

	mu    sync.Mutex // guards the fields below
	all   Programme
	texts map[mask][]byte
}

// NewServer returns a server, which must then hear whenever the catalogue has Changed.
func NewServer(venue func(asker *http.Request) Venue, catalogue Catalogue) *Server {
	s := &Server{venue: venue, catalogue: catalogue, outdated: make(chan struct{}), replies: map[[2]string]reply{}}
	s.past = []Programme{s.programmeOf(playable(catalogue.Feeds()))}
	return s
}

// Mount adds the routes to mux.
func (s *Server) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET /v1/venue", func(w http.ResponseWriter, r *http.Request) { answer(w, s.venue(r)) })
	mux.HandleFunc("GET /v1/feeds", s.serveProgramme)
	mux.HandleFunc("GET /v1/feeds/{feed}/{track}", s.serveRendition)
}

// Changed has the catalogue read again within a glance.
func (s *Server) Changed() {
	if s.due.CompareAndSwap(false, true) {
		s.mu.Lock()
		defer s.mu.Unlock()
		time.AfterFunc(time.Until(s.read.Add(glance)), s.refresh)
	}
}

func (s *Server) refresh() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.read = time.Now()
	s.due.Store(false) // before the reading, so that no change is missed
	s.archive.fresh.Store(false)
	if p := s.programmeOf(playable(s.catalogue.Feeds())); p.Version != s.past[len(s.past)-1].Version {
		s.past = append(s.past[max(0, len(s.past)+1-remembered):], p)
		clear(s.replies)
		close(s.outdated)
		s.outdated = make(chan struct{})
	}
}

func encode(document any) []byte {
	text, _ := json.Marshal(document) // these types always encode
	return text
}

func answer(w http.ResponseWriter, document any) { answerWith(w, encode(document)) }

func answerWith(w http.ResponseWriter, text []byte) {
	w.Header().Set("Access-Control-Allow-Origin", "*") // the page came from another link
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	_, _ = w.Write(text) // fails only if the phone has gone
}

func (s *Server) serveProgramme(w http.ResponseWriter, r *http.Request) {
	viewer, ok := s.viewerOf(w, r)
	if !ok {
		return
	}
	query, hold := r.URL.Query(), longestHold
	known := query.Get("after")
	if viewer != nil && !viewer.NextChange().IsZero() {
		hold = min(hold, time.Until(viewer.NextChange()))
	}
	current, outdated := s.current()
	if maskOf(viewer, current.Feeds).version(current.Version) == known {
		select {
		case <-outdated:
		case <-time.After(hold):
		case <-r.Context().Done():
		}
	}
	if query.Has("all") {
		answerWith(w, s.all(viewer))
		return
	}
	if reply := s.replyTo(viewer, known); strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		answerWith(w, reply.zipped)
	} else {
		answerWith(w, reply.plain)
	}
}

func (s *Server) current() (_ Programme, outdated <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.past[len(s.past)-1], s.outdated
}

func (s *Server) all(viewer Viewer) []byte {
	a := &s.archive
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.fresh.Swap(true) {
		feeds, earlier := slices.AppendSeq([]Feed{}, playable(s.catalogue.Feeds())), slices.Collect(playable(s.catalogue.Earlier()))
		all := s.programmeOf(slices.Values(feeds))
		copy(feeds, all.Feeds)
		if all.Feeds, all.Earlier = feeds, earlier; !reflect.DeepEqual(all, a.all) {
			a.all, a.texts = all, nil
		}
	}
	m := maskOf(viewer, a.all.Feeds, a.all.Earlier)
	if a.texts[m] == nil {
		if a.texts == nil || len(a.texts) == mostArchives {
			a.texts = map[mask][]byte{}
		}
		a.texts[m] = encode(m.apply(a.all))
	}
	return a.texts[m]
}

// replyTo tells the current programme to one who has a version: as a Change, if that version is remembered.
func (s *Server) replyTo(viewer Viewer, version string) reply {
	s.mu.Lock()
	defer s.mu.Unlock()
	whole, hadMask := splitVersion(version)
	current, old := s.past[len(s.past)-1], slices.IndexFunc(s.past, func(p Programme) bool { return p.Version == whole })
	if old < 0 {
		version = ""
	}
	m := maskOf(viewer, current.Feeds)
	key := [2]string{version, string(m)}
	if _, made := s.replies[key]; !made {
		if len(s.replies) == mostMasks {
			clear(s.replies)
		}
		current = m.apply(current)
		var document any = current
		if old >= 0 {
			apart := current.Apart
			if slices.EqualFunc(apart.Withdrawn, s.past[old].Withdrawn, bytes.Equal) {
				apart.Withdrawn = nil
			}
			document = Change{Version: current.Version, Parts: partsOf(current.Feeds, hadMask.apply(s.past[old]).Feeds), Stale: current.Stale, Apart: apart}
		}
		var zipped bytes.Buffer
		plain, zipper := encode(document), gzip.NewWriter(&zipped)
		_, _ = zipper.Write(plain) // neither can fail, in memory
		_ = zipper.Close()
		s.replies[key] = reply{plain, zipped.Bytes()}
	}
	return s.replies[key]
}

// playable yields those of a catalogue's feeds that have pictures, and can be played to the end.
func playable(all iter.Seq2[string, media.Description]) iter.Seq[Feed] {
	return func(yield func(Feed) bool) {
		var angles []Angle
		for name, d := range all {
			plays, endMs := len(d.Renditions) > 0 && !d.Broken, int(d.Duration().Milliseconds())
			if d.IsAngle() {
				if plays {
					angles = append(angles, Angle{
						Name: d.ID().String(), Take: d.Take, Title: d.Shot.Camera, Length: d.Length, EndMs: endMs, Dates: d.Dates, Doubts: doubtsOf(d),
						footage: rights.Of(d),
					})
				}
				continue
			}
			f := Feed{
				Name: name, Take: d.Take, Title: cmp.Or(d.Title, d.Feed), Length: d.Length, Created: d.Created.UTC(), Dates: d.Dates,
				EndMs: endMs, Camera: d.Shot.Camera, Picture: len(d.Shot.Picture) > 0, Angles: angles, OffAir: d.OffAir, Doubts: doubtsOf(d),
			}
			if d.IsMark() {
				f, plays = Feed{Name: name, Title: f.Title, OffAir: true, Blackout: true}, true
			}
			if f.footage = rights.Of(d); d.FinalAt > 0 {
				f.Dates, f.Provisional = nil, d.Dates
			}
			if plays && !yield(f) {
				return
			}
			angles = nil
		}
	}
}

// mostBefore bounds what an encoder that restarts without end adds to the list.
const mostBefore = 16

func (s *Server) addBefore(camera *Feed) {
	const segmentMs = int(plan.SegmentTime / time.Millisecond)
	for d, stated := range s.catalogue.Before(camera.Name) {
		if len(camera.Before) < mostBefore && len(d.Dates) > 0 {
			camera.Before = append(camera.Before, Feed{
				Name: camera.Name, Take: d.Take, Title: camera.Title, Dates: d.Dates, Doubts: doubtsOf(d), EndMs: stated.Front * segmentMs,
			})
			camera.WindowMs = stated.Window * segmentMs
		}
	}
}

// programmeOf takes the cameras and the newest replays, and looks no further.
func (s *Server) programmeOf(all iter.Seq[Feed]) Programme {
	feeds, replays := []Feed{}, 0
	for f := range all {
		if feeds = append(feeds, f); f.Length > 0 {
			if replays++; replays == NewestReplays {
				break
			}
		}
	}
	for i := range feeds {
		if feeds[i].Length == 0 {
			s.addBefore(&feeds[i])
		}
	}
	p := Programme{Feeds: feeds, Stale: s.catalogue.Deaf(), Apart: s.apart()}
	version := sha256.Sum256(encode(p))
	p.Version = hex.EncodeToString(version[:8])
	return p
}

func (s *Server) apart() (a Apart) {
	if a.Partial = s.catalogue.Partial(); !a.Partial {
		return a
	}
	for _, take := range slices.Backward(s.catalogue.Withdrawals()) {
		if take.Kind == media.Replay && !take.IsAngle() && len(a.Withdrawn) < NewestReplays {
			a.Withdrawn = append(a.Withdrawn, take.Proof)
		}
	}
	return a
}

// partsOf spells out feeds, with runs of the old ones wherever it can.
func partsOf(feeds, old []Feed) []Part {
	parts := []Part{}
	for _, f := range feeds {
		switch i, last := slices.IndexFunc(old, f.equal), len(parts)-1; {
		case i < 0:
			parts = append(parts, Part{Feed: &f})
		case last >= 0 && parts[last].Feed == nil && parts[last].From+parts[last].Count == i:
			parts[last].Count++
		default:
			parts = append(parts, Part{From: i, Count: 1})
		}
	}
	return parts
}

// NotKnownYet answers for a feed of which the catalogue is Unsure.
func NotKnownYet(w http.ResponseWriter) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Retry-After", "1")
	http.Error(w, "that feed is not known here, but this edge does not hear every origin", http.StatusServiceUnavailable)
}

func (s *Server) serveRendition(w http.ResponseWriter, r *http.Request) {
	if s.catalogue.Unsure(r.PathValue("feed")) {
		NotKnownYet(w)
		return
	}
	d, _ := s.catalogue.Describe(r.PathValue("feed"))
	if r.PathValue("track") == "tracks" && d.Renditions != nil {
		_, layout := d.Layout()
		answer(w, Layout{Layout: layout, Signed: d.LayoutProof})
		return
	}
	track, named := media.ParseTrack(r.PathValue("track"))
	rendition, _ := cmaf.ForPlayers(d, track) // an origin has done the same
	if !named || len(rendition.Init) == 0 {
		id := media.ParseID(r.PathValue("feed"))
		reaches := func(d media.Description) bool { return d.ID() == id || d.Kind == media.Cutoff && d.Feed == id.Feed } // a link forgets the takes before a cutoff
		if d.Take == 0 && slices.ContainsFunc(s.catalogue.Withdrawals(), reaches) {
			w.Header().Set(RefusalHeader, Withdrawn)
		}
		http.Error(w, "no such feed or rung", http.StatusNotFound)
		return
	}
	answer(w, Rendition{Init: rendition.Init, Signed: rendition.Signed, Shift: int64(d.Numbering.Shift)})
}

// PicturePattern is the route of ServePicture. A link mounts it apart, under a budget of its own.
const PicturePattern = "GET /v1/feeds/{feed}/picture"

// ServePicture gives a replay's small picture. Under a full name that never changes, so a phone asks only once.
func (s *Server) ServePicture(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("feed")
	viewer, ok := s.viewerOf(w, r)
	if !ok {
		return
	} else if s.catalogue.Unsure(name) {
		NotKnownYet(w)
		return
	}
	d, _ := s.catalogue.Describe(name)
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if len(d.Shot.Picture) == 0 {
		http.Error(w, "no such picture", http.StatusNotFound)
		return
	}
	if viewer != nil && !viewer.Shows(rights.Of(d)) {
		http.Error(w, "that takes a ticket which opens the replay", http.StatusForbidden)
		return
	}
	if name == d.ID().String() {
		w.Header().Set("Cache-Control", "max-age=86400, immutable")
	}
	w.Header().Set("Content-Type", "image/jpeg")
	w.Header().Set("Content-Length", strconv.Itoa(len(d.Shot.Picture)))
	_, _ = w.Write(d.Shot.Picture) // fails only if the phone has gone
}
