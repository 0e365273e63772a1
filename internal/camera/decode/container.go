package decode

import (
	"bufio"
	"context"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// ReadContainer notes the colour tags of a file's container, for pictures that have none. ffmpeg's HEVC decoder discards them.
func (d *Decoder) ReadContainer(ctx context.Context, url string) {
	p, err := ffmpeg.Probe(ctx, append(strings.Fields("-nofind_stream_info -select_streams V:0 -of default=nw=1"+
		" -show_entries stream=color_range,color_space,color_primaries,color_transfer"), url), nil)
	if err != nil {
		d.log.Warn("cannot read the file's own colour tags, so only those of its pictures count", "why", err)
		return
	}
	defer p.Close()
	f := &d.container
	fields := map[string]*string{"color_space": &f.Matrix, "color_primaries": &f.Primaries, "color_transfer": &f.Transfer}
	for lines := bufio.NewScanner(p.Out); lines.Scan(); { // if it cannot read the file, decoding tells why
		key, name, _ := strings.Cut(lines.Text(), "=")
		if f.FullRange = f.FullRange || name == "pc"; fields[key] != nil && slices.Contains(tags, name) {
			*fields[key] = name
		}
	}
}

// orTagsOf gives a format with no colour tags those of another.
func (f Format) orTagsOf(other Format) Format {
	if f.Matrix == "" && f.Primaries == "" && f.Transfer == "" {
		f.Matrix, f.Primaries, f.Transfer, f.FullRange = other.Matrix, other.Primaries, other.Transfer, f.FullRange || other.FullRange
	}
	return f
}
