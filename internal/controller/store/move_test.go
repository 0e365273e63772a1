package store

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/marks"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestTheCopyHasARecordBeforeItIsConfirmed(t *testing.T) {
	s, _, _ := openStore(t)
	m := &Mover{store: s}
	m.has.Store(&carried{Store: "etcd"})
	s.mover = m
	if err := s.SetDrain(t.Context(), OfLink(1), Drain{On: true}); err != nil || !isDrained(m.has.Load().Records["drain/1"]) {
		t.Errorf("the copy has %+v: %v", m.has.Load(), err)
	}
}

const drained = marks.LegacyDrained

// bring is a controller's move with one copy.
func bring(t *testing.T, s *Store, c carried) error {
	m := &Mover{store: s}
	if err := m.arrive(t.Context(), c, []carried{c}); err != nil {
		return err
	}
	return m.give(t.Context(), c)
}

func wantRefusal(t *testing.T, s *Store, c carried) {
	t.Helper()
	before := must(s.Register().Read(t.Context()))
	if err := bring(t, s, c); !strings.Contains(fmt.Sprint(err), "used before") || !maps.Equal(before, must(s.Register().Read(t.Context()))) {
		t.Errorf("the move ends with %v, and the store has %v", err, must(s.Register().Read(t.Context())))
	}
}

func TestACopyFromBeforeAMoveEmptiesNoStore(t *testing.T) {
	old := carried{Store: "embedded", Epoch: 3, Records: map[string]register.Record{"drain/1": {Version: 2}}}
	for name, movedAt := range map[string]plan.Epoch{"before the copy's last leader": 2, "in the copy's epoch": 3, "later": 5, "by an earlier release": 0} {
		s, _, _ := openStore(t)
		if movedAt > 0 {
			rig.Must(t, bring(t, s, carried{Store: old.Store, Epoch: movedAt, Records: old.Records}))
		}
		if movedAt != 2 {
			rig.Must(t, (&Mover{store: s}).give(t.Context(), carried{Epoch: 9}))
		}
		rig.Must(t, s.SetDrain(t.Context(), OfLink(1), Drain{true, must(s.Drain(t.Context(), OfLink(1))).Version}))
		rig.Must(t, s.SetDrain(t.Context(), OfLink(2), Drain{On: true}))
		if err := bring(t, s, old); (err == nil) != (movedAt > 0) || len(must(s.Drains(t.Context()))) != 2 {
			t.Errorf("after a move %s, the drains are %v: %v", name, must(s.Drains(t.Context())), err)
		}
	}
}

func TestAnotherVenuesMoveDoesNotPassForThisOnes(t *testing.T) {
	s, _, _ := openStore(t)
	copyOf := func(history string, drain register.Record) carried {
		return carried{Store: "embedded", Epoch: 3, Records: map[string]register.Record{historyKey: {Version: 1, Value: history}, "drain/1": drain}}
	}
	rig.Must(t, bring(t, s, copyOf("trial", register.Record{Version: 2})))
	wantRefusal(t, s, copyOf("own", register.Record{Version: 1, Value: drained}))
}

func TestAMoveDuringARollbackBringsNoUndoneDrainBack(t *testing.T) {
	for _, since := range []map[string]register.Record{{"drain/1": {Version: 2}}, nil} { // with witnesses, and without
		s, _, _ := openStore(t)
		rig.Must(t, (&Mover{store: s}).give(t.Context(), carried{Epoch: 9, Records: since}))
		wantRefusal(t, s, carried{Store: "embedded", Epoch: 3, Records: map[string]register.Record{"drain/1": {Version: 1, Value: drained}}})
	}
}

func TestADrainOnTheOldSideOfAForcedMoveIsKept(t *testing.T) {
	s, _, _ := openStore(t)
	rig.Must(t, bring(t, s, carried{Store: "old", Epoch: 3}))
	rig.Must(t, s.SetDrain(t.Context(), OfLink(1), Drain{}))
	rig.Must(t, bring(t, s, carried{Store: "old", Epoch: 9, Records: map[string]register.Record{"drain/1": {Version: 1, Value: drained}}}))
	if !must(s.Drains(t.Context()))[OfLink(1)] {
		t.Error("the later drain is lost")
	}
}

// A controller with an empty disk knows of no move. It may lead before the others come, and copy the witnesses' records.
func TestAStoreThatHasNothingOfItsOwnTakesAMove(t *testing.T) {
	s, _, _ := openStore(t)
	m, drain := &Mover{store: s}, register.Record{Version: 3, Value: drained}
	must(m.readNamed(t.Context()))
	rig.Must(t, m.give(t.Context(), carried{Epoch: 9, Records: map[string]register.Record{"drain/1": drain}}))
	own := carried{Store: "embedded", Epoch: 3, Records: map[string]register.Record{historyKey: {Version: 1, Value: "own"}, "drain/1": drain, "drain/2": drain}}
	rig.Must(t, bring(t, s, own))
	if all := must(m.readNamed(t.Context())); all[historyKey].Value != "own" || all["drain/2"] != drain {
		t.Errorf("the store has %v", all)
	}
}

func TestAStoreThatHasLostRecordsTakesNoWriteUntilTheyAreBack(t *testing.T) {
	s, _, _ := openStore(t)
	m := &Mover{store: s, outside: true}
	m.has.Store(&carried{Store: "etcd", Records: map[string]register.Record{"list": {Version: 3, Value: "a b c"}}})
	s.mover = m
	if _, err := s.Register().Read(t.Context()); err == nil || s.Register().Write(t.Context(), "list", 0, "d") == nil {
		t.Error("it answers as if the list were empty")
	}
	rig.Must(t, m.give(t.Context(), *m.has.Load()))
	rig.Must(t, s.Register().Write(t.Context(), "list", 3, "a b c d"))
}

// Link 4's drain is undone since the loss, which could not name the backup's.
func TestABackupsDrainOverrulesAWitnessThatIsBehindIt(t *testing.T) {
	s, _, _ := openStore(t)
	witnessed := map[string]register.Record{"drain/1": {Version: 2}, "drain/2": {Version: 1, Value: drained}, "drain/3": {Version: 4}}
	backup := map[string]register.Record{"drain/2": {Version: 2}}
	for _, key := range []string{"drain/1", "drain/3", "drain/4", "drain/5"} {
		backup[key] = register.Record{Version: 3, Value: drained}
	}
	for key, r := range witnessed {
		must(records{s}.join(t.Context(), key, r))
	}
	rig.Must(t, s.SetDrain(t.Context(), OfLink(4), Drain{}))
	rig.Must(t, s.Restore(t.Context(), backup))
	if got := must(s.Drains(t.Context())); !maps.Equal(got, map[Target]bool{OfLink(1): true, OfLink(4): true, OfLink(5): true}) {
		t.Errorf("the drains are %v", got)
	}
}

func TestACopyFromBeforeALossOverwritesNothingThatWasConfirmedSince(t *testing.T) {
	old := carried{Store: "etcd", Records: map[string]register.Record{historyKey: {Version: 1, Value: "old"}, "drain/1": {Version: 4}, "drain/2": {Version: 1, Value: drained}}}
	for _, written := range []bool{false, true} {
		s, _, _ := openStore(t)
		m := &Mover{store: s, outside: true}
		if must(records{s}.join(t.Context(), historyKey, register.Record{Version: 2, Value: "new, and has moved"})); written {
			rig.Must(t, s.SetDrain(t.Context(), OfLink(1), Drain{On: true}))
		}
		err := m.give(t.Context(), old)
		if drains := must(s.Drains(t.Context())); (err != nil) != written || drains[OfLink(1)] != written || drains[OfLink(2)] == written {
			t.Errorf("with a write since the loss (%v), the drains are %v: %v", written, drains, err)
		}
	}
}

func TestABackupsDrainOverrulesAnOlderDisk(t *testing.T) {
	s, _, _ := openStore(t)
	m := &Mover{store: s, disk: disk(t.TempDir())}
	rig.Must(t, s.SetDrain(t.Context(), OfLink(1), Drain{}))
	rig.Must(t, s.SetDrain(t.Context(), OfLink(2), Drain{On: true}))
	backup := carried{Store: "embedded", Records: must(m.readNamed(t.Context()))}
	backup.Records["drain/1"] = register.Record{Version: 2, Value: drained}
	rig.Must(t, backup.write(filepath.Join(string(m.disk), carriedFile+".restored")))
	rig.Must(t, s.SetDrain(t.Context(), OfLink(2), Drain{Version: 1})) // since the loss
	rig.Must(t, m.Restored(func(b map[string]register.Record) error { return s.Restore(t.Context(), b) }))
	if got := must(s.Drains(t.Context())); !maps.Equal(got, map[Target]bool{OfLink(1): true}) {
		t.Errorf("the drains are %v", got)
	}
}

func TestACopyUndoesNoDrainOfAStoreThatWasLedAfterIt(t *testing.T) {
	s, _, _ := openStore(t)
	m := &Mover{store: s}
	left := carried{Store: "etcd", Epoch: 5, Records: must(m.readNamed(t.Context()))}
	left.Records["drain/1"] = register.Record{Version: 2}
	rig.Must(t, m.give(t.Context(), carried{Epoch: 9}))
	rig.Must(t, s.SetDrain(t.Context(), OfLink(1), Drain{On: true}))
	if rig.Must(t, bring(t, s, left)); !must(s.Drains(t.Context()))[OfLink(1)] {
		t.Error("the drain is lost")
	}
}

func TestARestoreAfterAMoveUndoesNoNewerDrain(t *testing.T) {
	s, _, _ := openStore(t)
	rig.Must(t, bring(t, s, carried{Store: "embedded"}))
	rig.Must(t, s.SetDrain(t.Context(), OfLink(1), Drain{On: true}))
	rig.Must(t, s.Restore(t.Context(), map[string]register.Record{"drain/1": {Version: 2}}))
	if !must(s.Drains(t.Context()))[OfLink(1)] {
		t.Error("the drain is lost")
	}
}

func TestWhatReturnsAfterARestoreDoesNotOutrankTheBackup(t *testing.T) {
	s, _, _ := openStore(t)
	rig.Must(t, s.Restore(t.Context(), map[string]register.Record{"drain/1": {Version: 2}}))
	if isDrained(must(records{s}.join(t.Context(), "drain/1", register.Record{Version: 1, Value: drained}))) {
		t.Error("the drain is back")
	}
}

func TestABackupOverrulesAnOlderCopy(t *testing.T) {
	s, _, _ := openStore(t)
	rig.Must(t, bring(t, s, carried{Store: "etcd", Records: map[string]register.Record{"drain/1": {Version: 1}}}))
	rig.Must(t, s.Restore(t.Context(), map[string]register.Record{"drain/1": {Version: 2, Value: drained}}))
	if !must(s.Drains(t.Context()))[OfLink(1)] {
		t.Error("the drain is lost")
	}
}
