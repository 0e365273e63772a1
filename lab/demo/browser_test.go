package demo_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// browser is one phone-sized Chromium, which reaches the hall through its air, and checks certificates as any does. See testdata/.
type browser struct {
	commands *json.Encoder
	answers  *json.Decoder
}

func (h *hall) openBrowser(t testing.TB) *browser {
	home := t.TempDir()
	trusted := filepath.Join(home, ".pki", "nssdb") // where Chromium finds its user's roots
	rig.Must(t, os.MkdirAll(trusted, 0o700))
	run(t, "certutil -d sql:%s -N --empty-password", trusted)
	run(t, "certutil -d sql:%s -A -t C,, -n venue -i %s", trusted, filepath.Join(h.Folder(node.OperatorFolder), node.KeysFolder, "public-roots.pem"))
	cmd := exec.Command("node", "testdata/browser.mjs", h.air.url, h.door, home)
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	rig.Must(t, err)
	out, err := cmd.StdoutPipe()
	rig.Must(t, err)
	rig.Must(t, cmd.Start())
	t.Cleanup(func() {
		_ = in.Close()
		_ = cmd.Wait()
	})
	return &browser{json.NewEncoder(in), json.NewDecoder(out)}
}

func (b *browser) do(t testing.TB, command, argument string) json.RawMessage {
	t.Helper()
	value, failure := b.try(t, command, argument)
	if failure != "" {
		t.Fatalf("%s %s: %s", command, argument, failure)
	}
	return value
}

func (b *browser) try(t testing.TB, command, argument string) (value json.RawMessage, failure string) {
	t.Helper()
	var answer struct {
		Value json.RawMessage
		Error string
	}
	rig.Must(t, b.commands.Encode([]string{command, argument}))
	rig.Must(t, b.answers.Decode(&answer))
	return answer.Value, answer.Error
}

func eval[T any](t testing.TB, b *browser, expression string) (value T) {
	t.Helper()
	rig.Must(t, json.Unmarshal(b.do(t, "eval", expression), &value))
	return value
}

// await waits for an expression to be true in the page.
func (b *browser) await(t testing.TB, format string, args ...any) {
	t.Helper()
	expression := fmt.Sprintf(format, args...)
	for deadline := time.Now().Add(40 * time.Second); !eval[bool](t, b, "Boolean("+expression+")"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never true: %s\nthe page says:\n%s", expression, eval[string](t, b, "document.body.innerText"))
		}
	}
}

func (b *browser) awaitNotice(t testing.TB, title string) {
	t.Helper()
	b.await(t, `!notice.hidden && notice.innerText.startsWith(%q)`, title)
}

func (b *browser) awaitHeight(t testing.TB, height int) {
	t.Helper()
	b.await(t, "spy.frames.at(-1)?.height === %d", height)
}

// awaitPlay waits until new pictures have been shown that span so many seconds of video.
func (b *browser) awaitPlay(t testing.TB, seconds int) {
	t.Helper()
	b.await(t, `spy.frames.slice(%d).map((f, i, all) => f.mediaTime - all[i - 1]?.mediaTime)
		.filter((step) => step > 0 && step < 1).reduce((a, b) => a + b, 0) >= %d`, eval[int](t, b, "spy.frames.length"), seconds)
}

func (b *browser) watch(t testing.TB, feed string) {
	t.Helper()
	b.do(t, "tap", "[data-feed="+feed+"]")
}

// forget starts the spy's notes again, from the picture on the screen.
func (b *browser) forget(t testing.TB) {
	b.do(t, "eval", "spy.frames = spy.frames.slice(-1), spy.appended = []")
}

// longestStall is the longest time between two pictures since forget.
func (b *browser) longestStall(t testing.TB) time.Duration {
	ms := eval[float64](t, b, "Math.max(...spy.frames.slice(1).map((f, i) => f.at - spy.frames[i].at))")
	return time.Duration(ms * float64(time.Millisecond))
}
