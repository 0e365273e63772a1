package hlsserver

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// hls.js throws away any video that arrives between its change of pathway and the new pathway's first playlist. That can cost it the
// whole segment. Three edges may be involved: the one that steers it, the last sender and the next. All three hear of a planned handover
// in the same plan, so they agree on a moment for the switchover with no message. A steering manifest with the new sender is held until
// then, and no video of the old pathway ends from just before it until the player can have its playlist.
//
// After a failure nothing is held, since steering may be what the player is waiting for.

const (
	steeringTTL = time.Second
	// switchoverAfter is the time from the handover by which every player has asked for steering again.
	switchoverAfter = steeringTTL + media.PartTime
	// quietBefore lets what has been written arrive. quietAfter allows for a handshake and a playlist. Together they are half of what a
	// stock player has in hand on a full link.
	quietBefore, quietAfter = media.PartTime / 2, 2 * media.PartTime
)

func (s *Server) untilSwitchover() time.Duration {
	return time.Until(s.link.HandedOverAt().Add(switchoverAfter))
}

// holdSteering is for a manifest that names another sender than the player's last did.
func (s *Server) holdSteering(c call) {
	if until := s.untilSwitchover(); until > 0 {
		sleep.For(c.Context(), until)
	}
}

// holdVideo comes before the end of a response, which is when a player takes it.
func (s *Server) holdVideo(c call) {
	until := s.untilSwitchover()
	if until > quietBefore || until <= -quietAfter || c.player == 0 {
		return
	}
	if switched := c.URL.Query().Has(steered) && c.player.Home() == s.neighbours()[0].Home; !switched {
		sleep.For(c.Context(), until+quietAfter)
	}
}
