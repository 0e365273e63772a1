package camera

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestBugColoursAreFollowedWhenTheirTagsAreDropped(t *testing.T) {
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

func TestBugTagsThatOnlyTheContainerHasAreFollowed(t *testing.T) {
	pq := fileOf(t, "mp4", bars(640, 360, "zscale=tin=bt709:pin=bt709:min=gbr:rin=pc:npl=203:t=smpte2084:p=bt2020:m=2020_ncl:r=tv,format=yuv420p10le,"+
		"setparams=colorspace=unknown:range=unknown:color_primaries=unknown:color_trc=unknown")+x265)
	for _, suffix := range []string{"mp4", "mkv"} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			tagged := fileOf(t, suffix, "-i "+pq+" -c copy -color_range tv -colorspace bt2020nc -color_primaries bt2020 -color_trc smpte2084")
			movieOf(t, tagged, 1).wantBars(t, 1, 14)
		})
	}
}

// A second of BT.601 is followed by HD whose parameters come only with the first of its key frames.
func TestBugNewColoursThatAreToldOnceHold(t *testing.T) {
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

func TestBugAReturnToNoTagsAtTheSameSizeIsFollowed(t *testing.T) {
	if knownbug.Fails(t, "T19-5") {
		return
	}
	hd := bars(1280, 720, sdrWith+"bt709,format=yuv420p,setparams=colorspace=unknown:range=unknown:color_primaries=unknown:color_trc=unknown") + x264
	ts := fileOf(t, "ts", hd, bars(1280, 720, sdrWith+"470bg,format=yuv420p")+x264+"-output_ts_offset 1", hd+"-output_ts_offset 2")
	movieOf(t, fileOf(t, "mkv", "-i "+ts+" -c copy"), 3).wantBars(t, 3, 8)
}
