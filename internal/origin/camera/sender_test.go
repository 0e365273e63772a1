package camera

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// The origins were out of reach for two and a half segments, and the feed was withdrawn meanwhile.
func TestBugPartsThatWaitedWhileTheFeedWasWithdrawnAreDropped(t *testing.T) {
	s := &sender{queue: make(chan parcel, queueLength)}
	film := func(parts int) {
		for range parts {
			s.post(ingest.Part{{1}}, s.next+1)
		}
	}
	film(24)
	var seqs []int
	s.queue <- parcel{seq: 3, parts: []ingest.Part{{{1}}}, began: time.Now().Add(time.Hour)} // filmed after the refusal
	close(s.queue)
	s.deliver(t.Context(), func(p parcel) error {
		if seqs = append(seqs, p.seq); len(seqs) == 1 {
			return ingest.Refuse(http.StatusGone, "withdrawn")
		}
		return nil
	})
	if !slices.Equal(seqs, []int{0, 3}) {
		t.Errorf("it put parts of the seqs %v", seqs)
	}
}

func TestBugAPartThatWaitedForItsSoundIsDatedByItsPictures(t *testing.T) {
	began := time.UnixMilli(1e12)
	s := &sender{queue: make(chan parcel, queueLength)}
	f := &footage{frames: [][][]byte{nil}, parameters: [][]byte{nil}, soundID: 2}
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
func TestBugPicturesThatWereOnTheirWayWhenTheFeedWasWithdrawnAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 5 * time.Second
		began, s := time.Now(), &sender{queue: make(chan parcel, queueLength)}
		go func() {
			defer close(s.queue)
			time.Sleep(delay)
			for range 7 * media.Parts {
				time.Sleep(media.PartTime)
				f := &footage{frames: [][][]byte{slices.Repeat([][]byte{{1}}, partFrames)}, parameters: [][]byte{nil}}
				if err := s.sendLive(f, time.Now().Add(-delay)); err != nil {
					t.Error(err)
				}
			}
		}()
		var gone bool
		var seqs []int
		s.deliver(t.Context(), func(p parcel) error {
			if gone {
				seqs = append(seqs, p.seq)
			} else if gone = time.Since(began) >= 9*time.Second; gone {
				return ingest.Refuse(http.StatusGone, "withdrawn")
			}
			return nil
		})
		if seqs = slices.Compact(seqs); !slices.Equal(seqs, []int{5, 6}) {
			t.Errorf("the new take has the seqs %v", seqs)
		}
	})
}

// burst is a source of which ffmpeg holds the first 2.5 s back, and then takes so long to encode each part.
type burst struct {
	encoding time.Duration
	hiccup   time.Duration // before the fourth part
	jitter   time.Duration // of every other part
}

// play films so many parts, and shows see each parcel with the time since the source began.
func (b burst) play(t *testing.T, s *sender, began time.Time, parts media.Position, see func(time.Duration, parcel)) {
	now := 2500 * time.Millisecond
	for at := range parts {
		if now = max(now+b.encoding, media.Position(0).Until(at+1)+time.Duration(at%2)*b.jitter); at == 3 {
			now += b.hiccup
		}
		f := &footage{frames: [][][]byte{slices.Repeat([][]byte{{1}}, partFrames)}, parameters: [][]byte{nil}}
		if err := s.sendLive(f, began.Add(now)); err != nil {
			t.Fatal(err)
		}
		if at == parts-1 {
			s.endShort()
		}
		for len(s.queue) > 0 {
			see(now, <-s.queue)
		}
	}
}

// A fan may change to any picture that the origins have, and should be shown the same instant. The camera comes, drops and returns.
func TestBugACamerasFirstSecondsAreDatedRightlyForAFanWhoIsNearlyLive(t *testing.T) {
	const ms = time.Millisecond
	for b, onAirBy := range map[burst]time.Duration{
		{}: 3200 * ms, {encoding: 40 * ms}: 3800 * ms, {encoding: 100 * ms}: 5600 * ms, {encoding: 140 * ms}: 9000 * ms,
		{encoding: 40 * ms, hiccup: 700 * ms}: 4600 * ms, {jitter: 150 * ms}: 4800 * ms,
	} {
		s := &sender{queue: make(chan parcel, queueLength)}
		var told media.Dates
		for _, began := range []time.Time{time.UnixMilli(1e12), time.UnixMilli(1e12 + 17_000)} {
			first, end := s.next, s.next
			b.play(t, s, began, datingParts, func(now time.Duration, p parcel) {
				if p.given == 0 {
					told = told.Merge(p.feed.Dates)
				}
				if media.PositionOf(p.seq, p.given) != end || end == first && now > onAirBy {
					t.Errorf("%+v: after %v, position %d is followed by part %d of seq %d", b, now, end, p.given, p.seq)
				}
				end = media.PositionOf(p.seq, len(p.parts))
				for at := first; at < end; at++ {
					if off := told.FilmedAt(media.Position(0).Until(at)).Sub(media.InstantOf(began.Add(first.Until(at)))); off.Abs() > 100*ms {
						t.Fatalf("%+v: after %v, position %d is dated %v off", b, now, at, off)
					}
				}
			})
			if end != first+datingParts {
				t.Errorf("%+v: the parts from %d end at %d", b, first, end)
			}
		}
	}
}

func TestASourceThatNeverCatchesUpLosesNoPart(t *testing.T) {
	for parts, want := range map[media.Position]int{1: 2, 10: 10, 13: 14, 70: 70} { // an empty part ends a seq short
		var got int
		s := &sender{queue: make(chan parcel, queueLength)}
		burst{encoding: 175 * time.Millisecond}.play(t, s, time.UnixMilli(1e12), parts, func(now time.Duration, p parcel) {
			if len(p.feed.Dates) == 0 || got == 0 && now > 2500*time.Millisecond+ingest.DatingTime {
				t.Errorf("after %v, seq %d leaves with the dates %v", now, p.seq, p.feed.Dates)
			}
			got += len(p.parts) - p.given
		})
		if got != want {
			t.Errorf("of %d parts, %d left", parts, got)
		}
	}
}
