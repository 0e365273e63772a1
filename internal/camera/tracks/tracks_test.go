package tracks

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/asticode/go-astits"

	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

type listed = map[uint16]astits.StreamType

// ts is the tables of one programme, and a packet of each of its streams that says "<PID>".
func ts(t testing.TB, streams listed) []byte {
	var out bytes.Buffer
	mux := astits.NewMuxer(context.Background(), &out)
	var pids []uint16
	for pid := range uint16(1000) {
		if kind, ok := streams[pid]; ok {
			pids = append(pids, pid)
			mux.SetPCRPID(pid)
			if err := mux.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: pid, StreamType: kind}); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, pid := range pids {
		pes := &astits.PESData{Header: &astits.PESHeader{OptionalHeader: &astits.PESOptionalHeader{}}, Data: fmt.Appendf(nil, "<%d>", pid)}
		if _, err := mux.WriteData(&astits.MuxerData{PID: pid, PES: pes}); err != nil {
			t.Fatal(err)
		}
	}
	return out.Bytes()
}

func tag(kind byte, body string) []byte {
	return slices.Concat([]byte{kind, 0, 0, byte(len(body))}, make([]byte, 7), []byte(body), make([]byte, tagTrailerBytes))
}

type kept struct {
	Track
	bytes.Buffer
	closed bool
}

func (k *kept) Close() error { k.closed = true; return nil }

// story tells each track's codec, and what its packets said.
func story(t *testing.T, stream io.Reader) (string, error) {
	var all []*kept
	err := Splitter{Open: func(track Track) (io.WriteCloser, error) {
		all = append(all, &kept{Track: track})
		return all[len(all)-1], nil
	}, Mark: func(timeline.Mark) {}, Coded: func(Coded) {}}.Split(stream)
	var told []string
	for _, k := range all {
		if !k.closed {
			t.Errorf("%s is left open", k.Codec)
		}
		for _, after := range strings.Split(k.String(), "<")[1:] {
			if said, _, ok := strings.Cut(after, ">"); ok {
				k.Codec += " " + said
			}
		}
		told = append(told, k.Codec)
	}
	return strings.Join(told, ", "), err
}

func examples(t testing.TB) map[string][]byte {
	const h264, aac, ac3 = astits.StreamTypeH264Video, astits.StreamTypeAACAudio, astits.StreamTypeAC3Audio
	plain, many := ts(t, listed{256: h264, 257: aac}), listed{900: h264, 901: aac}
	for pid := range uint16(30) {
		many[300+pid] = astits.StreamTypeSCTE35
	}
	return map[string][]byte{
		"H264 Video 256 256, AAC Audio 257":                slices.Concat(ts(t, listed{256: h264}), plain),
		"H264 Video 256 256, AAC Audio 257, AC3 Audio 257": slices.Concat(plain, ts(t, listed{256: h264, 257: ac3})),
		"H264 Video 256, AAC Audio 257, H264 Video 257":    slices.Concat(plain, ts(t, listed{257: h264})),
		"H264 Video 256 256, AAC Audio 257 257":            slices.Concat(plain, ts(t, listed{100: ac3, 256: h264, 257: aac})),
		"H264 Video 256 256 256, AAC Audio 257 257 257":    slices.Concat(plain[len(plain)-100:], plain, []byte("noise G"), plain, plain),
		"H264 Video 900, AAC Audio 901":                    ts(t, many),
		"H.264 1 3, AAC 2, MP3 4, HEVC 5": slices.Concat([]byte(flvHeaders[Picture]), tag(18, "<0>"), tag(pictureTag, "\x17<1>"),
			tag(soundTag, ""), tag(soundTag, "\xaf<2>"), tag(soundTag, "\x94mp4a<6>"), tag(pictureTag, "\x27<3>"), tag(soundTag, "\x2f<4>"), tag(pictureTag, "\x91hvc1<5>")),
	}
}

func TestTracksAreFollowedAsTheyComeAndChange(t *testing.T) {
	for want, stream := range examples(t) {
		for _, in := range []io.Reader{bytes.NewReader(stream), iotest.OneByteReader(bytes.NewReader(stream))} {
			if got, err := story(t, in); got != want || err != nil || !Splits(stream) {
				t.Errorf("got %q and %v, want %q", got, err, want)
			}
		}
	}
}

func TestAStreamWithNoPictureIsRefusedWithWhatItHas(t *testing.T) {
	_, err := story(t, bytes.NewReader(bytes.Repeat(ts(t, listed{256: 0x77, 257: astits.StreamTypeAACAudio}), patience+1)))
	if err == nil || !strings.Contains(err.Error(), "stream type 0x77") {
		t.Errorf("got %v", err)
	}
}

func FuzzSplit(f *testing.F) {
	for _, stream := range examples(f) {
		f.Add(stream)
	}
	f.Add(slices.Concat(pesList(f, slices.Repeat([]string{sps + firstSlice}, provenEnds+2)...)...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		_, _ = story(t, bytes.NewReader(stream)) // it must neither panic nor leave a track open
		_ = Splitter{Live: true, Open: func(Track) (io.WriteCloser, error) { return new(kept), nil }}.Split(bytes.NewReader(stream))
	})
}
