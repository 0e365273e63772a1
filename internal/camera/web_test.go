package camera

import (
	"bufio"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func playOnce(t *testing.T, in input, seen *repeats, seconds int) error {
	return transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default(), repeats: seen}.run(t.Context(), in, new(movie).record(seconds))
}

func TestBugAPlaylistPlaysFromAServerWhoseHTTPIsOdd(t *testing.T) {
	t.Parallel()
	playlist := fileOf(t, "m3u8", flashes+x264+"-t 2")
	server, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(t, err)
	defer server.Close()
	go func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
				body, _ := os.ReadFile(filepath.Dir(playlist) + r.URL.Path)
				fmt.Fprintf(conn, "HTTP/1.0 200 OK\r\nno colon\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			}
			_ = conn.Close()
		}
	}()
	if err := playOnce(t, httpInput("http://"+server.Addr().String()+"/source.m3u8"), nil, 1); !errors.Is(err, errEnough) {
		t.Errorf("the source ended early: %v", err)
	}
}

func TestBugAPlaylistThatGrowsWhileItIsOpenedIsOpenedAgain(t *testing.T) {
	t.Parallel()
	began := time.Now()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/a.ts" {
			<-r.Context().Done()
		}
		fmt.Fprint(w, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:", int(time.Since(began).Seconds()), strings.Repeat("\n#EXTINF:1,\na.ts", 3))
	}))
	defer server.Close()
	if err := playOnce(t, httpInput(server.URL+"/live.m3u8"), nil, 1); !errors.Is(err, errOvertaken) {
		t.Error(err)
	}
}

func TestBugAShortRecordingThatStatesNoDurationPlaysAgain(t *testing.T) {
	t.Parallel()
	file := fileOf(t, "mkv", moving+x264+"-t 2 -live 1")
	server := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(file))))
	defer server.Close()
	in, seen := httpInput(server.URL+"/source.mkv"), new(repeats)
	rig.Must(t, playOnce(t, in, seen, 9))
	if err := playOnce(t, in, seen, 2); !errors.Is(err, errEnough) {
		t.Errorf("the second round ended early: %v", err)
	}
}

// endless plays 2 s of a camera with no stamps and 10 pictures a second, whose server states a length that it never reaches.
func endless(t *testing.T, format, begins string) (m movie) {
	pictures := strings.Split(string(ff(t, nil, flashes+"-t 30 -vf fps=10 -pix_fmt yuvj420p -f "+format+" -")), begins)[1:]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "2147483647")
		for i, began := 0, time.Now(); i < len(pictures) && sleep.For(r.Context(), time.Duration(i)*time.Second/10-time.Since(began)); i++ {
			fmt.Fprint(flusher{w}, begins, pictures[i])
		}
	}))
	defer server.Close()
	if err := toldCoder(decode.Told{}).run(t.Context(), httpInput(server.URL+"/video"), m.record(2)); !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	return m
}

func TestBugMultipartJPEGThatStatesAnEndlessLengthPlaysAtItsOwnSpeed(t *testing.T) {
	t.Parallel()
	endless(t, "mpjpeg", "--ffmpeg").wantInStep(t, 2, 1)
}
