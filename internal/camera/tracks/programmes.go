package tracks

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/asticode/go-astits"
)

// maxTableBytes holds a table's 1,024 bytes, with their packets' headers.
const maxTableBytes = 8 * packetBytes

// tables is what a stream of MPEG-TS has said of its programmes.
type tables struct {
	pat        []byte            // the packets of the last whole PAT
	programmes []programme       // in its order
	partial    map[uint16][]byte // by PID: the packets of a table that is not yet whole
	playing    uint16            // the number of the programme that was chosen last
	worth      map[uint16]int    // by PID, of pictures that have rivals
}

type programme struct {
	astits.PATProgram
	streams []*astits.PMTElementaryStream
	told    int // how often its PMT has come
}

// stream is one track of a programme. It has no codec if there is none.
type stream struct {
	astits.PMTElementaryStream
	codec string
}

func (s stream) is(other stream) bool {
	return s.ElementaryPID == other.ElementaryPID && s.codec == other.codec
}

// read takes in any packet, and tells whether it is time to choose. Version numbers are ignored, since an encoder that
// restarts behind a relay sends other tables under the same one.
func (t *tables) read(p packet) bool {
	pid := p.pid()
	if pid != astits.PIDPAT && !slices.ContainsFunc(t.programmes, func(g programme) bool { return g.ProgramMapID == pid }) {
		return false
	}
	if t.partial == nil {
		t.partial = map[uint16][]byte{}
	}
	if p.startsUnit() || len(t.partial[pid]) >= maxTableBytes {
		t.partial[pid] = nil
	}
	packets := append(t.partial[pid], p...)
	t.partial[pid] = packets
	if pid != astits.PIDPAT {
		packets = slices.Concat(t.pat, packets) // by which the demuxer knows a PMT
	}
	told := false
	demuxer := astits.NewDemuxer(context.Background(), bytes.NewReader(packets), astits.DemuxerOptPacketSize(packetBytes))
	for table, err := demuxer.NextData(); err == nil; table, err = demuxer.NextData() {
		switch {
		case table.PAT != nil && pid == astits.PIDPAT:
			t.pat = packets
			t.list(table.PAT.Programs)
		case table.PMT != nil:
			told = t.describe(table.PMT) || told
		}
	}
	return told && t.known()
}

func (t *tables) list(listed []*astits.PATProgram) {
	var programmes []programme
	for _, p := range listed {
		if p.ProgramNumber != 0 { // which stands for the network's own table
			programmes = append(programmes, programme{PATProgram: *p})
		}
	}
	if !slices.EqualFunc(programmes, t.programmes, func(a, b programme) bool { return a.PATProgram == b.PATProgram }) {
		t.programmes = programmes
	}
}

func (t *tables) describe(pmt *astits.PMTData) bool {
	i := slices.IndexFunc(t.programmes, func(g programme) bool { return g.ProgramNumber == pmt.ProgramNumber })
	if i >= 0 {
		t.programmes[i].streams = pmt.ElementaryStreams
		t.programmes[i].told++
	}
	return i >= 0
}

// known tells whether every programme has been described that ever will be. A PAT may list some that were filtered out on the way.
func (t *tables) known() bool {
	return !slices.ContainsFunc(t.programmes, func(g programme) bool { return g.told == 0 }) ||
		slices.ContainsFunc(t.programmes, func(g programme) bool { return g.told > 1 })
}

// patience is how many PMTs may come without a picture before the stream is refused: 5 s at the usual rate.
const patience = 50

// noPictures are the kinds of data that go with a radio programme.
var noPictures = []astits.StreamType{astits.StreamTypeSCTE35, astits.StreamTypeMetadata, astits.StreamTypePrivateSection}

// choose picks the first programme with a picture, its picture of most Worth, and its first sound or that with a number.
// What is playing stays while it is listed. With no picture, it may pick the first sound alone.
func (t *tables) choose(playing [kinds]stream, sound int, alone bool) (chosen [kinds]stream, err error) {
	var others []string
	var first stream // of sound
	number := t.playing
	for _, g := range t.programmes {
		var tracks [kinds]stream
		sounds := 0
		for _, es := range g.streams {
			kind, s := identify(es)
			wanted := s.codec != ""
			alone = alone && (wanted && kind == Sound || slices.Contains(noPictures, es.StreamType))
			if wanted && kind == Sound {
				sounds++
				wanted = sound == 0 || sound == sounds
			}
			better := !tracks[kind].is(playing[kind]) && t.worth[s.ElementaryPID] > t.worth[tracks[kind].ElementaryPID]
			if wanted && (tracks[kind].codec == "" || s.is(playing[kind]) || better) {
				tracks[kind] = s
			}
			if g.told > patience {
				others = append(others, s.String())
			}
		}
		if first.codec == "" {
			first = tracks[Sound]
		}
		if tracks[Picture].codec != "" && (chosen[Picture].codec == "" || g.ProgramNumber == t.playing) {
			chosen, number = tracks, g.ProgramNumber
		}
	}
	if t.playing = number; alone && first.codec != "" {
		chosen[Sound] = first
	} else if number == 0 && others != nil {
		err = fmt.Errorf("the stream has no picture in a known codec, only: %s", strings.Join(others, ", "))
	}
	return chosen, err
}

func (s stream) String() string {
	if s.codec != "" {
		return s.codec
	}
	return strings.TrimSpace(fmt.Sprintf("stream type %#02x (%s) %s", uint8(s.StreamType), s.StreamType, s.registration()))
}

func (s stream) registration() string {
	for _, d := range s.ElementaryStreamDescriptors {
		if d.Registration != nil {
			return string(binary.BigEndian.AppendUint32(nil, d.Registration.FormatIdentifier))
		}
	}
	return ""
}

// Sound that has no stream type of its own is private data, with a descriptor of DVB's or a registration.
var (
	soundByDescriptor   = map[uint8]string{0x6a: "AC-3", 0x7a: "E-AC-3", 0x7b: "DTS", 0x7c: "AAC"}
	soundByRegistration = map[string]string{"AC-3": "AC-3", "EAC3": "E-AC-3", "DTS1": "DTS", "DTS2": "DTS", "DTS3": "DTS", "Opus": "Opus", "BSSD": "SMPTE 302M"}
	// morePictures are the stream types that astits does not know for video.
	morePictures = map[astits.StreamType]string{0x21: "JPEG 2000", 0x32: "JPEG XS", 0x33: "VVC", 0xd2: "AVS2", 0xd4: "AVS3"}
)

func identify(es *astits.PMTElementaryStream) (Kind, stream) {
	switch {
	case es.StreamType.IsVideo():
		return Picture, stream{*es, es.StreamType.String()}
	case morePictures[es.StreamType] != "":
		return Picture, stream{*es, morePictures[es.StreamType]}
	case es.StreamType.IsAudio():
		return Sound, stream{*es, es.StreamType.String()}
	}
	for _, d := range es.ElementaryStreamDescriptors {
		if codec, ok := soundByDescriptor[d.Tag]; ok {
			return Sound, stream{*es, codec}
		}
	}
	return Sound, stream{*es, soundByRegistration[stream{PMTElementaryStream: *es}.registration()]}
}
