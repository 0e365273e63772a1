package fans

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// shell runs a script in the venue's folder.
func (h *fansHall) shell(script string) {
	h.t.Helper()
	command := exec.CommandContext(h.ctx, "sh", "-ec", script)
	command.Dir = h.path()
	if said, err := command.CombinedOutput(); err != nil {
		h.t.Fatalf("%s: %v: %s", script, err, said)
	}
}

func fansOpenDesk(t *testing.T) *fansHall {
	h := fansOpen(t, fansSetup{links: 2, ladder: plan.Ladder{100, 180}, realVideo: true})
	h.shell("ffmpeg -v error -f lavfi -i testsrc2=s=256x144:d=3 -f lavfi -i sine=d=3 clip.mp4")
	return h
}

func (h *fansHall) publish(name string) {
	h.mustRun("publish", h.path("clip.mp4"), name, "--title", name)
}

// wantOffered waits until a link offers fans just the replays of some titles.
func (h *fansHall) wantOffered(link string, titles ...string) {
	h.t.Helper()
	web := h.web(nil)
	rig.Eventually(h.t, func() error {
		feeds, err := h.feeds(web, link)
		var got []string
		for _, f := range feeds {
			got = append(got, f.Title)
		}
		if !slices.Equal(got, titles) {
			return fmt.Errorf("%s offers %q, want %q", link, got, titles)
		}
		return err
	})
}

// Each change is made while one node is dead. Another then dies, and a link with an empty disk must still learn of the change.
//
//suite:test cores=1.3 takes=90s
func TestTheDeskDoesItsWholeJobThroughTheDeathOfAnyNode(t *testing.T) {
	h := fansOpenDesk(t)
	api := func(method, path, body, want string) {
		t.Helper()
		if status, text := h.callConsole("c2", method, path, body); status != http.StatusOK || !strings.Contains(text, want) {
			t.Fatalf("%s %s: got %d %s, want %s", method, path, status, text, want)
		}
	}
	h.publish("sponsor")
	for i, nodes := range [][2]string{{"o0", "o1"}, {"o1", "o0"}, {"c0", "c1"}, {"L1", "o0"}} {
		dead, next := nodes[0], nodes[1]
		goal, foul := "goal-"+dead, "foul-"+dead
		h.kill(dead)
		h.mustRun("new-event", "Match "+dead, "--keep", "sponsor")
		h.wantOffered("L0", "sponsor")
		h.publish(goal)
		h.publish(foul)
		api(http.MethodPatch, "/replays/"+goal, `{"title": " 1-0 "}`, `"title":"1-0"`)
		api(http.MethodDelete, "/replays/"+foul, "", foul)
		h.wantOffered("L0", "1-0", "sponsor")

		h.start(dead)
		h.AwaitReady(dead)
		h.kill(next, "L0")
		h.Wipe("L0")
		h.start("L0")
		h.wantOffered("L0", "1-0", "sponsor")
		api(http.MethodGet, "/event", "", fmt.Sprintf(`"number":%d,"title":"Match %s"`, i+1, dead))
		api(http.MethodGet, "/replays", "", `"name":"goal-o0"`)
		if h.fetchReplay("L0", "goal-o0") == "" {
			t.Errorf("in event %d, a replay of the first does not play", i+1)
		}
		h.start(next)
		h.AwaitReady(next)
	}
}

// The steps are those of docs/operating.md, less the playbook. All machines are lost, and the one on which kestrel init was run.
//
//suite:test quick
func TestAVenueIsRestoredFromItsBackup(t *testing.T) {
	h := fansOpenDesk(t)
	h.publish("old")
	h.mustRun("new-event")
	h.publish("goal")
	h.publish("injury")
	h.mustRun("retitle", "goal", "1-0")
	h.mustRun("withdraw", "injury")
	h.wantOffered("L0", "1-0")
	_, ticket, from := h.newFan()
	video := h.fetchReplayWith(ticket, from, "L0", "goal")
	text, err := h.venue.Text()
	rig.Must(t, errors.Join(err, os.WriteFile(h.path("venue.yaml"), text, 0o600)))
	h.shell(`tar -cf venue.tar venue.yaml authority
		(cd o0/data && find . -name '*.kestrel' -o -name '*.withdrawn' -o -name '*.event' | tar -c --hard-dereference --ignore-failed-read -T -) >replays.tar`)

	all := slices.Concat(h.names('c'), h.names('o'), h.names('L'))
	h.kill(all...)
	for _, name := range append(all, "venue.yaml", node.AuthorityFolder, node.OperatorFolder, node.EncoderFolder) {
		if slices.Contains(h.names('c'), name) {
			h.reboot(name)
		}
		rig.Must(t, os.RemoveAll(h.path(name)))
	}
	h.shell(`tar -xf venue.tar && ./kestrel init venue.yaml --out . && mkdir -p o1/data && tar -xf replays.tar -C o1/data`)
	h.start(all...)
	h.AwaitReady(all...)
	h.kill("o1")
	h.wantOffered("L0", "1-0")
	for name, want := range map[string]bool{"old": true, "injury": false} {
		if plays := h.fetchReplayWith(ticket, from, "L0", name) != ""; plays != want {
			t.Errorf("%s plays: %v", name, plays)
		}
	}
	if video == "" || h.fetchReplayWith(ticket, from, "L1", "goal") != video {
		t.Error("the goal is not what it was")
	}
}

//suite:test quick
func TestTheGatewayPlaysAReplayOfAnEarlierEventButDoesNotOfferIt(t *testing.T) {
	h := fansOpenDesk(t)
	h.publish("goal")
	h.wantOffered("L0", "goal")
	h.mustRun("new-event")
	h.wantOffered("L0")
	_, gateway := h.startGateway("L0")
	for path, listed := range map[string]bool{"/": false, "/goal/index.m3u8": true} {
		if status, text, err := fansGet(h.ctx, http.DefaultClient, gateway+path); status != http.StatusOK || strings.Contains(text, "goal") != listed {
			t.Errorf("%s is answered with %d %q: %v", path, status, text, err)
		}
	}
}

func TestANewEventThatNoDiskTakesSaysThatItHasStartedAndKeepsItsReplays(t *testing.T) {
	h := fansOpenDesk(t)
	h.publish("goal")
	h.publish("sponsor")
	h.mustRun("retitle", "sponsor", "Thanks")
	h.shell("mkdir o0/data/newest.event.partial o1/data/newest.event.partial")
	if said, err := h.command(node.OperatorFolder, "new-event", "--keep", "sponsor"); err == nil || !strings.Contains(said, "has started") {
		t.Errorf("it ends with %v, and says: %s", err, said)
	}
	h.wantOffered("L0", "Thanks")
}
