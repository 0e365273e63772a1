package drill

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func TestAMoveOpensNewPathsEarlyAndClosesOldOnesOnTime(t *testing.T) {
	s := &scenario.Scenario{
		Viewers: []scenario.Viewer{{Paths: scenario.Paths{"L0": 100, "L1": 200}}},
		Events:  []scenario.Event{{AtS: 1, Do: scenario.Move, Paths: scenario.Paths{"L1": 300, "L2": 400}}},
	}
	want := []reshaping{{1 - pathLeadS, 0, scenario.Paths{"L2": 400}}, {1, 0, scenario.Paths{"L0": 0, "L1": 300}}}
	if got := reshapings(s); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAStarvedProcessRunsForItsPercentageAndIsLeftRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, signals := time.Now(), ""
		undo := starve(t.Context(), 5, func(s syscall.Signal) { signals += fmt.Sprintf("%v at %v, ", s, time.Since(began)) })
		time.Sleep(150 * time.Millisecond)
		want := fmt.Sprintf("%[1]v at 5ms, %[2]v at 100ms, %[1]v at 105ms, %[2]v at 150ms, ", syscall.SIGSTOP, syscall.SIGCONT)
		if err := undo(); err != nil || signals != want {
			t.Errorf("got %s%v", signals, err)
		}
	})
}

func TestAProgramThatIsRebuiltDuringADrillStillStartsAsItWas(t *testing.T) {
	h := &Hall{Setup: Setup{Programs: t.TempDir(), Disks: t.TempDir()}}
	install := func(file string) {
		for _, name := range []string{Product, Lab} {
			_ = os.Remove(h.Program(name))
			if err := os.Symlink(filepath.Join("/bin", file), h.Program(name)); err != nil {
				t.Fatal(err)
			}
		}
	}
	install("true")
	if err := h.holdPrograms(t.Context()); err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	install("false")
	if err := h.command(Product, 1).Run(); err != nil {
		t.Error(err)
	}
}

func TestSetChangesOneKeyAndNamesAWrongOne(t *testing.T) {
	v := venue.Default()
	if err := Set([]string{"ladder_kbps=[1, 2]"})(v); err != nil || len(v.Ladder) != 2 || v.Name != venue.Default().Name {
		t.Errorf("got %+v, %v", v, err)
	}
	if err := Set([]string{"no.such=1"})(v); err == nil || !strings.Contains(err.Error(), "no.such") {
		t.Errorf("got %v", err)
	}
}
