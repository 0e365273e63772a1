package plan

import (
	"testing"
	"time"
)

func TestRatesBytesAndTimesAgree(t *testing.T) {
	for _, c := range []struct {
		rate  Kbps
		time  time.Duration
		bytes int
	}{
		{800, SegmentTime, 200_000},
		{300_000, Slot, 18_750_000},
		{8, time.Millisecond, 1},
		{400_000_000, SegmentTime, 100_000_000_000},
	} {
		if got := c.rate.Bytes(c.time); got != c.bytes {
			t.Errorf("%+v: Bytes is %d", c, got)
		}
		if got := c.rate.Time(c.bytes); got != c.time {
			t.Errorf("%+v: Time is %v", c, got)
		}
		if got := RateOf(c.bytes, c.time); got != c.rate {
			t.Errorf("%+v: RateOf is %d", c, got)
		}
	}
}

func TestNothingIsDividedByZero(t *testing.T) {
	if got := Kbps(0).Time(125); got != time.Second {
		t.Errorf("125 bytes at no rate take %v, want the second that 1 kbit/s takes", got)
	}
	if got := RateOf(1, 0); got != 8000 {
		t.Errorf("a byte in no time is %d kbit/s, want that of a byte in a microsecond", got)
	}
}

func TestPlansAreOrderedByEpochThenSlot(t *testing.T) {
	ordered := []ID{{}, {1, 0}, {1, 900}, {2, 1}, {2, 2}}
	for i, a := range ordered {
		for j, b := range ordered {
			if a.Before(b) != (i < j) {
				t.Errorf("%v before %v is %v", a, b, a.Before(b))
			}
		}
	}
}

func TestFindingAShare(t *testing.T) {
	p := Plan{Grants: []Grant{{Viewer: 2}, {Viewer: 7, Split: []Share{{3, 500}, {1, 300}}}, {Viewer: 1 << 63}}}
	if g, ok := p.Grant(7); !ok || g.On(1) != 300 || g.On(2) != 0 {
		t.Errorf("viewer 7 has %+v, %v", g, ok)
	}
	if _, ok := p.Grant(1 << 63); !ok {
		t.Error("a hashed viewer was not found")
	}
	if g, ok := p.Grant(5); ok {
		t.Errorf("viewer 5 has %+v", g)
	}
}

func TestACeilingIsTheMeasurementOrElseTheSignal(t *testing.T) {
	for path, want := range map[Path]Kbps{
		{}:                                       Guess,
		{SignalKbps: 10_000}:                     Kbps(10_000).Payload(),
		{SignalKbps: 10_000, MeasuredKbps: 3000}: 3000,
		{SignalKbps: 1000, MeasuredKbps: 3000}:   3000,
		{SignalKbps: 1 << 30}:                    Unlimited,
		{State: Down, SignalKbps: 10_000}:        0,
		{State: Corrupt, MeasuredKbps: 10_000}:   0,
	} {
		if got := path.Ceiling(); got != want {
			t.Errorf("%+v has the ceiling %d, want %d", path, got, want)
		}
	}
}
