package decode

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// A stream that does not say whether it is live is read ahead until it has shown that, and none of it plays meanwhile. A camera cannot
// gain on the clock for long, since it has only so much in store. A recording does, or ends.

const (
	// MaxStored is more than most relays keep of a camera for a new reader, which is from its last key frame on.
	MaxStored = 12 * time.Second
	// trialTime is one round of reading. A stream gains on the clock if that brings trialGain more of video than it took.
	trialTime, trialGain = time.Second, time.Second / 2
	// trialBytes is more than any camera sends in a round.
	trialBytes = 32 << 20
)

// try tells whether a stream is live, and gives it back from its start.
func (d *Decoder) try(ctx context.Context, stream io.Reader) (_ io.Reader, live bool, _ error) {
	if d.Told.Live || d.Told.Recording {
		return stream, d.Told.Live, nil
	}
	var start bytes.Buffer
	_, err := io.CopyN(&start, stream, 1)
	var was, ahead time.Duration
	for began := time.Now(); err == nil && !live && was <= MaxStored; {
		had := start.Len()
		if err = readRound(&start, stream); err != nil || start.Len()-had >= trialBytes {
			break
		}
		took := time.Since(began)
		was = ahead
		if plays, format := ffmpeg.PlayTime(ctx, start.Bytes()); !isBare(start.Bytes()) && !slices.Contains(unstamped, format) {
			ahead = plays - took
		}
		live = ahead < was+trialGain
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, false, err
	}
	d.Facts.Guessed.Store(err == nil && !live)
	d.Facts.Stored.Store(int64(max(0, ahead)))
	return io.MultiReader(&start, stream), live, nil
}

func readRound(into *bytes.Buffer, stream io.Reader) (err error) {
	block := make([]byte, 64<<10)
	for began, had := time.Now(), into.Len(); err == nil && into.Len()-had < trialBytes && time.Since(began) <= trialTime; {
		var n int
		n, err = stream.Read(block)
		into.Write(block[:n])
	}
	return err
}
