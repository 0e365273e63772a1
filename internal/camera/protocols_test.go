package camera

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestACameraOfAnyProtocolKeepsItsLengthSyncShapeAndColour(t *testing.T) {
	const (
		h264      = "libx264 -preset ultrafast -tune zerolatency"
		reordered = "libx264 -preset veryfast -bf 2 -threads 1"
		hevc      = "libx265 -preset ultrafast -tune zerolatency -x265-params log-level=none:pools=1"
		seconds   = 4
	)
	inTS, tsSounds := []string{h264, reordered, hevc, "mpeg2video -q:v 2 -bf 2"}, []string{"aac", "aac -ac 6", "ac3 -ac 6", "mp2 -ac 2", "libopus"}
	inFLV, flvSounds := []string{h264, reordered}, []string{"aac -ar 44100", "aac -ac 6", "libmp3lame -ar 44100 -ac 2"}
	protocols := []struct {
		name, source, output string
		pictures, sounds     []string
	}{
		{"SRT pushed", "srt://0.0.0.0:PORT", "mpegts srt://127.0.0.1:PORT?passphrase=KEY", inTS, tsSounds},
		{"SRT pulled", "srt://127.0.0.1:PORT", "mpegts srt://127.0.0.1:PORT?mode=listener", inTS, tsSounds},
		{"RTMP pushed", "rtmp://0.0.0.0:PORT", "flv rtmp://127.0.0.1:PORT/live/KEY", inFLV, flvSounds},
		{"RTMP pulled", "rtmp://127.0.0.1:PORT/live/main", "flv -listen 1 rtmp://127.0.0.1:PORT/live/main", inFLV, flvSounds},
		{
			"RTSP pushed", "rtsp://0.0.0.0:PORT", "rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT/KEY",
			[]string{h264, reordered, hevc, "mpeg4 -q:v 2"}, []string{"aac", "pcm_alaw -ar 8000", "libopus -ac 2"},
		},
	}
	for seed := range 4 * len(protocols) {
		r, p := rand.New(rand.NewPCG(uint64(seed), 1)), protocols[seed%len(protocols)]
		pick := func(from ...string) string { return from[r.IntN(len(from))] }
		picture, filters := p.pictures[seed/len(protocols)%len(p.pictures)], ""
		if strings.HasPrefix(picture, "libx") { // the others cannot state any shape and colours
			filters = pick("", ",scale=iw*3/4:ih", ",scale=out_color_matrix=bt709,setparams=colorspace=bt709")
		}
		if picture == reordered {
			filters += pick("", ",setfield=tff -flags +ildct", ",setfield=bff -flags +ildct")
		}
		camera := fmt.Sprintf("%s %s -t 80 -vf realtime%s -g 30 -c:v %s -c:a %s -f %s",
			redSquare(pick("320x180", "384x288", "480x204", "216x384"), pick("25", "30", "50", "60")), beeps, filters, picture, pick(p.sounds...), p.output)
		t.Run(fmt.Sprint(p.name, " ", seed), func(t *testing.T) {
			t.Parallel()
			t.Log(camera)
			filmed, book := film(t, p.source, camera, seconds)
			select {
			case m := <-filmed:
				m.wantInStep(t, seconds, 0)
				m.wantRedSquare(t)
			case <-time.After(time.Minute):
				book.wantSaid(t, errEnough.Error())
			}
		})
	}
}

func TestEachCodecOfRTPPlays(t *testing.T) {
	const h264 = "libx264 -preset ultrafast -tune zerolatency"
	for _, codecs := range [][2]string{
		{"mjpeg -huffman 0 -pix_fmt yuvj420p", "pcm_mulaw -ar 8000"}, {"libvpx -deadline realtime -lag-in-frames 0", "g722 -ar 16000"},
		{"libvpx-vp9 -deadline realtime -lag-in-frames 0 -strict experimental", "mp2"}, {"mpeg2video -q:v 2", "libmp3lame"},
		{h264, "g726le -ar 8000 -b:a 32k"}, {h264, "g726 -ar 8000 -b:a 24k"}, {h264, "pcm_s16be"}, {h264, "libspeex -ar 16000"},
		{"h263p -q:v 2", "aac"}, {"libtheora -q:v 8", "pcm_alaw -ar 8000"}, {"rawvideo -pix_fmt uyvy422", "libopus"}, {h264, "libvorbis"}, // which ffmpeg unpacks
	} {
		t.Run(codecs[0][:7]+" "+codecs[1], func(t *testing.T) {
			t.Parallel()
			filmed, book := film(t, "rtsp://0.0.0.0:PORT", fmt.Sprintf("%s%s -t 80 -vf realtime,scale=320:176 -g 30 -c:v %s -c:a %s -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT/KEY",
				flashes, beeps, codecs[0], codecs[1]), 2)
			select {
			case m := <-filmed:
				m.wantInStep(t, 2, 0)
			case <-time.After(time.Minute):
				book.wantSaid(t, errEnough.Error())
			}
		})
	}
}
