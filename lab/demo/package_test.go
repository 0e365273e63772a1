package demo_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// buildExamples installs the npm package from its tarball in an empty project, and builds the examples that came in it. It asks no registry,
// so React and the compilers are the checkout's.
func buildExamples(t *testing.T) (project string) {
	web, err := filepath.Abs("../../web")
	rig.Must(t, err)
	project = t.TempDir()
	in := func(folder, script string) {
		cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
		cmd.Dir, cmd.Env = filepath.Join(project, folder), append(os.Environ(), "WEB="+web, "PATH="+web+"/node_modules/.bin:"+os.Getenv("PATH"))
		if said, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, said)
		}
	}
	in(".", `echo {} > package.json; npm install --offline --no-audit --no-fund "$(node "$WEB/package/pack.mjs" . 1.2.3)"
		node --input-type=module -e 'import "kestrel-player"' # as a server that renders pages does
		cp -r node_modules/kestrel-player/examples/* .; mkdir node_modules/@types
		for name in react react-dom @types/react @types/react-dom; do ln -s "$WEB/node_modules/$name" node_modules/$name; done`)
	in("react", "npm run build")
	in("webview", "npm run build")
	return project
}

//suite:test takes=40s
func TestTheNpmPackagePlaysInBothExamples(t *testing.T) {
	project := buildExamples(t)
	h := openHall(t, camera.Pattern, demo.Config{Ladder: thin, LinkKbps: 30_000, Edges: 2})
	f, venue := fan{h, h.openBrowser(t)}, h.Venue.Edges[0].URL()
	goesBack := func(t *testing.T, command, secondsBehind string) {
		f.await(t, "%s > 0", secondsBehind)
		before := eval[float64](t, f.browser, secondsBehind)
		f.do(t, "eval", command)
		f.await(t, "%s > %f", secondsBehind, before+2) // the camera has not been on for long
		f.awaitPlay(t, 1)
	}
	f.tell(t, []step{{"React", func(t *testing.T) {
		f.do(t, "goto", fmt.Sprintf("file://%s/react/index.html#url=%s&ticket=%s", project, venue, h.ticket(t)))
		f.awaitPlay(t, 1)
		f.watch(t, "camera2")
		f.await(t, `document.querySelector("[role=status]").innerText === "Two"`)
		f.awaitPlay(t, 1)
		goesBack(t, `document.querySelector("button").click()`, "parseInt(behind.innerText)")
		f.shot(t, "react")
	}}, {"a WebView", func(t *testing.T) {
		f.do(t, "goto", "file://"+project+"/webview/index.html")
		f.do(t, "eval", fmt.Sprintf(`events = [], KestrelHost = { postMessage: (json) => events.push(JSON.parse(json)) },
			command({ do: "pause" }), command({ do: "connect", url: %q, ticket: %q })`, venue, h.ticket(t)))
		f.await(t, `events[0]?.message === "connect first" && events.some((e) => e.feeds?.length === 2)`)
		f.do(t, "eval", `command({ do: "play", feed: "camera1" })`)
		f.await(t, `events.some((e) => e.tracks) && events.some((e) => e.event === "playing")`)
		f.awaitPlay(t, 1)
		goesBack(t, `command({ do: "rewind", seconds: 6 })`, "events.findLast((e) => e.ms)?.ms / 1000")
	}}, {"which plays on without the edge that it was given", func(t *testing.T) {
		rig.Must(t, h.Kill(h.Venue.Edges[0].Name))
		f.do(t, "eval", `command({ do: "play", feed: "camera2" })`)
		f.awaitPlay(t, 3)
		if said := eval[string](t, f.browser, "JSON.stringify(events.slice(1))"); strings.Contains(said, `"error"`) {
			t.Error(said)
		}
	}}})
}
