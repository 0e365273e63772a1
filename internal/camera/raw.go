package camera

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/matroska"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// raw takes pictures and sound to the encoder in one stream. With a pipe for each, ffmpeg would leave pictures unread while it waited for sound.
type raw struct {
	matroska.Writer
	rate            fps
	frames, samples int // written so far
}

func (r *raw) begin(size decode.Size) error {
	return r.Begin(
		matroska.Track{Codec: "V_UNCOMPRESSED", Step: r.rate.timeOf(1), Width: size.Width, Height: size.Height, FourCC: "I420"},
		matroska.Track{Codec: "A_PCM/INT/LIT", Rate: soundRate, Channels: 2, Bits: 16})
}

func (r *raw) picture(bytes []byte) error {
	r.frames++
	return r.Block(0, r.rate.timeOf(r.frames-1), true, bytes)
}

func (r *raw) sound(bytes []byte) error {
	if len(bytes) == 0 {
		return nil
	}
	first := r.samples
	r.samples += len(bytes) / timeline.SampleBytes
	return r.Block(1, time.Duration(first*1e6/soundRate)*time.Microsecond, true, bytes)
}
