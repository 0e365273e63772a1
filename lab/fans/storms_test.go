package fans

import (
	"flag"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/operator"
)

var storms = flag.Int("storms", 6, "how many storms each night of storms has")

// stormy is a night of storms. In each, faults of every kind of node overlap each other and the operator's work.
// After each the hall is left calm, and all that the operator was told is then held against every origin and link.
type stormy struct {
	*night
	console *operator.Client

	books   sync.Mutex         // guards the rest
	replays map[string]*booked // by short name
	drains  map[string]*bool   // by link: the wish that was confirmed last, or nil after a call that failed
	purged  []purge
}

// booked is a replay whose cut was confirmed. A withdrawal that was tried and not confirmed leaves its fate open.
type booked struct {
	name             string // as the cut gave it, and its full name once that is known
	tried, withdrawn bool
}

// purge is a confirmed withdrawal of a camera.
type purge struct {
	camera string
	asked  float64
}

// One origin at a time fails, so fans with a good link are owed their pictures throughout.
func TestNightStorms(t *testing.T) { playStorms(t, false) }

// Both origins, most controllers and the encoders fail too.
func TestNightWorseStorms(t *testing.T) { playStorms(t, true) }

func playStorms(t *testing.T, worse bool) {
	n := &stormy{night: begin(t, fansSetup{}), replays: map[string]*booked{}, drains: map[string]*bool{}}
	n.console = n.fansHall.console()
	for round := range *storms {
		n.note("storm %d", round)
		together(slices.Concat(n.drawFaults(worse), n.drawWork(round, worse))...)
		n.audit()
	}
	n.end()
}

func (n *stormy) pick(all ...string) string { return all[n.rng.IntN(len(all))] }

func (n *stormy) some(kind byte, count int) []string {
	names := n.names(kind)
	n.rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:count]
}

// soon does something at a moment of the storm's first seconds.
func (n *stormy) soon(do func()) func() {
	at := 0.5 + 6*n.rng.Float64()
	return func() { n.wait(at); do() }
}

// drawFaults loses a disk only as the storm begins, when the others have all that was on it.
func (n *stormy) drawFaults(worse bool) (all []func()) {
	counts := map[byte]int{'c': 1, 'o': 1, 'L': 1 + n.rng.IntN(2)}
	if worse {
		counts = map[byte]int{'c': 1 + n.rng.IntN(3), 'o': 1 + n.rng.IntN(2), 'L': 1 + n.rng.IntN(3)}
	}
	for _, kind := range []byte("coL") {
		names, faults := n.some(kind, counts[kind]), []func(){}
		if kind == 'c' && len(names) == 1 {
			names[0] = n.leader()
		}
		for i, name := range names {
			how, seconds := n.pick("kill", "kill", "pause", "pause", "cut", "starve", "empty"), 0.2+7*n.rng.Float64()
			switch {
			case how == "empty" && i == 0:
				faults = append(faults, func() { n.fail(how, name, seconds) })
			case how == "empty":
				faults = append(faults, n.soon(func() { n.fail("kill", name, 0) }))
			default:
				faults = append(faults, n.soon(func() { n.fail(how, name, seconds) }))
			}
		}
		all = append(all, func() {
			if kind != 'L' && len(names) > 1 {
				defer n.trouble(map[byte]string{'c': "controllers", 'o': "origins"}[kind])()
			}
			together(faults...)
		})
	}
	if gap := 3 * n.rng.Float64(); worse && n.rng.IntN(2) == 0 {
		all = append(all, n.soon(func() {
			n.note("the encoder of main is away for %.1f s", gap)
			defer n.trouble("main")()
			n.main.stop()
			n.wait(gap)
			n.main = n.film("main")
		}))
	}
	return all
}

// drawWork is the operator's part of a storm: cuts, withdrawals, a drain and reloads.
func (n *stormy) drawWork(round int, worse bool) (all []func()) {
	var standing []string
	for _, name := range slices.Sorted(maps.Keys(n.replays)) {
		if !n.replays[name].withdrawn {
			standing = append(standing, name)
		}
	}
	if len(standing) > 0 {
		name := standing[len(standing)-1-n.rng.IntN(min(2, len(standing)))]
		all = append(all, n.soon(func() { n.withdrawReplay(name) }))
	}
	for i := range 3 {
		cut := ingest.Cut{Name: fmt.Sprintf("play-%d-%d", round, i), Feed: n.pick("main", "side"), Seconds: 4 + n.rng.IntN(10)}
		regret := 3 * n.rng.Float64()
		all = append(all, n.soon(func() {
			if n.cutAndBook(cut) && i == 0 && n.wait(regret) {
				n.withdrawReplay(cut.Name)
			}
		}))
	}
	if worse && n.rng.IntN(2) == 0 {
		all = append(all, n.soon(func() { n.withdrawCamera("side") }))
	}
	link, seconds := n.pick(n.names('L')...), 4*n.rng.Float64()
	all = append(all, n.soon(func() {
		if n.drain(link, true); n.wait(seconds) && round%2 == 0 {
			n.drain(link, false)
		}
	}))
	for _, kind := range []byte("coL") {
		name := n.pick(n.names(kind)...)
		all = append(all, n.soon(func() {
			if pid := n.Pid(name); pid != 0 { // one that is only starting does not yet catch the signal
				if _, err := n.Ops(name, "/healthz"); err == nil && n.Pid(name) == pid {
					n.signal(syscall.SIGHUP, name)
				}
			}
		}))
	}
	return all
}

func (n *stormy) cutAndBook(cut ingest.Cut) bool {
	var replay ingest.Replay
	err := n.operate(func(c *ingest.Client) (err error) {
		replay, err = c.Cut(n.ctx, cut)
		return err
	})
	n.note("cut %s from %s: saved on %v, %v", cut.Name, cut.Feed, replay.SavedOn, err)
	n.books.Lock()
	defer n.books.Unlock()
	if err == nil {
		n.replays[cut.Name] = &booked{name: replay.Name}
	}
	return err == nil
}

func (n *stormy) withdrawReplay(name string) {
	n.trouble("withdrawal of " + name)
	err := n.withdraw(name)
	n.note("withdrew %s: %v", name, err)
	n.books.Lock()
	defer n.books.Unlock()
	n.replays[name].tried, n.replays[name].withdrawn = true, err == nil
}

func (n *stormy) withdrawCamera(name string) {
	asked, over := n.now(), n.trouble(name)
	defer over()
	err := n.withdraw(name)
	if n.note("withdrew the camera %s: %v", name, err); err == nil {
		n.purged = append(n.purged, purge{name, asked})
	}
	n.wait(1)
}

// drain counts a link as troubled from the wish until it is undone, since fans with no other link then wait.
func (n *stormy) drain(link string, on bool) {
	if on {
		n.trouble(link)
	}
	err := n.console.Drain(n.ctx, link, on)
	n.note("drain %s %v: %v", link, on, err == nil)
	if n.drains[link] = nil; err != nil {
		return
	}
	n.drains[link] = &on
}

// audit waits for calm, and undoes the drains.
func (n *stormy) audit() {
	over := n.now()
	n.within(20, "P70", "the controllers and the origins are ready", n.ready(slices.Concat(n.names('c'), n.names('o'))...))
	var status operator.Status
	n.within(5, "P68", "the status has the drains", func() bool {
		status, _ = n.console.Status(n.ctx)
		return len(status.Links) > 0 && status.Links[0].Drain != nil
	})
	for _, l := range status.Links {
		if want, asked := n.drains[l.Name]; l.Drain != nil && (want != nil && *want != *l.Drain || !asked && *l.Drain) {
			n.breach("P17", "at %.2f s the drain of %s is %v, which is not the last wish that was confirmed", n.now(), l.Name, *l.Drain)
		}
	}
	for link := range n.drains {
		n.within(10, "P17", link+" is drained no more", func() bool { return n.console.Drain(n.ctx, link, false) == nil })
	}
	clear(n.drains)
	n.endTroubles(n.names('L'))
	n.within(25, "P70", "the links are ready", n.ready(n.names('L')...))
	n.until(over + 10)
	n.auditReplays()
	n.auditCameras(over)
}

// endTroubles ends those that some things still have.
func (h *fansHall) endTroubles(of []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, t := range h.troubles {
		if slices.Contains(of, t.of) {
			t.to = min(t.to, h.now())
		}
	}
}

func (n *stormy) auditReplays() {
	saved := [][]string{n.savedReplays(0), n.savedReplays(1)}
	if !slices.Equal(saved[0], saved[1]) {
		n.breach("P60", "at %.2f s the origins differ: %v", n.now(), saved)
	}
	for name, r := range n.replays {
		has := slices.ContainsFunc(saved[0], func(full string) bool { return strings.HasPrefix(full, name+"~") || strings.HasPrefix(full, name+".") })
		if r.withdrawn && has || !r.tried && !has {
			n.breach("P61", "at %.2f s %+v is or is not among %v", n.now(), *r, saved[0])
		}
	}
	for _, link := range n.names('L') {
		_, ticket, from := n.newFan()
		web := n.web(from)
		feeds, _ := n.feeds(web, link)
		for name, r := range n.replays {
			i := slices.IndexFunc(feeds, func(f discovery.Feed) bool { return f.Name == name })
			listed := i >= 0
			if listed {
				r.name = media.ID{Feed: name, Take: feeds[i].Take}.String()
			}
			status, video, _ := fansGet(n.ctx, web, n.url(link)+"/hls/"+ticket+"/"+r.name+"/0/0.0.m4s")
			if r.withdrawn && (listed || status != http.StatusNotFound) {
				n.breach("P30", "at %.2f s %s answers %d for %s, which was withdrawn; listed: %v", n.now(), link, status, name, listed)
			} else if _, err := n.verify(media.ParseID(r.name), 0, 1, []byte(video)); !r.tried && (!listed || err != nil) {
				n.breach("P59", "at %.2f s %s answers %d for %s: %v; listed: %v", n.now(), link, status, name, err, listed)
			}
		}
	}
}

// auditCameras wants every live fan near the camera, and no fan to be given a camera's withdrawn footage once the storm is long over.
func (n *stormy) auditCameras(over float64) {
	for _, p := range slices.Concat(n.live, n.gateways) {
		parts := p.history()[0].parts
		if len(parts) == 0 {
			n.t.Fatalf("%s has never played", p.name)
		}
		if last := parts[len(parts)-1]; n.filmedAt(last.source) < n.now()-8 {
			n.breach("P26", "at %.2f s the last part that %s on %v had came at %.2f s, and was filmed at %.2f s", n.now(), p.name, p.links, last.came, n.filmedAt(last.source))
		}
	}
	for _, purge := range n.purged {
		for _, p := range slices.Concat(n.live, n.rewound, n.restless) {
			for _, v := range p.history() {
				if i := slices.IndexFunc(v.parts, func(part fansPlayed) bool {
					return part.came > over+7 && part.Ref.Feed == purge.camera && n.filmedAt(part.source) < purge.asked-2
				}); i >= 0 {
					n.breach("P31", "%s was given %v at %.2f s, which was withdrawn at %.2f s", p.name, v.parts[i].Ref, v.parts[i].came, purge.asked)
				}
			}
		}
	}
}
