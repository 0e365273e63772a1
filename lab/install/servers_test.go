package install

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var servers = []string{"s0", "s1", "s2"}

// threeServers boots three hosts with a controller and a link each, two of them with an origin, and one for the camera. Nothing is installed yet.
func threeServers(t *testing.T) *hall {
	h := newHall(t)
	v := &venue.Venue{Ladder: h.venue.Ladder} // so that it has no key which the last release does not know
	for i, name := range servers {
		s := h.add(name)
		v.Controllers = append(v.Controllers, venue.Controller{Name: controllers[i], Address: s.at(7100), Peer: s.at(7101), Console: s.at(7102), Ops: s.at(7109)})
		v.Links = append(v.Links, venue.Link{Name: links[i], ID: plan.LinkID(i), Kbps: linkKbps, Public: s.at(443), Address: s.at(7300), Ops: s.at(opsPort)})
		if i < len(origins) {
			v.Origins = append(v.Origins, venue.Origin{Name: origins[i], Address: s.at(7200), Ops: s.at(7209)})
		}
	}
	v.Feeds, h.venue = []venue.Feed{{Name: "main", Host: h.add(camera).address, Source: "pattern", Preset: "ultrafast"}}, v
	return h
}

// shareLinks edits the venue as the changelog says.
func (h *hall) shareLinks() {
	for i, l := range h.venue.Links {
		h.venue.Edges = append(h.venue.Edges, venue.Edge{Name: fmt.Sprint("e", i), ID: plan.EdgeID(10000 + i), Public: l.Public, Address: l.Address, Ops: l.Ops})
		h.venue.Links[i] = venue.Link{Name: l.Name, ID: l.ID, Kbps: l.Kbps, Subnets: []string{netip.PrefixFrom(phoneAddress(l.ID, 0), 20).Masked().String()}}
	}
}

func (h *hall) operate(args ...string) string {
	return h.kestrel(append(args, "--dir", h.path("hall/operator"))...)
}

// try is operate, for a command that may fail.
func (h *hall) try(args ...string) error {
	out, err := exec.Command(h.path("root/usr/bin/kestrel"), append(args, "--dir", h.path("hall/operator"))...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func (h *hall) wantDrained(names ...string) {
	h.t.Helper()
	var status struct{ Edges, Links []operator.Service }
	rig.Must(h.t, json.Unmarshal([]byte(h.operate("status", "--json")), &status))
	for _, s := range slices.Concat(status.Edges, status.Links) {
		if s.Drain == nil || *s.Drain != slices.Contains(names, s.Name) {
			h.t.Errorf("%s is %s, and those that should be drained are %v", s.Name, s.State, names)
		}
	}
}

// wantOnServers checks which units are running or enabled on each server, and the program that each runs.
func (h *hall) wantOnServers(version, front string) {
	h.t.Helper()
	for i, name := range servers {
		want := []string{"controller enabled " + version, front + " enabled " + version, "origin enabled " + version}
		if i >= len(origins) {
			want = want[:2]
		}
		got := h.hosts[name].shell(`for role in controller edge link origin; do
			echo $role $(systemctl is-enabled kestrel@$role) $(/proc/$(systemctl show --value --property MainPID kestrel@$role)/exe version 2>/dev/null)
		done | grep -v 'disabled$'`)
		if got != strings.Join(want, "\n") {
			h.t.Errorf("%s has %q, want %q", name, got, want)
		}
	}
}

func TestThreeServers(t *testing.T) {
	h := threeServers(t)
	h.shareLinks()
	h.use(older)
	h.apply()
	h.wantOnServers(older, "edge")
	if read := h.hosts["s0"].shell(`runuser -u "$(stat -c %U /proc/` + h.hosts["s0"].property("MainPID") + `)" -- ` +
		`find /var/lib/kestrel -name node.pem -readable 2>/dev/null; true`); read != "/var/lib/kestrel/edge/keys/node.pem" {
		t.Errorf("the edge can read %q", read)
	}

	t.Log("one fan shows nothing of the third edge, so a restart drains the others first")
	one := &crowd{hall: h, tapper: h.newFan(seats + 1)}
	one.seat(seats + 2)
	one.stalls()
	h.wantRestarts(servers, func() {
		if task := regexp.MustCompile(`Store the drain.*\nchanged`); !task.MatchString(h.apply("restart=edges")) {
			t.Error("no edge was drained")
		}
	})
	h.wantDrained()
	one.wantNoStall()
	one.live[0].Close()

	t.Log("an upgrade restarts each node of each server in turn")
	c := h.fill()
	h.use(newer)
	h.wantRestarts(servers, func() { h.apply() })
	h.wantOnServers(newer, "edge")
	h.wantUntouched(func() { h.apply() })
	h.wantDrained()
	c.wantNoStall()
	c.wantEveryReplay()

	t.Log("a server's cable is pulled")
	h.hosts["s0"].unplug()
	time.Sleep(10 * time.Second)
	if worst := longest(c.stalls()); worst.length > time.Second {
		t.Errorf("a stall of %v", worst)
	}
	h.hosts["s0"].plug()
	h.awaitReady()
}

// The steps are the changelog's. lab/upgrade checks more of what is kept.
func TestUpgradeFromTheLastRelease(t *testing.T) {
	h := threeServers(t)
	h.shareLinks()
	h.use(released)
	h.apply()
	h.wantOnServers(released, "edge")
	time.Sleep(2 * replaySegments * plan.SegmentTime)
	h.operate("replay", "main", "old-goal", fmt.Sprint("--seconds=", 2*replaySegments))
	h.operate("drain", "L1")
	h.operate("revoke", "4711")

	h.use(newer)
	h.wantUntouched(func() { h.wantRefusal(h.start(), "cannot be made one node at a time", "stop_all") })
	h.apply("stop_all=true")
	h.wantOnServers(newer, "edge")
	h.wantVersion(newer, camera)
	h.wantDrained("L1")
	if list := h.operate("revoke"); !strings.Contains(list, "4711") {
		t.Errorf("the revoked are %q", list)
	}
	(&crowd{hall: h, stop: func() {}, replays: []string{"old-goal"}}).wantEveryReplay()
	h.operate("drain", "L1", "--undo")
	c := h.fill()
	time.Sleep(2 * replayEvery)
	c.wantNoStall()
	c.wantEveryReplay()
}

// The steps are the changelog's for v0.5.0.
func TestUpgradeFromLinksToEdges(t *testing.T) {
	h := threeServers(t)
	h.use(beforeEdges)
	h.apply()
	h.wantOnServers(beforeEdges, "link")
	time.Sleep(2 * replaySegments * plan.SegmentTime)
	h.operate("replay", "main", "old-goal", fmt.Sprint("--seconds=", 2*replaySegments))
	h.operate("drain", "L1")
	wantKept := func() {
		t.Helper()
		h.wantDrained("L1")
		(&crowd{hall: h, stop: func() {}, replays: []string{"old-goal"}}).wantEveryReplay()
	}

	t.Log("the same venue file, with the new package")
	h.use(newer)
	h.wantUntouched(func() { h.wantRefusal(h.start(), "cannot be made one node at a time", "stop_all") })
	h.apply("stop_all=true")
	h.wantOnServers(newer, "link")
	wantKept()

	t.Log("the links are left to edges")
	h.shareLinks()
	h.apply("stop_all=true")
	h.wantOnServers(newer, "edge")
	wantKept()
	h.operate("drain", "L1", "--undo")
	c := h.fill()
	time.Sleep(2 * replayEvery)
	c.wantNoStall()
	c.wantEveryReplay()
}

// It shares a server with three other nodes, and reads a file that is not Kestrel's.
func TestTheLocatorIsInstalledAndUpgraded(t *testing.T) {
	const leases, unit = "/var/lib/misc/dnsmasq.leases", "kestrel@locator"
	h := threeServers(t)
	h.shareLinks()
	s0 := h.hosts["s0"]
	h.venue.Links = append(h.venue.Links, venue.Link{Name: "radio", ID: 9, Kbps: linkKbps, Air: 0.88})
	h.venue.WiFi.Subnets = []string{"10.79.0.0/16"}
	h.venue.WiFi.Locator = venue.Locator{Hosts: []string{s0.address}, OpsPort: 7409, RadiusPort: 1813, Leases: []string{leases}}
	s0.shell("mkdir -p /var/lib/misc && echo '0 02:00:00:00:00:07 10.79.0.7 phone *' >" + leases)
	for _, version := range []string{older, newer} {
		h.use(version)
		h.apply()
		got := s0.shell(fmt.Sprintf(`echo $(systemctl is-enabled %[1]s) $(systemctl show --value --property StatusText %[1]s) \
			$(/proc/$(systemctl show --value --property MainPID %[1]s)/exe version)`, unit))
		if got != "enabled ready "+version {
			t.Errorf("with %s the locator is %q", version, got)
		}
	}
	if log := s0.shell("journalctl --no-pager --unit " + unit); strings.Contains(log, leases) {
		t.Errorf("it complains of the leases:\n%s", log)
	}
}
