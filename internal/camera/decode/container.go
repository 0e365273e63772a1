package decode

import (
	"bufio"
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// containerTime bounds the wait for a server that serves one reader at a time.
const containerTime = 3 * time.Second

// taggedContainers are ffmpeg's names for those that have colour tags of their own.
var taggedContainers = []string{"mov", "matroska", "mxf", "hls", "dash"}

// containerTags opens the source a second time for its container's colour tags, which many of ffmpeg's decoders discard. That of H.264 does not.
func (d *Decoder) containerTags(ctx context.Context, url string) (f Format) {
	if strings.Contains(url, "://") {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, containerTime)
		defer cancel()
	}
	p, err := ffmpeg.Probe(ctx, append(strings.Fields("-nofind_stream_info -select_streams V:0 -of default=nw=1"+
		" -show_entries stream=color_range,color_space,color_primaries,color_transfer"), url), nil)
	if err != nil {
		d.log.Warn("cannot read the container's own colour tags, so only those of its pictures count", "why", err)
		return f
	}
	defer p.Close()
	if url == ffmpeg.In {
		_, _ = p.In.Write(d.rewinder.start()) // it stops reading when it has the header
	}
	_ = p.In.Close() // which is open
	fields := map[string]*string{"color_space": &f.Matrix, "color_primaries": &f.Primaries, "color_transfer": &f.Transfer}
	for lines := bufio.NewScanner(p.Out); lines.Scan(); {
		key, name, _ := strings.Cut(lines.Text(), "=")
		if f.FullRange = f.FullRange || name == "pc"; fields[key] != nil && slices.Contains(tags, name) {
			*fields[key] = name
		}
	}
	if p.Wait() != nil { // whose words may hold the URL's password
		d.log.Warn("the source's pictures have no colour tags, and it cannot be opened again for its container's, so they are taken for SDR")
	}
	return f
}

// reopens is false for a named pipe or a device, from which a second reader would take bytes away, and for a camera, which may drop the first.
func (d *Decoder) reopens(url string) bool {
	if d.Live() {
		return url == ffmpeg.In
	}
	name, isFile := strings.CutPrefix(url, "file:")
	info, err := os.Stat(name)
	return !isFile || err == nil && info.Mode().IsRegular()
}

func (f Format) untagged() bool { return f.Matrix == "" && f.Primaries == "" && f.Transfer == "" }

// orTagsOf gives a format with no colour tags those of another.
func (f Format) orTagsOf(other Format) Format {
	if f.untagged() {
		f.Matrix, f.Primaries, f.Transfer, f.FullRange = other.Matrix, other.Primaries, other.Transfer, f.FullRange || other.FullRange
	}
	return f
}
