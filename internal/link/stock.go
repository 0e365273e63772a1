package link

import (
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/link/hlsserver"
)

// This is the link as stock HLS players see it.

// maxResponsesPerViewer allows for ffmpeg, which opens two segments of every rung before it chooses one.
const maxResponsesPerViewer = 12

// Venue implements stock.Link.
func (l *link) Venue() discovery.Venue {
	v := l.node.Venue()
	g := discovery.Venue{Name: v.Name, Link: l.id, ManifestKeys: l.node.Keys.ManifestKeys()}
	for _, link := range v.Links {
		g.Links = append(g.Links, discovery.Link{ID: link.ID, Name: link.Name, URL: "https://" + link.Public})
	}
	return g
}

// Admit implements stock.Link.
func (l *link) Admit(r *http.Request, token string) (plan.ViewerID, error) {
	id, err := l.verify(token)
	if err == nil {
		s := socketOf(r)
		l.door.admit(s.caller, s.tcp, id)
	}
	return id, err
}

func (l *link) verify(token string) (plan.ViewerID, error) {
	id, err := l.node.Keys.VerifyTicket(token, time.Now())
	if err != nil {
		l.metrics.refusedTickets.Inc()
		return 0, err
	}
	now := l.lock()
	defer l.mu.Unlock()
	l.tickets[id] = ticket{token: strings.Clone(token), shownAt: now} // or it would keep a whole request in memory
	return id, nil
}

// Standing implements stock.Link.
func (l *link) Standing(id plan.ViewerID) hlsserver.Standing {
	now := l.lock()
	defer l.mu.Unlock()
	grant, granted := l.ledger.Grant(now, id)
	return hlsserver.Standing{Grant: grant, Granted: granted, Planned: l.ledger.Fresh(now), Draining: l.leaving()}
}

// Report implements stock.Link.
func (l *link) Report(r plan.Report) {
	l.lock()
	defer l.mu.Unlock()
	l.passOn(r)
}

// Serve implements stock.Link. It is a session of one request, which the queue cannot tell from a phone's.
func (l *link) Serve(w http.ResponseWriter, r *http.Request, id plan.ViewerID, ref media.Ref, due time.Duration) (plan.Kbps, error) {
	out := newResponse(socketOf(r))
	out.socket.stopBlocking()
	defer out.socket.blockAgain()
	s := l.open(id, 0, out, maxResponsesPerViewer)
	frame := proto.Append(nil, &proto.Watch{Feed: ref.ID().String()})
	frame = proto.Append(frame, &proto.Request{ID: 1, Take: ref.Take, Seq: ref.Seq, Rung: ref.Rung, Pieces: math.MaxUint32, Due: due, Manifest: true})
	err := s.receive(frame)
	if err == nil {
		err = out.writeTo(r.Context(), w, l.node.Keys.ManifestKeys())
	}
	l.lock()
	defer l.mu.Unlock()
	s.close()
	return s.path.Measured(), err
}
