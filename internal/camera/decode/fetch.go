package decode

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// HTTP and TCP carry cameras and recordings alike. A camera must be read as fast as it sends, and held against the clock. A recording
// comes as fast as it is read, and must be paced (journal/bugs/T26-1-live-cameras-by-http.md).

const (
	// A stream is a recording if it ends, or gives more than a camera has in store, within trialTime of its first byte.
	trialTime  = time.Second
	trialBytes = 32 << 20
	// fetchThreads is enough for an HD recording, and holds a camera's pictures back by only two.
	fetchThreads = "3"
)

// These are ffmpeg's names for formats.
var (
	// playlists come in whole segments even if they are live, so they must be paced.
	playlists = []string{"hls", "dash"}
	// unstamped formats have their pictures counted by ffmpeg, at 25 a second unless they state a rate.
	unstamped = []string{multipartJPEG, "mjpeg", "jpeg_pipe", "h264", "hevc"}
)

const multipartJPEG = "mpjpeg"

// Live tells whether the source sends at its own pace. Of one that is fetched, that is known by its first frame.
func (d *Decoder) Live() bool { return d.live.Load() }

// Fetch is Input for a source that may be live. It is taken to be, unless it states its length.
func (d *Decoder) Fetch(ctx context.Context, input []string) error {
	d.fetched = true
	return d.Input(ctx, input)
}

// FetchBody is Fetch for an answer by HTTP that has no known end. A format that cannot state its length is judged as by FetchStream.
func (d *Decoder) FetchBody(ctx context.Context, body *bufio.Reader, contentType string) error {
	start, _ := body.Peek(tracks.SniffBytes) // an error comes again
	if tracks.Splits(start) || slices.ContainsFunc(bareStarts, func(s string) bool { return bytes.HasPrefix(start, []byte(s)) }) {
		return d.FetchStream(ctx, body)
	}
	if d.fetched = true; strings.HasPrefix(strings.ToLower(contentType), "multipart/x-mixed-replace") {
		return d.piped(ctx, body, "-f", multipartJPEG)
	}
	return d.piped(ctx, body)
}

// bareStarts are how H.264, HEVC, MPEG and JPEG begin.
var bareStarts = []string{"\x00\x00\x01", "\x00\x00\x00\x01", jpegStart}

const jpegStart = "\xff\xd8\xff"

// FetchStream is Stream for a source that may be live.
func (d *Decoder) FetchStream(ctx context.Context, stream io.Reader) error {
	var start bytes.Buffer
	_, err := io.CopyN(&start, stream, 1)
	for began, block := time.Now(), make([]byte, 64<<10); err == nil && start.Len() < trialBytes && !d.Live(); {
		var n int
		n, err = stream.Read(block)
		start.Write(block[:n])
		d.live.Store(err == nil && time.Since(began) > trialTime)
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	return d.Stream(ctx, io.MultiReader(&start, stream))
}

// judgeEnd takes a fetched MP4 for live once it has a picture beyond its stated end. ffmpeg gives a camera's the length of its
// first fragments, so until then nothing tells it from a short clip.
func (d *Decoder) judgeEnd(statedEnd, stamp time.Duration) {
	const slack = 500 * time.Millisecond // reordered pictures may be shown a little after a clip's end
	if d.fetched && statedEnd > 0 && stamp > statedEnd+slack {
		d.live.Store(true)
	}
}

// opened takes in what ffmpeg has found a source to be, and gives a restamper if it needs one. What Fetch takes for live may be a file
// that states no length, and only its stamps show that. So those are kept, unless it is in a format that only cameras use.
func (d *Decoder) opened(log frameLog) *restamper {
	if d.fetched {
		d.live.Store(log.endless && !slices.Contains(playlists, log.container))
	}
	if d.Live() && slices.Contains(unstamped, log.container) && (!d.fetched || log.container == multipartJPEG) {
		return new(restamper)
	}
	return nil
}
