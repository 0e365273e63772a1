package radio

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// saturate keeps every station's queue from emptying, and returns the share of all time that each gets.
func saturate(r *Radio[int], duration time.Duration, rates ...plan.Kbps) []float64 {
	const bytes = 6000
	stations, shares := make([]Station[int], len(rates)), make([]float64, len(rates))
	for i := range 2 * len(rates) {
		stations[i/2].Kbps = rates[i/2]
		r.Send(0, &stations[i/2], i/2, bytes)
	}
	for now := time.Duration(0); now < duration; {
		now = r.Advance(now, func(i int) {
			shares[i] += rates[i].Time(bytes).Seconds() / duration.Seconds()
			r.Send(now, &stations[i], i, bytes)
		})
	}
	return shares
}

func TestStationsGetEqualTimeOutOfWhatOthersLeave(t *testing.T) {
	for _, busy := range []float64{0, 0.28} {
		for i, share := range saturate(New[int](0, 0.88, busy, rand.New(rand.NewPCG(1, 2))), time.Hour/2, 5000, 14_000, 60_000) {
			if want := (0.88 - busy) / 3; math.Abs(share/want-1) > 0.03 {
				t.Errorf("with %v busy, station %d has %.3f of the time, not %.3f", busy, i, share, want)
			}
		}
	}
}

func TestWhatIsDropped(t *testing.T) {
	r, s := New[int](0, 1, 0, nil), &Station[int]{Kbps: 8000}
	if !r.Send(0, s, 0, QueueBytes) || r.Send(0, s, 1, 1) {
		t.Error("a station's queue is not of QueueBytes")
	}
	var arrived []int
	deliver := func(i int) { arrived = append(arrived, i) }
	r.Leave(s)
	r.Send(time.Second, s, 2, 1000)
	if next := r.Advance(time.Second, deliver); next != time.Second+time.Millisecond || r.Advance(next, deliver) != Never || len(arrived) != 1 || arrived[0] != 2 {
		t.Errorf("after a roam %v arrived, at %v", arrived, next)
	}
	r.Send(2*time.Second, s, 3, 1000)
	if r.Air = 0; r.Advance(time.Minute, deliver) != Never || len(arrived) > 1 || r.Send(time.Minute, s, 4, 1) {
		t.Error("a dead radio carries packets")
	}
}
