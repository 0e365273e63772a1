package catalog

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/originlog"
)

// An origin's disk may be old, and its peer may be down. So every withdrawal also goes into the log that the controllers keep (package
// originlog), and is confirmed once a majority of them have it. These hold:
//
//   - A withdrawal takes effect at once, confirmed or not.
//   - No edge is offered or given a replay from before this life until the catalog is current: it has read the log, and so has every
//     confirmed withdrawal. Cameras and new replays never wait for that.
//   - With no majority, it is current once it has heard every origin, since each withdrawal was first on some origin's disk.

// majorityWait is how long an origin that hears all the others still waits for the controllers, who call ten times a second.
const majorityWait = 3 * time.Second

// The kinds of entry, which are stored. Each is named by a take's full name.
const (
	replayWithdrawn = "replay withdrawn"
	cameraWithdrawn = "live take withdrawn"
	cutoffMade      = "cutoff"
	nameClaimed     = "name claimed" // see rivals.go
)

var withdrawalKinds = map[media.Kind]string{media.Replay: replayWithdrawn, media.Live: cameraWithdrawn, media.Cutoff: cutoffMade}

// withdrawalDetail is stored too.
type withdrawalDetail struct {
	Length int  `json:"length,omitempty"`
	Draft  bool `json:"draft,omitempty"`
}

func entryOf(kind string, id media.ID, detail any) originlog.Entry {
	text, _ := json.Marshal(detail) // strings and integers
	return originlog.Entry{Kind: kind, Name: id.String(), Detail: string(text)}
}

func (t *take) withdrawalEntry() originlog.Entry {
	return entryOf(withdrawalKinds[t.Kind], t.ID(), withdrawalDetail{t.Length, t.IsDraft()})
}

// logChange follows every change of a description.
func (c *Catalog) logChange(t *take) {
	if t.claimLogged = false; t.Removal == media.Withdrawn {
		c.log.Add(t.withdrawalEntry())
	} else if !c.inTouch() {
		c.logClaim(t)
	}
}

// Logged takes in a controller's call.
func (c *Catalog) Logged(now time.Time, controller string, r originlog.Request) {
	for _, e := range c.log.Hear(now, controller, r) {
		id := media.ParseID(e.Name)
		if id.Take == 0 {
			continue
		} else if e.Kind == nameClaimed {
			c.claimed(id, e.Detail)
		}
		for kind, name := range withdrawalKinds {
			var detail withdrawalDetail
			if e.Kind != name || json.Unmarshal([]byte(e.Detail), &detail) != nil {
				continue
			}
			d := media.Description{Feed: id.Feed, Take: id.Take, Kind: kind, Length: detail.Length, Removal: media.Withdrawn}
			if detail.Draft {
				d.Stage = media.Draft
			}
			c.learn(now, d)
		}
	}
	c.inform(now)
}

// LogReply answers it, and tells whether that is news. If not, the answer can wait.
func (c *Catalog) LogReply(now time.Time, r originlog.Request) (_ originlog.Reply, news bool) {
	return c.log.Reply(r, c.log.Fresh(now) || c.current && c.knowsEveryDisk())
}

// Confirmed follows Recorded, and tells whether a majority of the controllers have saved the withdrawal too.
func (c *Catalog) Confirmed(takes []media.ID) bool {
	return len(takes) > 0 && !slices.ContainsFunc(c.recordsOf(takes), func(t *take) bool {
		return t.Removal == media.Withdrawn && !c.log.Confirmed(t.withdrawalEntry())
	})
}

// ReachesMajority tells whether it is of any use to wait for the controllers.
func (c *Catalog) ReachesMajority(now time.Time) bool { return c.log.Reachable(now) }

// becomeCurrent does so if it may.
func (c *Catalog) becomeCurrent(now time.Time) {
	heardEveryOrigin := c.informed && !slices.ContainsFunc(c.peers, func(p *peer) bool { return !p.heard })
	if c.current || !c.log.Read() && (!heardEveryOrigin || now.Sub(c.started) < majorityWait) {
		return
	}
	for _, t := range slices.Backward(slices.SortedFunc(slices.Values(c.kept), byOrder)) {
		if c.mayBeWithdrawn(t) {
			c.postponeForEdges(t.Feed)
		}
	}
	c.current = true
}

// mayBeWithdrawn tells whether a take is kept from edges until the catalog is current.
func (c *Catalog) mayBeWithdrawn(t *take) bool {
	return !c.current && isReplay(t) && isKept(t) && !t.madeHere && !c.held(t)
}

// Withholds tells whether an edge is to be refused a take's video: for that reason, for a blackout, or until it is approved.
func (c *Catalog) Withholds(id media.ID) bool {
	t := c.find(id)
	return t != nil && (c.mayBeWithdrawn(t) || c.blackedOut(t) || c.unapproved(t))
}

// ErrNotCurrent is why saved replays are not offered.
var ErrNotCurrent = errors.New("this origin may have missed a withdrawal, so its saved replays wait until it has heard the other origins or a majority of the controllers")

func (c *Catalog) withholdsAny() bool {
	return !c.current && slices.ContainsFunc(c.kept, c.mayBeWithdrawn)
}
