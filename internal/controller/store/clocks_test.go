package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestTheClocksTellASnapshotFromAStop(t *testing.T) {
	then := clocks{time.Hour, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()}
	for name, c := range map[string]struct {
		sinceBoot, byDate time.Duration
		want              breaks
	}{
		"a restart":         {3 * time.Second, 3 * time.Second, breaks{}},
		"a leap second":     {3 * time.Second, 2 * time.Second, breaks{}},
		"a long stop":       {time.Hour, time.Hour, breaks{LongStopped: true}},
		"a recent snapshot": {time.Second, 5 * time.Second, breaks{Jumped: true}},
	} {
		now := clocks{then.Running + c.sinceBoot, then.RunningDate + int64(c.byDate)}
		seen := (&note{clocks: then}).sinceCommit(now)
		if later := (&note{breaks: seen, clocks: now}).sinceCommit(now); seen != c.want || later != c.want {
			t.Errorf("%s shows as %+v, and a beat later as %+v", name, seen, later)
		}
	}
}

// Otherwise two controllers that start again after a power cut would need an operator if the third died before their first commit.
func TestANewNoteHasHadNoLongStop(t *testing.T) {
	d := disk(filepath.Join(t.TempDir(), "data"))
	p := openProof(d, "c0", string(d))
	t.Cleanup(func() { p.close(); _ = os.Remove(p.path) })
	if seen := p.note.sinceCommit(readClocks()); seen != (breaks{}) {
		t.Errorf("it shows %+v", seen)
	}
}

// A snapshot may be taken between a commit and the note of it.
func TestOnlyAnEntryMadeAfterABreakEndsIt(t *testing.T) {
	p, before := &proof{note: note{breaks: breaks{true, true}}}, readClocks()
	before.RunningDate -= int64(time.Minute)
	if p.caughtUp(before); !p.note.Jumped {
		t.Error("an entry from before the jump has ended it")
	}
	if p.caughtUp(readClocks()); p.note.Jumped {
		t.Error("an entry from after the jump has not ended it")
	}
}
