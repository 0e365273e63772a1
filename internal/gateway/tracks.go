package gateway

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/hls"
	"github.com/kestrel-fabric/kestrel/internal/webvtt"
)

// A feed with a choice of sounds or captions has a multivariant playlist. Its one variant is the viewer's stream, which has the first sound. Each
// other side track is a rendition with the same segments, which holds the same parts of that track at the same times. A player may open them all
// at once, so the viewer does not fetch these. They are asked of an edge as a player wants them, and checked as the viewer would (sides.go).
//
// A player of parts gets the first sound as a rendition too. hls.js loads the stream's parts again when it leaves a sound that is inside them, and then stands.

// stream is the variant's folder, beside those of the side tracks.
const stream = "stream"

const (
	trackPlaylistRoute = "GET /{feed}/tracks/{track}/index.m3u8"
	trackSegmentRoute  = "GET /{feed}/tracks/{track}/{segment}"
	trackReplayRoute   = "GET /{feed}/tracks/{track}/replay/{segment}"
)

func (g *Gateway) serveChoice(ctx context.Context, w http.ResponseWriter, take media.ID, inParts bool) {
	layout, err := g.servers().Layout(ctx, take, g.keys)
	if err != nil {
		tryLater(w, err.Error())
		return
	}
	folderOf := func(track string) string {
		if track == media.FirstSound.String() && !inParts {
			return ""
		}
		return "tracks/" + track
	}
	variant, sound := hls.Variant{ID: stream, Folder: folderOf(stream)}, ""
	for _, t := range layout.Tracks { // a variant is described by the most that it may need
		switch track, _ := media.ParseTrack(t.Track); {
		case track.IsRung():
			variant.Kbps, variant.Codecs, variant.Width, variant.Height = max(t.Kbps, 1), t.Codecs, t.Width, t.Height
		case track == media.FirstSound:
			sound = "," + t.Codecs
		}
	}
	variant.Codecs += sound
	w.Header().Set("Content-Type", hls.ContentType)
	w.Header().Set("Cache-Control", "no-store")
	fmt.Fprint(w, hls.Multivariant{Variants: []hls.Variant{variant}, Renditions: hls.RenditionsOf(layout, folderOf)})
}

// sideIn is the side track that an address names.
func sideIn(r *http.Request) (_ media.Track, ok bool) {
	track, named := media.ParseTrack(r.PathValue("track"))
	return track, named && !track.IsRung()
}

// inFolder turns the stream's playlist into that of the folder which a request names.
func inFolder(r *http.Request, playlist hls.Media, take media.ID) hls.Media {
	track, isSide := sideIn(r)
	if !isSide {
		playlist.Folder = "../../" + playlist.Folder
		return playlist
	}
	if playlist.Folder != "" {
		playlist.Folder = fmt.Sprintf("../../../%v/tracks/%v/replay/", take, track)
	}
	if playlist.Suffix = ".aac"; media.AllCaptions.Has(track) {
		playlist.Suffix = ".vtt"
	}
	return playlist
}

// serveCameraTrack follows a segment of the stream as that grows.
func (g *Gateway) serveCameraTrack(w http.ResponseWriter, r *http.Request) {
	parts := g.cameraParts(r)
	if parts == nil {
		http.NotFound(w, r)
		return
	}
	g.serveTrack(w, r, func(yield func(placed) bool) {
		for part, err := range parts {
			if err != nil || !yield(part) {
				return
			}
		}
	})
}

// serveReplayTrack goes by the replay's list of segments, and leaves the viewer where it is.
func (g *Gateway) serveReplayTrack(w http.ResponseWriter, r *http.Request) {
	take := media.ParseID(r.PathValue("feed"))
	listed, err := g.segmentsOf(r.Context(), take)
	seq, numbered := segmentOf(r)
	if err != nil || !numbered || seq >= len(listed.Parts) {
		http.NotFound(w, r)
		return
	}
	before := 0
	for _, parts := range listed.Parts[:seq] {
		before += parts
	}
	g.serveTrack(w, r, func(yield func(placed) bool) {
		for index := range listed.Parts[seq] {
			if !yield(placed{Header: media.Header{Ref: take.Ref(seq, 0), Index: index, Cadence: listed.PerSegment}, ticks: ticksOf(listed.PerSegment, before+index)}) {
				return
			}
		}
	})
}

// serveTrack sends a whole segment or fails.
func (g *Gateway) serveTrack(w http.ResponseWriter, r *http.Request, parts iter.Seq[placed]) {
	track, isSide := sideIn(r)
	if !isSide {
		http.NotFound(w, r)
		return
	}
	var sound packedSound
	var cues []webvtt.Cue
	var began *placed
	for p := range parts {
		if began == nil {
			began = &p
		}
		var err error
		bytes := p.sound
		if track != media.FirstSound || bytes == nil {
			bytes, err = g.sidePart(r.Context(), p.Header, track)
		}
		if err != nil && p.sound != nil && g.withdrawn(r.Context(), p.Ref.ID()) { // the picture plays out, and a player would quit at an error
			if bytes, err = p.sound, nil; media.AllCaptions.Has(track) {
				bytes = nil
			}
		}
		if err == nil && media.AllCaptions.Has(track) {
			segmentBegan := p.ticks - began.ticks - ticksOf(p.Cadence, p.Index)
			cues = webvtt.Append(cues, bytes, time.Duration(segmentBegan)*time.Second/ticksPerSecond)
		} else if err == nil {
			err = sound.add(r.Context(), g, p, bytes)
		}
		if err != nil {
			tryLater(w, err.Error())
			return
		}
	}
	w.Header().Set("Cache-Control", "no-store")
	if began != nil && media.AllCaptions.Has(track) {
		w.Header().Set("Content-Type", webvtt.ContentType)
		fmt.Fprint(w, webvtt.File(cues, firstTick+began.ticks))
		return
	}
	w.Header().Set("Content-Type", "audio/aac")
	_, _ = w.Write(sound.file) // fails only if the player has gone
}
