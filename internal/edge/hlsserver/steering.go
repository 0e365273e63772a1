package hlsserver

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

// route is a pathway: a server, and the player's name there. The one of the top playlist has no server.
type route struct {
	id    string
	to    *neighbour
	name  stock.Player
	query string
}

func (s *Server) serveSteering(w http.ResponseWriter, c call) {
	folder := c.URL.Query().Get("folder")
	_, player := parseFolder(folder)
	steering, base := hls.Steering{Version: 1, TTL: int(steeringTTL.Seconds())}, route{id: pathway(s.id)}
	var routes []route
	if s.shared {
		base.id = pathway(player.Home())
		if c.player != 0 { // with its first manifest, a player has yet to ask for video
			s.holdSteering(c)
		}
		routes = s.toEdges(c, base, player)
		steering.ReloadURI = "steering.json?" + url.Values{"folder": {folder}, renamed: {fmt.Sprintf("%08x", routes[0].name)}}.Encode()
	} else {
		routes = s.toNeighbours(c, base, player)
	}
	for _, r := range routes {
		if steering.Priority = append(steering.Priority, r.id); r.to == nil {
			continue
		}
		ticket, err := s.ticketAt(r.to, c)
		if err != nil {
			tryLater(w, err.Error())
			return
		}
		clone := hls.Clone{Of: base.id, ID: r.id}
		clone.Replacement.URIs = map[string]string{}
		address := func(folder string) string {
			return fmt.Sprintf("%s/hls/%s/%s/%s/index.m3u8%s", r.to.url, ticket, c.PathValue("feed"), folder, r.query)
		}
		if player != 0 { // another link could take one with no name for another
			for _, v := range append(s.variants(c.feed, suffixIn(folder), r.name), hls.Variant{ID: granted, Folder: folderOf(granted+suffixIn(folder), r.name)}) {
				clone.Replacement.URIs[v.ID] = address(v.Folder)
			}
			clone.Replacement.Renditions = map[string]string{}
			for _, side := range s.renditions(c.feed, r.name) {
				clone.Replacement.Renditions[side.Track] = address(side.Folder)
			}
		}
		steering.Clones = append(steering.Clones, clone)
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(steering) // fails only if the player has gone
}

// toNeighbours offers the link's neighbours as spares, and puts them first while it can do little for the player. The player may then come
// and go unseen, so it keeps its name, under which they send it only whole segments.
func (s *Server) toNeighbours(c call, base route, player stock.Player) (routes []route) {
	standing := s.link.Standing(c.viewer)
	if c.hasKey() || standing.Draining { // a guest is one more viewer, so a fan cannot have one for the asking
		for _, n := range s.neighbours() {
			routes = append(routes, route{pathway(n.Home), &n, player, ""})
		}
	}
	if !standing.Draining && !standing.Grant.Waiting {
		return slices.Insert(routes, 0, base)
	}
	var spares, others []route
	for _, r := range routes {
		if slices.Contains(standing.Spares, plan.LinkID(r.to.Edge())) {
			spares = append(spares, r)
		} else {
			others = append(others, r)
		}
	}
	if standing.Granted && !standing.Grant.Waiting { // it has a place here, and might have none there
		return slices.Concat(spares, []route{base}, others)
	}
	return slices.Concat(spares, others, []route{base})
}

// toEdges puts the link's sender first, under a name of that one's, and then the other edges as spares under the same name. So only
// one pathway sends parts. The name is in the address of the next steering manifest. It changes with the sender, and no earlier
// one is offered again, so the player cannot return to a segment that it has begun again elsewhere.
//
// A player with no key is not steered, since it would be a guest of each spare. It is redirected.
func (s *Server) toEdges(c call, base route, player stock.Player) (routes []route) {
	base.name = player
	if !c.hasKey() || player == 0 {
		return []route{base}
	}
	edges, name := s.neighbours(), player
	if edges[0].Home == s.id && s.cutOff(c) { // the link has likely gone to its backup
		edges = append(edges[1:], edges[0])
	}
	if c.player != 0 {
		name = c.player
	}
	if sender := edges[0].Home; name.Home() != sender {
		name = name.Next(sender)
	}
	for _, n := range edges {
		if name == player && n.Home == s.id && n.Home == player.Home() {
			routes = append(routes, base)
		} else {
			routes = append(routes, route{fmt.Sprintf("%s-%08x", pathway(n.Home), name), &n, name, "?" + steered + "=1"})
		}
	}
	return routes
}
