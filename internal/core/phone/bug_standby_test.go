package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// Two encoders film one camera side by side, and their key frames do not line up. The second takes the name.
func TestAChangeOfEncoderShowsNothingTwice(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-phone-100", "is shown again") {
		return
	}
	for apart := 200 * ms; apart < 2*time.Second; apart += 400 * ms {
		h := newHall(t, 2, live(9, 0, 0), live(4, opens+8*time.Second+apart, 0))
		h.tap("main")
		h.run(20 * time.Second)
		filmed := func(p phone.Part) time.Duration { return p.Plays - h.behind(p) }
		for i := 1; i < len(h.played); i++ {
			if back := filmed(h.played[i-1]) - filmed(h.played[i]); back >= 0 {
				t.Errorf("with key frames %v apart, %v of footage is shown again", apart, back+200*ms)
			}
		}
	}
}
