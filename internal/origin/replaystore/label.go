package replaystore

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A file is the magic, the label's CRC-32 and its length (4 bytes each, big-endian), the label as JSON, and then each
// rung's bytes. A file of Kestrel 0.1 has no magic and no CRC-32.
const (
	magic         = "KSTL"
	headBytes     = 12
	maxLabelBytes = 1 << 20
)

var errDamaged = errors.New("the file is damaged")

// label says what a file holds: one of the three.
type label struct {
	Feed  *media.Description  `json:",omitempty"`
	Set   *media.Announcement `json:",omitempty"`
	Event *media.Event        `json:",omitempty"`
}

func (l label) key() key {
	switch {
	case l.Feed != nil:
		return key{l.Feed.ID(), described}
	case l.Set != nil:
		return key{l.Set.ID, l.Set.Seq}
	}
	return key{}
}

func (l label) encode() ([]byte, error) {
	text, err := json.Marshal(l)
	head := binary.BigEndian.AppendUint32([]byte(magic), crc32.ChecksumIEEE(text))
	return append(binary.BigEndian.AppendUint32(head, uint32(len(text))), text...), err
}

func readAt(f File, offset int64, length int) ([]byte, error) {
	b := make([]byte, length)
	n, err := f.ReadAt(b, offset)
	switch {
	case n == length:
		return b, nil
	case errors.Is(err, io.EOF):
		return nil, fmt.Errorf("%w: it is cut short", errDamaged)
	}
	return nil, err
}

func readLabel(f File) (l label, end int64, err error) {
	head, err := readAt(f, 0, headBytes)
	if err != nil {
		return label{}, 0, err
	}
	old, start := string(head[:len(magic)]) != magic, int64(headBytes)
	if old {
		start = 4
	}
	text, err := readAt(f, start, int(min(binary.BigEndian.Uint32(head[start-4:]), maxLabelBytes)))
	if err != nil {
		return label{}, 0, err
	}
	impossible := func(size int) bool { return size <= 0 || size > media.MaxBytes }
	if !old && crc32.ChecksumIEEE(text) != binary.BigEndian.Uint32(head[len(magic):]) || json.Unmarshal(text, &l) != nil ||
		l.Set != nil && (len(l.Set.Sizes) != len(l.Set.Digests) || slices.ContainsFunc(l.Set.Sizes, impossible)) {
		return label{}, 0, fmt.Errorf("%w: its label does not match its checksum", errDamaged)
	}
	if old {
		l = l.upgraded(text)
	}
	return l, start + int64(len(text)), nil
}

// upgraded gives a file of Kestrel 0.1 what it lacks. A replay's name then had one content, so every origin derives the
// same take from it, and its date is all that is known of its order. Live feeds are no longer saved.
func (l label) upgraded(text []byte) label {
	takeOf := func(feed string) media.Take {
		digest := sha256.Sum256([]byte(feed))
		return media.NewTake(digest[:])
	}
	var old struct{ Feed struct{ Withdrawn bool } }
	switch d := l.Feed; {
	case l.Set != nil:
		l.Set.Take = takeOf(l.Set.Feed)
	case d != nil && d.Kind == media.Replay:
		stamp := uint64(max(1, d.Created.UnixMilli()))
		d.Take, d.Stamps = takeOf(d.Feed), media.Stamps{Low: stamp, High: stamp}
		if json.Unmarshal(text, &old) == nil && old.Feed.Withdrawn {
			d.Removal = media.Withdrawn
		}
	default:
		return label{}
	}
	return l
}

func readRung(f File, k key, rung int) ([]byte, *media.Announcement, error) {
	l, offset, err := readLabel(f)
	if err != nil {
		return nil, nil, err
	}
	if l.Set == nil || l.key() != k || rung >= len(l.Set.Sizes) {
		return nil, nil, fmt.Errorf("%w: it holds another segment", errDamaged)
	}
	for _, size := range l.Set.Sizes[:rung] {
		offset += int64(size)
	}
	b, err := readAt(f, offset, l.Set.Sizes[rung])
	if err == nil && sha256.Sum256(b) != l.Set.Digests[rung] {
		return nil, nil, fmt.Errorf("%w: its bytes are not those that were saved", errDamaged)
	}
	return b, l.Set, err
}
