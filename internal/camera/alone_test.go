package camera

import (
	"encoding/binary"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/side"
	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func isAlone(p ingest.Parcel) bool {
	return slices.Equal(p.Feed.Inits[0], side.SoundHeader) && p.Feed.Inits[1] == nil && p.Feed.Sound == nil
}

// wantBeeps checks that two segments of sound alone have two beeps, 2 s apart. An origin must take each part.
func wantBeeps(t *testing.T, seqs []ingest.Parcel) {
	header, err := cmaf.ParseHeader(side.SoundHeader)
	rig.Must(t, err)
	sound := slices.Clone(side.SoundHeader)
	for _, p := range seqs {
		for i, part := range p.Parts {
			_, err := header.Check(part[0], media.Usual.At(p.Seq, i), 1)
			rig.Must(t, err)
			sound = append(sound, part[0]...)
		}
	}
	pcm := ff(t, sound, "-i - -ac 1 -ar 8000 -f s16le -")
	heard := onsets(len(pcm)/2, 8000, func(i int) bool { return int16(binary.LittleEndian.Uint16(pcm[2*i:])) > 2000 })
	if n := len(heard); n < 2 || math.Abs(heard[n-1]-heard[n-2]-2) > 0.045 {
		t.Errorf("beeps at %.3f", heard)
	}
}

//suite:test takes=20s
func TestASourceWithNoPictureIsAFeedOfSoundAlone(t *testing.T) {
	const live, stored = "-re" + beeps + "-t 50 ", beeps + "-t 20 "
	urlOf := func(file string) string {
		server := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(file))))
		t.Cleanup(server.Close)
		return server.URL + "/" + filepath.Base(file)
	}
	for name, c := range map[string]struct{ source, camera string }{
		"SRT":         {"srt://0.0.0.0:PORT1", live + "-c:a aac -f mpegts srt://127.0.0.1:PORT1?passphrase=KEY"},
		"RTMP":        {"rtmp://0.0.0.0:PORT1", live + "-c:a aac -bsf:a noise=drop='between(mod(n,94),5,12)' -f flv rtmp://127.0.0.1:PORT1/live/KEY"},
		"RTSP":        {"rtsp://0.0.0.0:PORT1", live + "-c:a libopus -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT1/KEY"},
		"a radio":     {"http://127.0.0.1:PORT1/live", live + "-f mp3 -listen 1 http://127.0.0.1:PORT1/live"},
		"a loop":      {source: fileOf(t, "wav", beeps+"-t 2")},
		"mono tracks": {source: fileOf(t, "mov", beeps+"-t 300 -map 0 -map 0 -ar 8000 -c:a pcm_s16le")},
		"MPEG-TS":     {source: fileOf(t, "ts", stored)},
		"a cover":     {source: urlOf(fileOf(t, "mp3", beeps+"-i "+fileOf(t, "png", flashes+"-frames:v 1")+" -map 0 -map 1 -c:v copy -t 20"))},
		"a playlist":  {source: urlOf(fileOf(t, "m3u8", stored+"-hls_playlist_type vod"))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			began := time.Now()
			wantBeeps(t, air(t, venue.Feed{Source: c.source}, c.camera, isAlone))
			if took := time.Since(began); took < 3800*time.Millisecond {
				t.Errorf("two segments took %v", took)
			}
		})
	}
}

//suite:test takes=15s
func TestSoundAloneGivesWayToAPicture(t *testing.T) {
	t.Parallel()
	if !isAloneBeforeALatePicture(t, "-flvflags no_metadata") {
		t.Error("its sound was not on the air before")
	}
}

//suite:test takes=15s
func TestACameraThatAnnouncesItsPictureIsNeverSoundAlone(t *testing.T) {
	t.Parallel()
	if isAloneBeforeALatePicture(t, "") {
		t.Error("its sound was on the air before")
	}
}

func isAloneBeforeALatePicture(t *testing.T, flags string) (wasAlone bool) {
	flv := ff(t, nil, "-itsoffset 8"+flashes+beeps+"-t 40 -fps_mode passthrough"+x264+"-c:a aac "+flags+" -f flv -")
	// The camera holds its picture's parameters back, since FLV tells of a track with those.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const headerBytes, pictureTag = 13, 9
		_, _ = w.Write(flv[:headerBytes])
		var parameters []byte
		for rest, began := flv[headerBytes:], time.Now(); len(rest) > 0; {
			tag := rest[:15+binary.BigEndian.Uint32(rest)&0xffffff]
			stamp := time.Duration(binary.BigEndian.Uint32(tag[4:])>>8) * time.Millisecond
			if rest = rest[len(tag):]; tag[0] == pictureTag && stamp == 0 {
				parameters = tag
				continue
			} else if tag[0] == pictureTag {
				tag, parameters = slices.Concat(parameters, tag), nil
			}
			if _, _ = w.Write(tag); http.NewResponseController(w).Flush() != nil || !sleep.For(r.Context(), time.Until(began.Add(stamp))) {
				return
			}
		}
	}))
	t.Cleanup(server.Close)
	seqs := air(t, venue.Feed{Source: server.URL, SourceKind: venue.LiveSource}, "", func(p ingest.Parcel) bool {
		wasAlone = wasAlone || isAlone(p)
		return !isAlone(p)
	})
	movieAt(t, seqs, 0, len(twoRungs)).wantInStep(t, 4, 0)
	return wasAlone
}
