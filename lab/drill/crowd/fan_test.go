package crowd

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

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
