package tracks

import (
	"bufio"
	"bytes"
	"io"
	"math"
	"slices"

	"github.com/asticode/go-astits"
)

// A programme with several pictures has one camera in several sizes, in any order. Only their key frames tell which is which.

// Worth ranks the sizes in which a source offers its picture. Larger is better up to that of the largest rung, and beyond it only costs more to decode.
func Worth(width, height int) int {
	if pixels := width * height; pixels >= 1920*1080 {
		return math.MaxInt32 - min(pixels, math.MaxInt32/2)
	}
	return width * height
}

// unmeasured gives the codec of each picture that has a rival in its programme, and whose worth has not been looked for.
func (t *tables) unmeasured() map[uint16]astits.StreamType {
	wanted := map[uint16]astits.StreamType{}
	for _, g := range t.programmes {
		pictures := slices.DeleteFunc(slices.Clone(g.streams), func(es *astits.PMTElementaryStream) bool { return !es.StreamType.IsVideo() })
		for _, es := range pictures {
			if _, known := t.worth[es.ElementaryPID]; !known && len(pictures) > 1 && unitReaders[es.StreamType] != nil {
				wanted[es.ElementaryPID] = es.StreamType
			}
		}
	}
	return wanted
}

// measure reads ahead until each of those has told its size, and gives the stream back from where it was. It waits for one that
// is listed but not sent until another has had three key frames.
func (t *tables) measure(in *bufio.Reader) *bufio.Reader {
	const mostBytes, mostKeys, mostPictures = 64 << 20, 3, 1200
	wanted := t.unmeasured()
	if len(wanted) == 0 {
		return in
	} else if t.worth == nil {
		t.worth = map[uint16]int{}
	}
	for pid := range wanted {
		t.worth[pid] = 0
	}
	var ahead []byte
	heads, keys, pictures := map[uint16][]byte{}, map[uint16]int{}, 0
	for p := make(packet, packetBytes); len(keys) < len(wanted) && keys[p.pid()] < mostKeys && pictures < mostPictures && len(ahead) < mostBytes; {
		if err := readPacket(in, p); err != nil {
			return bufio.NewReader(io.MultiReader(bytes.NewReader(ahead), failed{err}))
		}
		ahead = append(ahead, p...)
		pid, head := p.pid(), heads[p.pid()]
		if p.startsUnit() && wanted[pid] != 0 {
			head, pictures = []byte{}, pictures+1
		}
		if head == nil || len(head) > maxHeadBytes {
			continue
		}
		heads[pid] = append(head, p.payload()...)
		if said, _ := readPreamble(wanted[pid], startCodeUnits(heads[pid])); said.worth > 0 {
			t.worth[pid], heads[pid], keys[pid] = said.worth, nil, keys[pid]+1
		}
	}
	return bufio.NewReader(io.MultiReader(bytes.NewReader(ahead), in))
}

type failed struct{ error }

func (f failed) Read([]byte) (int, error) { return 0, f.error }
