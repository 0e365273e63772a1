package edge

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/edge/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/hls"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// This is the link as stock HLS players see it.

// serving is the shard that is to answer a request. A stock player's goes by its ticket, as a phone's does, whichever connection it comes on.
func (l *link) serving(r *http.Request) *link {
	rest, isStock := strings.CutPrefix(r.URL.Path, "/hls/")
	if !isStock || !l.placed() || l.node.Topology().Link(l.id).Shard.Count == 0 {
		return l
	}
	token, _, _ := strings.Cut(rest, "/")
	pass, err := l.checked.check(l.node.Keys, token, time.Now())
	if err != nil { // Admit says why
		return l
	}
	return l.shardOf(pass.OnSharedLink().Viewer)
}

// Admit implements hlsserver.Link.
func (l *link) Admit(r *http.Request, token string) (plan.ViewerID, error) {
	pass, err := l.verify(r.Context(), token)
	if err == nil {
		l.endWithTicket(r, pass)
		s := socketOf(r)
		if playlists := s.link.admission.admit(s.caller, s.tcp, pass.Viewer); s.ticketed.Swap(playlists) == nil && strings.HasSuffix(r.URL.Path, ".m4s") {
			s.link.admission.redial(playlists)
		}
		err = (&gate{edge: l.edge, rights: pass.Rights}).admitsStock(r)
	}
	return pass.Viewer, err
}

// Vouch implements hlsserver.Link.
func (l *link) Vouch(jwt string, at plan.EdgeID) (string, error) {
	return l.node.Keys.Vouch(jwt, at)
}

// SideParts implements hlsserver.Link.
func (l *link) SideParts(ref media.Ref) (_ []*media.Part, expected bool) {
	expected = l.store.Fetch(l.now(), ref)
	parts, _ := l.store.Parts(l.now(), ref)
	return parts, expected
}

// AwaitSides implements hlsserver.Link.
func (l *link) AwaitSides(r *http.Request, id plan.ViewerID, rate plan.Kbps, bytes int) error {
	err := l.admission.awaitSides(r.Context(), id, rate, bytes+answerHeadBytes)
	socketOf(r).paid.Store(err == nil)
	return err
}

// LiveDelay implements hlsserver.Link.
func (l *link) LiveDelay(camera string, c media.Cadence) time.Duration {
	v := l.node.Venue()
	return max(cmp.Or(v.DelayOf(camera), v.LiveDelay()), proto.LeastDelay(c))
}

// Standing implements hlsserver.Link.
func (l *link) Standing(id plan.ViewerID) stock.Standing {
	return ask(l, func(now time.Duration) stock.Standing { return l.players.Standing(now, l.core, id) })
}

// HandOver implements hlsserver.Link.
func (l *link) HandOver(id plan.ViewerID, h stock.Handover) stock.Player {
	return ask(l, func(now time.Duration) stock.Player { return l.players.HandOver(now, id, h) })
}

// SenderChange implements hlsserver.Link.
func (l *link) SenderChange() hlsserver.SenderChange {
	return *cmp.Or(l.change.Load(), &hlsserver.SenderChange{})
}

// Serve implements hlsserver.Link.
func (l *link) Serve(w http.ResponseWriter, r *http.Request, id plan.ViewerID, d stock.Download) error {
	s, asked := socketOf(r), time.Now()
	rung, err := l.download(s, id, d)
	switch {
	case errors.Is(err, stock.ErrEarly):
	case err != nil:
		return err
	case !d.Whole():
		return l.respond(r.Context(), w, s.stock, d.Count)
	default:
		l.tellBitrate(w, rung)
	}
	// ffmpeg asks for the next segment before it reads the last, and reads nothing until it has the headers. So those do not wait their turn.
	_ = http.NewResponseController(w).Flush() // a failure ends the request's context
	for errors.Is(err, stock.ErrEarly) && sleep.For(r.Context(), plan.Slot/10) {
		d.Movable, d.Waited = false, time.Since(asked)
		_, err = l.download(s, id, d)
	}
	if err != nil || l.respond(r.Context(), w, s.stock, d.Count) != nil {
		return errCutShort
	}
	return nil
}

func (l *link) download(s *socket, id plan.ViewerID, d stock.Download) (rung plan.Rung, err error) {
	if s.stock != nil && s.stock.link != l { // a proxy's connection carries several viewers' requests
		s.endStock()
		s.stock = nil
	}
	l.tell(l.arrival(s, id, func(now time.Duration) {
		if c := s.stock; c == nil || c.viewer != id || c.path.Closed() {
			l.closeStock(s)
			s.stock = &stockConn{socket: s, link: l, viewer: id, wake: make(chan struct{}, 1)}
			s.stock.path = l.players.Open(now, l.core, id, s.stock)
		}
		s.stock.silent = d.Silent
		rung, err = s.stock.path.Download(now, d)
	}))
	return rung, err
}

// tellBitrate does nothing once a response's headers have gone.
func (l *link) tellBitrate(w http.ResponseWriter, rung plan.Rung) {
	w.Header().Set(hls.BitrateHeader, hls.Bitrate(l.node.Venue().Ladder[rung]))
}
