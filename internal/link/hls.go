package link

import (
	"net/http"
	"strings"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
)

// This is the link as stock HLS players see it.

// Venue implements hlsserver.Link.
func (l *link) Venue() discovery.Venue {
	v := l.node.Venue()
	g := discovery.Venue{Name: v.Name, Link: l.core.ID, ManifestKeys: l.node.Keys.ManifestKeys()}
	for _, link := range v.Links {
		g.Links = append(g.Links, discovery.Link{ID: link.ID, Name: link.Name, URL: "https://" + link.Public})
	}
	return g
}

// Admit implements hlsserver.Link.
func (l *link) Admit(r *http.Request, token string) (plan.ViewerID, error) {
	id, err := l.verify(token)
	if err == nil {
		s := socketOf(r)
		l.admission.admit(s.caller, s.tcp, id)
	}
	return id, err
}

func (l *link) verify(token string) (plan.ViewerID, error) {
	id, err := l.node.Keys.VerifyTicket(token, time.Now())
	if err != nil {
		l.metrics.refusedTickets.Inc()
		return 0, err
	}
	token = strings.Clone(token) // or it would keep a whole request in memory
	l.tell(func(now time.Duration) { l.core.Shown(now, id, token) })
	return id, nil
}

// Standing implements hlsserver.Link.
func (l *link) Standing(id plan.ViewerID) core.Standing {
	return ask(l, func(now time.Duration) core.Standing { return l.core.Standing(now, id) })
}

// Serve implements hlsserver.Link.
func (l *link) Serve(w http.ResponseWriter, r *http.Request, id plan.ViewerID, ref media.Ref, said core.Hints) (err error) {
	out := newResponse(socketOf(r))
	out.socket.stopBlocking()
	defer out.socket.blockAgain()
	var p *core.Path
	l.arrive(id, func(now time.Duration) { p, err = l.core.Download(now, id, ref, said, out) })
	if err != nil {
		return err
	}
	defer l.tell(func(now time.Duration) { l.core.Closed(now, p) })
	defer out.close() // at once, while an abort still drops what the kernel holds
	return out.writeTo(r.Context(), w)
}
