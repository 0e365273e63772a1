package tracks

import (
	"bytes"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/kestrel-fabric/kestrel/internal/camera/matroska"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// Described is a track of a protocol that has no container.
type Described struct {
	matroska.Track
	Name   string // of its codec, for people
	Number int    // among the source's tracks of its kind, from 1
}

// Packet is a whole picture of such a track, or some of its sound.
type Packet struct {
	Track *Described
	Stamp time.Duration // at which it is shown
	// Bytes has start codes if the codec has NAL units.
	Bytes []byte
	// Damaged says that something was lost since the last.
	Damaged bool
	// Filmed is zero unless the source has just stated it.
	Filmed time.Time
}

// Receiver is a Splitter for packets. It opens each track in Matroska.
type Receiver struct {
	out     outputs
	colours *PacketColours // nil if the decoder's tags can be trusted
	tags    *Colours
	orders  map[*Described]*order
}

// Receiver makes one. Close it after use.
func (s Splitter) Receiver() *Receiver {
	return &Receiver{out: outputs{Splitter: s}, orders: map[*Described]*order{}}
}

var watchedCodecs = map[string]string{matroska.H264: "h264", matroska.HEVC: "hevc", matroska.MPEG2: "mpeg2video"}

// Take passes on the source's next packet, whose bytes it may keep.
func (r *Receiver) Take(p Packet) error {
	kind, wanted := Sound, max(1, r.out.Sound)
	if p.Track.IsPicture() {
		kind, wanted = Picture, 1
	}
	if p.Track.Codec == matroska.H264 && r.out.Coded != nil {
		r.out.Coded(r.coded(p))
	}
	if p.Track.Number != wanted {
		return nil
	}
	var bytes bytes.Buffer
	w := matroska.Writer{To: &bytes}
	if opens := r.out.tracks[kind] == nil; kind == Picture && r.watch(p, opens) || opens {
		_ = w.Begin(p.Track.Track) // a buffer never fails
		header := slices.Clone(bytes.Bytes())
		if err := r.out.start(Track{Kind: kind, Format: "matroska", Codec: p.Track.Name, Resume: header, Config: p.Track.Private}, header); err != nil {
			return err
		}
		bytes.Reset()
	}
	_ = w.Block(0, p.Stamp, true, p.Bytes)
	_, err := r.out.tracks[kind].Write(bytes.Bytes()) // whole, since a new reader can join only at a packet
	return err
}

// watch takes in what a picture says, and tells whether its colour tags are new. See colourWatch.
func (r *Receiver) watch(p Packet, first bool) (changed bool) {
	if !p.Filmed.IsZero() && r.out.Mark != nil {
		r.out.Mark(timeline.Mark{Stamp: p.Stamp, Filmed: p.Filmed})
	}
	if first {
		r.colours = WatchPackets(watchedCodecs[p.Track.Codec])
	}
	if r.colours == nil {
		return false
	}
	tags, captions, known := r.colours.Picture(p.Bytes)
	if captions != nil && r.out.Captions != nil {
		r.out.Captions(p.Stamp, captions)
	}
	if changed = known && r.tags != nil && tags != *r.tags; known {
		r.tags = &tags
	}
	return changed
}

func (r *Receiver) coded(p Packet) Coded {
	c := Coded{Track: p.Track.Number, PTS: p.Stamp, Arrived: time.Now(), Units: unitsIn(p.Bytes)}
	if r.orders[p.Track] == nil {
		r.orders[p.Track] = new(order)
	}
	var known bool
	if c.DTS, known = r.orders[p.Track].next(c); !known || p.Damaged {
		c.Units = nil
	}
	return c
}

// order works out when pictures are decoded, which RTP does not say: each at the earliest stamp that is still unused, once so many
// wait as may be reordered. The library's way gives uneven times, and parts are cut by these.
type order struct {
	depth  int
	unused []time.Duration // in rising order
	last   time.Duration
}

func (o *order) next(c Coded) (_ time.Duration, known bool) {
	const mostDepth = 16
	if (c.PTS - o.last).Abs() > time.Second { // it begins, or has jumped
		o.unused, o.last = nil, c.PTS-time.Second/2
		for _, unit := range c.Units {
			if sps := new(h264.SPS); h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSPS && sps.Unmarshal(unit) == nil && sps.FPS() >= 1 && sps.VUI.BitstreamRestriction != nil {
				o.depth, o.unused = int(min(sps.VUI.BitstreamRestriction.MaxNumReorderFrames, mostDepth)), nil
				for back := o.depth; back > 0; back-- {
					o.unused = append(o.unused, c.PTS-time.Duration(float64(back)/sps.FPS()*float64(time.Second)))
				}
			}
		}
	}
	if c.PTS < o.last {
		o.depth = min(o.depth+1, mostDepth)
		return o.last, false
	}
	at, _ := slices.BinarySearch(o.unused, c.PTS)
	if o.unused = slices.Insert(o.unused, at, c.PTS); len(o.unused) <= o.depth {
		return o.last, false
	}
	o.last, o.unused = o.unused[0], o.unused[1:]
	return o.last, true
}

// Close ends the tracks.
func (r *Receiver) Close() error { return r.out.finish(nil) }
