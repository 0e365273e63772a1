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

// shortSource has ffmpeg hold the first 2.5 s of a source back. The source drops after so many parts, and then fails to come again.
func shortSource(t *testing.T, parts media.Position) *sender {
	t.Helper()
	began, s := time.UnixMilli(1e12), newSender()
	for at := range parts {
		f := &footage{fps: frameRate, frames: [][][]byte{slices.Repeat([][]byte{{1}}, partFrames)}, parameters: [][]byte{nil}}
		if err := s.sendLive(f, began.Add(max(2500*time.Millisecond, media.Position(0).Until(at+1)))); err != nil {
			t.Fatal(err)
		}
	}
	s.endShort()
	s.endShort()
	return s
}

func TestASegmentIsNotPutAgainForItsDateAfterAWithdrawal(t *testing.T) {
	for refused := 1; refused <= media.Parts+1; refused++ {
		puts := 0
		synctest.Test(t, func(t *testing.T) {
			out := ingest.NewOutbox(t.Context(), func(context.Context, ingest.Parcel) error {
				if puts++; puts == refused {
					return ingest.Refuse(http.StatusGone, "withdrawn")
				}
				return nil
			}, 15)
			time.Sleep(time.Until(time.UnixMilli(1e12).Add(time.Minute))) // it has all been filmed by then
			for _, p := range shortSource(t, media.Parts).posted() {
				out.Post(p)
				synctest.Wait()
			}
			out.Close()
		})
		if puts != refused {
			t.Errorf("it made %d puts, though put %d was refused", puts, refused)
		}
	}
}

func TestOriginsEndWithTheCamerasDatesWheneverASourceDrops(t *testing.T) {
	for parts := media.Position(1); parts <= 6*media.Parts; parts++ {
		s, told, again := shortSource(t, parts), media.Dates(nil), 0
		var doubts media.Doubts
		for i, p := range s.posted() {
			if p.Sent == 0 {
				told, doubts = told.Merge(p.Feed.Dates), p.Feed.Doubts
			}
			if s.posted().again(i) {
				again++
			}
		}
		want := media.Dates{{Seq: 0, Filmed: 1e12}}
		if parts <= 12+media.Parts { // its backlog has not been over for a segment
			want[0].Filmed = media.Undated
		} else if doubted := slices.Equal(doubts.Stretches, []media.Stretch{{To: parts}}); doubted != (parts <= 4*media.Parts) {
			t.Errorf("a source of %d parts has the doubts %v", parts, doubts)
		}
		if !slices.Equal(told, want) || again > 1 {
			t.Errorf("of a source of %d parts the origins are told %v, with %d segments put again", parts, told, again)
		}
	}
}
