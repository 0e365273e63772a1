package camera

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// posted is an outbox that only keeps what it is given.
type posted []ingest.Parcel

func (l *posted) Post(p ingest.Parcel) { *l = append(*l, p) }
func (l *posted) Close()               {}

func newSender() *sender { return &sender{out: new(posted)} }

// posted is all that a newSender has posted.
func (s *sender) posted() posted { return *s.out.(*posted) }

// again tells whether a parcel has no part that the one before it lacked.
func (l posted) again(i int) bool {
	return i > 0 && l[i].Seq == l[i-1].Seq && len(l[i].Parts) == len(l[i-1].Parts)
}

// withdrawnAt makes a sender whose first call from some time on is refused for a withdrawal. It lists the seqs that are put after that.
func withdrawnAt(t *testing.T, at time.Time) (_ *sender, seqs *[]int) {
	gone, seqs := false, new([]int)
	return &sender{out: ingest.NewOutbox(t.Context(), func(_ context.Context, p ingest.Parcel) error {
		if gone {
			*seqs = slices.Compact(append(*seqs, p.Seq))
		} else if gone = !time.Now().Before(at); gone {
			return ingest.Refuse(http.StatusGone, "withdrawn")
		}
		return nil
	}, 15)}, seqs
}

func TestAPartThatWaitedForItsSoundIsDatedByItsPictures(t *testing.T) {
	began := time.UnixMilli(1e12)
	s := newSender()
	f := &footage{fps: frameRate, frames: [][][]byte{nil}, parameters: [][]byte{nil}, soundID: 2}
	for frame := range 20 * frameRate {
		for f.frames[0] = append(f.frames[0], []byte{1}); f.ready(false); {
			if err := s.sendLive(f, began.Add(time.Duration(frame+1)*time.Second/frameRate)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if off := s.feed.Dates.FilmedAt(18*time.Second).Sub(media.InstantOf(began)) - 18*time.Second; off.Abs() > media.DateError {
		t.Errorf("it is dated %v late", off)
	}
}

// The feed is withdrawn 9 s after the camera began to film, when the encoder has been given only the first 4 s.
func TestPicturesThatWereOnTheirWayWhenTheFeedWasWithdrawnAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 5 * time.Second
		s, seqs := withdrawnAt(t, time.Now().Add(9*time.Second))
		time.Sleep(delay)
		for range 7 * media.Parts {
			time.Sleep(media.PartTime)
			f := &footage{fps: frameRate, frames: [][][]byte{slices.Repeat([][]byte{{1}}, partFrames)}, parameters: [][]byte{nil}}
			if err := s.sendLive(f, time.Now().Add(-delay)); err != nil {
				t.Error(err)
			}
		}
		if s.stop(); !slices.Equal(*seqs, []int{5, 6}) {
			t.Errorf("the new take has the seqs %v", *seqs)
		}
	})
}

// ffmpeg holds a source's first 2.5 s back, and the source drops before a seq has begun on time. The origins hold its first date,
// which is late, until they are told otherwise.
func TestASourceThatDropsAtOnceKeepsNoLateDate(t *testing.T) {
	began := time.UnixMilli(1e12)
	for parts := media.Position(13); parts < 2*media.Parts; parts++ {
		s := newSender()
		for at := range parts {
			f := &footage{fps: frameRate, frames: [][][]byte{slices.Repeat([][]byte{{1}}, partFrames)}, parameters: [][]byte{nil}}
			if err := s.sendLive(f, began.Add(max(2500*time.Millisecond, media.Position(0).Until(at+1)))); err != nil {
				t.Fatal(err)
			}
		}
		s.endShort()
		var told media.Dates
		for _, p := range s.posted() {
			if p.Sent == 0 {
				told = told.Merge(p.Feed.Dates)
			}
		}
		if want := (media.Dates{{Seq: 0, Filmed: media.Undated}}); !slices.Equal(told, want) {
			t.Errorf("of a source of %d parts the origins are told %v", parts, told)
		}
	}
}

// wantNoLateDate has ffmpeg hold all of a short source back for 2.5 s, and then take so long for each part, and longer for the last.
// What the origins are told should date the source rightly or not at all.
func wantNoLateDate(t *testing.T, parts media.Position, each, stall time.Duration) {
	t.Helper()
	began, s := time.UnixMilli(1e12), newSender()
	left := began.Add(2500 * time.Millisecond)
	for at := range parts {
		if left = left.Add(each); at == parts-1 {
			left = left.Add(stall)
		}
		f := &footage{fps: frameRate, frames: [][][]byte{slices.Repeat([][]byte{{1}}, partFrames)}, parameters: [][]byte{nil}}
		if err := s.sendLive(f, left); err != nil {
			t.Fatal(err)
		}
	}
	s.endShort()
	var told media.Dates
	for _, p := range s.posted() {
		if p.Sent == 0 {
			told = told.Merge(p.Feed.Dates)
		}
	}
	if filmed := told.FilmedAt(0); filmed != 0 && filmed.Sub(media.InstantOf(began)).Abs() > media.DateError {
		t.Errorf("a source of %d parts is dated %v late", parts, filmed.Sub(media.InstantOf(began)))
	}
}

func TestOriginsHearThatASourceIsUndatedThoughItEndsWithAWholeSegment(t *testing.T) {
	for parts := media.Position(1); parts <= 2*media.Parts; parts++ {
		wantNoLateDate(t, parts, 100*time.Millisecond, 0)
	}
}

// One source gains only a twentieth on the clock, and one stalls before its last part.
func TestAShortSourceThatOnlySeemsToHaveCaughtUpIsNotMisdated(t *testing.T) {
	wantNoLateDate(t, 12, 190*time.Millisecond, 0)
	wantNoLateDate(t, 12, 100*time.Millisecond, 300*time.Millisecond)
}

// The camera's wire stalls from 11 s to 15.8 s, and the feed is withdrawn meanwhile. Every part takes 0.3 s through ffmpeg.
func TestPicturesThatAStallHeldUpOverAWithdrawalAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalled, healed, transit = 11 * time.Second, 15800 * time.Millisecond, 300 * time.Millisecond
		began := time.Now()
		s, seqs := withdrawnAt(t, began.Add(healed))
		for at := range media.PositionOf(11, 0) {
			leaves := media.Position(0).Until(at + 1)
			if leaves > stalled {
				leaves = max(leaves, healed)
			}
			time.Sleep(max(10*time.Millisecond, time.Until(began.Add(leaves+transit))))
			f := &footage{fps: frameRate, frames: [][][]byte{slices.Repeat([][]byte{{1}}, partFrames)}, parameters: [][]byte{nil}}
			if err := s.sendLive(f, time.Now()); err != nil {
				t.Error(err)
			}
		}
		if s.stop(); !slices.Equal(*seqs, []int{9, 10}) {
			t.Errorf("the new take has the seqs %v", *seqs)
		}
	})
}
