package fans

import (
	"cmp"
	"encoding/json"
	"flag"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// shots shows what the pages looked like; no gain was measured. It is off because no test reads the pictures. Turn it on after a change to
// a page (journal/console.md).
var shots = flag.String("shots", "", "the folder for the evening's screenshots")

// testdata/evening.mjs scans, watches, cuts, publishes, withdraws, kills an edge and the leader, and reads the report.
func TestAnEveningFromTheCodeToTheReport(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 3, links: 3, ladder: plan.Ladder{100, 180}, realVideo: true, edit: openDoors})
	h.filmPattern()
	h.shell(`ffmpeg -v error -f lavfi -i smptebars=s=256x144:d=20 -f lavfi -i sine=d=20 "Half time.mp4"`)
	consoles, pids := map[string]string{}, map[string]int{}
	for _, c := range h.venue.Controllers {
		consoles[c.Name] = c.Console
	}
	for _, name := range h.Running() {
		pids[name] = h.Pid(name)
	}
	asJSON := func(value any) string {
		text, err := json.Marshal(value)
		rig.Must(t, err)
		return string(text)
	}
	script, err := filepath.Abs("testdata/evening.mjs")
	rig.Must(t, err)
	evening := exec.CommandContext(h.ctx, "node", script, asJSON(consoles), asJSON(pids), cmp.Or(*shots, t.TempDir()))
	evening.Dir = h.path()
	if said, err := evening.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}
