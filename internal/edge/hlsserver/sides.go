package hlsserver

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/hls"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/webvtt"
)

// A take's only sound is inside each variant. If it has several, each is a rendition and the variants are silent, since hls.js cannot leave out
// a sound that is inside fMP4. Captions are renditions too.
//
// A rendition's playlist is numbered as the variants' are. It has no rung to pick and needs no key frame, so any edge sends any part of it,
// outside the plan. The ticket's allowance bounds that, and the link's pace allows for it.

// silent ends the name of such a variant. So a player keeps what it began with, though the camera's next take has other sounds.
const silent = "-silent"

// suffixOf ends the names of the variants that a new player is offered.
func suffixOf(feed media.Description) string {
	if (feed.Sides() & media.AllSounds).Len() > 1 {
		return silent
	}
	return ""
}

// suffixIn ends the name of the variant that has a folder.
func suffixIn(folder string) string {
	if variant, _ := parseFolder(folder); strings.HasSuffix(variant, silent) {
		return silent
	}
	return ""
}

// sidePoll is how often a request looks for a part that has yet to come.
const sidePoll = 20 * time.Millisecond

// ticksPerSegment is in the clock to which HLS ties captions.
const ticksPerSegment = 180_000

func (s *Server) renditions(feed media.Description, player stock.Player) []hls.Rendition {
	var layout media.Layout
	_, text := feed.Layout()
	_ = json.Unmarshal(text, &layout) // it has just been made from one
	return hls.RenditionsOf(layout, func(track string) string { return folderOf(track, player) })
}

// sideOf is the side track that a folder names, or 0. A camera's next take may have fewer sounds, and its first then stands in.
func sideOf(variant string, feed media.Description) media.Track {
	if track, named := media.ParseTrack(variant); named && !track.IsRung() {
		kind := map[bool]media.Tracks{true: media.AllSounds, false: media.AllCaptions}[media.AllSounds.Has(track)]
		for picked := range (feed.Sides().Pick(media.TracksOf(track)) & kind).All() {
			return picked
		}
	}
	return 0
}

// serveSide serves some parts of a segment of the call's side track. A single one comes with its signed header.
func (s *Server) serveSide(w http.ResponseWriter, c call, seq, first, count int) {
	standing := s.link.Standing(c.viewer)
	if spare := s.spare(c, standing, true); spare != nil && standing.Draining {
		s.sendOn(w, c, spare, c.player)
		return
	}
	if standing.Grant.Waiting {
		tryLater(w, stock.ErrWaiting.Error())
		return
	}
	parts := s.awaitParts(c.Context(), c.feed.ID().TrackRef(seq, c.side), first+count)
	if parts == nil || parts[first].Bytes == 0 && media.AllSounds.Has(c.side) {
		s.noSegment(w, c.Request)
		return
	}
	var bytes []byte
	var cues []webvtt.Cue
	for _, part := range parts[first : first+count] {
		if bytes = append(bytes, part.Video...); media.AllCaptions.Has(c.side) {
			cues = webvtt.Append(cues, part.Video, 0)
		}
	}
	w.Header().Set("Content-Type", "video/mp4")
	if c.URL.Query().Has(hls.SignedQuery) {
		w.Header().Set(hls.SignedHeader, base64.StdEncoding.EncodeToString(parts[first].Signed))
	} else if media.AllCaptions.Has(c.side) {
		w.Header().Set("Content-Type", webvtt.ContentType)
		bytes = []byte(webvtt.File(cues, int64(seq)*ticksPerSegment))
	}
	s.write(w, c, bytes)
}

// write sends an answer, in its turn if it is for a side track.
func (s *Server) write(w http.ResponseWriter, c call, bytes []byte) {
	var rate plan.Kbps
	for side := range c.feed.Sides().All() {
		rate = max(rate, c.feed.Renditions[side].Kbps)
	}
	if c.side == 0 || s.link.AwaitSides(c.Request, c.viewer, rate, len(bytes)) == nil {
		_, _ = w.Write(bytes) // either fails only if the player has gone
	}
}

// awaitParts returns at least so many of a segment's first parts, or nil.
func (s *Server) awaitParts(ctx context.Context, ref media.Ref, count int) []*media.Part {
	ctx, cancel := context.WithTimeout(ctx, longestHold+plan.SegmentTime)
	defer cancel()
	for again := true; again; again = sleep.For(ctx, sidePoll) {
		if parts, expected := s.link.SideParts(ref); len(parts) >= count {
			return parts
		} else if !expected {
			break
		}
	}
	return nil
}
