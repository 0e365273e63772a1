package decode

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// wire gives the pieces of a stream, each at its time.
type wire struct {
	pieces [][]byte
	due    func(piece int) time.Duration
	began  time.Time
	next   int
	left   []byte
}

func (w *wire) Read(b []byte) (int, error) {
	if len(w.left) == 0 {
		if w.next == len(w.pieces) {
			return 0, io.EOF
		}
		time.Sleep(time.Until(w.began.Add(w.due(w.next))))
		w.left, w.next = w.pieces[w.next], w.next+1
	}
	n := copy(b, w.left)
	w.left = w.left[n:]
	return n, nil
}

// filmed is a minute at 25 pictures a second, in pieces that each begin with a picture.
func filmed(t *testing.T, format, begins string) (pieces [][]byte) {
	stream, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i testsrc2=64x64:r=25:d=60 -g 25 -bf 0 "+format+" -")...).Output()
	if err != nil {
		t.Fatal(err)
	}
	for piece := range bytes.SplitSeq(stream, []byte(begins)) {
		pieces = append(pieces, append([]byte(begins), piece...))
	}
	pieces[1] = append(pieces[0][len(begins):], pieces[1]...)
	return pieces[1:]
}

const pictureTime = time.Second / 25

func TestOnlyAStreamThatKeepsToTheClockIsTakenForLive(t *testing.T) {
	t.Parallel()
	ts, bare := filmed(t, "-f mpegts", "\x47\x41\x00"), filmed(t, "-f h264 -aud 1", "\x00\x00\x00\x01\x09")
	for name, c := range map[string]struct {
		pieces [][]byte
		told   Told
		speed  float64       // of its wire
		store  time.Duration // what it has to send at first
		want   string
	}{
		"a camera":                       {pieces: ts, speed: 9, want: "live"},
		"a store on a slow wire":         {pieces: ts, speed: 1.3, store: 3 * time.Second, want: "live"},
		"a recording":                    {pieces: ts, speed: 4, store: time.Hour, want: "recording"},
		"one on a slow wire":             {pieces: ts, speed: 1.5, store: time.Hour, want: "recording"},
		"a short one on a slower wire":   {pieces: ts[:250], speed: 1.3, store: time.Hour, want: "recording"},
		"a long one on it":               {pieces: ts, speed: 1.3, store: time.Hour, want: "undecided"},
		"a recording in MPEG-PS":         {pieces: filmed(t, "-q:v 1 -s 320x180 -f mpeg", "\x00\x00\x01\xba"), speed: 9, store: time.Hour, want: "recording"},
		"a bare camera":                  {pieces: bare, speed: 9, want: "live"},
		"one whose rate is given":        {pieces: bare, told: Told{Rate: 25}, speed: 9, want: "live"},
		"a bare recording":               {pieces: bare, speed: 12, store: time.Hour, want: "recording"},
		"a slow one whose rate is given": {pieces: bare, told: Told{Rate: 25}, speed: 3, store: time.Hour, want: "recording"},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := New(hd, false, slog.Default())
			d.Told = c.told
			_, live, err := d.try(t.Context(), &wire{pieces: c.pieces, began: time.Now(), due: func(i int) time.Duration {
				return max(time.Duration(i)*pictureTime-c.store, time.Duration(float64(i)*float64(pictureTime)/c.speed))
			}})
			got := map[bool]string{true: "live", false: "recording"}[live]
			if errors.Is(err, ErrUndecided) {
				got, err = "undecided", nil
			}
			if got != c.want || err != nil {
				t.Errorf("%s is taken for %s: %v", name, got, err)
			}
		})
	}
}

// ffmpeg counts 25 pictures a second of each.
func TestCountedPicturesHaveTheirOwnRateFromTheFirstHoweverTheyBegin(t *testing.T) {
	t.Parallel()
	bare := filmed(t, "-f h264 -aud 1", "\x00\x00\x00\x01\x09")
	for name, c := range map[string]struct {
		pieces       [][]byte
		each, jitter time.Duration
	}{
		"within a picture": {pieces: append([][]byte{bare[10][9:]}, bare[11:]...), each: time.Second / 50},
		"with no pace":     {pieces: bare, each: time.Second / 2, jitter: time.Second / 2},
		"very slowly":      {pieces: bare, each: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 2))
			d := New(Size{64, 36}, true, slog.Default())
			d.Pictures = make(chan Frame, len(c.pieces))
			err := d.Stream(t.Context(), &wire{pieces: c.pieces[:1+9*time.Second/c.each], began: time.Now(), due: func(i int) time.Duration {
				return time.Duration(i)*c.each + time.Duration(random.Int64N(int64(cmp.Or(c.jitter, 1))))
			}})
			if err != nil || len(d.Pictures) < 2 {
				t.Fatalf("%s: %d pictures: %v", name, len(d.Pictures), err)
			}
			if first, second := <-d.Pictures, <-d.Pictures; (second.Stamp - first.Stamp - c.each).Abs() > c.each/10 {
				t.Errorf("%s: its first picture lasts %v", name, second.Stamp-first.Stamp)
			}
		})
	}
}
