package gateway

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// That players decode the result is tested with ffmpeg, in lab/demo.

var sps = []byte{0x67, 0x42, 0xc0, 0x28, 0xd9, 0x00, 0x78, 0x02, 0x27, 0xe5, 0x84, 0x00, 0x00, 0x03, 0x00, 0x04, 0x00, 0x00, 0x03, 0x00, 0xf0, 0x3c, 0x60, 0xc9, 0x20}

// oneFrame is a segment of one key frame, and its init segment.
func oneFrame(t testing.TB, seq int, pps byte) (init, segment []byte) {
	var head, body seekablebuffer.Buffer
	header := fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: 1, TimeScale: 1000, Codec: &codecs.H264{SPS: sps, PPS: []byte{0x68, pps}}}}}
	part := fmp4.Part{Tracks: []*fmp4.PartTrack{
		{ID: 1, BaseTime: uint64(seq) * 2000, Samples: []*fmp4.Sample{{Duration: 2000, Payload: []byte{0, 0, 0, 2, 0x65, 0x88}}}},
	}}
	if header.Marshal(&head) != nil || part.Marshal(&body) != nil {
		t.Fatal("cannot make a segment")
	}
	return head.Bytes(), body.Bytes()
}

func TestTheStreamHasNoGapAndCarriesEachRungsParameters(t *testing.T) {
	var r remuxer
	var stream []byte
	for i, seq := range []int{900_000_000, 900_000_001, 900_000_007} {
		init, segment := oneFrame(t, seq, byte(i+1))
		var packets []byte
		for index := range []int{10, 4, 10}[i] { // the second is left unfinished
			bytesPerPart := len(segment)/3 + 1 // so no part is a whole chunk
			part := segment[min(index*bytesPerPart, len(segment)):min((index+1)*bytesPerPart, len(segment))]
			more, err := r.remux(init, part, partAt(seq, index))
			if err != nil {
				t.Fatal(err)
			}
			if index > 0 && !bytes.HasPrefix(more, []byte{0x47, 0x40, 0}) {
				t.Errorf("part %d of seq %d does not begin with the stream's tables", index, seq)
			}
			packets = append(packets, more...)
		}
		if !bytes.Contains(packets, []byte{0, 0, 1, 0x68, byte(i + 1)}) {
			t.Fatalf("seq %d lacks its parameters", seq)
		}
		stream = append(stream, packets...)
	}
	reader := mpegts.Reader{R: bytes.NewReader(stream)}
	if err := reader.Initialize(); err != nil {
		t.Fatal(err)
	}
	var millis []int64
	reader.OnDataH264(reader.Tracks()[0], func(pts, _ int64, _ [][]byte) error {
		millis = append(millis, pts*1000/ticksPerSecond)
		return nil
	})
	for reader.Read() == nil {
	}
	if !slices.Equal(millis, []int64{1000, 3000, 3800}) {
		t.Errorf("the frames are at %v ms", millis)
	}
}

func FuzzRemux(f *testing.F) {
	init, segment := oneFrame(f, 1, 1)
	f.Add(init, segment)
	f.Fuzz(func(t *testing.T, init, segment []byte) {
		if packets, err := new(remuxer).remux(init, segment, partAt(1, 0)); err == nil && len(packets)%188 != 0 {
			t.Errorf("%d bytes are not whole packets", len(packets))
		}
	})
}

// An origin does not read a header's user data, so it accepts this one. The library would make a list of four billion frames.
func TestTheGatewayIsNotExhaustedByAHeaderThatAnOriginAccepts(t *testing.T) {
	init, segment := oneFrame(t, 1, 1)
	data := []byte("\x00\x00\x00\x18udta" + "\x00\x00\x00\x10trun\x00\x00\x00\x00\xff\xff\xff\xfe")
	size := init[bytes.Index(init, []byte("moov"))-4:]
	binary.BigEndian.PutUint32(size, binary.BigEndian.Uint32(size)+uint32(len(data)))
	init = append(init, data...)
	if _, err := cmaf.ParseHeader(init); err != nil {
		t.Fatal(err)
	}
	if packets, err := new(remuxer).remux(init, segment, partAt(1, 0)); err != nil || len(packets) == 0 {
		t.Errorf("it made %d bytes: %v", len(packets), err)
	}
}

func TestAPartWithNoKeyFrameHasTheDecodersParameters(t *testing.T) {
	var r remuxer
	init, key := oneFrame(t, 0, 7)
	for index, part := range [][]byte{key, bytes.Replace(key, []byte{0x65, 0x88}, []byte{0x41, 0x9a}, 1)} {
		if packets, err := r.remux(init, part, partAt(0, index)); !bytes.Contains(packets, []byte{0, 0, 1, 0x68, 7}) {
			t.Errorf("part %d lacks them: %v", index, err)
		}
	}
}

func TestNoPictureIsShownBeforeItIsDecoded(t *testing.T) {
	init, _ := oneFrame(t, 0, 1)
	var body seekablebuffer.Buffer
	track := &fmp4.PartTrack{ID: 1}
	for _, offset := range []int32{0, 80, -40, -40} {
		track.Samples = append(track.Samples, &fmp4.Sample{Duration: 40, PTSOffset: offset, Payload: []byte{0, 0, 0, 2, 0x65, 0x88}})
	}
	rig.Must(t, (&fmp4.Part{Tracks: []*fmp4.PartTrack{track}}).Marshal(&body))
	stream, err := new(remuxer).remux(init, body.Bytes(), partAt(0, 0))
	rig.Must(t, err)
	reader := mpegts.Reader{R: bytes.NewReader(stream)}
	rig.Must(t, reader.Initialize())
	var times [][2]int64
	reader.OnDataH264(reader.Tracks()[0], func(pts, dts int64, _ [][]byte) error {
		times = append(times, [2]int64{dts / 90, pts / 90})
		return nil
	})
	for reader.Read() == nil {
	}
	if want := [][2]int64{{960, 1000}, {1000, 1120}, {1040, 1040}, {1080, 1080}}; !slices.Equal(times, want) {
		t.Errorf("the pictures are decoded and shown at %v ms, want %v", times, want)
	}
}

func TestTheStreamHasSoundWhenItsTakeHas(t *testing.T) {
	silent, segment := oneFrame(t, 0, 1)
	header, err := cmaf.ReadInit(silent)
	rig.Must(t, err)
	aac := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48000, ChannelConfig: 2}
	header.Tracks = append(header.Tracks, &fmp4.InitTrack{ID: 2, TimeScale: 48000, Codec: &codecs.MPEG4Audio{Config: aac}})
	var loud, sound seekablebuffer.Buffer
	rig.Must(t, (&fmp4.Part{Tracks: []*fmp4.PartTrack{{ID: 2, Samples: []*fmp4.Sample{{Duration: 1024, Payload: []byte{1}}}}}}).Marshal(&sound))
	segment = append(segment, sound.Bytes()...)
	rig.Must(t, header.Marshal(&loud))
	var r remuxer
	for take, init := range [][]byte{silent, loud.Bytes(), silent} {
		stream, err := r.remux(init, segment, partAt(0, 0))
		rig.Must(t, err)
		reader := mpegts.Reader{R: bytes.NewReader(stream)}
		if rig.Must(t, reader.Initialize()); len(reader.Tracks()) != 1+take%2 {
			t.Errorf("take %d has %d tracks", take, len(reader.Tracks()))
		}
	}
}

func partAt(seq, index int) *media.Header {
	return &media.Header{Ref: media.Ref{Seq: seq}, Index: index}
}
