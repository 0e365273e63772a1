package camera

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/camera/matroska"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// Files may have been joined end to end, as Ogg allows and as cat does to any. ffmpeg then ends with the first, or decodes the others by
// the first one's header, and says nothing. So each is opened by itself (journal/bugs/n-publish-joined-files.md).

// piece is a whole file, or one of several that were joined.
type piece struct {
	url   string            // by which ffmpeg opens it
	bytes *io.SectionReader // empty for a pipe or a device
}

// splits tells whether package tracks takes it. A file's signature counts for more than bytes that look like MPEG-TS, as raw pictures can.
func (p piece) splits() bool {
	start := startOf(p.bytes)
	other := indexSignature(start) == 0 && !beginsLike(start, "FLV")
	return p.bytes.Size() >= tracks.SniffBytes && !other && tracks.Splits(start)
}

// eachPiece stops at an error, and says whose it is.
func eachPiece(pieces []piece, do func(i int) error) error {
	for i := range pieces {
		if err := do(i); err != nil && len(pieces) > 1 {
			return fmt.Errorf("it was joined from %d files, and as for number %d: %w", len(pieces), i+1, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// signatures are how files begin, with ? for any byte. Each has at least 8 others, so that none turns up by chance in a terabyte.
// Streams that have no header, such as MPEG-TS, are not parted from each other here.
var signatures = []string{
	oggStart + "\x00\x00\x00\x00\x00\x00\x00\x00", matroska.EBML + "?\x42?\x81\x01\x42", matroska.EBML + "?\x42\x82?mat", matroska.EBML + "?\x42\x82?web", matroska.EBML + "\x01\x00\x00\x00",
	"\x00\x00\x00?ftyp????\x00", "\x00\x00\x00?ftypqt", "\x00\x00\x00?ftypXAVC", "\x00\x00\x00?ftypMSNV",
	"RIFF????AVI LIST", asfHeader, "FLV\x01?\x00\x00\x00\x09", "DKIF\x00\x00\x20\x00", "YUV4MPEG2 ", "nut/multimedia container\x00", ".RMF\x00\x00\x00\x12",
	"\x06\x0e\x2b\x34\x02\x05\x01\x01\x0d\x01\x02\x01\x01\x02", // MXF
	gifEnd + "GIF89a", gifEnd + "GIF87a",
}

const (
	oggStart = "OggS\x00\x02"
	// gifEnd is how the GIF before another ends. A GIF's own signature is too short.
	gifEnd = "\x00;"
	// jpegBox is in each picture of JPEG 2000 or JPEG XL, and looks like the start of an MP4.
	jpegBox = "????ftypj"
	// maxSignatureBytes is more than any has.
	maxSignatureBytes = 32
)

// signatureStarts has those pairs of bytes with which one begins.
var signatureStarts = func() (starts [1 << 16]bool) {
	for _, s := range signatures {
		starts[binary.BigEndian.Uint16([]byte(s))] = true
	}
	return starts
}()

// readPieces gives read the pieces of a file. It looks for each in so many bytes after the stated end of the last.
func readPieces(name string, within int64, read func([]piece) error) error {
	whole := piece{"file:" + name, io.NewSectionReader(nil, 0, 0)}
	info, err := os.Stat(name)
	if err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return read([]piece{whole})
	}
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	var pieces []piece
	for at := int64(0); at < info.Size(); {
		size, err := firstPieceSize(io.NewSectionReader(file, at, info.Size()-at), within)
		if err != nil {
			return err
		}
		pieces = append(pieces, piece{fmt.Sprintf("subfile,,start,%d,end,%d,,:%s", at, at+size, whole.url), io.NewSectionReader(file, at, size)})
		at += size
	}
	if whole.bytes = io.NewSectionReader(file, 0, info.Size()); len(pieces) <= 1 {
		pieces = []piece{whole}
	}
	return read(pieces)
}

// firstPieceSize takes no notice of a file within the size that another states, such as an attachment.
func firstPieceSize(file *io.SectionReader, within int64) (int64, error) {
	stated := headedSize(file)
	rest := io.NewSectionReader(file, stated, file.Size())
	if start := startOf(rest); stated > 0 && (start[0] == 'G' && tracks.Splits(start) || bytes.HasPrefix(start, []byte(packStart))) {
		return stated, nil
	}
	block := make([]byte, 1<<20)
	for at := max(1, stated); at < file.Size() && at-stated < within; at += int64(len(block) - maxSignatureBytes) {
		n, err := file.ReadAt(block, at)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		if i := indexSignature(block[:n]); i >= 0 {
			return at + int64(i), nil
		}
	}
	return file.Size(), nil
}

// headedSize is how much of a file its headers account for.
func headedSize(file io.ReaderAt) int64 {
	return max(statedSize(file), boxesSize(file), matroskaSize(file), oggHeadsSize(file))
}

// startOf has zeros for what the file lacks.
func startOf(file io.ReaderAt) []byte {
	start := make([]byte, tracks.SniffBytes)
	_, _ = file.ReadAt(start, 0) // if it cannot be read, ffmpeg tells why
	return start
}

func indexSignature(b []byte) int {
	for i := 0; i+4 <= len(b); i++ {
		if head := binary.BigEndian.Uint32(b[i:]); head == 0 || !signatureStarts[head>>16] || beginsLike(b[i:], jpegBox) {
			continue
		}
		if rest := b[i:]; slices.ContainsFunc(signatures, func(s string) bool { return beginsLike(rest, s) }) {
			return len(b) - len(bytes.TrimPrefix(rest, []byte(gifEnd)))
		}
	}
	return -1
}

func beginsLike(b []byte, signature string) bool {
	for i := range len(signature) {
		if i == len(b) || signature[i] != '?' && signature[i] != b[i] {
			return false
		}
	}
	return true
}

// firstBoxes are those with which MP4, QuickTime, JPEG 2000 and JPEG XL may begin.
var firstBoxes = []string{"ftyp", "moov", "mdat", "wide", "free", "skip", "jP  ", "JXL "}

// boxesSize is where an MP4's chain of boxes ends, or 0 for other formats. The sizes below are likewise.
func boxesSize(file io.ReaderAt) (size int64) {
	var hasMedia bool
	for kind, end := range boxes(file) {
		if size == 0 && !slices.Contains(firstBoxes, kind) || kind == "ftyp" && hasMedia ||
			bytes.ContainsFunc([]byte(kind), func(r rune) bool { return r < ' ' || r > '~' }) ||
			size > 0 && kind != "ftyp" && indexSignature(startOf(io.NewSectionReader(file, size, maxSignatureBytes))) == 0 {
			break
		}
		size, hasMedia = end, hasMedia || kind == "mdat"
	}
	return size
}

// matroskaSize is that of the header and the segment. One that was written to a pipe states all ones for the segment, so there it is
// that of the elements which follow, up to a cluster that states none either.
func matroskaSize(file io.ReaderAt) (end int64) {
	const void, idBytes = 0xec, 4
	for {
		rest := startOf(io.NewSectionReader(file, end, maxSignatureBytes))
		id := string(rest[:idBytes])
		if rest[0] == void {
			id = id[:1]
		}
		if rest = rest[len(id):]; (id == matroska.EBML) != (end == 0) || id[0]>>4 != 1 && id[0] != void || rest[0] == 0 {
			return end
		}
		width := bits.LeadingZeros8(rest[0]) + 1
		ones := uint64(1)<<(7*width) - 1
		end += int64(len(id) + width)
		if size := binary.BigEndian.Uint64(rest) >> (64 - 8*width) & ones; size != ones {
			if end += int64(size); id == matroska.Segment {
				return end
			}
		}
	}
}

// oggHeadsSize is that of the first page of each track, which all come together.
func oggHeadsSize(file io.ReaderAt) (end int64) {
	const countAt = 26
	for {
		page := startOf(io.NewSectionReader(file, end, tracks.SniffBytes))
		if !bytes.HasPrefix(page, []byte(oggStart)) {
			return end
		}
		end += countAt + 1
		for _, size := range page[countAt+1:][:page[countAt]] {
			end += 1 + int64(size)
		}
	}
}
