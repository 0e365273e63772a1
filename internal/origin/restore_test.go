package origin_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// A full venue loses both disks. One origin goes on alone, and is then given the backup by the manual's own command.
func TestARestoreKeepsTheReplaysThatWereMadeSince(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, func(v *venue.Venue) { v.MaxReplays = 4 })
	o0, o1 := r.StartOrigins()
	manual, err := os.ReadFile("../../docs/operating.md")
	rig.Must(t, err)
	dir := t.TempDir()
	shell := func(script string) {
		if said, err := exec.CommandContext(t.Context(), "sh", "-ec", "cd "+dir+"; "+script).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, said)
		}
	}
	upload := func(when string, names ...string) {
		c := r.Client(node.EncoderFolder, "o0")
		for _, name := range names {
			rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: name, Title: when + " " + name, Length: 1}, 0, r.Rungs(0, 0)))
		}
	}
	upload("old", "a", "b", "c", "goal")
	r.Stop("o0")
	r.Stop("o1")
	shell(fmt.Sprintf("(cd %[1]s; tar -c *.kestrel) >replays.tar; rm -r %[1]s %[2]s", o0.DataDir, o1.DataDir))
	r.Launch("o0", origin.Run)
	upload("new", "goal", "save")
	r.Stop("o0")
	shell(strings.ReplaceAll(regexp.MustCompile("tar -xf replays.tar[^`]*").FindString(string(manual)), "/var/lib/kestrel/origin/data", o0.DataDir))
	r.StartOrigins()
	operator := r.Client(node.OperatorFolder)
	wantTitles := func(want ...string) {
		rig.Eventually(t, func() error {
			replays, err := operator.Replays(t.Context())
			var titles []string
			for _, replay := range replays {
				if len(replay.SavedOn) == 2 {
					titles = append(titles, replay.Title)
				}
			}
			if slices.Sort(titles); !slices.Equal(titles, want) {
				return fmt.Errorf("the origins keep %q: %w", titles, err)
			}
			return nil
		})
	}
	wantTitles("new goal", "new save", "old a", "old b", "old c", "old goal")
	upload("then", "x", "y")
	wantTitles("new goal", "new save", "old c", "old goal", "then x", "then y")
}

// Each origin has settled a "goal" of its own, and has yet to hear of the other's. The operator reaches both.
func TestAShortNameWithdrawsOneReplayAtMostWhileTheOriginsAreApart(t *testing.T) {
	r := rig.New(t, 0, nil)
	both := r.Venue.Origins
	for i, o := range both {
		r.Venue.Origins = both[i : i+1]
		r.Start(o.Name, origin.Run)
		rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), ingest.Feed{Name: "goal", Length: 1}, 0, r.Rungs(0, byte(i))))
	}
	r.Venue.Origins = both
	w, err := r.Client(node.OperatorFolder).Withdraw(t.Context(), "goal")
	if len(w.FullNames) > 0 {
		t.Errorf("it withdrew %v", w.FullNames)
	}
	wantRefusal(t, err, http.StatusConflict, "stands for both")
}

func TestOriginsRefuseAClipThatWouldPushOutMostReplays(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, func(v *venue.Venue) { v.ReplaysMB = 4 })
	_, o1 := r.StartOrigins()
	all := r.Venue.ReplaysMB << 20 / r.Venue.Window().SeqBytes()
	declare := func(name string, length int) error {
		return r.Client(node.OperatorFolder, "o1").Declare(t.Context(), ingest.Feed{Name: name, Length: length, WhenWhole: true})
	}
	rig.Must(t, declare("first", all*3/4))
	wantRefusal(t, declare("film", all/2+1), http.StatusInsufficientStorage, "has room for")
	r.Stop("o0")
	r.Stop("o1")
	rig.Must(t, os.RemoveAll(o1.DataDir))
	r.Launch("o1", origin.Run)
	wantRefusal(t, declare("film", all/2+1), http.StatusInsufficientStorage, "while an origin is away")
	rig.Must(t, declare("film", all/2))
}
