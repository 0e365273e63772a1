package hls

import (
	"cmp"
	"errors"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// LongestHold is how long a request may wait for a newer playlist, by the standard.
const LongestHold = 3 * plan.SegmentTime

// ReloadWithin is how long a server holds a reload for a camera that has stopped, before it gives the playlist that it has. hls.js gives a
// reload up after 1.6 s, and soon quits at that, as it does at errors.
const ReloadWithin = 1200 * time.Millisecond

// ErrTooFar is for a reload that waits for more than can come while it is held.
var ErrTooFar = errors.New("that segment is too far ahead")

// Reload is a request for a media playlist that reaches so many parts into the segment with some media sequence number.
type Reload struct {
	number int64
	parts  int
}

// Query is that of an address.
type Query interface {
	Has(key string) bool
	Get(key string) string
}

// ParseReload reads a blocking reload's query. Any playlist answers a request that has none.
func ParseReload(query Query) (Reload, error) {
	if !query.Has("_HLS_msn") && !query.Has("_HLS_part") {
		return Reload{}, nil
	}
	number, badNumber := strconv.ParseUint(query.Get("_HLS_msn"), 10, 48)
	index, badIndex := strconv.ParseUint(cmp.Or(query.Get("_HLS_part"), "0"), 10, 16)
	switch {
	case badNumber != nil || badIndex != nil:
		return Reload{}, errors.New("_HLS_msn must be a segment's number, and _HLS_part may only add a part's")
	case query.Get("_HLS_part") == "":
		return Reload{number: int64(number) + 1}, nil
	}
	return Reload{int64(number), int(index) + 1}, nil
}

// AnsweredBy tells whether a playlist will do, or else a later one is to be waited for. Players give up on one with no whole segment.
func (r Reload) AnsweredBy(m Media) (bool, error) {
	lacks := media.PartNumber(r.number)*m.Cadence.At(1, 0) + media.PartNumber(min(r.parts*m.perPart(), m.Cadence.Parts()+1)) - m.End()
	if m.Count > 0 && m.HoldBack > 0 && lacks > m.Cadence.In(LongestHold) {
		return false, ErrTooFar
	}
	return m.Count > 0 && (m.HoldBack == 0 || lacks <= 0), nil
}

// Piece is what a name in a media playlist stands for: a segment, or one part of it.
type Piece struct {
	Number, Index int
	IsPart        bool
}

// ParsePiece reads NUMBER.SUFFIX or NUMBER.INDEX.SUFFIX.
func ParsePiece(name string) (_ Piece, ok bool) {
	segment, part, isPart := strings.Cut(strings.TrimSuffix(name, path.Ext(name)), ".")
	number, badNumber := strconv.ParseUint(segment, 10, min(48, strconv.IntSize-1))
	index, badIndex := strconv.ParseUint(cmp.Or(part, "0"), 10, 8)
	return Piece{int(number), int(index), isPart}, badNumber == nil && badIndex == nil
}

// ByFfmpeg tells whether a User-Agent is that of ffmpeg, or of a player that reads HLS with it.
func ByFfmpeg(agent string) bool {
	return strings.HasPrefix(agent, "Lavf") || strings.Contains(agent, "mpv")
}

// IgnoresParts tells whether a User-Agent is that of a player which has no low-latency HLS, but plays a segment while it arrives.
func IgnoresParts(agent string) bool {
	return ByFfmpeg(agent) || strings.HasPrefix(agent, "VLC") || strings.HasPrefix(agent, "GStreamer")
}
