// Package thumbnail makes a replay's small picture from one of its key frames. The decoder is in Go, so an origin needs no ffmpeg.
package thumbnail

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"

	"github.com/Eyevinn/hi264/pkg/decoder"
	"github.com/Eyevinn/hi264/pkg/frame"
	"github.com/Eyevinn/hi264/pkg/yuv"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

const (
	// Width and Height are of the box in which a picture fits, and keeps its shape.
	Width, Height = 160, 90
	// mostPixels bounds the time and the memory that decoding takes.
	mostPixels = 1920 * 1088
)

func draw(init, firstPart []byte) ([]byte, error) {
	decoded, err := decode(init, firstPart)
	if err != nil {
		return nil, err
	}
	small := shrink(decoded)
	for quality := 80; quality > 0; quality -= 10 {
		var b bytes.Buffer
		if err := jpeg.Encode(&b, small, &jpeg.Options{Quality: quality}); err != nil || b.Len() <= media.MaxPictureBytes {
			return b.Bytes(), err
		}
	}
	return nil, errors.New("it has too much detail to fit")
}

func decode(init, firstPart []byte) (*frame.Frame, error) {
	header, err := cmaf.ParseHeader(init)
	if err != nil {
		return nil, err
	}
	units, err := header.KeyFrame(firstPart)
	if err != nil {
		return nil, err
	}
	slices := 0
	for _, unit := range units {
		if len(unit) > 0 && h264.NALUType(unit[0]&0x1f) == h264.NALUTypeIDR {
			slices++
		}
	}
	if slices != 1 || header.Width*header.Height > mostPixels || min(header.Width, header.Height) < Height {
		return nil, fmt.Errorf("the key frame is %d by %d in %d slices, and must be one slice of 90 to 1080 lines", header.Width, header.Height, slices)
	}
	return decoder.New().DecodeNALUs(units)
}

// shrink makes each pixel the mean of those that it covers.
func shrink(f *frame.Frame) image.Image {
	scale := max(float64(f.Width)/Width, float64(f.Height)/Height, 1)
	w, h := max(1, int(float64(f.Width)/scale+0.5)), max(1, int(float64(f.Height)/scale+0.5))
	space, levels := yuv.ColorSpaceFromMatrixCoefficients(f.MatrixCoefficients), yuv.LimitedRange
	if f.VideoFullRangeFlag {
		levels = yuv.FullRange
	}
	small := image.NewRGBA(image.Rect(0, 0, w, h))
	for row := range h {
		for column := range w {
			var luma, blue, red, n int
			for y := row * f.Height / h; y < (row+1)*f.Height/h; y++ {
				for x := column * f.Width / w; x < (column+1)*f.Width/w; x++ {
					chroma := y/2*f.StrideC + x/2
					luma, blue, red, n = luma+int(f.Y[y*f.StrideY+x]), blue+int(f.Cb[chroma]), red+int(f.Cr[chroma]), n+1
				}
			}
			r, g, b := yuv.YCbCrToRGBCS(luma/n, blue/n, red/n, space, levels)
			small.SetRGBA(column, row, color.RGBA{r, g, b, 255})
		}
	}
	return small
}
