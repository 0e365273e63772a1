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
// follows a change at the very frame. An ffmpeg runs only while the pictures need one. Close it after use.
type Converter struct {
	Size Size // of the pictures, in and out

	filters string
	running *ffmpeg.Process // nil if there are no filters
}

// Convert changes a picture's bytes in place.
func (c *Converter) Convert(ctx context.Context, picture Frame) error {
	filters, err := picture.Format.filters(c.Size)
	if err == nil && filters != c.filters {
		err = c.restart(ctx, filters)
	}
	if err != nil || c.running == nil {
		return err
	}
	if _, err = c.running.In.Write(picture.Bytes); err == nil {
		_, err = io.ReadFull(c.running.Out, picture.Bytes)
	}
	if err != nil {
		return fmt.Errorf("cannot convert pictures of %+v: %w", picture.Format, cmp.Or(c.running.Wait(), err))
	}
	return nil
}

func (c *Converter) restart(ctx context.Context, filters string) (err error) {
	if c.Close(); filters == "" {
		return nil
	}
	c.running, err = ffmpeg.Start(ctx, strings.Fields(fmt.Sprintf("-probesize 32 -f rawvideo -pixel_format yuv420p -video_size %dx%d -i %s"+
		" -vf %s -threads 1 -f rawvideo -avioflags direct %s", c.Size.Width, c.Size.Height, ffmpeg.In, filters, ffmpeg.Out)), nil)
	if err == nil {
		c.filters = filters
		ffmpeg.Fit(c.running.In, c.Size.Bytes())
		ffmpeg.Fit(c.running.Out, c.Size.Bytes())
	}
	return err
}

// Close ends the ffmpeg, if one runs.
func (c *Converter) Close() {
	if c.running != nil {
		c.running.Close()
	}
	c.filters, c.running = "", nil
}
