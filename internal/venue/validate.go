package venue

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Validate reports every mistake at once, each with its key and its value.
func (v *Venue) Validate() error {
	var m mistakes
	m.checkBrand(v.Brand)
	m.checkLadder(v.Ladder)
	m.checkNodes(v)
	m.checkDoors(v.Doors)
	m.checkFeeds(v.Feeds, v.Ladder)
	if delay := v.LiveDelay(); delay < proto.LeastLiveDelay || delay > proto.MostBuffer {
		m.add("live_delay_s", "is %v, want %v to %v; a feed's own may be as low as %v", v.LiveDelaySeconds,
			proto.LeastLiveDelay.Seconds(), proto.MostBuffer.Seconds(), proto.LeastFeedDelay.Seconds())
	}
	if !slices.Contains([]int{25, 30, 50, 60}, v.FrameRate) {
		m.add("frame_rate", "is %d, want 25, 30, 50 or 60", v.FrameRate)
	}
	if v.BookPercent != 0 && (v.BookPercent < 50 || v.BookPercent > 100) {
		m.add("book_percent", "is %d, want 50 to 100", v.BookPercent)
	}
	if _, known := v.DSCP.Number(); !known && v.DSCP != "" {
		m.add("dscp", "is %q, want a class such as af41, or cs0 for no mark, or a number from 0 to 63", v.DSCP)
	}
	m.checkRange("witness_port", v.WitnessPort, 1, 65535)
	m.checkRange("window_seconds", v.WindowSeconds, 8, 600)
	m.checkRange("max_replays", v.MaxReplays, 1, 10_000)
	m.checkRange("window_mb", v.WindowMB, 1, 1<<20)
	m.checkRange("replays_mb", v.ReplaysMB, 1, 1<<24)
	m.checkRange("cache_mb", v.CacheMB, 0, 1<<20)
	return errors.Join(m...)
}

type mistakes []error

func (m *mistakes) add(key, format string, args ...any) {
	*m = append(*m, fmt.Errorf("%s: %s", key, fmt.Sprintf(format, args...)))
}

func (m *mistakes) checkRange(key string, value, least, most int) {
	if value < least || value > most {
		m.add(key, "is %d, want %d to %d", value, least, most)
	}
}

// maxKbps is 400 Gbit/s. It keeps every product of a rate and a time far from overflow.
const maxKbps = 400_000_000

func (m *mistakes) checkLadder(ladder plan.Ladder) {
	if len(ladder) < 1 || len(ladder) > plan.MaxRungs {
		m.add("ladder_kbps", "has %d rungs, want 1 to %d", len(ladder), plan.MaxRungs)
	}
	var below plan.Kbps
	for i, kbps := range ladder {
		if kbps <= below || kbps > plan.Unlimited {
			m.add(fmt.Sprintf("ladder_kbps[%d]", i), "is %d, want more than %d and at most %d", kbps, below, plan.Unlimited)
		}
		below = max(below, kbps)
	}
}

func (m *mistakes) checkNodes(v *Venue) {
	// Each node gets a folder of its name, beside these.
	names := taken{"authority": "a folder of kestrel init", "operator": "a folder of kestrel init", "encoder": "a folder of kestrel init"}
	addresses := taken{}
	for i, name := range v.Revoked {
		m.checkName(fmt.Sprintf("revoked[%d]", i), name, names)
	}
	if len(v.Controllers)%2 == 0 {
		m.add("controllers", "has %d, want an odd number: 3 survive the loss of one, 5 the loss of two", len(v.Controllers))
	}
	for i, c := range v.Controllers {
		key := fmt.Sprintf("controllers[%d].", i)
		m.checkName(key+"name", c.Name, names)
		m.checkAddress(key+"address", c.Address, addresses)
		m.checkOptionalAddress(key+"peer", c.Peer, addresses)
		m.checkOptionalAddress(key+"console", c.Console, addresses)
		m.checkOps(key+"ops", c.Ops, addresses)
	}
	if len(v.Origins) == 0 {
		m.add("origins", "has none, want at least one")
	}
	for i, o := range v.Origins {
		key := fmt.Sprintf("origins[%d].", i)
		m.checkName(key+"name", o.Name, names)
		m.checkAddress(key+"address", o.Address, addresses)
		m.checkOps(key+"ops", o.Ops, addresses)
	}
	m.checkEdgesAndLinks(v, names, addresses)
	m.checkRooms(v, names)
	m.checkStands(v)
}

func (m *mistakes) checkRate(key string, kbps plan.Kbps) {
	if kbps < 0 || kbps > maxKbps {
		m.add(key, "is %d, want 0 to %d", kbps, maxKbps)
	}
}

func (m *mistakes) checkFeeds(feeds []Feed, ladder plan.Ladder) {
	names := taken{}
	for i, f := range feeds {
		m.checkName(fmt.Sprintf("feeds[%d].name", i), f.Name, names)
		if presets := []string{"ultrafast", "superfast", "veryfast", "faster", "fast", "medium"}; f.Preset != "" && !slices.Contains(presets, f.Preset) {
			m.add(fmt.Sprintf("feeds[%d].preset", i), "is %q, want one of %v", f.Preset, presets)
		}
		if !slices.Contains([]string{"", LiveSource, RecordedSource}, f.SourceKind) {
			m.add(fmt.Sprintf("feeds[%d].source_kind", i), "is %q, want %s or %s", f.SourceKind, LiveSource, RecordedSource)
		}
		if f.CaptureTime != "" && f.CaptureTime != ByArrival {
			m.add(fmt.Sprintf("feeds[%d].capture_time", i), "is %q, want %s, or none", f.CaptureTime, ByArrival)
		}
		if valid := f.SourceFPS == 0 || 1 <= f.SourceFPS && f.SourceFPS <= 240; !valid {
			m.add(fmt.Sprintf("feeds[%d].source_fps", i), "is %v, want 1 to 240, or 0 to have it measured", f.SourceFPS)
		}
		if f.DelayMs < 0 || f.DelayMs > 10_000 {
			m.add(fmt.Sprintf("feeds[%d].delay_ms", i), "is %d, want 0 to 10000", f.DelayMs)
		}
		key := fmt.Sprintf("feeds[%d].", i)
		if delay := duration(f.LiveDelaySeconds); f.LiveDelaySeconds != 0 && (delay < proto.LeastFeedDelay || delay > proto.MostBuffer) {
			m.add(key+"live_delay_s", "is %v, want %v to %v, or 0 for the venue's", f.LiveDelaySeconds, proto.LeastFeedDelay.Seconds(), proto.MostBuffer.Seconds())
		}
		m.checkSound(key+"sound_track", key+"sound_channels", Sound{Track: f.SoundTrack, Channels: f.SoundChannels})
		m.checkTracks(key, f, ladder)
	}
}

// ChannelsRule says in words what ValidChannels takes.
const ChannelsRule = "one channel, two, or the six of 5.1, each from 1 to 64"

// ValidChannels tells whether a Feed may have those SoundChannels.
func ValidChannels(channels []int) bool {
	return (len(channels) <= 2 || len(channels) == 6) && !slices.ContainsFunc(channels, func(c int) bool { return c < 1 || c > 64 })
}

// taken maps a value that must be unique to the key that has it.
type taken map[string]string

func (m *mistakes) claim(key, value string, t taken) {
	if other, ok := t[value]; ok {
		m.add(key, "is %q, and so is %s", value, other)
		return
	}
	t[value] = key
}

func (m *mistakes) checkName(key, name string, names taken) {
	if !plan.ValidName(name) {
		m.add(key, "is %q, want %s", name, plan.NameRule)
		return
	}
	m.claim(key, name, names)
}

func (m *mistakes) checkAddress(key, address string, addresses taken) {
	host, port, _ := net.SplitHostPort(address)
	if n, err := strconv.ParseUint(port, 10, 16); host == "" || err != nil || n == 0 {
		m.add(key, "is %q, want host:port", address)
		return
	}
	m.claim(key, address, addresses)
}

func (m *mistakes) checkOptionalAddress(key, address string, addresses taken) {
	if address != "" {
		m.checkAddress(key, address, addresses)
	}
}
