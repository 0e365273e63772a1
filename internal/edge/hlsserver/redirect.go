package hlsserver

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

// Only some players follow steering, and a draining link must be rid of the rest too. So it redirects a player to a neighbour that
// the controller says can take it: each segment that the player has not begun here, and then its playlist too. With none, it serves the player as it can.
// An edge that is not a shared link's sender does the same, and its neighbour is the sender.

// sentOn is in the query of a redirected request, so that draining links do not pass it round the hall.
const sentOn = "sent-on"

// steered is in the query of each address of a pathway to an edge.
const steered = "steered"

// deferToSender redirects a request that is not for video, and tells whether it has, if this edge may be behind on the feed and
// another sends on the link.
func (s *Server) deferToSender(w http.ResponseWriter, c call) bool {
	if strings.HasSuffix(c.URL.Path, ".m4s") && c.feed.Take != 0 || !s.catalogue.Deaf() && !s.catalogue.Unsure(c.PathValue("feed")) {
		return false
	}
	standing := s.link.Standing(c.viewer)
	sender := s.spare(c, stock.Standing{Standing: link.Standing{Sender: standing.Sender}}, true)
	if sender != nil && !strings.HasSuffix(c.Pattern, steeringRoute) {
		s.sendOn(w, c, sender, c.player)
		return true
	}
	return false
}

// neighbour is a server to which a player may be sent.
type neighbour struct {
	stock.Home
	url string
}

// neighbours are all the edges for a shared link, its sender and its backup first. Otherwise they are the links nearby.
func (s *Server) neighbours() (all []neighbour) {
	venue := s.link.Venue()
	if s.shared {
		for _, e := range venue.Edges {
			all = append(all, neighbour{stock.HomeOf(e.ID, venue.Link), e.URL})
		}
	}
	for _, l := range venue.Nearby() {
		if l.ID != venue.Link {
			all = append(all, neighbour{stock.HomeOf(plan.EdgeID(l.ID), l.ID), l.URL})
		}
	}
	return all
}

// spare is where a request may be sent on, or nil. A player with no name is only ever sent to its link's sender, and only for a whole segment.
func (s *Server) spare(c call, standing stock.Standing, whole bool) *neighbour {
	if c.player == 0 && (!s.shared || !whole) || c.URL.Query().Has(sentOn) || standing.Sender == nil && standing.Spares == nil {
		return nil
	}
	// A steered player comes to a spare only when its sender has failed it, which the plan may not know yet.
	if standing.Sender != nil && *standing.Sender == c.player.Home().Edge() && c.URL.Query().Has(steered) {
		return nil
	}
	for _, n := range s.neighbours() {
		if standing.Sender != nil && *standing.Sender == n.Edge() || slices.Contains(standing.Spares, plan.LinkID(n.Edge())) {
			return &n
		}
	}
	return nil
}

func (c call) hasKey() bool {
	_, token := proto.SplitTicket(c.PathValue("ticket"))
	_, ending := proto.SplitToken(token)
	return proto.IsKey(ending)
}

// ticketAt is what the call's player is to show another link. That may be stolen, so it is good there alone, and has no secret.
func (s *Server) ticketAt(other *neighbour, c call) (ticket string, err error) {
	mark, token := proto.SplitTicket(c.PathValue("ticket"))
	if jwt, key := proto.SplitToken(token); !c.hasKey() {
		ticket, err = s.link.Vouch(jwt, other.Edge())
	} else if ticket = proto.Shown(token, other.Edge()); s.shared {
		mark = proto.StockMark(key)
	}
	if s.shared && proto.IsStockMark(mark) {
		ticket = proto.JoinTicket(mark, ticket)
	}
	return ticket, err
}

// sendOn redirects a request to a neighbour, where the player has the given name.
func (s *Server) sendOn(w http.ResponseWriter, c call, spare *neighbour, name stock.Player) {
	ticket, err := s.ticketAt(spare, c)
	if err != nil {
		tryLater(w, err.Error())
		return
	}
	query := c.named(name)
	query.Set(sentOn, "1")
	_, rest, _ := strings.Cut(strings.TrimPrefix(c.URL.EscapedPath(), "/hls/"), "/")
	redirect(w, c, spare.url+"/hls/"+ticket+"/"+rest, query)
}

// handOver passes on this link's right to send a player parts, if it has that, and returns the player's name at the neighbour.
func (s *Server) handOver(c call, spare *neighbour, playlist bool) stock.Player {
	if c.player.Visits(s.id) || c.side != 0 {
		return c.player
	}
	return s.link.HandOver(c.viewer, stock.Handover{From: c.player, To: renew(c.player, spare.Home), Playlist: playlist})
}

// redirect keeps only CMCD of the request's query. A player may go on using the address, so it must not say which playlist to wait for.
func redirect(w http.ResponseWriter, c call, address string, query url.Values) {
	query["CMCD"] = c.URL.Query()["CMCD"]
	w.Header().Del(hls.CMSDHeader)
	w.Header().Set("Location", strings.TrimSuffix(address+"?"+query.Encode(), "?")) // a relative one stays so, for a proxy's sake
	w.WriteHeader(http.StatusTemporaryRedirect)
}

// movePlaylist redirects a request for a playlist if that is due, and tells whether it has.
//
// Only a low-latency player's playlist is sent on. Shaka then stays with the neighbour, but ffmpeg would come back for each reload, and stop
// for good if the neighbour failed one.
// A link that takes a player in has it drop sentOn, or the player would keep that in its address and could not be sent on again.
func (s *Server) movePlaylist(w http.ResponseWriter, c call) bool {
	standing, query := s.link.Standing(c.viewer), c.URL.Query()
	switch spare := s.spare(c, standing, false); {
	case !standing.Draining && query.Has(sentOn):
		redirect(w, c, "index.m3u8", c.named(c.player))
	case standing.Draining && !standing.Downloading && spare != nil && query.Has("_HLS_msn"):
		s.sendOn(w, c, spare, s.handOver(c, spare, true))
	default:
		return false
	}
	return true
}
