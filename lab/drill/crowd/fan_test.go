package crowd

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/venue"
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
		clock, launches := cue.Clock{Zero: time.Now()}, []string{}
		f.launch = func() error {
			f.phone, launches = &countingPhone{}, append(launches, fmt.Sprint(time.Since(clock.Zero), " ", f.paths()[0].SignalKbps))
			return nil
		}
		if err := f.act(t.Context(), clock); err != nil || !slices.Equal(launches, []string{"4s 3000"}) {
			t.Errorf("launched at these times, with these signals: %q, %v", launches, err)
		}
	})
}

var video = bytes.Repeat([]byte{7}, media.PartAlign)

// film makes the first parts of a segment, which plays from a time on.
func film(viewing, seq, parts int, plays time.Time) (all []*viewer.Part) {
	describer := media.NewDescriber(media.Header{Ref: media.Ref{Seq: seq}})
	for i := range parts {
		all = append(all, &viewer.Part{
			Viewing: viewing, Header: describer.Next(video), Pieces: []viewer.Piece{{Video: video}},
			Plays: plays.Add(time.Duration(i) * media.PartTime),
		})
	}
	return all
}

func digestOf(parts int) string { return fmt.Sprintf("%x", sha256.Sum256(bytes.Repeat(video, parts))) }

func TestOnlyPartsThatBeganToPlayAreWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fan{crowd: &crowd{Part: Part{Links: []venue.Link{{Name: "L0"}}}}, phone: &countingPhone{}, viewings: map[int]*viewing{}}
		began := time.Now()
		receive := func(viewing, seq, parts int, playsS float64, wasted int) {
			all := film(viewing, seq, parts, began.Add(scenario.Duration(playsS)))
			all[parts-1].Wasted = wasted
			for _, p := range all {
				f.received(p)
			}
		}
		want := func(eveningOver bool, lines ...[4]int) {
			t.Helper()
			var got [][4]int
			for _, line := range f.played(time.Now(), eveningOver) {
				n := len(line.Parts)
				got = append(got, [4]int{line.Watch, line.Seq, n, line.Wasted})
				if line.Bytes != n*len(video) || line.Links["L0"] != line.Bytes || line.SHA256 != digestOf(n) {
					t.Errorf("this is not of the parts that played: %+v", line)
				}
			}
			if !slices.Equal(got, lines) {
				t.Fatalf("watch, seq, parts and wasted are %v, want %v", got, lines)
			}
		}

		f.tap(40, scenario.Event{Do: scenario.Watch})
		receive(1, 0, 10, 0, 0)
		receive(1, 1, 10, 2, 5)
		receive(1, 2, 1, 4, 700)
		time.Sleep(time.Second)
		want(false)
		time.Sleep(time.Second)
		want(false, [4]int{40, 0, 10, 0})

		time.Sleep(900 * time.Millisecond)
		f.tap(41, scenario.Event{Do: scenario.Watch})
		receive(2, 9, 3, 3, 30) // it is left unfinished
		receive(2, 10, 2, 4, 0)
		time.Sleep(2 * time.Second)
		want(false, [4]int{40, 1, 5, 5}, [4]int{41, 9, 3, 730})
		want(true, [4]int{41, 10, 2, 0})
	})
}

func TestADigestIsNotTakenOnTrust(t *testing.T) {
	for name, c := range map[string]struct {
		afresh bool
		spoil  func(*viewer.Part)
	}{
		"a part that starts elsewhere": {false, func(p *viewer.Part) { p.Start[0]++ }},
		"bytes that were not checked":  {true, func(p *viewer.Part) { p.Pieces[0].Video = make([]byte, len(video)) }},
	} {
		parts := film(1, 0, 3, time.Now())
		c.spoil(parts[1])
		s := newSegment(parts[0], c.afresh)
		for _, p := range parts {
			s.add(p)
		}
		if s.line(3, record.Seconds, []venue.Link{{}}).SHA256 == digestOf(3) {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

// Both the real viewer and the baseline's players dial this way.
func TestAFansConnectionsKeepToTheTrueCeilingAfterASilentMove(t *testing.T) {
	const bytes, ceiling = 20_000, plan.Kbps(1000)
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, bytes)) }))
	defer link.Close()
	r, err := receiver.New(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	f := &fan{
		crowd: &crowd{Part: Part{Emulation: &Emulation{}}, receiver: r, names: map[string]string{link.Listener.Addr().String(): "L0"}},
		Fan:   Fan{Events: map[int]scenario.Event{0: {Do: scenario.Move, Paths: scenario.Paths{"L0": ceiling}, Silent: true}}},
	}
	f.ceilings.set(scenario.Paths{"L0": 1_000_000})
	if err := f.act(t.Context(), cue.Clock{Zero: time.Now()}); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	answer, err := httpcall.Do(t.Context(), &http.Client{Transport: &http.Transport{DialContext: f.dialer(), DisableKeepAlives: true}}, http.MethodGet, link.URL, nil, bytes)
	if took := time.Since(began); err != nil || len(answer.Bytes) != bytes || took < ceiling.Time(bytes-4<<10) {
		t.Errorf("it took %v: %v", took, err)
	}
}

func TestOnlyASteadyPhonesWritesAreCounted(t *testing.T) {
	var w writes
	tap := time.Now()
	for second := range 20 {
		w.unsampled.Add(3)
		w.sample(tap.Add(time.Duration(second)*time.Second), tap, second < 15)
	}
	if w.steady.Writes != 12 || w.steady.Seconds != 4 {
		t.Errorf("counted %+v", w.steady)
	}
}
