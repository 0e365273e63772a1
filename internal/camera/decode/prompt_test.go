package decode

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/asticode/go-astits"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The stream stops, with no end, after some picture. A decoder that holds more than it may never gives the rest.
func TestALivePictureIsDecodedBeforeTheNextComes(t *testing.T) {
	const sent = 20
	const x264, x265 = "libx264 -tune zerolatency", "libx265 -tune zerolatency -x265-params log-level=none:pools=1"
	for args, held := range map[string]int{
		x264 + " -f mpegts": 0, x265 + " -f mpegts": 0, x264 + " -f flv": 0, x264 + " -flags +ildct -f mpegts": 1, x264 + " -flags +ildct -f flv": 1,
		"mpeg2video -flags +low_delay -f mpegts": 1, "mpeg4 -f mpegts": 3,
	} {
		t.Run(args, func(t *testing.T) {
			t.Parallel()
			stream, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i testsrc2=128x72:r=30:d=1 -threads 1 -c:v "+args+" -")...).Output()
			rig.Must(t, err)
			probe := exec.Command("ffprobe", strings.Fields("-v error -show_entries packet=pos -of default=nw=1:nk=1 -")...)
			probe.Stdin = bytes.NewReader(stream)
			places, err := probe.Output()
			rig.Must(t, err)
			end, err := strconv.Atoi(strings.Fields(string(places))[sent])
			rig.Must(t, err)

			d := New(Size{128, 72}, true, slog.Default())
			d.Pictures = make(chan Frame, sent)
			silence, hangUp := io.Pipe()
			var decoding sync.WaitGroup
			defer decoding.Wait()
			defer hangUp.Close()
			decoding.Go(func() { _ = d.Stream(t.Context(), io.MultiReader(bytes.NewReader(stream[:end]), silence)) })
			for got := range sent - held {
				select {
				case <-d.Pictures:
				case <-time.After(time.Minute):
					t.Fatalf("%d pictures are held", sent-got)
				}
			}
			if counted := d.Facts.held.Load(); counted != int64(held) {
				t.Errorf("capture times allow for %d", counted)
			}
		})
	}
}

// A recording's packets go to ffmpeg as they are, so that shows what a live stream's whole pictures must come out as.
func TestWholePicturesDecodeAsTheirPacketsDo(t *testing.T) {
	const x264, x265 = "-c:v libx264 -g 20 ", "-c:v libx265 -x265-params log-level=none:pools=1:keyint=20 "
	made := func(args string) []byte {
		stream, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i testsrc2=320x180:r=30:d=2 "+args+" -f mpegts -")...).Output()
		rig.Must(t, err)
		return stream
	}
	plain := made(x264)
	third := len(plain) / 188 / 3 * 188
	for name, stream := range map[string][]byte{
		"B-frames": plain, "HEVC with open GOPs": made(x265), "MPEG-2": made("-c:v mpeg2video -bf 2 -flags +ildct"), "interlaced": made(x264 + "-flags +ildct"),
		"slices, at a constant rate": made(x264 + "-slices 4 -b:v 900k -maxrate 900k -bufsize 400k -x264-params nal-hrd=cbr -muxrate 2M"),
		"intra refresh":              made(x264 + "-tune zerolatency -intra-refresh 1"),
		"a wrap":                     made(x264 + "-output_ts_offset 47719.5"),
		"a jump back":                slices.Concat(made(x264+"-output_ts_offset 100"), plain),
		"progressive, then not":      slices.Concat(plain, made(x264+"-flags +ildct -output_ts_offset 2")),
		"joined midway":              plain[third/3/188*188:],
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seen := [2][]string{decoded(t, stream, false), decoded(t, stream, true)}
			if len(seen[0]) < 20 || !slices.Equal(seen[0], seen[1]) {
				t.Errorf("got %d pictures for %d:\n%v\n%v", len(seen[1]), len(seen[0]), seen[1], seen[0])
			}
		})
	}
}

// Each case changes the PES of one picture in the middle of a GOP.
func TestAMuxerThatStopsGivingEachPictureOnePESCostsNoPicture(t *testing.T) {
	const changed = 25
	for name, change := range map[string]func(picture, next *astits.PESData) []*astits.PESData{
		"two pictures in a PES": func(picture, next *astits.PESData) []*astits.PESData {
			return []*astits.PESData{{Header: picture.Header, Data: slices.Concat(picture.Data, next.Data)}}
		},
		"a picture in two": func(picture, next *astits.PESData) []*astits.PESData {
			unstamped := &astits.PESHeader{StreamID: picture.Header.StreamID, OptionalHeader: &astits.PESOptionalHeader{MarkerBits: 2}}
			return []*astits.PESData{{Header: picture.Header, Data: picture.Data[:100]}, {Header: unstamped, Data: picture.Data[100:]}, next}
		},
	} {
		for _, coding := range []string{"", " -flags +ildct"} {
			t.Run(name+coding, func(t *testing.T) {
				t.Parallel()
				made, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i testsrc2=320x180:r=30:d=2 -c:v libx264 -g 60 -bf 0 -f mpegts"+coding+" -")...).Output()
				rig.Must(t, err)
				var all []*astits.PESData
				demuxer := astits.NewDemuxer(t.Context(), bytes.NewReader(made))
				for data, err := demuxer.NextData(); err == nil; data, err = demuxer.NextData() {
					if data.PES != nil {
						all = append(all, data.PES)
					}
				}
				var stream bytes.Buffer
				muxer := astits.NewMuxer(t.Context(), &stream)
				muxer.SetPCRPID(256)
				rig.Must(t, muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: 256, StreamType: astits.StreamTypeH264Video}))
				for _, pes := range slices.Concat(all[:changed], change(all[changed], all[changed+1]), all[changed+2:]) {
					_, err := muxer.WriteData(&astits.MuxerData{PID: 256, PES: pes})
					rig.Must(t, err)
				}
				// The picture at the change may be concealed, or deinterlaced without the next.
				want, got := decoded(t, stream.Bytes(), false), decoded(t, stream.Bytes(), true)
				differing := slices.DeleteFunc(slices.Clone(got), func(picture string) bool { return slices.Contains(want, picture) })
				if len(want) < 60 || len(got) != len(want) || len(differing) > 2 {
					t.Errorf("got %d pictures for %d, and these differ: %v", len(got), len(want), differing)
				}
			})
		}
	}
}

// decoded describes each picture of a stream.
func decoded(t *testing.T, stream []byte, live bool) (seen []string) {
	d := New(Size{320, 180}, live, slog.Default())
	d.Pictures = make(chan Frame, 300)
	rig.Must(t, d.Stream(t.Context(), bytes.NewReader(stream)))
	for close(d.Pictures); len(d.Pictures) > 0; {
		if f := <-d.Pictures; !f.EndsPiece {
			seen = append(seen, fmt.Sprint(f.Stamp.Round(time.Millisecond), crc32.ChecksumIEEE(f.Bytes), f.Format))
		}
	}
	return seen
}
