package gateway

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	mp4codecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

const (
	ticksPerSecond  = 90000 // MPEG-TS's clock
	ticksPerSegment = 2 * ticksPerSecond
	// firstTick leaves room for sound that starts a little before its picture.
	firstTick = ticksPerSecond
)

// remuxer repacks one viewing's parts as one unbroken MPEG-TS stream, with the same pictures and sound.
//
// The rung changes under the player. In fMP4 that means a new init segment, which ffmpeg ignores and then decodes
// garbage. MPEG-TS carries the decoder's parameters in each key frame, and every player follows those.
type remuxer struct {
	out          bytes.Buffer
	writer       *mpegts.Writer // nil before the first part
	video, audio *mpegts.Track
	ticks        int64 // that have been written, from firstTick
	// described says that this part has had the decoder's parameters. hls.js makes no buffer for video if its first segment lacks them.
	described bool
	// CMAF may show a picture before its decoding time, and MPEG-TS may not. So pictures are decoded earlier by reorder, which is the
	// most that any has needed. decoded is the last one's time.
	reorder, decoded int64
	// rest is the start of a CMAF chunk. A segment that was put whole is cut into parts with no regard for its chunks.
	rest []byte
}

// frame is one sample, timed on the stream's clock.
type frame struct {
	track    *fmp4.InitTrack
	sample   *fmp4.Sample
	dts, pts int64
}

// remux takes the part that has a header. Segment seq's media time starts at 2*seq seconds.
func (r *remuxer) remux(init, part []byte, h *media.Header) ([]byte, error) {
	if h.Index == 0 {
		r.rest = nil
	}
	chunks, rest := cutChunks(append(r.rest, part...))
	r.rest = rest
	header, headerErr := cmaf.ReadInit(init)
	parts, partsErr := cmaf.ReadFragments(chunks)
	if err := errors.Join(headerErr, partsErr); err != nil {
		return nil, err
	}
	if r.writer == nil || slices.ContainsFunc(header.Tracks, isSound) != (r.audio != nil) || slices.ContainsFunc(header.Tracks, isPicture) != (r.video != nil) { // a new take may have gained or lost either
		if err := r.start(header); err != nil {
			return nil, err
		}
	}
	r.out.Reset()
	r.described = false
	if h.Index > 0 { // a camera's segment may begin with any part, and only a key frame brings the tables by itself
		if _, err := r.writer.WriteTables(); err != nil {
			return nil, err
		}
	}
	all := frames(header, parts, h.Ref.Seq, firstTick+r.ticks-ticksOf(h.Cadence, h.Index))
	for _, f := range all {
		r.reorder = max(r.reorder, f.dts-f.pts)
	}
	for _, f := range all {
		if err := r.write(f); err != nil {
			return nil, err
		}
	}
	r.ticks += ticksOf(h.Cadence, 1)
	return bytes.Clone(r.out.Bytes()), nil
}

// ticksOf is for how long so many parts play.
func ticksOf(c media.Cadence, parts int) int64 {
	return int64(parts) * ticksPerSegment / int64(c.Parts())
}

// cutChunks cuts after the last whole mdat box.
func cutChunks(b []byte) (chunks, rest []byte) {
	end := 0
	for at := 0; at+8 <= len(b); {
		size, kind := int(binary.BigEndian.Uint32(b[at:])), string(b[at+4:at+8])
		if size < 8 || size > len(b)-at {
			break
		}
		at += size
		if kind == "mdat" {
			end = at
		}
	}
	return b[:end], b[end:]
}

func isSound(track *fmp4.InitTrack) bool {
	_, is := track.Codec.(*mp4codecs.MPEG4Audio)
	return is
}

func isPicture(track *fmp4.InitTrack) bool { return track.Codec.IsVideo() }

func (r *remuxer) start(header fmp4.Init) error {
	r.video, r.audio, r.writer = nil, nil, &mpegts.Writer{W: &r.out}
	if slices.ContainsFunc(header.Tracks, isPicture) {
		r.video = &mpegts.Track{Codec: &tscodecs.H264{}}
		r.writer.Tracks = append(r.writer.Tracks, r.video)
	}
	for _, track := range header.Tracks {
		if aac, ok := track.Codec.(*mp4codecs.MPEG4Audio); ok && r.audio == nil {
			r.audio = &mpegts.Track{Codec: &tscodecs.MPEG4Audio{Config: aac.Config}}
			r.writer.Tracks = append(r.writer.Tracks, r.audio)
		}
	}
	return r.writer.Initialize()
}

// frames interleaves some chunks' samples by time, with the key frame first, since it brings the stream's tables.
func frames(header fmp4.Init, parts fmp4.Parts, seq int, start int64) []frame {
	var all []frame
	for _, track := range header.Tracks {
		scale := max(int64(track.TimeScale), 1)
		ticks := func(t int64) int64 { return start + (t-int64(seq)*2*scale)*ticksPerSecond/scale }
		for _, part := range parts {
			for _, run := range part.Tracks {
				if run.ID != track.ID {
					continue
				}
				t := int64(run.BaseTime)
				for _, sample := range run.Samples {
					all = append(all, frame{track, sample, ticks(t), ticks(t + int64(sample.PTSOffset))})
					t += int64(sample.Duration)
				}
			}
		}
	}
	order := func(f frame) int64 {
		if f.track.Codec.IsVideo() {
			return f.dts - ticksPerSecond/10
		}
		return f.dts
	}
	slices.SortStableFunc(all, func(a, b frame) int { return cmp.Compare(order(a), order(b)) })
	return all
}

func (r *remuxer) write(f frame) error {
	switch codec := f.track.Codec.(type) {
	case *mp4codecs.H264:
		var units h264.AVCC
		if err := units.Unmarshal(f.sample.Payload); err != nil {
			return err
		}
		// The writer puts a delimiter first, and there may be only one.
		units = slices.DeleteFunc(units, func(unit []byte) bool {
			return len(unit) == 0 || h264.NALUType(unit[0]&0x1f) == h264.NALUTypeAccessUnitDelimiter
		})
		if len(units) == 0 {
			return nil
		}
		if !r.described || h264.IsRandomAccess(units) {
			units, r.described = append([][]byte{codec.SPS, codec.PPS}, units...), true
		}
		r.decoded = min(f.pts, max(f.dts-r.reorder, r.decoded+1))
		return r.writer.WriteH264(r.video, f.pts, r.decoded, units)
	case *mp4codecs.MPEG4Audio:
		if r.audio != nil {
			r.audio.Codec = &tscodecs.MPEG4Audio{Config: codec.Config} // a new take may have other sound
			return r.writer.WriteMPEG4Audio(r.audio, f.pts, [][]byte{f.sample.Payload})
		}
	}
	return nil
}
