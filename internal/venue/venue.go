// Package venue is the one configuration file: the ladder, the nodes and the feeds. deploy/venue.yaml explains every key.
//
// A key with a default is tagged omitempty and set in Default, so that a Venue built in code, saved and loaded again
// has the defaults wherever it had zeros.
package venue

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Venue is the whole file. Addresses are host:port: others dial the host, and ListenOn says where the node
// listens. An empty Ops turns that node's metrics and health endpoint off.
type Venue struct {
	Name        string       `yaml:"name,omitempty" venue:"prose"`
	Brand       Brand        `yaml:"brand,omitempty"`
	Ladder      plan.Ladder  `yaml:"ladder_kbps,omitempty,flow"`
	Controllers []Controller `yaml:"controllers"`
	Origins     []Origin     `yaml:"origins"`
	Edges       []Edge       `yaml:"edges,omitempty"`
	Rooms       []Room       `yaml:"rooms,omitempty"`
	WiFi        WiFi         `yaml:"wifi,omitempty"`
	Links       []Link       `yaml:"links"`
	Stands      []Stand      `yaml:"stands,omitempty"`
	Doors       Doors        `yaml:"doors,omitempty"`
	Feeds       []Feed       `yaml:"feeds,omitempty"`

	// FrameRate is that of every camera and published clip, in frames a second.
	FrameRate int `yaml:"frame_rate,omitempty"`
	// WitnessPort is where controllers reach a witness that has no other port for them. See Witnesses.
	WitnessPort int `yaml:"witness_port,omitempty"`
	// LiveDelaySeconds is how far behind the camera screens aim to be.
	LiveDelaySeconds float64 `yaml:"live_delay_s,omitempty"`
	// BookPercent is how much of each link's payload a plan may grant.
	BookPercent int `yaml:"book_percent,omitempty"`
	// CongestionControl is the kernel's name for the one that links use towards phones.
	CongestionControl string `yaml:"congestion_control,omitempty"`
	// DSCP marks all that edges send to phones.
	DSCP DSCP `yaml:"dscp,omitempty"`
	// WindowSeconds is how much of each live feed an origin holds in memory, and so the longest replay that can be cut.
	WindowSeconds int `yaml:"window_seconds,omitempty"`
	// WindowMB bounds the windows of all live feeds together, by making them shorter.
	WindowMB int `yaml:"window_mb,omitempty"`
	// MaxReplays and ReplaysMB bound the replays that an origin keeps on disk. Past either, the oldest expires.
	MaxReplays int `yaml:"max_replays,omitempty"`
	ReplaysMB  int `yaml:"replays_mb,omitempty"`
	// BoundsSetAt is when kestrel init last changed either, in milliseconds of Unix time, and rises even if its clock goes back.
	// Init writes it into the nodes' files, so that origins can tell whose bounds are the newer.
	BoundsSetAt int64 `yaml:"bounds_set_at,omitempty"`
	// CacheMB bounds the segments that a link holds in memory. Zero leaves that to CacheBytes.
	CacheMB int `yaml:"cache_mb,omitempty"`

	// Revoked names nodes that were lost or stolen. No other node connects with them.
	Revoked []string `yaml:"revoked,omitempty"`
	// Etcd, if it has endpoints, is the controllers' store instead of the one that they embed.
	// It leaves the store to those who already run one; no gain was measured. It is off because the embedded store needs no other
	// machines. Set it if the venue must run its own etcd (journal/controller-restarts.md is about the embedded one).
	Etcd Etcd `yaml:"etcd,omitempty"`

	// Profiling serves Go's profiles under /debug/pprof/ on every Ops endpoint.
	// They show where a running node's time and memory go; no gain or cost was measured. It is off because Ops has no sign-in, and
	// taking a profile costs processor time. Turn it on while you look into a slow node (journal/cpu-cost.md).
	Profiling bool `yaml:"profiling,omitempty"`
}

// Default is the value of every key that the file may leave out.
func Default() *Venue {
	return &Venue{
		Name:              "Kestrel Hall",
		Brand:             Brand{Background: "#101317", Accent: "#f5a341"},
		Ladder:            plan.Ladder{800, 1400, 2400, 4000, 7000, 12000},
		Etcd:              Etcd{Prefix: "/kestrel/"},
		FrameRate:         30,
		LiveDelaySeconds:  2.5,
		WitnessPort:       7400,
		BookPercent:       100,
		CongestionControl: "bbr",
		DSCP:              "af41",
		WindowSeconds:     30,
		WindowMB:          1024,
		MaxReplays:        200,
		ReplaysMB:         12_000,
	}
}

// DateBounds sets BoundsSetAt. last is the venue as the nodes were last given it, or nil.
func (v *Venue) DateBounds(now time.Time, last *Venue) {
	last = cmp.Or(last, &Venue{})
	v.BoundsSetAt = last.BoundsSetAt
	if last.BoundsSetAt <= 0 || v.MaxReplays != last.MaxReplays || v.ReplaysMB != last.ReplaysMB {
		v.BoundsSetAt = max(now.UnixMilli(), last.BoundsSetAt+1)
	}
}

// LiveDelay is LiveDelaySeconds as a duration.
func (v *Venue) LiveDelay() time.Duration {
	return duration(cmp.Or(v.LiveDelaySeconds, Default().LiveDelaySeconds))
}

func duration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}

// CacheBytes is the most video that a link of some rate holds. Where each fan watches something else, a link is at any time in the middle
// of about a segment's time of all that it sends. With less room than that it drops segments that it is still sending, and fans wait while it fetches them again.
func (v *Venue) CacheBytes(wire plan.Kbps) int {
	const usualMB, usualKbps = 80, 300_000
	return cmp.Or(v.CacheMB, usualMB*int(max(wire, usualKbps))/usualKbps) << 20
}

// Window has the limits that bound the origins' window of each camera.
func (v *Venue) Window() catalog.Limits {
	return catalog.Limits{Ladder: v.Ladder, WindowSeqs: (v.WindowSeconds + 1) / 2, WindowBytes: v.WindowMB << 20}
}

// Controller is one replica.
type Controller struct {
	Name    string `yaml:"name"`
	Address string `yaml:"address"`           // links dial it
	Peer    string `yaml:"peer,omitempty"`    // the other replicas dial it
	Console string `yaml:"console,omitempty"` // operators dial it; empty is off
	Ops     string `yaml:"ops,omitempty"`
}

// Etcd is an existing etcd cluster.
type Etcd struct {
	Endpoints []string `yaml:"endpoints,omitempty,flow"` // URLs
	Prefix    string   `yaml:"prefix,omitempty"`         // of every key
	// CA, Cert and Key are paths of PEM files on the controllers' machines.
	CA   string `yaml:"ca,omitempty"`
	Cert string `yaml:"cert,omitempty"`
	Key  string `yaml:"key,omitempty"`
}

// Origin is one holder of all segments.
type Origin struct {
	Name    string `yaml:"name"`
	Address string `yaml:"address"` // links, encoders and operators dial it
	Ops     string `yaml:"ops,omitempty"`
}

// Feed is one camera.
type Feed struct {
	Name   string `yaml:"name"`
	Title  string `yaml:"title,omitempty" venue:"prose"`  // what fans see
	Host   string `yaml:"host,omitempty"`                 // where the playbook installs its encoder
	Source string `yaml:"source,omitempty" venue:"prose"` // what `kestrel camera` reads
	Preset string `yaml:"preset,omitempty"`               // x264's; empty picks one by the machine's cores
	// Restricted keeps it, and all cuts of it, from any ticket that does not name it.
	Restricted bool `yaml:"restricted,omitempty"`
	// LiveDelaySeconds, unless it is 0, takes the place of the venue's. The length of the feed's parts follows from it.
	LiveDelaySeconds float64 `yaml:"live_delay_s,omitempty"`
	// SourceKind is LiveSource or RecordedSource, for a URL whose protocol carries both. If it is empty, the source must show which it is.
	SourceKind string `yaml:"source_kind,omitempty"`
	// SourceFPS is how many pictures a second a source with no time stamps has. If it is 0, that is measured.
	SourceFPS float64 `yaml:"source_fps,omitempty"`
	// DelayMs is how long its pictures take to reach the encoder, which dates them that much earlier.
	DelayMs int `yaml:"delay_ms,omitempty"`
	// CaptureTime is ByArrival for a source whose own times of day are not to be believed. If it is empty, they are if they are plausible.
	CaptureTime string `yaml:"capture_time,omitempty"`
	// SoundTrack picks one of the source's tracks of sound, counted from 1. Zero is the first.
	SoundTrack int `yaml:"sound_track,omitempty"`
	// SoundChannels picks that track's left and right channel, or one for both, or the six of 5.1, counted from 1.
	// With none, the first two are taken, or stated surround sound is mixed down.
	SoundChannels []int `yaml:"sound_channels,omitempty,flow"`
	// Sounds lists several. The first plays unless a fan picks another, and those two are short for its Track and Channels.
	Sounds []Sound `yaml:"sounds,omitempty"`
	// Captions is the language of the source's CEA-608. If it is empty, a take has their track only once some have come.
	Captions string `yaml:"captions,omitempty"`
	// PassthroughKbps, unless empty, has the rungs that the venue's own encoder sends. They are not transcoded.
	PassthroughKbps []plan.Kbps `yaml:"passthrough_kbps,omitempty,flow"`
	// MoreSources are further streams of that encoder. Only the Source's sound and captions are taken.
	MoreSources []string `yaml:"more_sources,omitempty" venue:"prose"`
	// StandbySources are the Source and any MoreSources of a second encoder, which has the feed while the first is silent.
	StandbySources []string `yaml:"standby_sources,omitempty" venue:"prose"`
	// Encoder is one of Encoders, or empty for the first.
	Encoder string `yaml:"encoder,omitempty"`
}

// ByArrival is the one value of a Feed's CaptureTime.
const ByArrival = "arrival"

// The values of a Feed's SourceKind.
const (
	LiveSource     = "live"
	RecordedSource = "recording"
)

// Feed finds a feed by name.
func (v *Venue) Feed(name string) (Feed, bool) {
	return find(v.Feeds, func(f Feed) bool { return f.Name == name })
}

// Controller finds a controller by name.
func (v *Venue) Controller(name string) (Controller, bool) {
	return find(v.Controllers, func(c Controller) bool { return c.Name == name })
}

// Origin finds an origin by name.
func (v *Venue) Origin(name string) (Origin, bool) {
	return find(v.Origins, func(o Origin) bool { return o.Name == name })
}

// Link finds a link by name.
func (v *Venue) Link(name string) (Link, bool) {
	return find(v.Links, func(l Link) bool { return l.Name == name })
}

func find[T any](all []T, wanted func(T) bool) (found T, ok bool) {
	if i := slices.IndexFunc(all, wanted); i >= 0 {
		return all[i], true
	}
	return found, false
}
