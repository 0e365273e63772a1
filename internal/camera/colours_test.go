package camera

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestColoursAreFollowedWhenTheirTagsAreDropped(t *testing.T) {
	const (
		from     = "zscale=tin=bt709:pin=bt709:min=gbr:rin=pc:npl=203:"
		mpeg2    = "-c:v mpeg2video -q:v 2"
		sdr      = from + "t=bt709:p=bt709:"
		wide     = ":p=bt2020:m=2020_ncl:r=tv,format=yuv420p"
		untagged = ",format=yuv420p,setparams=colorspace=unknown:range=unknown:color_primaries=unknown:color_trc=unknown"
	)
	hd, hlg := bars(1280, 720, sdr+"m=bt709:r=tv"+untagged)+x264, bars(640, 360, from+"t=arib-std-b67"+wide)+x264
	byMessage := hlg + "-color_trc bt2020-10 -x264-params alternative-transfer=arib-std-b67"
	for name, c := range map[string]struct {
		ways   []string
		pieces []string
	}{
		"HLG, untagged and HLG again": {[]string{"rtsp", "mp4", "mkv"}, []string{hlg, hd, hlg}},
		"full range, then untagged":   {[]string{"mkv"}, []string{bars(1280, 720, sdr+"m=bt709:r=pc,format=yuv420p") + x264, hd}},
		"BT.601, then untagged":       {[]string{"mp4"}, []string{bars(640, 360, sdr+"m=470bg:r=tv,format=yuv420p") + x264, hd}},
		"HLG by message, then BT.709": {[]string{"rtsp"}, []string{byMessage, bars(640, 360, sdr+"m=bt709:r=tv,format=yuv420p") + x264}},
		"MPEG-2":                      {[]string{"ts", "mkv"}, []string{bars(640, 360, sdr+"m=470bg:r=tv,format=yuv420p") + mpeg2, bars(1280, 720, sdr+"m=bt709:r=tv"+untagged) + mpeg2}},
		"only the message goes":       {[]string{"ts", "mkv"}, []string{byMessage, bars(640, 360, from+"t=2020_10"+wide) + x264}},
	} {
		for _, way := range c.ways {
			t.Run(name+" by "+way, func(t *testing.T) {
				t.Parallel()
				var pieces []string
				seconds := len(c.pieces)
				for i := range seconds + 1 {
					pieces = append(pieces, fmt.Sprint(c.pieces[min(i, seconds-1)], " -output_ts_offset ", i))
				}
				file := fileOf(t, "ts", pieces...)
				switch way {
				case "rtsp":
					filmed, book := film(t, "rtsp://0.0.0.0:PORT", "-re -i "+file+" -c copy -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT/KEY", seconds)
					select {
					case m := <-filmed:
						m.wantBars(t, seconds, 14)
					case <-time.After(time.Minute):
						book.wantSaid(t, errEnough.Error())
					}
				case "ts":
					movieOf(t, file, seconds).wantBars(t, seconds, 14)
				default:
					movieOf(t, fileOf(t, way, "-i "+file+" -c copy"), seconds).wantBars(t, seconds, 14)
				}
			})
		}
	}
}

func TestTagsThatOnlyTheContainerHasAreFollowed(t *testing.T) {
	pq := fileOf(t, "mp4", bars(640, 360, "zscale=tin=bt709:pin=bt709:min=gbr:rin=pc:npl=203:t=smpte2084:p=bt2020:m=2020_ncl:r=tv,format=yuv420p10le,"+
		"setparams=colorspace=unknown:range=unknown:color_primaries=unknown:color_trc=unknown")+x265)
	for _, suffix := range []string{"mp4", "mkv"} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			tagged := fileOf(t, suffix, "-i "+pq+" -c copy -color_range tv -colorspace bt2020nc -color_primaries bt2020 -color_trc smpte2084")
			movieOf(t, tagged, 1).wantBars(t, 1, 14)
			fetched(t, tagged, 1).wantBars(t, 1, 14)
			fetched(t, fileOf(t, "ts", "-i "+tagged+" -c copy -color_trc smpte2084 -f matroska"), 1).wantBars(t, 1, 14) // as a stream of bytes
		})
	}
}

// A second of BT.601 is followed by HD whose parameters come only with the first of its key frames.
func TestNewColoursThatAreToldOnceHold(t *testing.T) {
	hd := bars(1280, 720, sdrWith+"bt709,format=yuv420p") + x264
	bare := hd + "-bsf:v filter_units=remove_types=7|8 -output_ts_offset "
	file := fileOf(t, "ts", bars(1280, 720, sdrWith+"470bg,format=yuv420p")+x264, hd+"-output_ts_offset 1", bare+"2", bare+"3")
	filmed, book := film(t, "rtsp://0.0.0.0:PORT",
		"-re -i "+file+" -c copy -bsf:v filter_units=remove_types=9 -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT/KEY", 3)
	select {
	case m := <-filmed:
		m.wantBars(t, 3, 8)
	case <-time.After(time.Minute):
		book.wantSaid(t, errEnough.Error())
	}
}

const sdrWith = "zscale=tin=bt709:pin=bt709:min=gbr:rin=pc:t=bt709:p=bt709:r=tv:m="

func TestAReturnToNoTagsAtTheSameSizeIsFollowed(t *testing.T) {
	hd := bars(1280, 720, sdrWith+"bt709,format=yuv420p,setparams=colorspace=unknown:range=unknown:color_primaries=unknown:color_trc=unknown") + x264
	ts := fileOf(t, "ts", hd, bars(1280, 720, sdrWith+"470bg,format=yuv420p")+x264+"-output_ts_offset 1", hd+"-output_ts_offset 2")
	movieOf(t, fileOf(t, "mkv", "-i "+ts+" -c copy"), 3).wantBars(t, 3, 8)
}

const noTags = ",setparams=colorspace=unknown:range=unknown:color_primaries=unknown:color_trc=unknown"

// tagsThatComeAndGo is MPEG-TS of one size whose seconds are by turns untagged and BT.601.
func tagsThatComeAndGo(t *testing.T, codec string, first, seconds int) string {
	var pieces []string
	for i := range seconds {
		matrix := []string{"bt709,format=yuv420p" + noTags, "470bg,format=yuv420p"}[(first+i)%2]
		pieces = append(pieces, fmt.Sprint(bars(1280, 720, sdrWith+matrix), codec, " -output_ts_offset ", 1+i))
	}
	return fileOf(t, "ts", pieces...)
}

// fetched plays a file from a URL.
func fetched(t *testing.T, file string, seconds int) (m movie) {
	t.Helper()
	server := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(file))))
	defer server.Close()
	in, err := inputOf(server.URL+"/"+filepath.Base(file), oneRung, frameRate)
	rig.Must(t, err)
	coder := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default(), frames: (seconds + 1) * frameRate}
	if err := coder.run(t.Context(), in, m.record(seconds)); !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	return m
}

func TestTagsThatComeAndGoAreFollowedFromAnyURL(t *testing.T) {
	const reordered, mpeg2 = x264 + "-bf 2 -g 10", "-c:v mpeg2video -q:v 2 -bf 2"
	for _, c := range []struct{ suffix, codec string }{
		{"mp4", reordered}, {"mkv", reordered}, {"m3u8", reordered}, {"m2ts", reordered}, {"avi", reordered}, {"nut", reordered},
		{"hevc.mp4", x265}, {"vob", mpeg2}, {"mov", mpeg2},
	} {
		for first := range 2 {
			t.Run(fmt.Sprint(c.suffix, " ", first), func(t *testing.T) {
				t.Parallel()
				fetched(t, fileOf(t, c.suffix, "-i "+tagsThatComeAndGo(t, c.codec, first, 4)+" -c copy -hls_playlist_type vod"), 3).wantBars(t, 3, 8)
			})
		}
	}
}

func wantFilmedBars(t *testing.T, source, camera string, seconds int) {
	t.Helper()
	filmed, book := film(t, source, camera, seconds)
	select {
	case m := <-filmed:
		m.wantBars(t, seconds, 8)
	case <-time.After(time.Minute):
		book.wantSaid(t, errEnough.Error())
	}
}

func TestDroppedTagsThatAreToldOnceStayDropped(t *testing.T) {
	hd := bars(1280, 720, sdrWith+"bt709,format=yuv420p"+noTags) + x264
	bare := hd + "-bsf:v filter_units=remove_types=7|8 -output_ts_offset "
	file := fileOf(t, "ts", bars(1280, 720, sdrWith+"470bg,format=yuv420p")+x264, hd+"-output_ts_offset 1", bare+"2", bare+"3")
	for _, transport := range []string{"tcp", "udp+tcp"} {
		t.Run(transport, func(t *testing.T) {
			t.Parallel()
			wantFilmedBars(t, "rtsp://0.0.0.0:PORT",
				"-re -i "+file+" -c copy -bsf:v filter_units=remove_types=9 -f rtsp -rtsp_transport "+transport+" rtsp://127.0.0.1:PORT/KEY", 3)
		})
	}
}

// The first parameters are only in the file's header, so a loop that merely seeks would begin with the last ones.
func TestEachRoundOfAMuteLoopBeginsWithItsOwnTags(t *testing.T) {
	t.Parallel()
	file := fileOf(t, "mkv", "-i "+tagsThatComeAndGo(t, x264, 0, 2)+" -c copy")
	clip, err := os.ReadFile(file)
	rig.Must(t, err)
	const cluster, sps, filler = "\x1f\x43\xb6\x75", "\x67\x42\xc0", 12
	_, pictures, _ := bytes.Cut(clip, []byte(cluster))
	pictures[bytes.Index(pictures, []byte(sps))] = filler
	rig.Must(t, os.WriteFile(file, clip, 0o600))
	movieOf(t, file, 6).wantBars(t, 6, 8)
}

func TestTagsAreFollowedThoughTheFirstPictureIsBeyondTheProbe(t *testing.T) {
	late := func(t *testing.T, seconds int) string {
		return fmt.Sprint("-itsoffset ", seconds, " -i ", tagsThatComeAndGo(t, x264, 1, 4), " -t ", seconds+4, beeps, "-c:v copy -c:a aac ")
	}
	t.Run("a stream of bytes", func(t *testing.T) {
		t.Parallel()
		fetched(t, fileOf(t, "ts", late(t, 30)+"-c:a ac3 -mpegts_m2ts_mode 1"), 3).wantBars(t, 3, 8)
	})
	const byRTSP = "-af arealtime -f rtsp -rtsp_transport tcp "
	t.Run("RTSP pushed", func(t *testing.T) {
		t.Parallel()
		wantFilmedBars(t, "rtsp://0.0.0.0:PORT", late(t, 4)+byRTSP+"rtsp://127.0.0.1:PORT/KEY", 3)
	})
	t.Run("RTSP pulled", func(t *testing.T) {
		t.Parallel()
		pull, push := serveRTSP(t, "rtsp", "", func(to io.Writer, from io.Reader) { _, _ = io.Copy(to, from) })
		wantFilmedBars(t, pull, late(t, 4)+byRTSP+push, 3)
	})
}

// ffmpeg hands on such parameters as it does those of an MP4 with several sample descriptions.
func TestTagsAreFollowedInParametersThatComeBesideThePictures(t *testing.T) {
	t.Parallel()
	const flvHeaderBytes = 13
	file := fileOf(t, "stream", bars(1280, 720, sdrWith+"470bg,format=yuv420p")+x264+"-f flv")
	flv, err := os.ReadFile(file)
	rig.Must(t, err)
	for _, offset := range []string{"1", "2"} {
		flv = append(flv, ff(t, nil, bars(1280, 720, sdrWith+"bt709,format=yuv420p"+noTags)+x264+"-output_ts_offset "+offset+" -f flv -")[flvHeaderBytes:]...)
	}
	rig.Must(t, os.WriteFile(file, flv, 0o600))
	fetched(t, file, 2).wantBars(t, 2, 8)
}

func TestHDRThatOnlyALiveURLsContainerDeclaresIsFollowed(t *testing.T) {
	t.Parallel()
	pq := fileOf(t, "mp4", bars(640, 360, "zscale=tin=bt709:pin=bt709:min=gbr:rin=pc:npl=203:t=smpte2084:p=bt2020:m=2020_ncl:r=tv,format=yuv420p10le"+noTags)+x265)
	m, live, _ := served(t, "/live", "-re -stream_loop -1 -i "+pq+
		" -c copy -color_range tv -colorspace bt2020nc -color_primaries bt2020 -color_trc smpte2084 -f matroska -cluster_time_limit 100", 1)
	if m.wantBars(t, 1, 14); !live {
		t.Error("it is taken for a recording")
	}
}
