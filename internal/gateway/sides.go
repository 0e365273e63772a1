package gateway

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	mp4codecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/hls"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/viewer"
)

var errNoSide = errors.New("no edge gave that track as an origin signed it")

// sidePart fetches the part of a side track that goes with one of the picture's, from the edge that gave the last one or else from the next.
// If the picture's header shows that the take lacks the track, the first sound stands in, or no captions.
func (g *Gateway) sidePart(ctx context.Context, picture media.Header, track media.Track) ([]byte, error) {
	if picture.Sides != 0 && !picture.Sides.Has(track) {
		if media.AllCaptions.Has(track) {
			return nil, nil
		}
		track = media.FirstSound
	}
	ref, edges, first := picture.Ref.ID().TrackRef(picture.Ref.Seq, track), g.edges(), int(g.sidesFrom.Load())
	for i := range edges {
		place := (first + i) % len(edges)
		if bytes, good := g.askForSide(ctx, edges[place], ref, picture.Index); good {
			g.sidesFrom.Store(int64(place))
			return bytes, nil
		}
	}
	return nil, errNoSide
}

func (g *Gateway) askForSide(ctx context.Context, e viewer.Edge, ref media.Ref, index int) (_ []byte, good bool) {
	ctx, cancel := context.WithTimeout(ctx, plan.SegmentTime)
	defer cancel()
	client := *g.links.HTTP
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse } // the next edge is asked anyway
	address := fmt.Sprintf("%s/hls/%s/%v/%v/%d.%d.m4s?%s", e.Address, proto.Shown(g.Ticket(), e.ID), ref.ID(), ref.Side, ref.Seq, index, hls.SignedQuery)
	answer, err := httpcall.Do(ctx, &client, http.MethodGet, address, nil, media.MaxSideBytes)
	if err != nil {
		return nil, false
	}
	signed, _ := base64.StdEncoding.DecodeString(answer.Header.Get(hls.SignedHeader))
	h, err := media.Keys(g.keys).Open(signed)
	return answer.Bytes, err == nil && h.Ref == ref && h.Index == index && h.Matches([][]byte{answer.Bytes})
}

// packedSound is a segment of AAC frames with no container, as RFC 8216 has it in section 3.4. MPEG-TS would need counters that run on between requests.
type packedSound struct {
	file   []byte
	take   media.ID
	header fmp4.Init // of that take's lowest rung, whose sound track fits all of its sounds
}

func (s *packedSound) add(ctx context.Context, g *Gateway, p placed, part []byte) error {
	if p.Ref.ID() != s.take {
		init, err := g.lowestInit(ctx, p.Ref.ID())
		if err == nil {
			s.header, err = cmaf.ReadInit(init)
		}
		if s.take = p.Ref.ID(); err != nil {
			return err
		}
	}
	chunks, err := cmaf.ReadFragments(part)
	if err != nil {
		return err
	}
	for _, f := range frames(s.header, chunks, p.Ref.Seq, firstTick+p.ticks-ticksOf(p.Cadence, p.Index)) {
		aac, isSound := f.track.Codec.(*mp4codecs.MPEG4Audio)
		if !isSound {
			continue
		}
		if s.file == nil {
			s.file = timeTag(f.pts)
		}
		frame, err := mpeg4audio.ADTSPackets{{Type: aac.Config.Type, SampleRate: aac.Config.SampleRate, ChannelConfig: aac.Config.ChannelConfig, AU: f.sample.Payload}}.Marshal()
		if s.file = append(s.file, frame...); err != nil {
			return err
		}
	}
	return nil
}

// timeTag is the ID3 tag that gives the first frame's time stamp.
func timeTag(ticks int64) []byte {
	private := binary.BigEndian.AppendUint64([]byte("com.apple.streaming.transportStreamTimestamp\x00"), uint64(ticks)%(1<<33))
	frame := slices.Concat([]byte{'P', 'R', 'I', 'V', 0, 0, 0, byte(len(private)), 0, 0}, private)
	return slices.Concat([]byte{'I', 'D', '3', 4, 0, 0, 0, 0, 0, byte(len(frame))}, frame)
}

// signedInit is the init segment of a take's lowest rung.
type signedInit struct {
	take media.ID
	init []byte
}

// lowestInit keeps the last one.
func (g *Gateway) lowestInit(ctx context.Context, take media.ID) ([]byte, error) {
	if last := g.lastInit.Load(); last != nil && last.take == take {
		return last.init, nil
	}
	ctx, cancel := context.WithTimeout(ctx, initWithin)
	defer cancel()
	rendition, err := g.servers().Rendition(ctx, take.String(), 0, g.keys)
	if err == nil {
		g.lastInit.Store(&signedInit{take, rendition.Init})
	}
	return rendition.Init, err
}
