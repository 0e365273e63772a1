package origin_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var (
	withSound = ingest.Feed{Name: live.Name, Inits: slices.Repeat([][]byte{cmaftest.Header()}, 3), Sound: []ingest.Side{{Init: cmaftest.SoundHeader(2)}}}
	base      = media.TracksOf(0, media.FirstSound)
)

// trackOf is the parts of one track of a seq of withSound.
func trackOf(t *testing.T, seq int, track media.Track) [][]byte {
	if track.IsRung() {
		return chunks(t, cmaftest.Segment{Start: float64(2 * seq), Fill: byte(track)}.Bytes(), seq)
	}
	header, err := cmaf.ParseHeader(cmaftest.SoundHeader(2))
	rig.Must(t, err)
	parts, err := header.Split(cmaftest.Sound(seq), seq)
	rig.Must(t, err)
	return parts
}

// putTracks sends some of them in one call.
func putTracks(t *testing.T, c *ingest.Client, f ingest.Feed, seq int, some media.Tracks) error {
	parts := make([]ingest.Part, media.Parts)
	for track := range some.All() {
		for i, part := range trackOf(t, seq, track) {
			parts[i] = append(parts[i], part)
		}
	}
	return c.PutParcel(t.Context(), ingest.Parcel{Feed: f, Seq: seq, Tracks: some, Parts: parts})
}

// wantTracks waits until a link serves just some tracks of a seq, and tells phones of the rungs that are missing.
func wantTracks(t *testing.T, l rig.Link, feed string, seq int, want media.Tracks) {
	t.Helper()
	rig.Eventually(t, func() error {
		d, _ := l.Describe(feed)
		if missing := l.Missing(d.ID(), seq); missing != media.TracksOf(1, 2)&^want {
			return fmt.Errorf("%s/%d is said to lack the rungs %q", feed, seq, missing)
		}
		for track := range want.All() {
			video, err := l.Video(t.Context(), d.ID().TrackRef(seq, track))
			if err != nil || !bytes.Equal(video, slices.Concat(trackOf(t, seq, track)...)) {
				return errors.Join(fmt.Errorf("%s/%d lacks track %v", feed, seq, track), err)
			}
		}
		return nil
	})
}

func TestASeqExistsOnceItsBaseDoesAndGainsHigherRungsLater(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	c, l := r.Client(node.EncoderFolder), r.StartLink(0, nil)
	rig.Must(t, putTracks(t, c, withSound, 0, media.TracksOf(2)))
	rig.Must(t, putTracks(t, c, withSound, 0, media.TracksOf(0)))
	if time.Sleep(100 * time.Millisecond); len(seqsOf(t, r.Client(node.OperatorFolder), "main")) > 0 || len(l.Listing("main").Entries) > 0 {
		t.Fatal("the seq exists without its sound")
	}
	rig.Must(t, putTracks(t, c, withSound, 0, media.TracksOf(media.FirstSound)))
	waitForSeqs(t, r, "o0", "main", 0)
	wantTracks(t, l, "main", 0, base|media.TracksOf(2))
	for seq := 1; seq < 4; seq++ {
		rig.Must(t, putTracks(t, c, withSound, seq, base))
	}
	rig.Must(t, putTracks(t, c, withSound, 0, media.TracksOf(1)))
	wantTracks(t, l, "main", 0, base|media.TracksOf(1, 2))
	wantTracks(t, l, "main", 1, base)
}

func TestOriginsCopyTheRungsThatTheyLackAndACutKeepsWhatThereIs(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 2, nil)
	r.StartOrigins()
	feed := withSound
	feed.Name = media.ID{Feed: "main", Take: 1}.String()
	for seq := range 2 {
		rig.Must(t, putTracks(t, r.Client(node.EncoderFolder, "o0"), feed, seq, base))
		rig.Must(t, putTracks(t, r.Client(node.EncoderFolder, "o1"), feed, seq, base))
	}
	rig.Must(t, putTracks(t, r.Client(node.EncoderFolder, "o0"), feed, 0, media.TracksOf(2)))
	_, err := r.Client(node.OperatorFolder, "o0").Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", FirstSeq: new(0), Seconds: 4})
	rig.Must(t, err)
	waitFor(t, "o1 has saved it", func() bool {
		s, _ := r.Client(node.OperatorFolder, "o1").Find(t.Context(), "goal")
		return slices.Contains(s.SavedOn, "o1")
	})
	time.Sleep(time.Second) // for the copy of the camera's rung
	r.Stop("o0")
	wantTracks(t, r.StartLink(0, nil), "main", 0, base|media.TracksOf(2))
	r.Stop("o1")
	r.Start("o1", origin.Run)
	l := r.StartLink(1, nil)
	wantTracks(t, l, "goal", 0, base|media.TracksOf(2))
	wantTracks(t, l, "goal", 1, base)
}

func TestAReplaysSeqChangesOnlyForOneWithMoreTracks(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	c, clip := r.Client(node.EncoderFolder), withSound
	clip.Name, clip.Length = "clip", 1
	wantRefusal(t, putTracks(t, c, clip, 0, media.TracksOf(0, 1)), http.StatusBadRequest, "at least the tracks 0,sound0")
	rig.Must(t, putTracks(t, c, clip, 0, base|media.TracksOf(1)))
	wantRefusal(t, putTracks(t, c, clip, 0, base|media.TracksOf(2)), http.StatusConflict, "send those again")
	rig.Must(t, putTracks(t, c, clip, 0, base|media.TracksOf(1, 2)))
	r.Stop("o0")
	r.Start("o0", origin.Run)
	wantTracks(t, r.StartLink(0, nil), "clip", 0, base|media.TracksOf(1, 2))
}

func TestATakeMayBeSoundAlone(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	c, l := r.Client(node.EncoderFolder), r.StartLink(0, nil)
	radio := ingest.Feed{Name: "main", Inits: [][]byte{cmaftest.SoundHeader(2), nil, nil}}
	for seq := range 2 {
		rig.Must(t, c.Put(t.Context(), radio, seq, [][]byte{cmaftest.Sound(seq)}))
	}
	cut(t, r, "goal", "main", "o0")
	wantServed(t, l, "main", 1, [][]byte{slices.Concat(trackOf(t, 1, media.FirstSound)...)})
	waitFor(t, "the link has the cut", func() bool { _, known := l.Describe("goal"); return known })
	if d, _ := l.Describe("goal"); d.Tracks(nil) != 1 || d.Renditions[0].Kind != media.Sound || d.Renditions[0].Codecs != "mp4a.40.2" {
		t.Errorf("it is described as %+v", d.Renditions)
	}
}

func TestTracksThatCannotPlayTogetherAreRefusedByName(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, oneOrigin)
	r.Start("o0", origin.Run)
	picture, sound := cmaftest.Header(), cmaftest.SoundHeader(2)
	for words, edit := range map[string]func(*ingest.Feed){
		"10, 20, 40 or 50":            func(f *ingest.Feed) { f.Parts = 30 },
		"any rung but the lowest":     func(f *ingest.Feed) { f.Inits = [][]byte{nil, picture, picture} },
		"each rung has a picture":     func(f *ingest.Feed) { f.Inits = [][]byte{picture, sound, nil} },
		"only rung 0":                 func(f *ingest.Feed) { f.Inits = [][]byte{sound, nil, nil} },
		"which need inits":            func(f *ingest.Feed) { f.Inits = nil },
		"both have the track ID 1":    func(f *ingest.Feed) { f.Sound = []ingest.Side{{Init: cmaftest.SoundHeader(1)}} },
		"and no picture":              func(f *ingest.Feed) { f.Sound = []ingest.Side{{Init: picture}} },
		"at most 8 tracks of sound":   func(f *ingest.Feed) { f.Sound = slices.Repeat(f.Sound, 9) },
		"captions0: the language":     func(f *ingest.Feed) { f.Captions = []ingest.Side{{Language: "en\"glish"}} },
		"captions0: the role must be": func(f *ingest.Feed) { f.Captions = []ingest.Side{{Role: "loud"}} },
	} {
		feed := withSound
		edit(&feed)
		refusal, ok := errors.AsType[*ingest.Refusal](r.Client(node.EncoderFolder).Declare(t.Context(), feed))
		if !ok || !bytes.Contains([]byte(refusal.Reason), []byte(words)) {
			t.Errorf("got %v, want a refusal that says %q", refusal, words)
		}
	}
}

func TestRungsThatComeByTwoCallsMustLineUp(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, oneOrigin)
	r.Start("o0", origin.Run)
	c := r.Client(node.EncoderFolder)
	rig.Must(t, putTracks(t, c, withSound, 0, base))
	top := func(parts ...[]byte) error {
		return c.PutParcel(t.Context(), ingest.Parcel{Feed: withSound, Tracks: media.TracksOf(2), Parts: slices.Collect(slices.Chunk(parts, 1))})
	}
	wantRefusal(t, top(chunks(t, cmaftest.Segment{Start: 0.02}.Bytes(), 0)[0]), http.StatusUnprocessableEntity, "misaligned rungs")
	wantRefusal(t, top(trackOf(t, 0, 2)[0], nil), http.StatusUnprocessableEntity, "end at the same part")
}

func TestASoundThatTheFirstsHeaderWouldNotDecodeIsRefused(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	c, f := r.Client(node.EncoderFolder), withSound
	rig.Must(t, putTracks(t, c, f, 0, base))
	f.Name, f.Sound = "other", []ingest.Side{f.Sound[0], {Init: cmaftest.SoundHeader(3)}}
	if err := putTracks(t, c, f, 0, base); err == nil || !strings.Contains(err.Error(), "sound1: every sound must have the first one's track ID") {
		t.Errorf("got %v", err)
	}
}

func TestACutOfShedFootagePlaysAtOnceAndGainsItsRungsWhenTheyAreFilledIn(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 2, oneOrigin)
	r.Start("o0", origin.Run)
	c, l := r.Client(node.EncoderFolder), r.StartLink(0, nil)
	for seq := range 2 {
		rig.Must(t, putTracks(t, c, withSound, seq, base))
	}
	_, err := r.Client(node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", FirstSeq: new(0), Seconds: 4})
	rig.Must(t, err)
	wantTracks(t, l, "goal", 1, base)
	if all, err := r.Client(node.OperatorFolder).Replays(t.Context()); err != nil || all[0].ThinMs != 4000 {
		t.Errorf("it is listed as %+v: %v", all, err)
	}
	rig.Must(t, putTracks(t, c, withSound, 0, media.TracksOf(1)))
	wantTracks(t, l, "goal", 0, base|media.TracksOf(1))
	rig.Must(t, putTracks(t, c, withSound, 0, media.TracksOf(2)))
	rig.Must(t, putTracks(t, c, withSound, 1, media.TracksOf(1, 2)))
	for seq := range 2 {
		wantTracks(t, l, "goal", seq, base|media.TracksOf(1, 2))
	}
	waitFor(t, "it is saved again", func() bool {
		s, _ := r.Client(node.OperatorFolder).Find(t.Context(), "goal")
		return len(s.SavedOn) == 1 && s.ThinMs == 0
	})
	r.Stop("o0")
	r.Start("o0", origin.Run)
	l = r.StartLink(1, nil)
	for seq := range 2 {
		wantTracks(t, l, "goal", seq, base|media.TracksOf(1, 2))
	}
}

func TestAReplaysSeqTakesHigherRungsByThemselves(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	c, clip := r.Client(node.EncoderFolder), withSound
	clip.Name, clip.Length = "clip", 1
	wantRefusal(t, putTracks(t, c, clip, 0, media.TracksOf(1)), http.StatusBadRequest, "at least the tracks 0,sound0")
	rig.Must(t, putTracks(t, c, clip, 0, base))
	rig.Must(t, putTracks(t, c, clip, 0, media.TracksOf(1)))
	r.Stop("o0")
	r.Start("o0", origin.Run)
	rig.Must(t, putTracks(t, c, clip, 0, media.TracksOf(2))) // the others are on the disk alone
	r.Stop("o0")
	r.Start("o0", origin.Run)
	wantTracks(t, r.StartLink(0, nil), "clip", 0, base|media.TracksOf(1, 2))
}
