package upgrade

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// release is a folder with kestrel and the app, both built from one source.
type release string

func build(t *testing.T, source string) release {
	out := t.TempDir()
	cmd := exec.Command("go", "build", "-buildvcs=false", "-o", out, "./cmd/kestrel", "./lab/upgrade/testdata/app")
	cmd.Dir = source
	must(t, cmd)
	return release(out)
}

// lastRelease builds the release from the repository's history, with today's copy of the app.
func lastRelease(t *testing.T) release {
	if exec.Command("git", "cat-file", "-e", *from+"^{commit}").Run() != nil {
		t.Skipf("this copy of the source lacks the commit %s: it needs the repository's history", *from)
	}
	source := t.TempDir()
	must(t, exec.Command("sh", "-ec", `cd ../..; { git archive $0; tar -c lab/upgrade/testdata; } | tar -xiC $1`, *from, source))
	return build(t, source)
}

func output(cmd *exec.Cmd) ([]byte, error) {
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", cmd, err, &complaints)
	}
	return out, err
}

func must(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := output(cmd)
	rig.Must(t, err)
	return strings.TrimSpace(string(out))
}

// hall is a venue on this machine. The test works it only as an operator or a fan can, by commands and HTTP.
type hall struct {
	*cluster.Cluster
	t       *testing.T
	release release
	push    string   // where the camera "net" sends RTMP
	tickets []string // of the fans 0, 1..., all printed by the last release
}

// tones tells the sources apart by their sound, in Hz.
var tones = map[string]int{"main": 440, "net": 880, "clip": 1320}

// newHall has the last release's sample venue file, with every key that it had, and a second camera that pushes.
func newHall(t *testing.T, last release) *hall {
	dir := t.TempDir()
	for name, hz := range tones {
		must(t, exec.Command("ffmpeg", "-f", "lavfi", "-i", "testsrc2=s=320x180:r=30", "-f", "lavfi", "-i", fmt.Sprint("sine=r=48000:f=", hz),
			"-t", "4", "-ac", "2", "-g", "30", "-preset", "ultrafast", filepath.Join(dir, name+".mp4")))
	}
	h := &hall{t: t, push: freeport.Address(t)}
	text := must(t, exec.Command(filepath.Join(string(last), "kestrel"), "venue"))
	text = regexp.MustCompile(`[a-z0-9.]+example:\d+`).ReplaceAllStringFunc(text, func(string) string { return freeport.Address(t) })
	text = strings.NewReplacer("10.20.0.0/22", "127.0.0.0/8", "host: encoder.hall.example", "", "preset: veryfast", "preset: ultrafast",
		"[800, 1400, 2400, 4000, 7000, 12000]", "[200, 400]", "source: srt://0.0.0.0:9000", "source: "+filepath.Join(dir, "main.mp4"),
		"    sound_channels: []\n", "    sound_channels: []\n  - { name: net, preset: ultrafast, source: \"rtmp://0.0.0.0"+h.push[strings.Index(h.push, ":"):]+"\" }\n").Replace(text)
	v := new(venue.Venue)
	h.Cluster = cluster.New(t, cluster.Config{Venue: v, Folder: "hall", Program: filepath.Join(string(last), "kestrel")})
	rig.Must(t, os.Symlink(dir, h.Path("films")))
	rig.Must(t, os.WriteFile(h.Path("venue.yaml"), []byte(text+"\n"), 0o600))
	loaded, _, err := venue.LoadSource(h.Path("venue.yaml"))
	rig.Must(t, err)
	*v, h.release = *loaded, last
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(h.shell("tail -n 4 records/*.log | cut -c -300"))
		}
	})
	return h
}

func (h *hall) install(r release) {
	h.release = r
	h.shell("ln -sf " + filepath.Join(string(r), "kestrel") + " kestrel")
}

func (h *hall) shell(script string) string {
	h.t.Helper()
	cmd := exec.Command("bash", "-ec", script)
	cmd.Dir, cmd.Env = h.Path(), append(os.Environ(), "HOME="+h.Path(), "PATH="+h.Path()+":"+os.Getenv("PATH"))
	return must(h.t, cmd)
}

// operate runs one of the operator's commands on each line.
func (h *hall) operate(lines string) (last string) {
	h.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(lines)) {
		last = h.shell("kestrel " + strings.TrimSpace(line) + " --dir hall/operator")
	}
	return last
}

// byTheManual runs the command in the page on operating that begins with these words, with this venue's paths.
func (h *hall) byTheManual(words string) {
	h.t.Helper()
	manual, err := os.ReadFile("../../docs/operating.md")
	rig.Must(h.t, err)
	line := regexp.MustCompile(regexp.QuoteMeta(words) + "[^`\n]*").Find(manual)
	if line == nil {
		h.t.Fatalf("the manual has no command %q", words)
	}
	h.shell(strings.NewReplacer("/var/lib/kestrel/controller", "hall/c0", "/var/lib/kestrel/origin", "hall/o0").Replace(string(line)))
}

func (h *hall) stop(names ...string) {
	h.t.Helper()
	h.Kill("net")
	rig.Must(h.t, h.Stop(syscall.SIGTERM, names...))
}

// film starts the encoder and the camera that pushes with a key, and returns when both have six seconds of footage.
func (h *hall) film(key string) {
	h.t.Helper()
	h.Launch("encoder", h.Program(), "camera", "--dir", h.Dir("encoder"))
	rig.Eventually(h.t, func() error {
		if h.Pid("net") == 0 || h.Gone("net") { // until the encoder listens
			h.Kill("net")
			h.Launch("net", "ffmpeg", "-v", "error", "-re", "-stream_loop", "-1", "-i", h.Path("films/net.mp4"), "-c", "copy", "-f", "flv", "rtmp://"+h.push+"/live/"+key)
		}
		cameras, _ := h.get("cameras").([]any)
		for _, camera := range cameras {
			if seqs, _ := at(camera, "seqs").([]any); len(cameras) < 2 || len(seqs) < 4 || at(camera, "on_air") != true {
				return fmt.Errorf("the cameras are %v", cameras)
			}
		}
		if len(cameras) == 0 {
			return fmt.Errorf("no camera is listed")
		}
		return nil
	})
}

// upload makes a replay as another maker's encoder does: whole segments with their sound inside, by the origins' API.
func (h *hall) upload(name string) {
	h.t.Helper()
	h.shell(fmt.Sprintf(`ffmpeg -v error -y -i films/clip.mp4 -b:v 120k -b:a 48k -g 60 -preset ultrafast \
			-f hls -hls_time 2 -hls_segment_type fmp4 -hls_segment_filename %%d.m4s list.m3u8
		api() { curl -sS --fail-with-body --cacert hall/encoder/keys/roots.pem --cert hall/encoder/keys/node.pem "$@"; }
		feeds=https://%s/v1/feeds init=$(base64 -w0 init.mp4)
		take=$(api -X PUT $feeds/%s -d '{"length": 2, "inits": ["'$init'", "'$init'"]}' | grep -o '%[2]s~[0-9a-f]*')
		for seq in 0 1; do for rung in 0 1; do api -T $seq.m4s $feeds/$take/$seq/$rung >&2; done; done`, h.Venue.Origins[0].Address, name))
}

func (h *hall) roots() string { return h.Path("hall/operator/keys/public-roots.pem") }

// call makes a request with the operator's password, and returns the status and the decoded answer.
func (h *hall) call(method, url, body string) (status int, answer any) {
	password, err := os.ReadFile(h.Path("hall/operator/keys/password"))
	rig.Must(h.t, err)
	return h.callAs(strings.TrimSpace(string(password)), method, url, body)
}

func (h *hall) callAs(password, method, url, body string) (status int, answer any) {
	roots, err := os.ReadFile(h.roots())
	rig.Must(h.t, err)
	secure := &tls.Config{RootCAs: x509.NewCertPool()}
	secure.RootCAs.AppendCertsFromPEM(roots)
	request, err := http.NewRequestWithContext(h.t.Context(), method, url, strings.NewReader(body))
	rig.Must(h.t, err)
	request.Header.Set("Authorization", "Bearer "+password)
	status, text, err := rig.Do(&http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}, request)
	if err != nil {
		return 0, err.Error()
	} else if json.Unmarshal([]byte(text), &answer) != nil {
		return status, text
	}
	return status, answer
}

func (h *hall) console(path string) string {
	return "https://" + h.Venue.Controllers[1].Console + "/api/v1/" + path
}

func (h *hall) edge() string { return "https://" + h.Venue.Edges[0].Public }

func (h *hall) get(path string) any {
	_, answer := h.call(http.MethodGet, h.console(path), "")
	return answer
}

func (h *hall) change(method, path, body string, want int) {
	h.t.Helper()
	if status, answer := h.call(method, h.console(path), body); status != want {
		h.t.Fatalf("%s %s answers %d, want %d: %v", method, path, status, want, answer)
	}
}

// at is a field of a decoded object, or nil.
func at(object any, key string) any {
	fields, _ := object.(map[string]any)
	return fields[key]
}
