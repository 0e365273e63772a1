package install

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// `make test-install` builds the last release without edges, the last of all, and two more of today's source.
const beforeEdges, released, older, newer = "0.4.0", "0.5.3", "1.0.0", "1.1.0"

// camera is the host of the cameras' encoders. Every other host has the name of its node, or is a server with several.
const camera = "encoder"

// hall is a venue of test hosts, and its operator's machine.
type hall struct {
	*network
	venue   *venue.Venue
	version string // of the package on the operator's machine
	runs    int
}

func needHosts(t *testing.T) {
	if *work == "" {
		t.Skip("it needs root and takes minutes: run `make test-install`")
	}
}

func newHall(t *testing.T) *hall {
	needHosts(t)
	dir := filepath.Join(*work, "run", t.Name())
	rig.Must(t, os.MkdirAll(dir, 0o755))
	t.Log("the logs are in", dir)
	h := &hall{network: newNetwork(t, dir), venue: venue.Default()}
	h.venue.Ladder = plan.Ladder{200, 400, 800}
	return h
}

// install boots a host for each node of a venue, and has the playbook install the older release on them.
func install(t *testing.T) *hall {
	h := newHall(t)
	v := h.venue
	for i := range 3 {
		c := h.add(fmt.Sprint("c", i))
		v.Controllers = append(v.Controllers, c.controller(c.name))
		h.addLink()
	}
	for i := range 2 {
		o := h.add(fmt.Sprint("o", i))
		v.Origins = append(v.Origins, venue.Origin{Name: o.name, Address: o.at(7200), Ops: o.at(opsPort)})
	}
	encoder := h.add(camera).address
	v.Feeds = []venue.Feed{
		{Name: "main", Host: encoder, Source: "pattern", Preset: "ultrafast"},
		{Name: "spare", Host: encoder, Source: "srt://0.0.0.0:9000"}, // it never gets a picture, but two nodes share a machine
	}
	h.use(older)
	h.apply()
	h.wantVersion(older, h.names()...)
	return h
}

const opsPort = 7009

func (h *host) controller(name string) venue.Controller {
	return venue.Controller{Name: name, Address: h.at(7100), Peer: h.at(7101), Console: h.at(7102), Ops: h.at(opsPort)}
}

func (h *hall) addLink() {
	id := plan.LinkID(len(h.venue.Links))
	l := h.add(fmt.Sprint("L", id))
	h.venue.Links = append(h.venue.Links, venue.Link{Name: l.name, ID: id, Kbps: linkKbps, Public: l.at(443), Address: l.at(7300), Ops: l.at(opsPort)})
}

func (h *hall) path(names ...string) string { return filepath.Join(h.dir, filepath.Join(names...)) }

func (h *hall) names() []string { return slices.Sorted(maps.Keys(h.hosts)) }

// use puts a release's package on the operator's machine.
func (h *hall) use(version string) {
	h.version = version
	run(h.t, "dpkg-deb", "--extract", fmt.Sprintf("%s/dist/kestrel_%s_%s.deb", *work, version, runtime.GOARCH), h.path("root"))
}

func (h *hall) kestrel(args ...string) string {
	return run(h.t, h.path("root/usr/bin/kestrel"), args...)
}

// start starts the package's playbook, with options as NAME=VALUE. wait returns what it printed.
func (h *hall) start(options ...string) (wait func() (string, error)) {
	rig.Must(h.t, h.venue.Save(h.path("venue.yaml")))
	// The operator's machine is another one than the nodes', so it does not get to take their processor time.
	cmd := exec.Command("nice", "ansible-playbook", h.path("root/usr/share/kestrel/ansible/install.yml"), "--ssh-common-args", "-F "+h.sshConfig(),
		"-e", "packages="+*work+"/dist", "-e", strings.Join(append(options, "venue=venue.yaml"), " "))
	var out bytes.Buffer
	cmd.Dir, cmd.Stdout, cmd.Stderr = h.dir, &out, &out
	cmd.Env = []string{"PATH=" + h.path("root/usr/bin") + ":/usr/bin:/bin", "HOME=/run", "LC_ALL=C.UTF-8"}
	began := time.Now()
	rig.Must(h.t, cmd.Start())
	return func() (string, error) {
		err := cmd.Wait()
		h.runs++
		write(h.t, h.path(fmt.Sprintf("playbook-%d.log", h.runs)), out.String())
		h.t.Logf("run %d of the playbook, with %s %q, took %.0f s", h.runs, h.version, options, time.Since(began).Seconds())
		return out.String(), err
	}
}

var failures = regexp.MustCompile(`(?m)^(fatal|ERROR).*`)

// apply runs the playbook, which must succeed.
func (h *hall) apply(options ...string) string {
	h.t.Helper()
	out, err := h.start(options...)()
	if err != nil {
		h.t.Fatalf("the playbook failed: %v\n%s", err, strings.Join(failures.FindAllString(out, -1), "\n"))
	}
	return out
}

// wantRefusal waits for a run of the playbook, which must fail with a last message that has these words.
func (h *hall) wantRefusal(wait func() (string, error), words ...string) {
	h.t.Helper()
	out, err := wait()
	messages := failures.FindAllString(out, -1)
	if err == nil || len(messages) == 0 {
		h.t.Fatalf("the playbook did not stop: %v", err)
	}
	last := messages[len(messages)-1]
	h.t.Log(last)
	for _, want := range words {
		if !strings.Contains(last, want) {
			h.t.Errorf("the playbook's message lacks %q", want)
		}
	}
}

func (h *host) unit() string {
	return map[byte]string{'c': "kestrel@controller", 'o': "kestrel@origin", 'L': "kestrel@link", 's': "kestrel@edge", 'e': "kestrel-camera@main"}[h.name[0]]
}

func (h *host) property(name string) string {
	return h.shell("systemctl show --value --property " + name + " " + h.unit())
}

// each runs a script on every host.
func (h *hall) each(script func(*host) string) map[string]string {
	answers := map[string]string{}
	for name, host := range h.hosts {
		answers[name] = script(host)
	}
	return answers
}

// wantDifferent fails unless change makes exactly the named hosts give another answer.
func (h *hall) wantDifferent(what string, ask func(*host) string, names []string, change func()) {
	h.t.Helper()
	before := h.each(ask)
	change()
	after := h.each(ask)
	maps.DeleteFunc(after, func(name, answer string) bool { return answer == before[name] })
	if got := slices.Sorted(maps.Keys(after)); !slices.Equal(got, slices.Sorted(slices.Values(names))) {
		h.t.Errorf("%s changed on %v, want %v", what, got, names)
	}
}

func (h *hall) wantRestarts(names []string, change func()) {
	h.t.Helper()
	h.wantDifferent("the process", func(h *host) string { return h.property("InvocationID") }, names, change)
}

// wantUntouched fails if any process is restarted or reloaded, or any file of the installation is written.
func (h *hall) wantUntouched(change func()) {
	h.t.Helper()
	h.wantDifferent("the installation", func(h *host) string {
		return h.property("InvocationID") + h.shell(`find /usr/bin/kestrel /var/lib/dpkg/status /etc/sysctl.d /etc/systemd/system `+
			`/var/lib/kestrel/*/keys /var/lib/kestrel/*/venue.yaml /run/kestrel-* -printf '%p %C@\n'`)
	}, nil, change)
}

func (h *hall) wantSecondRunToChangeNothing() {
	h.t.Helper()
	h.wantUntouched(func() {
		if out := h.apply(); strings.Count(out, " changed=0 ") != len(h.hosts)+2 { // with localhost and the spare camera
			h.t.Errorf("a second run reports changes:\n%s", out[strings.Index(out, "PLAY RECAP"):])
		}
	})
}

// wantVersion asks the very program that each node's process runs, and not the playbook's fingerprint.
func (h *hall) wantVersion(version string, names ...string) {
	h.t.Helper()
	for _, name := range names {
		host := h.hosts[name]
		if got := host.shell("/proc/" + host.property("MainPID") + "/exe version"); got != version {
			h.t.Errorf("%s runs %s, want %s", name, got, version)
		}
	}
}

// unready has the answer of each node whose /readyz does not say that it is ready.
func (h *hall) unready() map[string]string {
	client, answers := &http.Client{Timeout: time.Second}, map[string]string{}
	for name, host := range h.hosts {
		if name == camera {
			continue
		}
		response, err := httpcall.Do(h.t.Context(), client, http.MethodGet, "http://"+host.at(opsPort)+"/readyz", nil, 1<<16)
		if err != nil {
			answers[name] = err.Error()
		} else if response.StatusCode != http.StatusOK {
			answers[name] = string(response.Bytes)
		}
	}
	return answers
}

func (h *hall) awaitReady() {
	h.t.Helper()
	rig.Eventually(h.t, func() error {
		if answers := h.unready(); len(answers) > 0 {
			return fmt.Errorf("not ready: %q", answers)
		}
		return nil
	})
}
