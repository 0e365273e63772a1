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

func TestAPlaylistPlaysFromAServerWhoseHTTPIsOdd(t *testing.T) {
	t.Parallel()
	playlist := fileOf(t, "m3u8", flashes+x264+"-t 2 -hls_playlist_type vod")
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

func TestAPlaylistThatGrowsWhileItIsOpenedIsOpenedAgain(t *testing.T) {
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

func TestAShortRecordingThatStatesNoDurationPlaysAgain(t *testing.T) {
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
func endless(t *testing.T, format, begins string) movie {
	return counted(t, format, begins, "Content-Length: 2147483647")
}

func counted(t *testing.T, format, begins, header string) (m movie) {
	pictures := strings.Split(string(ff(t, nil, flashes+"-t 30 -vf fps=10 -pix_fmt yuvj420p -f "+format+" -")), begins)[1:]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			panic(err)
		}
		defer conn.Close()
		_, err = fmt.Fprint(conn, "HTTP/1.0 200 OK\r\n", header, "\r\n\r\n")
		for i, began := 0, time.Now(); err == nil && i < len(pictures) && sleep.For(r.Context(), time.Duration(i)*time.Second/10-time.Since(began)); i++ {
			_, err = fmt.Fprint(conn, begins, pictures[i])
		}
	}))
	defer server.Close()
	if err := toldCoder(decode.Told{}).run(t.Context(), httpInput(server.URL+"/video"), m.record(2)); !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	return m
}

func TestMultipartJPEGThatStatesAnEndlessLengthPlaysAtItsOwnSpeed(t *testing.T) {
	t.Parallel()
	endless(t, "mpjpeg", "--ffmpeg").wantInStep(t, 2, 1)
}

func TestBareH264ThatStatesAnEndlessLengthPlaysAtItsOwnSpeed(t *testing.T) {
	t.Parallel()
	endless(t, "h264 -tune zerolatency -bsf:v h264_metadata=aud=insert:tick_rate=50", "\x00\x00\x00\x01\x09").wantInStep(t, 2, 1)
}

func TestBareJPEGThatStatesAnEndlessLengthPlaysAtItsOwnSpeed(t *testing.T) {
	t.Parallel()
	endless(t, "mjpeg", "\xff\xd8\xff").wantInStep(t, 2, 1)
}

func TestBareJPEGWhoseHTTPIsOddPlaysAtItsOwnSpeed(t *testing.T) {
	t.Parallel()
	counted(t, "mjpeg", "\xff\xd8\xff", "no colon").wantInStep(t, 2, 1)
}

// Only its first 20 s come, as over a slow wire. They are too few bytes for ffmpeg to be sure of the format.
func TestAHugeFileOfBareJPEGKeepsItsStatedRate(t *testing.T) {
	t.Parallel()
	pictures := ff(t, nil, flashes+"-t 20 -vf fps=25 -pix_fmt yuvj420p -f mjpeg -")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "2147483647")
		w.Header().Set("ETag", `"1"`)
		_, _ = flusher{w}.Write(pictures)
		<-r.Context().Done()
	}))
	defer server.Close()
	var m movie
	if err := toldCoder(decode.Told{}).run(t.Context(), httpInput(server.URL+"/video"), m.record(2)); !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	m.wantInStep(t, 2, 1)
}

func TestMultipartJPEGWhoseHTTPIsOddPlaysAtItsOwnSpeed(t *testing.T) {
	t.Parallel()
	counted(t, "mpjpeg", "--ffmpeg", "no colon").wantInStep(t, 2, 1)
}
