package timeline

import (
	"testing"
	"time"
)

// From some time on, a machine that is short of processor time loses 0.3 s every 2 s.
func TestASourceThatIsLateAgainAndAgainIsPausedOnceAtMost(t *testing.T) {
	for from, want := range map[time.Duration]int{2 * time.Second: 0, 12 * time.Second: 1} {
		line, pauses := Timeline{FrameRate: 30, Live: true}, 0
		var late time.Duration
		for frame := range 900 {
			stamp := line.timeOf(frame)
			if stamp >= from && frame%60 == 0 {
				late += 300 * time.Millisecond
			}
			if line.Picture(stamp, time.Unix(1e9, 0).Add(stamp+late)).Paused {
				line.EndPause()
				pauses++
			}
		}
		if pauses != want {
			t.Errorf("from %v on it has %d pauses, want %d", from, pauses, want)
		}
	}
}
