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

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A file is the magic, the label's CRC-32 and its length (4 bytes each, big-endian), the label as JSON, and then each
// track's bytes.
//
// A release takes a file with a magic that it does not know for damaged. It then keeps the file, offers and expires nothing for it, and does
// not call itself ready. So a new magic stops every earlier release from misreading a folder.
const (
	magic         = "KST2"
	headBytes     = 12
	lengthBytes   = 4
	maxLabelBytes = 1 << 20
)

var (
	errDamaged = errors.New("the file is damaged")
	errLabel   = fmt.Errorf("%w: its label does not match its checksum", errDamaged)
)

// label says what a file holds: one of the four.
type label struct {
	Feed  *media.Description  `json:",omitempty"`
	Set   *media.Announcement `json:",omitempty"`
	Event *media.Event        `json:",omitempty"`

	Successions catalog.Successions `json:",omitempty"`

	// WholeIn is the identity of the folder in which the Feed WasWhole.
	WholeIn string `json:",omitempty"`

	dated bool // the file has yet to be migrated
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
	has := string(head[:len(magic)])
	if has != magic && has != firstMagic {
		return readUnsummedLabel(f, head)
	}
	text, err := readText(f, head)
	if err != nil {
		return label{}, 0, err
	}
	if crc32.ChecksumIEEE(text) != binary.BigEndian.Uint32(head[len(magic):]) || !l.parse(text) {
		return label{}, 0, errLabel
	}
	if has == firstMagic {
		l.readFirst(text)
	}
	return l, int64(len(head) + len(text)), nil
}

// readText reads the label that follows a head, which ends in its length.
func readText(f File, head []byte) ([]byte, error) {
	return readAt(f, int64(len(head)), int(min(binary.BigEndian.Uint32(head[len(head)-lengthBytes:]), maxLabelBytes)))
}

func (l *label) parse(text []byte) (ok bool) {
	impossible := func(size int) bool { return size < 0 || size > media.MaxBytes }
	return json.Unmarshal(text, l) == nil &&
		(l.Set == nil || len(l.Set.Sizes) == len(l.Set.Digests) && !slices.ContainsFunc(l.Set.Sizes, impossible))
}

func readTrack(f File, k key, t media.Track) ([]byte, *media.Announcement, error) {
	l, offset, err := readLabel(f)
	if err != nil {
		return nil, nil, err
	}
	if l.Set == nil || l.key() != k || media.OfTrack(l.Set.Sizes, t) == 0 {
		return nil, nil, fmt.Errorf("%w: it holds another segment", errDamaged)
	}
	for _, size := range l.Set.Sizes[:t] {
		offset += int64(size)
	}
	b, err := readAt(f, offset, l.Set.Sizes[t])
	if err == nil && sha256.Sum256(b) != l.Set.Digests[t] {
		return nil, nil, fmt.Errorf("%w: its bytes are not those that were saved", errDamaged)
	}
	return b, l.Set, err
}
