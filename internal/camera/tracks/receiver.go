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

// Receiver is a Splitter for packets.
type Receiver struct {
	out    outputs
	mark   func(timeline.Mark)
	orders map[*Described]*order
}

// Receiver makes one. Close it after use. Capture times are only those of the protocol, which a time code in a picture would overrule.
func (s Splitter) Receiver() *Receiver {
	r := &Receiver{out: outputs{Splitter: s}, mark: s.Mark, orders: map[*Described]*order{}}
	r.out.Mark = nil
	return r
}

// Take passes on the source's next packet, whose bytes it may keep.
func (r *Receiver) Take(p Packet) error {
	if p.Track.Codec == matroska.H264 && r.out.Coded != nil {
		r.out.Coded(r.coded(p))
	}
	switch {
	case !p.Track.IsPicture() && p.Track.Number == max(1, r.out.Sound):
		if p.Track.Name == "AAC" {
			r.out.aac(p.Stamp, p.Track.Private, p.Bytes)
		}
		return r.out.packet(Sound, p)
	case !p.Track.IsPicture() || p.Track.Number != 1:
		return nil
	case !p.Filmed.IsZero() && r.mark != nil:
		r.mark(timeline.Mark{Stamp: p.Stamp, Filmed: p.Filmed})
	}
	if r.out.watch == nil {
		r.out.watch = WatchOf(p.Track.Codec)
	}
	return r.out.packet(Picture, p)
}

// neverInterlaced are the codecs that have no fields.
var neverInterlaced = []string{"V_VP8", "V_VP9", "V_AV1"}

// packet hands one on in Matroska, where the decoder need not wait for the next to find its end.
func (o *outputs) packet(kind Kind, p Packet) error {
	opens := o.tracks[kind] == nil
	if kind == Picture && o.watch != nil {
		said, changed := o.see(p.Stamp, p.Bytes)
		if opens && !said.opens {
			return nil
		}
		opens = opens || changed
	}
	var bytes bytes.Buffer
	w := matroska.Writer{To: &bytes}
	if opens {
		_ = w.Begin(p.Track.Track) // a buffer never fails
		header := slices.Clone(bytes.Bytes())
		t := Track{Kind: kind, Format: "matroska", Codec: p.Track.Name, Resume: header, Config: p.Track.Private}
		t.Progressive = o.watch.look().progressive || slices.Contains(neverInterlaced, p.Track.Codec)
		if err := o.start(t, header); err != nil {
			return err
		}
		bytes.Reset()
	}
	_ = w.Block(0, p.Stamp, true, p.Bytes)
	_, err := o.tracks[kind].Write(bytes.Bytes()) // whole, since a new reader can join only at a packet
	return err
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
