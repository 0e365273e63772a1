// Package upgrade takes a venue of the last release through the changelog's steps, and then through the manual's restore.
package upgrade

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

var (
	from = flag.String("from", "a861d372", "the commit of the last release")
	to   = flag.String("to", "../..", "the source to upgrade to")
)

const fans, revoked, reinstated = 40, 31, 32

func TestAVenueKeepsAllThatItHadThroughAnUpgradeAndARestore(t *testing.T) {
	last := lastRelease(t)
	this, h := build(t, *to), newHall(t, last)

	h.step("two events on the last release")
	h.shell("kestrel init venue.yaml --out hall")
	h.tickets = strings.Fields(h.shell(fmt.Sprintf("kestrel ticket --authority hall/authority $(seq 0 %d)", fans)))
	oldKey := h.shell("cat hall/encoder/keys/camera-key")
	h.Open()
	h.film(oldKey)
	h.watchCameras()
	h.operate(`
		replay main goal --seconds 6 --title Goal
		replay net foul --seconds 6
		publish films/clip.mp4 clip
		retitle goal 1-0
		withdraw foul
		revoke 31 32 steward
		revoke --undo 32
		drain north-2
		drain e1
		drain e1 --undo
		new-event Final --keep goal`)
	h.change("PUT", "edges/e2/drain", `{"drain": true}`, 204)
	h.change("POST", "replays", `{"name": "save", "title": "Save", "feed": "net", "seconds": 6, "key": "press-1"}`, 200)
	h.upload("advert")
	replays := map[string]string{"goal": "main", "goal.net": "net", "save": "net", "save.main": "main", "clip": "clip", "advert": "clip"}
	want := h.play(replays)
	before := h.holdings("report?back=1")
	h.backUp("last")

	h.step("the upgrade")
	h.stop(h.Running()...)
	h.install(this)
	h.shell("kestrel init venue.yaml --out hall --keep-certificates") // as the playbook does
	h.Open()
	h.wantKept(before, replays, want)

	h.step("the cameras play with the old key, and with their own")
	h.film(oldKey)
	h.watchCameras()
	h.stop("encoder")
	h.shell("kestrel init venue.yaml --out hall --keep-certificates --new-camera-key")
	h.operate("withdraw net")
	h.film(h.shell("kestrel camera-key --dir hall/encoder net"))

	h.step("the old commands and calls, and what only this release keeps")
	h.operate(`
		replay main corner --from 7s --to 1s --angles net
		replay main doubtful --seconds 4 --draft
		retitle save Parried
		offer clip
		withdraw goal
		revoke --undo steward
		drain north-2 --undo
		blackout net
		new-event Encore --keep save,corner`)
	h.change("PUT", "revocations/33", "", 204)
	h.change("PATCH", "replays/clip", `{"title": "Sponsor"}`, 200)
	h.upload("trailer")
	laterReplays := map[string]string{"corner": "main", "save.main": "main", "clip": "clip", "trailer": "clip"}
	laterWant := h.play(laterReplays)
	anna, ben := h.operate("login anna --role replay"), h.operate("login ben --role replay")
	h.operate("login ben --end")
	later := h.holdings("report?back=1", "report?back=2", "blackouts", "actions")
	h.backUp("this")

	h.step("every disk is lost, and restored")
	h.restore("this")
	h.wantKept(later, laterReplays, laterWant)
	for login, want := range map[string]int{anna: 200, ben: 401} {
		if status, answer := h.callAs(login, "GET", h.console("event"), ""); status != want {
			t.Errorf("the login %s gets %d, want %d: %v", login, status, want, answer)
		}
	}

	h.step("again, from the backup that was made before the upgrade")
	h.restore("last")
	h.wantKept(before, replays, want)
}

func (h *hall) step(what string) { h.t.Log(time.Now().Format(time.TimeOnly), what) }

func (h *hall) watchCameras() {
	var watching sync.WaitGroup
	for fan, feed := range []string{"main", "main", "main", "net", "net"} {
		watching.Go(func() {
			if p, err := h.app(fan, feed); err != nil || p.Hz != tones[feed] || p.Frames != 120 {
				h.t.Errorf("the camera %s plays as %+v: %v", feed, p, err)
			}
		})
	}
	watching.Wait()
}

// play has each kind of client play each replay, which must have the sound of the source that it is mapped to.
func (h *hall) play(replays map[string]string) map[string]played {
	h.t.Helper()
	var mu sync.Mutex
	var watching sync.WaitGroup
	all, fan := map[string]played{}, 5
	for replay, source := range replays {
		for client, play := range map[string]func(int, string) (played, error){"the app": h.app, "stock HLS": h.stock, "the gateway": h.gateway} {
			fan++
			seat := fan
			watching.Go(func() {
				p, err := play(seat, replay)
				if err != nil || p.Hz != tones[source] || p.Frames < 120 || p.SoundMs < p.Frames*1000/30-100 {
					h.t.Errorf("%s plays %s as %+v: %v", client, replay, p, err)
				}
				mu.Lock()
				defer mu.Unlock()
				all[replay+" in "+client] = p
			})
		}
	}
	watching.Wait()
	return all
}

// holdings is what the APIs say of all that cannot be made again, by URL. The paths are further ones in the operator's API.
//
// Reading a report merges the controllers' tallies, which they date a few milliseconds apart, and the result is saved a second later.
// So a backup holds what was read only if the answers have stood for longer than that.
func (h *hall) holdings(paths ...string) map[string]any {
	had := h.answers(paths)
	for tries := 1; ; tries++ {
		has := h.answers(paths)
		changes := differences("", had, has)
		if changes == nil {
			return has
		} else if tries == 5 {
			h.t.Fatalf("with nobody watching, the answers keep changing: %q", changes)
		}
		had = has
	}
}

func (h *hall) answers(paths []string) map[string]any {
	paths = append(paths, "replays", "event", "revocations", "links/north-1/drain", "links/north-2/drain", "edges/e1/drain", "edges/e2/drain")
	time.Sleep(3 * time.Second) // for the last viewings to be counted and saved
	all := map[string]any{}
	for _, path := range paths {
		all[h.console(path)] = h.get(path)
	}
	for _, replay := range all[h.console("replays")].([]any) {
		if at(replay, "unapproved") == nil {
			url := fmt.Sprint(h.edge(), "/v1/feeds/", at(replay, "full_name"), "/segments")
			_, all[url] = h.call("GET", url, "")
		}
	}
	tonight := at(h.get("report"), "all")
	all[h.console("report")] = map[string]any{"all": map[string]any{"fans": at(tonight, "fans"), "views": at(tonight, "views")}}
	for url, answer := range all {
		if _, text := answer.(string); text || answer == nil || at(answer, "error") != nil {
			h.t.Fatalf("%s answers %v", url, answer)
		}
		h.t.Logf("%s: %.300s", url, fmt.Sprint(answer))
	}
	return all
}

func (h *hall) wantKept(holdings map[string]any, replays map[string]string, want map[string]played) {
	h.t.Helper()
	var lost []string
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(200 * time.Millisecond) {
		lost = nil
		for url, had := range holdings {
			_, has := h.call("GET", url, "")
			lost = append(lost, differences(url, had, has)...)
		}
		if lost == nil {
			break
		}
	}
	for _, line := range lost {
		h.t.Error(line)
	}
	got := h.play(replays)
	for _, name := range slices.Sorted(maps.Keys(want)) {
		if got[name] != want[name] {
			h.t.Errorf("%s was %+v, and is %+v", name, want[name], got[name])
		}
	}
	if _, err := h.app(revoked, "clip"); err == nil || !strings.Contains(err.Error(), "refused: true") {
		h.t.Errorf("the revoked ticket gets %v", err)
	}
	if _, err := h.app(reinstated, "clip"); err != nil {
		h.t.Errorf("the ticket whose revocation was undone gets %v", err)
	}
	if p, err := h.stock(0, "foul"); err == nil {
		h.t.Errorf("the withdrawn replay plays as %+v", p)
	}
}

// differences lists what one decoded answer had and a later one lacks. The later may have further fields, and another version.
func differences(path string, had, has any) (lost []string) {
	switch had := had.(type) {
	case map[string]any:
		for key, value := range had {
			if key != "version" {
				lost = append(lost, differences(path+" "+key, value, at(has, key))...)
			}
		}
		return lost
	case []any:
		if has, _ := has.([]any); len(has) == len(had) {
			for i := range had {
				lost = append(lost, differences(fmt.Sprint(path, " ", i), had[i], has[i])...)
			}
			return lost
		}
	default:
		if had == has {
			return nil
		}
	}
	return []string{fmt.Sprintf("%s was %v, and is %v", path, had, has)}
}

func (h *hall) backUp(folder string) {
	h.AwaitReady("o0", "c0")
	h.byTheManual("tar -cf venue.tar")
	h.byTheManual("cd /var/lib/kestrel/origin/data")
	h.byTheManual("cd /var/lib/kestrel/controller/data")
	h.shell("mkdir " + folder + " && mv *.tar " + folder)
}

func (h *hall) restore(folder string) {
	h.Kill(h.Running()...)
	h.Reboot("c0", "c1", "c2")
	h.shell("rm -r hall venue.yaml && cp " + folder + "/*.tar . && tar -xf venue.tar && kestrel init venue.yaml --out hall")
	h.Open()
	for _, step := range [][2]string{{"o0", "tar -xf replays.tar"}, {"c0", "tar -xf controller.tar"}} {
		h.stop(step[0])
		h.byTheManual(step[1])
		h.Start(step[0])
		h.AwaitReady(step[0])
	}
}
