// Package install tests the Debian package and the Ansible playbook on containers that boot systemd, while fans watch.
// `make test-install` runs it, and `go test` skips it.
package install

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var (
	controllers = []string{"c0", "c1", "c2"}
	origins     = []string{"o0", "o1"}
	links       = []string{"L0", "L1", "L2"}
	nodes       = slices.Concat(controllers, origins, links)
)

func TestInstallAndChange(t *testing.T) {
	h := install(t)
	if marks, _ := filepath.Glob(h.path("hall/*/data/*")); len(marks) > 0 {
		t.Errorf("%v could be used again", marks)
	}
	for _, host := range h.hosts {
		if state := host.property("UnitFileState"); state != "enabled" {
			t.Errorf("%s is %s, and would not start with its machine", host.name, state)
		}
	}
	if got := h.hosts["L0"].shell("cat /proc/sys/net/ipv4/tcp_slow_start_after_idle"); got != "0" {
		t.Errorf("a link's tcp_slow_start_after_idle is %s", got)
	}
	c := h.fill()
	h.wantSecondRunToChangeNothing()

	t.Log("a new link, another rate and a new ticket key restart nothing")
	h.addLink()
	h.venue.Links[0].Kbps += 1000
	h.kestrel("init", h.path("venue.yaml"), "--out", h.path("hall"), "--new-ticket-key")
	// As if a run had been cut short between the copying and the reload.
	run(t, "cp", "-r", h.path("hall/c0/keys"), h.path("hall/c0/venue.yaml"), h.hosts["c0"].disk("root/var/lib/kestrel/controller"))
	h.wantRestarts([]string{"L3"}, func() { h.apply() })
	if status := h.kestrel("status", "--json", "--dir", h.path("hall/operator")); !strings.Contains(status, fmt.Sprint(`"wire_kbps":`, h.venue.Links[0].Kbps)) {
		t.Errorf("the new rate is not in %s", status)
	}
	c.seat(seats + 3) // with a new ticket, at the new link
	c.wantNoStall()

	t.Log("a setting that links read at their start restarts the links")
	h.venue.CacheMB = 81
	h.wantRestarts(append(links, "L3"), func() { h.apply() })
	c.wantNoStall()
	c.wantEveryReplay()

	t.Log("another ladder takes a stop of the whole venue")
	h.venue.Ladder = h.venue.Ladder[:2]
	h.wantUntouched(func() { h.wantRefusal(h.start(), "cannot be made one node at a time", "stop_all") })
	h.wantRestarts(h.names(), func() { h.apply("stop_all=true") })
	c.live = nil
	c.seat(seats + 4)
	c.awaitPlaying()
}

func TestNewRoots(t *testing.T) {
	h := install(t)
	c := h.fill()
	h.kestrel("init", h.path("venue.yaml"), "--out", h.path("hall"), "--new-roots")
	h.wantRestarts(nodes, func() { h.apply() })
	h.wantEachReadyBeforeTheNextStopped()
	time.Sleep(time.Duration(h.venue.WindowSeconds) * time.Second)
	h.kestrel("init", h.path("venue.yaml"), "--out", h.path("hall"), "--drop-old-roots")
	h.wantRestarts(nil, func() { h.apply() })
	c.wantNoStall()
	c.wantEveryReplay()
}

func TestFansWhoFillANewVenueAtOnceDoNotStall(t *testing.T) {
	needHosts(t)
	if knownbug.MayFail(t, "N-check-17", "stalls, the longest") {
		return
	}
	install(t).fill().wantNoStall()
}

func TestUpgrade(t *testing.T) {
	h := install(t)
	c := h.fill()
	h.use(newer)
	stop := h.watchReadiness()
	h.wantRestarts(nodes, func() {
		if out := h.apply(); !strings.Contains(out, "-e restart=camera@main") {
			t.Error("the playbook does not say that the camera still needs a restart")
		}
	})
	if away := stop(); !slices.Equal(away, nodes) {
		t.Errorf("the nodes that were away were in turn %q, want %q", away, nodes)
	}
	h.wantEachReadyBeforeTheNextStopped()
	h.wantVersion(newer, nodes...)
	h.wantSecondRunToChangeNothing()
	c.wantNoStall()
	c.wantEveryReplay()

	t.Log("the camera is restarted when that is asked for")
	h.wantRestarts([]string{camera}, func() { h.apply("restart=cameras") })
	h.wantVersion(newer, camera)
	time.Sleep(10 * time.Second) // until the fans have played what they had of its last run
	stalls := c.stalls()
	t.Logf("that made %d stalls, the longest of %v", len(stalls), longest(stalls).length)

	t.Log("removing the package stops the node, and keeps its data")
	o0 := h.hosts["o0"]
	o0.shell("apt-get purge --yes kestrel && test -e /var/lib/kestrel/origin/data/complete && ! ls /etc/systemd/system/*/kestrel*")
	if state := o0.property("ActiveState"); state != "inactive" {
		t.Errorf("the origin is %s", state)
	}
}

// wantEachReadyBeforeTheNextStopped reads systemd's own record of the last restarts. The hosts share one clock.
func (h *hall) wantEachReadyBeforeTheNextStopped() {
	h.t.Helper()
	var lastReady time.Duration
	for _, name := range nodes {
		at := func(event string) time.Duration {
			d, err := time.ParseDuration(h.hosts[name].property(event+"TimestampMonotonic") + "us")
			rig.Must(h.t, err)
			return d
		}
		stopped, ready := at("ActiveExit"), at("ActiveEnter")
		if stopped <= lastReady || ready <= stopped {
			h.t.Errorf("%s was stopped at %v and ready at %v, and the node before it was ready at %v", name, stopped, ready, lastReady)
		}
		h.t.Logf("%s was ready %v after it was told to stop", name, (ready - stopped).Round(10*time.Millisecond))
		lastReady = ready
	}
}

// takingStock is what an origin answers after each cut, and when it meets the other origin again. It is ready only
// while the other's disk could be taken away.
var takingStock = regexp.MustCompile(`^(saving goal-\S+|has yet to copy goal-\S+ from o\d|asking the other origins what they hold)\n$`)

// grace is how long a node that serves may give this answer in place of being ready.
func grace(answer string) time.Duration {
	switch {
	case takingStock.MatchString(answer):
		return time.Second
	case strings.HasPrefix(answer, "the store has no leader"): // a controller that stops hands over by an election
		return 250 * time.Millisecond
	}
	return 0
}

// watchReadiness notes each new set of nodes that are away together, until stop returns them in order. A node is away
// from when it is not ready, beyond its grace, until it is ready again.
func (h *hall) watchReadiness() (stop func() []string) {
	ctx, cancel := context.WithCancel(h.t.Context())
	var sets []string
	var watching sync.WaitGroup
	watching.Go(func() {
		away, lastReady := map[string]bool{}, map[string]time.Time{}
		for _, name := range nodes {
			lastReady[name] = time.Now()
		}
		for sleep.For(ctx, 20*time.Millisecond) {
			answers := h.unready()
			for _, name := range nodes {
				if answer, unready := answers[name]; !unready {
					delete(away, name)
					lastReady[name] = time.Now()
				} else if !away[name] && time.Since(lastReady[name]) >= grace(answer) {
					h.t.Logf("%s is away: %q", name, answer)
					away[name] = true
				}
			}
			if len(away) > 0 {
				sets = append(sets, strings.Join(slices.Sorted(maps.Keys(away)), " and "))
			}
		}
	})
	return func() []string {
		cancel()
		watching.Wait()
		return slices.Compact(sets)
	}
}

func TestUnreachableHosts(t *testing.T) {
	h := install(t)
	c := h.fill()
	h.use(newer)
	c0, c2, o1 := h.hosts["c0"], h.hosts["c2"], h.hosts["o1"]

	t.Log("a controller's machine is lost in the middle of an upgrade")
	h.wantRestarts([]string{"c0"}, func() {
		before, wait := c0.property("InvocationID"), h.start()
		for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(100 * time.Millisecond) {
			if c0.property("InvocationID") != before && c0.property("ActiveState") == "active" {
				break
			}
		}
		c2.unplug()
		h.wantRefusal(wait, "c1 was not restarted", "c2 is out of service")
	})
	h.wantUntouched(func() {
		h.wantRefusal(h.start(), "c2 cannot be reached", "skip=c2")
		h.wantRefusal(h.start("skip=c2", "spare_seconds=2"), "c1 was not restarted", "no majority")
	})
	c2.plug()
	h.awaitReady()
	c.wantNoStall()

	t.Log("without one origin, the upgrade stops at the other")
	o1.unplug()
	h.wantRestarts([]string{"c1", "c2"}, func() { h.wantRefusal(h.start("skip=o1", "spare_seconds=6"), "o0 is the last origin") })
	o1.plug()

	t.Log("the next run goes on from there")
	h.wantRestarts(slices.Concat(origins, links), func() { h.apply() })
	h.wantVersion(newer, nodes...)
	c.wantNoStall()
	c.wantEveryReplay()
}

// The unit's sandbox must leave a controller the proof of its disk, from one process to the next.
func TestControllersRestartWhileOneIsAway(t *testing.T) {
	h := install(t)
	h.hosts["c2"].shell("systemctl stop kestrel@controller")
	for _, restart := range []string{"systemctl restart --no-block", "systemctl kill --signal KILL"} {
		for _, name := range []string{"c0", "c1"} {
			c := h.hosts[name]
			before := c.property("InvocationID")
			c.shell(restart + " kestrel@controller")
			rig.Eventually(t, func() error {
				if c.property("InvocationID") == before || c.property("ActiveState") != "active" {
					return fmt.Errorf("%s is not back after %s: %s", name, restart, c.property("StatusText"))
				}
				return nil
			})
		}
	}
}

func TestRollBackAndRepair(t *testing.T) {
	h := install(t)
	c := h.fill()

	t.Log("a release that does not start on a node stops the upgrade there")
	c1 := h.hosts["c1"]
	write(t, c1.disk("root/etc/systemd/system/kestrel@.service.d/broken.conf"),
		"[Service]\nExecStartPre=/bin/sh -c 'kestrel version | grep -vx "+newer+"'\n")
	h.use(newer)
	h.wantRestarts([]string{"c0", "c1"}, func() { h.wantRefusal(h.start("ready_seconds=15"), "c1 is not ready", "journalctl") })

	t.Log("the older package takes the venue back")
	h.use(older)
	h.wantRestarts([]string{"c0", "c1"}, func() { h.apply() })
	h.wantVersion(older, h.names()...)
	c.wantNoStall()

	t.Log("a controller and an origin get new machines, and the marks of a new venue come back from a backup")
	write(t, h.path("hall/c2/data/found"), "")
	write(t, h.path("hall/o1/data/complete"), "")
	for _, name := range []string{"c2", "o1"} {
		h.hosts[name].destroy()
		h.hosts[name].boot()
	}
	h.wantRestarts([]string{"c2", "o1"}, func() {
		if task := between(h.apply(), "Deliver the mark", "TASK"); task == "" || strings.Contains(task, "changed") {
			t.Errorf("a mark was used again: %q", task)
		}
	})
	c.wantNoStall()
	c.wantEveryReplay()
}

func between(text, from, to string) string {
	_, text, _ = strings.Cut(text, from)
	text, _, _ = strings.Cut(text, to)
	return text
}
