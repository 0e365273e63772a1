package fans

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func buildRelease(t *testing.T, commit string) string {
	dir := t.TempDir()
	script := `git -C ../.. archive "$1" | tar -xC "$2" && go build -C "$2" -buildvcs=false -trimpath ./cmd/kestrel`
	if said, err := exec.Command("sh", "-c", script, "sh", commit, dir).CombinedOutput(); err != nil {
		t.Fatalf("building a release needs the repository's history: %v: %s", err, said)
	}
	return filepath.Join(dir, "kestrel")
}

// fetchReplay is all that a stock player gets of a replay's lowest rung, or empty.
func (h *fansHall) fetchReplay(link, name string) string {
	_, ticket, from := h.newFan()
	return h.fetchReplayWith(ticket, from, link, name)
}

func (h *fansHall) fetchReplayWith(ticket string, from net.IP, link, name string) (video string) {
	web, address := h.web(from), h.url(link)+"/hls/"+ticket+"/"+name+"/0/index.m3u8"
	status, text, _ := fansGet(h.ctx, web, address)
	if status != http.StatusOK {
		return ""
	}
	for _, segment := range fansParsePlaylist(address, text).segments {
		status, text, err := fansGet(h.ctx, web, segment)
		if video += text; status != http.StatusOK || err != nil {
			return ""
		}
	}
	return video
}

// A release founds a venue, which then goes to this version with a stop of all nodes, and is stopped and started once more.
// Each round films, cuts, withdraws and drains, and must find all that the earlier ones did. This version takes that release's tickets.
func TestNightVersions(t *testing.T) { playVersions(t, "f23da6c", true) }

// The tickets of v0.3.0 have no key, so each version takes only its own.
func TestNightVersionsWithKeylessTickets(t *testing.T) { playVersions(t, "3f2ec9e", false) }

func playVersions(t *testing.T, release string, sameTickets bool) {
	nightly(t)
	older, h := buildRelease(t, release), fansOpen(t, fansSetup{links: 2, ladder: plan.Ladder{100, 180}, realVideo: true, dark: true})
	newer, err := os.Readlink(h.bin)
	rig.Must(t, err)
	all := slices.Concat(h.names('c'), h.names('o'), h.names('L'))
	for _, folder := range append([]string{node.AuthorityFolder, node.OperatorFolder, node.EncoderFolder}, all...) {
		rig.Must(t, os.RemoveAll(h.path(folder)))
	}
	text, err := (&venue.Venue{Ladder: h.ladder, Controllers: h.venue.Controllers, Origins: h.venue.Origins, Links: h.venue.Links}).Text() // with no newer key
	rig.Must(t, err)
	rig.Must(t, os.WriteFile(h.path("venue.yaml"), text, 0o600))
	run := func(arguments ...string) string {
		said, err := h.command(node.OperatorFolder, arguments...)
		if err != nil {
			t.Fatalf("kestrel %v: %v: %s", arguments, err, said)
		}
		return said
	}
	replays := map[string]string{} // the video of each, which is empty once it is withdrawn
	tickets := map[string]string{} // by the program that made each
	for round, program := range []string{older, newer, newer} {
		rig.Must(t, os.Remove(h.bin))
		rig.Must(t, os.Symlink(program, h.bin))
		if round == 1 && !sameTickets { // the later checks show that the data is kept
			for role, name := range map[string]string{"controller": "c0", "origin": "o0", "link": "L0"} {
				ctx, cancel := context.WithTimeout(h.ctx, 10*time.Second)
				said, err := exec.CommandContext(ctx, h.bin, role, "--dir", h.path(name)).CombinedOutput()
				if cancel(); err == nil || !strings.Contains(string(said), "run init") {
					h.breach("P102", "%s does not refuse its old folder and name init: %s", name, said)
				}
			}
		}
		if round != 1 || !sameTickets { // at first this version runs on the files and keys of v0.4.0; those of v0.3.0 need init
			if said, err := exec.Command(h.bin, "init", h.path("venue.yaml"), "--out", h.path()).CombinedOutput(); err != nil {
				t.Fatalf("init, in round %d: %v: %s", round, err, said)
			}
		}
		h.Authority, err = trust.OpenAuthority(h.path(node.AuthorityFolder))
		rig.Must(t, err)
		if tickets[program] == "" {
			said, err := exec.Command(h.bin, "ticket", "--authority", h.path(node.AuthorityFolder), fmt.Sprint(5000+round)).Output()
			rig.Must(t, err)
			tickets[program] = strings.TrimSpace(string(said))
		}
		h.start(all...)
		h.launch("encoder", h.bin, "camera", "--dir", h.path(node.EncoderFolder), "main", "--source", "pattern")
		h.within(20, "P87", fmt.Sprint("all are ready in round ", round), h.ready(slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == "L1" })...))
		h.wait(10)
		if status := run("status", "--json"); strings.Contains(strings.ReplaceAll(status, " ", ""), `"drain":true`) != (round%2 == 1) {
			h.breach("P87", "in round %d the drain is not as it was left: %s", round, status)
		}
		if status := run("status"); strings.Contains(status, "may have been lost") {
			h.breach("P102", "in round %d the last plan was not read: %s", round, status)
		}
		for _, name := range slices.Sorted(maps.Keys(replays)) {
			if video := h.fetchReplayWith(tickets[program], nil, "L0", name); video != replays[name] {
				h.breach("P87", "in round %d %s has %d bytes, which are not the %d that it had", round, name, len(video), len(replays[name]))
			}
		}
		kept, wrong := fmt.Sprint("kept-", round), fmt.Sprint("wrong-", round)
		run("replay", "main", kept, "--seconds", "4")
		run("replay", "main", wrong, "--seconds", "4")
		run("withdraw", wrong)
		run(append([]string{"drain", "L1"}, []string{"--undo"}[:round%2]...)...)
		if replays[kept], replays[wrong] = h.fetchReplayWith(tickets[program], nil, "L0", kept), ""; replays[kept] == "" {
			t.Fatalf("%s does not play", kept)
		}
		for maker, ticket := range tickets {
			status, _, _ := fansGet(h.ctx, h.web(nil), h.url("L0")+"/hls/"+ticket+"/kept-0/0/0.m4s")
			if (status == http.StatusOK) != (sameTickets || program == maker) {
				h.breach("P137", "in round %d a stock player is answered %d, with a ticket of %s", round, status, maker)
			}
			if program == newer && (sameTickets || maker == newer) {
				h.keys = h.keysOf("L0").ManifestKeys()
				p := h.phoneWith(ticket, "L0")
				p.tap("kept-0")
				h.within(10, "P87", "a phone has played the oldest replay", func() bool { v := p.history()[0]; return v.end > 0 && len(v.parts) == 20 })
				p.Close()
			}
		}
		h.kill("encoder")
		h.end(syscall.SIGTERM, all...)
	}
	h.verdict()
}
