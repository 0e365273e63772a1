package decode

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// noTags keeps a file's own text out of the log, once that has frames in it.
const noTags = " -map_metadata -1 -map_chapters -1"

// treatment is what a source's pictures need. With the zero value, those that are marked as interlaced are deinterlaced.
type treatment struct {
	// progressive leaves the deinterlacer out, which holds a picture back whatever that is.
	progressive bool
	// prompt is as in counted.
	prompt bool
	// fields is for HEVC, which codes each field as a picture of its own, at half the height. Those are told by their shape and
	// not deinterlaced. So they alone are still marked as interlaced in the log.
	fields bool
	// parity, unless empty, says that all are interlaced, and which field is first.
	parity string
	// turn is a frameLog's, which is undone for the deinterlacer, since it has made columns of the fields.
	turn int
	// alpha lays them on black.
	alpha bool
	// decoder, unless empty, stands in for ffmpeg's own.
	decoder string
}

var (
	alphaLayout = regexp.MustCompile(`^(yuva|gbrap|ya\d|rgba|bgra|argb|abgr|pal8)`)
	// alphaDecoders read the transparency that WebM keeps beside the pictures.
	alphaDecoders = map[string]string{"vp8": "libvpx", "vp9": "libvpx-vp9"}
)

// with adds what a source's first picture shows it to need. If it is cheap to open again, that includes what later pictures may.
func (t treatment) with(opened frameLog, first Format, said stated, cheap bool) treatment {
	mayBeField := first.Height <= sdHeight/2 || first.Height <= sdHeight && float64(first.Width) >= widestFrame*float64(first.Height)
	t.fields = t.fields || opened.codec == "hevc" && (cheap || mayBeField)
	if opened.codec != "hevc" && opened.codec != "mpeg2video" { // which must mark each picture, and may mix both kinds
		t.parity = cmp.Or(t.parity, said.parity)
	}
	if opened.woven || t.parity != "" {
		t.turn = opened.turn
	}
	if said.alpha {
		t.decoder = cmp.Or(t.decoder, alphaDecoders[opened.codec])
	}
	padded := opened.container == avi && opened.codec == "rawvideo" // whose fourth byte means nothing
	t.alpha = t.alpha || t.decoder != "" || alphaLayout.MatchString(first.Layout) && !padded
	return t
}

func (t treatment) inputArgs() []string {
	if t.decoder == "" {
		return nil
	}
	return []string{"-c:V:0", t.decoder}
}

// counted ends the filters of a kind of track, and hides the jumps of its stamps from the muxer. setts holds a frame back. A filter is prompt,
// but counts anew when the format changes, and the muxer's complaints of that would pass for damage in a file.
func counted(prompt bool, kind, filter string) string {
	if prompt {
		return filter
	}
	return " -bsf:" + kind + " setts=ts=N"
}

// holds is how many pictures ffmpeg keeps until later ones come, once it has them whole.
func (t treatment) holds() (pictures int64) {
	for _, spared := range []bool{t.progressive, t.prompt} {
		if !spared {
			pictures++
		}
	}
	return pictures
}

// pictureArgs leaves the values of a picture as they are, whatever their range. It calls both ranges full, since ffmpeg 9 takes
// the layouts of JPEG for full whatever it is told. And it names one matrix for both sides, or ffmpeg 9 would convert to the first picture's.
func (t treatment) pictureArgs(d *Decoder) []string {
	yadif, ground := "yadif=deint=interlaced", ""
	if t.fields {
		yadif += fmt.Sprintf(":enable='lt(w/h,%v)*gt(h,%d)+gt(h,%d)'", widestFrame, sdHeight/2, sdHeight)
	} else if t.parity != "" {
		yadif = "yadif=parity=" + t.parity
	}
	if d.EachField {
		yadif += ":mode=send_field"
	}
	if t.progressive {
		yadif = "null"
	}
	if d.EachField {
		yadif = markFields + "," + yadif
	}
	if t.turn > 0 {
		yadif = "transpose=clock," + yadif + ",transpose=cclock"
	} else if t.turn < 0 {
		yadif = "transpose=cclock," + yadif + ",transpose=clock"
	}
	if t.alpha {
		ground = "premultiply=inplace=1,"
	}
	return strings.Fields(fmt.Sprintf("-map 0:%s -vf %s,settb=AVTB,showinfo=checksum=0,%s"+
		"scale=%d:%d:in_range=pc:out_range=pc:in_color_matrix=bt601:out_color_matrix=bt601:flags=bicubic+accurate_rnd,format=yuv420p%s"+
		noTags+" %s passthrough -threads 1 -f rawvideo -avioflags direct %s",
		d.Rendition.picture(), yadif, ground, d.size.Width, d.size.Height, counted(t.prompt, "v", ",setpts=N -enc_time_base 1/1000000"), ffmpeg.FrameRateOption(), ffmpeg.Out))
}
