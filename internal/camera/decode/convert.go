package decode

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// Converter gives pictures their right shape, and the colours of BT.709. It goes by each picture's own format, so it
// follows a change at the very frame. Close it after use.
type Converter struct {
	Size Size // of the pictures, in and out

	format  Format          // of the last picture
	colours *colourTable    // nil if its colours were right
	shaper  *ffmpeg.Process // nil if its shape was right
}

// Convert changes a picture's bytes in place.
func (c *Converter) Convert(ctx context.Context, picture Frame) (err error) {
	if format := picture.Format.OfFrame(); format != c.format {
		if err := c.prepare(ctx, format); err != nil {
			return err
		}
	}
	if picture.Format.Field == BottomField {
		lower(picture.Bytes, c.Size, picture.Format.Height)
	}
	if c.colours != nil {
		c.colours.apply(picture.Bytes, c.Size)
	}
	if c.shaper == nil {
		return nil
	}
	if _, err = c.shaper.In.Write(picture.Bytes); err == nil {
		_, err = io.ReadFull(c.shaper.Out, picture.Bytes)
	}
	if err != nil {
		return cmp.Or(c.shaper.Wait(), err)
	}
	return nil
}

func (c *Converter) prepare(ctx context.Context, f Format) error {
	c.Close()
	filters, err := f.colourFilters()
	if filters != "" {
		c.colours, err = colourTableFor(ctx, filters)
	}
	if fit := f.fit(c.Size); err == nil && fit != c.Size {
		c.shaper, err = startFilters(ctx, c.Size, "yuv420p", fmt.Sprintf("scale=%d:%d,pad=%d:%d:-1:-1", fit.Width, fit.Height, c.Size.Width, c.Size.Height))
	}
	if err == nil {
		c.format = f
	}
	return err
}

// Close ends the ffmpeg, if one runs.
func (c *Converter) Close() {
	if c.shaper != nil {
		c.shaper.Close()
	}
	*c = Converter{Size: c.Size}
}

// startFilters runs an ffmpeg that answers each raw picture with one of the same size and layout.
func startFilters(ctx context.Context, size Size, layout, filters string) (*ffmpeg.Process, error) {
	p, err := ffmpeg.Start(ctx, strings.Fields(fmt.Sprintf("-probesize 32 -f rawvideo -pixel_format %[1]s -video_size %dx%d -i %s"+
		" -vf %s,format=%[1]s -threads 1 -f rawvideo -avioflags direct %[6]s", layout, size.Width, size.Height, ffmpeg.In, filters, ffmpeg.Out)), nil)
	if err == nil {
		ffmpeg.Fit(p.In, size.Bytes())
		ffmpeg.Fit(p.Out, size.Bytes())
	}
	return p, err
}
