package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// player is a process that plays a part of the scenario: the studio, the locator, or some of the crowd.
type player struct {
	apart   bool // it has cores of its own, so its lateness says nothing of the hall's
	cues    *os.File
	ready   chan struct{}
	readyAt time.Time     // set before ready is closed
	done    chan struct{} // closed when it has ended

	mu   sync.Mutex
	news cue.Status // what it has said since it was last asked
}

func (h *Hall) startPlayer(name, role string, space *emulate.Space, cmd *exec.Cmd) (*player, error) {
	stdin, cues, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer stdin.Close()
	statuses, stdout, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer stdout.Close()
	cmd.Stdin, cmd.Stdout = stdin, stdout
	p := &player{apart: h.runsApart(role), cues: cues, ready: make(chan struct{}), done: make(chan struct{})}
	go p.listen(statuses)
	return p, h.cast(name, role, space, func() (*exec.Cmd, error) { return cmd, nil }).start()
}

func (p *player) listen(statuses *os.File) {
	defer close(p.done)
	defer p.cues.Close()
	defer statuses.Close()
	var s cue.Status
	for decoder := json.NewDecoder(statuses); decoder.Decode(&s) == nil; {
		p.mu.Lock()
		p.news = add(p.news, s)
		p.mu.Unlock()
		if p.readyAt.IsZero() {
			p.readyAt = time.Now()
			close(p.ready)
		}
	}
}

func add(a, b cue.Status) cue.Status {
	return cue.Status{
		Unconnected: a.Unconnected + b.Unconnected, Segments: a.Segments + b.Segments, Bytes: a.Bytes + b.Bytes,
		Late: max(a.Late, b.Late), Stalled: a.Stalled + b.Stalled,
	}
}

// newsOf sums what the players have said since they were last asked.
func newsOf(players []*player) (sum cue.Status) {
	for _, p := range players {
		p.mu.Lock()
		if p.apart {
			p.news.Late, p.news.Stalled = 0, 0
		}
		sum, p.news = add(sum, p.news), cue.Status{}
		p.mu.Unlock()
	}
	return sum
}

func (h *Hall) startStudio() (err error) {
	if h.OwnFeeds || h.site.studio == nil {
		return nil
	}
	if h.beat.IsZero() {
		h.beat = time.Now()
	}
	args := []string{"drill-studio", h.path(ScenarioFile), h.Folder(node.EncoderFolder)}
	if h.HostilePercent > 0 {
		args = append(args, "--hostile")
	}
	if h.Rival != nil {
		args = slices.Clone(h.Rival.Studio)
	}
	h.studio, err = h.startPlayer("studio", studioRole, h.site.studio, h.command(Lab, 4, append(args, cue.Moment(h.beat).String())...))
	return err
}

// arrival waits until the phones should begin to connect. It returns the time to spread them over, and how much longer to
// wait for the last. On many machines the house fills in the 20 s up to 10 s before time 0.
func (h *Hall) arrival(ctx context.Context) (spread, patience time.Duration) {
	if h.Machines == nil {
		const perPhone = 8 * time.Millisecond // a core shakes hands for its paths, at both ends, in well under this
		return perPhone * time.Duration(len(h.site.viewers)) / time.Duration(runtime.NumCPU()), 20 * time.Second
	}
	sleep.For(ctx, time.Until(h.zero)-30*time.Second)
	left := time.Until(h.zero)
	return left * 2 / 3, left / 5
}

// startCrowd deals this machine's viewers to processes, which connect and then wait for time 0.
func (h *Hall) startCrowd(ctx context.Context) (players []*player, err error) {
	viewers := h.site.viewers
	if len(viewers) == 0 {
		return nil, nil
	}
	spread, patience := h.arrival(ctx)
	parts, honestParts := h.deal(viewers)
	role, args := crowdRole, []string{"drill-crowd"}
	if h.WitnessEvery > 0 {
		args = []string{"drill-witness", h.path(RecordsFolder), strconv.Itoa(h.WitnessEvery)}
	}
	if h.Rival != nil {
		args = h.Rival.Crowd
	}
	for i, part := range parts {
		part.Name, part.Links, part.DurationS = fmt.Sprintf("crowd%s-%d", h.site.name, i), h.Venue.Links, h.Scenario.DurationS
		part.Edges = h.Venue.Edges
		if i >= honestParts {
			role, args = hostileRole, []string{"drill-hostile", "--kinds=" + strings.Join(h.HostileKinds, ",")}
		} else if h.Rival == nil {
			part.Corrupt = h.corruptEvents()
		}
		if !h.Loopback && i < honestParts {
			part.Emulation = &crowd.Emulation{Lossy: h.lossyLinks(), Framed: h.Rival == nil, HeapBytes: len(part.Fans) * h.heapPerPhone()}
		}
		part.Authority, part.Records = h.authorityFolder(), h.path(RecordsFolder)
		part.Arrival, part.Patience = spread, patience
		part.Feeds, part.Filming = h.Scenario.Feeds, h.filming()
		if h.Profile && i == 0 {
			from, to := h.profileSpan()
			part.Profile = &crowd.Profile{File: h.path(ProfilesFolder, "crowd.cpu.pprof"), FromS: from, ToS: to}
		}
		file, err := h.writePart(part.Name, part)
		if err != nil {
			return nil, err
		}
		p, err := h.startPlayer(part.Name, role, h.site.phones, h.command(Lab, 1, append(slices.Clone(args), file)...))
		if err != nil {
			return nil, err
		}
		players = append(players, p)
	}
	return players, nil
}

func (h *Hall) writePart(player string, part any) (file string, err error) {
	text, err := json.Marshal(part)
	if err != nil {
		return "", err
	}
	file = h.Folder(player + ".json")
	return file, os.WriteFile(file, text, 0o600)
}

// heapPerPhone is what a phone needs for its connections, and for four segments at its share of the links. All the phones
// here together are given at most half of the machine's memory.
func (h *Hall) heapPerPhone() int {
	s := h.Scenario
	share := min(linksKbps(s)/plan.Kbps(len(s.Viewers)), s.Ladder[s.Ladder.Top()])
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // cannot fail
	return min(500<<10+4*share.Bytes(plan.SegmentTime), int(machine.Totalram)*int(machine.Unit)/2/len(h.site.viewers))
}

// lossyLinks has every link on many machines, whose real network may lose packets whatever the scenario says.
func (h *Hall) lossyLinks() map[string]bool {
	lossy := map[string]bool{}
	for _, link := range h.Scenario.Links {
		if link.LossPercent > 0 || h.Machines != nil {
			lossy[link.ID] = true
		}
	}
	return lossy
}

// corruptEvents is for the crowd, which alters a corrupt edge's video as it leaves the TLS at the phone's end.
func (h *Hall) corruptEvents() map[plan.EdgeID][]scenario.Event {
	events := map[plan.EdgeID][]scenario.Event{}
	for _, e := range h.Scenario.Events {
		if e.Do == scenario.Corrupt {
			edge := plan.EdgeID(slices.Index(h.Scenario.EdgeNames(), e.Node))
			events[edge] = append(events[edge], e)
		}
	}
	return events
}

// hostileCrowdSize is the most hostile phones in one process, since some of them hold thousands of connections.
const hostileCrowdSize = 50

// crowdKbps is the most of the links' rates that one process is given. It has one thread, which falls behind at about three times that.
const crowdKbps = 1_250_000

// deal shares viewers among processes. Those of the honest fans come first.
func (h *Hall) deal(viewers []int) (parts []crowd.Part, honestParts int) {
	var honest, hostile []crowd.Fan
	for _, viewer := range viewers {
		if scenario.IsHostile(viewer, h.HostilePercent) {
			hostile = append(hostile, h.fan(viewer))
		} else {
			honest = append(honest, h.fan(viewer))
		}
	}
	parts = dealFans(honest, min(h.CrowdSize, 1+len(h.Scenario.Viewers)*crowdKbps/int(1+linksKbps(h.Scenario))))
	return append(parts, dealFans(hostile, hostileCrowdSize)...), len(parts)
}

func dealFans(fans []crowd.Fan, most int) []crowd.Part {
	parts := make([]crowd.Part, (len(fans)+most-1)/most)
	for i, f := range fans {
		parts[i%len(parts)].Fans = append(parts[i%len(parts)].Fans, f)
	}
	return parts
}

func (h *Hall) fan(viewer int) crowd.Fan {
	s := h.Scenario
	f := crowd.Fan{Viewer: s.Viewers[viewer], Phone: h.site.phone(viewer), Rungs: int(s.MaxRung(viewer)) + 1}
	if phone := h.site.stations[viewer]; phone != nil {
		f.Stays = phone.stays
	}
	f.Events = map[int]scenario.Event{}
	for _, i := range s.EventsOf(viewer) {
		f.Events[i] = s.Events[i]
	}
	return f
}

func awaitPlayers(ctx context.Context, players []*player) error {
	for _, p := range players {
		select {
		case <-p.ready:
		case <-ctx.Done():
			return fmt.Errorf("the crowd, the studio or the locator is not ready: %w", context.Cause(ctx))
		}
	}
	return nil
}
