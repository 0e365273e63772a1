package decode

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// HTTP and TCP carry cameras and recordings alike. A camera must be read as fast as it sends, and held against the clock. A recording
// comes as fast as it is read, and must be paced (journal/bugs/T26-1-live-cameras-by-http.md).

// fetchThreads is enough for an HD recording, and holds a camera's pictures back by only two.
const fetchThreads = "3"

// Told is what is known of a source beforehand, chiefly from the venue file, which holds whatever the source seems to be. The zero value says nothing.
type Told struct {
	Live, Recording bool
	// Grew says that an earlier process has seen it as a live playlist.
	Grew bool
	// Rate is its pictures a second, if it has no stamps.
	Rate float64
}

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
	d.fetched = !d.Told.Recording
	return d.Input(ctx, input)
}

// FetchBody is Fetch for an answer by HTTP that has no known end, and is first tried as by FetchStream.
func (d *Decoder) FetchBody(ctx context.Context, body *bufio.Reader, contentType string) error {
	start, _ := body.Peek(tracks.SniffBytes) // an error comes again
	if tracks.Splits(start) || isBare(start) {
		return d.FetchStream(ctx, body)
	}
	if strings.HasPrefix(strings.ToLower(contentType), "multipart/x-mixed-replace") {
		d.fetched = !d.Told.Recording
		return d.piped(ctx, body, "-f", multipartJPEG)
	}
	stream, live, err := d.try(ctx, body)
	if d.fetched = live; err != nil {
		return err
	}
	return d.piped(ctx, bufio.NewReader(stream))
}

func isBare(start []byte) bool {
	return slices.ContainsFunc(bareStarts, func(s string) bool { return bytes.HasPrefix(start, []byte(s)) })
}

// bareStarts are how H.264, HEVC, MPEG and JPEG begin.
var bareStarts = []string{"\x00\x00\x01", "\x00\x00\x00\x01", jpegStart}

const jpegStart = "\xff\xd8\xff"

// FetchStream is Stream for a source that may be live.
func (d *Decoder) FetchStream(ctx context.Context, stream io.Reader) error {
	stream, live, err := d.try(ctx, stream)
	if d.live.Store(live); err != nil {
		return err
	}
	return d.Stream(ctx, stream)
}

// judgeEnd takes a fetched MP4 for live once it has a picture beyond its stated end. ffmpeg gives a camera's the length of its
// first fragments, so until then nothing tells it from a short clip.
func (d *Decoder) judgeEnd(statedEnd, stamp time.Duration) {
	const slack = 500 * time.Millisecond // reordered pictures may be shown a little after a clip's end
	if d.fetched && statedEnd > 0 && stamp > statedEnd+slack {
		d.live.Store(true)
	}
}

// A clock gives counted pictures their stamps.
type clock interface {
	next(counted time.Duration, arrived time.Time) time.Duration
	settled() bool
}

// opened takes in what ffmpeg has found a source to be, and gives a clock if it needs one. What Fetch takes for live may be a file
// that states no length, and only its stamps show that. So those are kept, unless it is in a format that only cameras use.
func (d *Decoder) opened(log frameLog) clock {
	if d.fetched && !d.Passes { // whose copy is tried
		d.live.Store((log.endless || d.Told.Live) && !slices.Contains(playlists, log.container))
	}
	switch {
	case !slices.Contains(unstamped, log.container):
	case d.Told.Rate > 0:
		return &counter{rate: d.Told.Rate}
	case d.Live() && (!d.fetched || d.Told.Live || log.container == multipartJPEG):
		return &restamper{first: *cmp.Or(d.cadence, new(cadence))}
	}
	return nil
}
