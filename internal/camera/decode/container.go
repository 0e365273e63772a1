package decode

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// containerTime bounds the wait for a server that serves one reader at a time.
const containerTime = 3 * time.Second

const avi = "avi"

// These are ffmpeg's names for containers.
var (
	// taggedContainers have colour tags of their own, which many of ffmpeg's decoders discard. That of H.264 does not.
	taggedContainers = []string{"mov", "matroska", "mxf", "hls", "dash"}
	// statingContainers may have any of the rest of a stated.
	statingContainers = []string{"mov", "matroska", "mxf", avi}
)

// stated is what a container says of its pictures.
type stated struct {
	Format        // only its colours
	parity string // as in a treatment
	alpha  bool   // it keeps their transparency beside them
	// delay is how late ffmpeg may stamp them. AVI has no times to show them at, so each gets that at which the decoder gives it up.
	delay time.Duration
}

var parities = map[string]string{"tt": "tff", "tb": "tff", "bb": "bff", "bt": "bff"}

// askContainer opens the source a second time.
func (d *Decoder) askContainer(ctx context.Context, url, container string) (said stated, _ error) {
	if strings.Contains(url, "://") {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, containerTime)
		defer cancel()
	}
	args := []string{"-select_streams", d.Rendition.picture(), url}
	if container != avi {
		args = slices.Insert(args, 0, "-nofind_stream_info")
	}
	found, err := ffmpeg.Describe(ctx, args, d.rewinder.start())
	if err != nil || len(found.Tracks) == 0 {
		return said, err
	}
	t := found.Tracks[0]
	if container == avi {
		return stated{delay: time.Duration(t.Reordered) * time.Duration(t.Step)}, nil
	}
	known := func(name string) string {
		if slices.Contains(tags, name) {
			return name
		}
		return ""
	}
	colours := Format{FullRange: t.Range == "pc", Matrix: known(t.Matrix), Primaries: known(t.Primaries), Transfer: known(t.Transfer)}
	return stated{Format: colours, parity: parities[t.FieldOrder], alpha: t.Tags.Alpha == "1"}, nil
}

// reopens is false for a named pipe or a device, from which a second reader would take bytes away, and for a camera, which may drop the first.
func (d *Decoder) reopens(url string) bool {
	return url == ffmpeg.In || !d.Live() && (rereadable(url) || !strings.HasPrefix(url, "file:"))
}

func rereadable(url string) bool {
	_, name, _ := strings.Cut(url, "file:")
	info, err := os.Stat(name)
	return err == nil && info.Mode().IsRegular()
}

func (f Format) untagged() bool { return f.Matrix == "" && f.Primaries == "" && f.Transfer == "" }

// orTagsOf gives a format with no colour tags those of another.
func (f Format) orTagsOf(other Format) Format {
	if f.untagged() {
		f.Matrix, f.Primaries, f.Transfer, f.FullRange = other.Matrix, other.Primaries, other.Transfer, f.FullRange || other.FullRange
	}
	return f
}
