package origin_test

import (
	"slices"
	"testing"

	lacks "github.com/kestrel-fabric/kestrel/internal/core/cut"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Each request is made of one origin while the other is down, and the second time the camera has filmed more.
func TestARepeatOfAnyKindIsListedOnceAndStaysWithdrawn(t *testing.T) {
	for name, request := range map[string]func(now media.Instant) ingest.Cut{
		"with a key":  func(media.Instant) ingest.Cut { return ingest.Cut{Seconds: 4, Key: "press-1"} },
		"with no key": func(media.Instant) ingest.Cut { return ingest.Cut{Seconds: 4} },
		"relative marks": func(now media.Instant) ingest.Cut {
			return ingest.Cut{From: now - 3000, To: now - 1000, Relative: true}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 1, nil)
			try := func(o string, seqs int) string {
				r.Start(o, origin.Run)
				defer r.Stop(o)
				c := r.Client(node.EncoderFolder, o)
				for seq := range seqs {
					rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: live.Name, Dates: media.Dates{{Filmed: kickOff}}}, seq, r.Rungs(seq, 0)))
				}
				asked := request(kickOff + media.Instant(2000*seqs))
				asked.Name, asked.Feed, asked.ToNow = "goal", "main", true
				if o == "o0" { // its answer is lost, so all that the origin gets is the settled cut
					cameras, err := c.Cameras(t.Context())
					rig.Must(t, err)
					asked, err = asked.Keyed().Settle(cameras)
					rig.Must(t, err)
				}
				replay, err := c.Cut(t.Context(), asked)
				rig.Must(t, err)
				return replay.Name
			}
			first, repeat := try("o0", 2), try("o1", 5)
			r.StartOrigins()
			waitForSaved(t, r, "o0", repeat)
			waitForSaved(t, r, "o1", first)
			wantReplays(t, r, repeat)
			l, operator := r.StartLink(0, nil), r.Client(node.OperatorFolder)
			wantServed(t, l, first, 0, r.Rungs(0, 0))
			if w, err := operator.Withdraw(t.Context(), "goal"); !slices.Equal(w.FullNames, []string{repeat}) || !slices.Equal(w.Held, []string{first}) {
				t.Errorf("it is withdrawn as %+v: %v", w, err)
			}
			wantReplays(t, r)
			waitFor(t, "the first try no longer plays", func() bool { return len(l.Listing(first).Entries) == 0 })
			_, err := operator.Relist(t.Context(), first)
			rig.Must(t, err)
			wantServed(t, l, first, 0, r.Rungs(0, 0))
		})
	}
}

func TestNoListHasAReplayThatAnOriginWhichAnswersHasWithdrawn(t *testing.T) {
	t.Parallel()
	r := startApart(t, ingest.Feed{Name: firstGoal, Length: 1}, ingest.Feed{Name: firstGoal, Length: 1})
	withdraw(t, r.Client(node.OperatorFolder, "o1"), "goal")
	operator := r.Client(node.OperatorFolder)
	waitFor(t, "both origins answer in time", func() bool {
		replays, err := operator.Replays(t.Context())
		heard := err == nil && len(operator.Unheard()) == 0
		if heard && len(replays) > 0 {
			t.Errorf("it lists %+v", replays)
		}
		return heard
	})
	if edited, err := operator.Retitle(t.Context(), firstGoal, "1-0"); !ingest.Gone(err) && len(operator.Unheard()) == 0 {
		t.Errorf("it is retitled as %+v: %v", edited, err)
	}
}

func TestACutDoesNotBlameACameraForVideoThatAnUnheardOriginMayHave(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.Start("o0", origin.Run)
	rig.Must(t, r.Client(node.EncoderFolder, "o0").Put(t.Context(), ingest.Feed{Name: live.Name, Dates: media.Dates{{Filmed: kickOff}}}, 0, r.Rungs(0, 0)))
	operator := r.Client(node.OperatorFolder)
	replay, err := operator.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: kickOff, To: kickOff + 4000})
	if len(replay.Lacks) != 1 || replay.Lacks[0].Why != lacks.Unheard || !slices.Equal(operator.Unheard(), []string{"o1"}) {
		t.Errorf("it lacks %v, and %v are unheard: %v", replay.Lacks, operator.Unheard(), err)
	}
}
