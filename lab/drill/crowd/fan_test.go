package crowd

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/httpcall"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/receiver"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/viewer"
)

type countingPhone struct {
	Phone
	viewings int
}

func (p *countingPhone) Watch(string) int {
	p.viewings++
	return p.viewings
}

func (*countingPhone) Move([]viewer.Path) {}

func TestAColdPhoneOpensAtItsFirstTapAndMisreadsItsSignal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fan{crowd: &crowd{}, viewings: map[int]*viewing{}, Fan: Fan{
			Viewer: scenario.Viewer{Cold: true, SignalFactor: new(1.5), Paths: scenario.Paths{"L0": 100}},
			Events: map[int]scenario.Event{
				0: {AtS: 1, Do: scenario.Move, Paths: scenario.Paths{"L0": 2000}},
				1: {AtS: 2, Do: scenario.Move, Paths: scenario.Paths{"L0": 400}, Silent: true},
				2: {AtS: 3, Do: scenario.Leave},
				3: {AtS: 4, Do: scenario.Watch},
				4: {AtS: 5, Do: scenario.Watch},
			},
		}}
		clock, launches := cue.ClockAt(time.Now()), []string{}
		f.launch = func() error {
			f.phone, launches = &countingPhone{}, append(launches, fmt.Sprint(time.Since(clock.Zero), " ", f.paths()[0].SignalKbps))
			return nil
		}
		if err := f.act(t.Context(), clock); err != nil || !slices.Equal(launches, []string{"4s 3000"}) {
			t.Errorf("launched at these times, with these signals: %q, %v", launches, err)
		}
	})
}

func TestOnlySegmentsThatBeganToPlayAreWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fan{crowd: &crowd{}, phone: &countingPhone{}, viewings: map[int]*viewing{}}
		began := time.Now()
		receive := func(viewing, seq int, playsS float64, wasted int) {
			f.received(&viewer.Segment{Viewing: viewing, Seq: seq, Plays: began.Add(scenario.Duration(playsS)), Wasted: wasted})
		}
		want := func(lines ...[3]int) {
			t.Helper()
			var got [][3]int
			for _, line := range f.played(time.Now()) {
				got = append(got, [3]int{line.Watch, line.Seq, line.Wasted})
			}
			if !slices.Equal(got, lines) {
				t.Fatalf("watch, seq and wasted are %v, want %v", got, lines)
			}
		}

		f.tap(40, scenario.Event{Do: scenario.Watch})
		receive(1, 0, 0, 0)
		receive(1, 1, 2, 5)
		receive(1, 2, 4, 700)
		time.Sleep(time.Second)
		want([3]int{40, 0, 0})

		time.Sleep(2 * time.Second)
		f.tap(41, scenario.Event{Do: scenario.Watch})
		receive(2, 9, 3.1, 30)
		time.Sleep(2 * time.Second)
		want([3]int{40, 1, 5}, [3]int{41, 9, 730})
	})
}

// Both the real viewer and the baseline's players dial this way.
func TestAFansConnectionsKeepToTheTrueCeilingAfterASilentMove(t *testing.T) {
	const bytes, ceiling = 20_000, plan.Kbps(1000)
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, bytes)) }))
	defer link.Close()
	r, err := receiver.New()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	f := &fan{
		crowd: &crowd{Part: Part{Emulation: &Emulation{}}, receiver: r, names: map[string]string{link.Listener.Addr().String(): "L0"}},
		Fan:   Fan{Events: map[int]scenario.Event{0: {Do: scenario.Move, Paths: scenario.Paths{"L0": ceiling}, Silent: true}}},
	}
	f.ceilings.set(scenario.Paths{"L0": 1_000_000})
	if err := f.act(t.Context(), cue.ClockAt(time.Now())); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	answer, err := httpcall.Do(t.Context(), &http.Client{Transport: &http.Transport{DialContext: f.dialer(), DisableKeepAlives: true}}, http.MethodGet, link.URL, nil, bytes)
	if took := time.Since(began); err != nil || len(answer.Bytes) != bytes || took < ceiling.Time(bytes-4<<10) {
		t.Errorf("it took %v: %v", took, err)
	}
}
