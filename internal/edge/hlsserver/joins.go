package hlsserver

import (
	"errors"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
)

// hls.js follows steering in the middle of a segment, which goes wrong in two ways.
//
//   - It may ask the new sender for the next part. Nothing there tells at which rung, or of which content, it has had the others, and
//     after a refusal it would stay with a spare. So that part comes with all before it, which replace those that the player has.
//   - It may ask for nothing for as long as parts are listed that it has had only from the last sender. So once it has been idle for
//     idleFor, the parts of the segments that are over are no longer listed for it.

// idleFor is more than a player at the live edge waits between parts, and a quarter of the usual delay.
const idleFor = 600 * time.Millisecond

// joins has the players that have been steered here.
type joins struct {
	mu      sync.Mutex // guards the rest, and each join
	players map[joiner]*join
	swept   time.Time
}

type joiner struct {
	viewer plan.ViewerID
	player stock.Player
}

type join struct {
	downloads    int       // under way
	active, seen time.Time // when it last had video or else came, and when it last asked for anything
	take         media.Take
	partsFrom    int
}

// serve is Link.Serve, for a player that may have been steered.
func (s *Server) serve(w http.ResponseWriter, c call, d stock.Download) error {
	if !c.URL.Query().Has(steered) {
		return s.link.Serve(w, c.Request, c.viewer, d)
	}
	s.joins.change(c, func(j *join) { j.downloads++ })
	defer s.joins.change(c, func(j *join) { j.downloads, j.active = j.downloads-1, time.Now() })
	err := s.link.Serve(w, c.Request, c.viewer, d)
	if errors.Is(err, stock.ErrNotBegun) {
		d.First, d.Count = 0, d.First+d.Count
		err = s.link.Serve(w, c.Request, c.viewer, d)
	}
	return err
}

// partsFrom is the first seq whose parts are to be listed for a steered player, while the seq next is being filmed.
func (js *joins) partsFrom(c call, take media.Take, next int) (seq int) {
	js.change(c, func(j *join) {
		if j.downloads == 0 && time.Since(j.active) > idleFor {
			j.take, j.partsFrom = take, next
		}
		if j.take == take {
			seq = j.partsFrom
		}
	})
	return seq
}

func (js *joins) change(c call, edit func(*join)) {
	js.mu.Lock()
	defer js.mu.Unlock()
	now, who := time.Now(), joiner{c.viewer, c.player}
	if now.Sub(js.swept) > shownFor {
		maps.DeleteFunc(js.players, func(_ joiner, j *join) bool { return j.downloads == 0 && now.Sub(j.seen) > shownFor })
		js.swept = now
	}
	if js.players[who] == nil {
		js.players[who] = &join{active: now}
	}
	js.players[who].seen = now
	edit(js.players[who])
}
