package venue

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/text/language"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Sound is one that a fan can pick. Track and Channels are as a Feed's SoundTrack and SoundChannels, and the rest as in a media.Rendition.
type Sound struct {
	Track    int    `yaml:"track,omitempty"`
	Channels []int  `yaml:"channels,omitempty,flow"`
	Label    string `yaml:"label,omitempty" venue:"prose"`
	Language string `yaml:"language,omitempty"`
	Role     string `yaml:"role,omitempty"`
}

// Encoders are those of ffmpeg that a Feed may name.
var Encoders = []string{"libx264", "h264_nvenc", "h264_qsv", "h264_vaapi"}

// Sources is its Source, and then any more.
func (f Feed) Sources() []string { return append([]string{f.Source}, f.MoreSources...) }

// DelayOf is a camera's own delay, and 0 if it has the venue's.
func (v *Venue) DelayOf(camera string) time.Duration {
	for i := range v.Feeds {
		if v.Feeds[i].Name == camera {
			return duration(v.Feeds[i].LiveDelaySeconds)
		}
	}
	return 0
}

// Cadence has the parts that its delay needs. The usual ones suit any delay of the whole venue.
func (f Feed) Cadence() media.Cadence {
	return proto.CadenceFor(cmp.Or(duration(f.LiveDelaySeconds), proto.LeastLiveDelay))
}

// AllSounds has at least one.
func (f Feed) AllSounds() []Sound {
	first := Sound{}
	if len(f.Sounds) > 0 {
		first = f.Sounds[0]
	}
	if first.Track = max(first.Track, f.SoundTrack); len(first.Channels) == 0 {
		first.Channels = f.SoundChannels
	}
	return append([]Sound{first}, f.Sounds[min(1, len(f.Sounds)):]...)
}

func (m *mistakes) checkTracks(key string, f Feed, ladder plan.Ladder) {
	for i, kbps := range f.PassthroughKbps {
		if !slices.Contains(ladder, kbps) || i > 0 && kbps <= f.PassthroughKbps[i-1] {
			m.add(key+"passthrough_kbps", "is %v, want some of ladder_kbps %v, in rising order", f.PassthroughKbps, ladder)
			break
		}
	}
	if len(f.MoreSources) >= max(1, len(f.PassthroughKbps)) {
		m.add(key+"more_sources", "makes %d streams, and passthrough_kbps lists %d pictures: list the rung of each", len(f.Sources()), len(f.PassthroughKbps))
	}
	if len(f.StandbySources) > max(1, len(f.PassthroughKbps)) || slices.Contains(f.StandbySources, "") {
		m.add(key+"standby_sources", "want one source, or one for each stream of a ladder that is passed through")
	}
	if f.Encoder != "" && !slices.Contains(Encoders, f.Encoder) {
		m.add(key+"encoder", "is %q, want one of %v", f.Encoder, Encoders)
	}
	m.checkLanguage(key+"captions", f.Captions)
	if most := int(media.FirstCaptions - media.FirstSound); len(f.Sounds) > most {
		m.add(key+"sounds", "has %d, want at most %d", len(f.Sounds), most)
	} else if len(f.Sounds) > 0 && (f.SoundTrack > 1 && f.Sounds[0].Track > 1 || len(f.SoundChannels) > 0 && len(f.Sounds[0].Channels) > 0) {
		m.add(key+"sounds", "picks the first sound, and so does sound_track or sound_channels: leave one out")
	}
	for i, s := range f.Sounds {
		key := fmt.Sprintf("%ssounds[%d].", key, i)
		m.checkSound(key+"track", key+"channels", s)
		m.checkLanguage(key+"language", s.Language)
		if len(s.Label) > proto.MaxLabelBytes {
			m.add(key+"label", "has %d bytes, want at most %d", len(s.Label), proto.MaxLabelBytes)
		}
		if s.Role != "" && !slices.Contains(media.Roles, s.Role) {
			m.add(key+"role", "is %q, want one of %v", s.Role, media.Roles)
		}
	}
}

func (m *mistakes) checkSound(trackKey, channelsKey string, s Sound) {
	if s.Track < 0 || s.Track > 64 {
		m.add(trackKey, "is %d, want 1 to 64", s.Track)
	}
	if !ValidChannels(s.Channels) {
		m.add(channelsKey, "is %v, want %s", s.Channels, ChannelsRule)
	}
}

func (m *mistakes) checkLanguage(key, tag string) {
	if _, err := language.Parse(tag); tag != "" && (err != nil || len(tag) > proto.MaxLabelBytes) {
		m.add(key, "is %q, want a language's tag, such as en or pt-BR", tag)
	}
}
