package camera

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
)

// MPEG-TS and MPEG-PS have no header. Behind a file that states no size, nothing shows at which byte one begins, so it cannot be made
// a piece, and ffmpeg would leave it out. Its packets give it away, and the file is refused (journal/bugs/n-publish-joined-files.md).

const (
	// packStart begins each pack of MPEG-PS.
	packStart = "\x00\x00\x01\xba"
	// tableStart begins the packet of MPEG-TS that lists its programmes.
	tableStart = "G\x40\x00"
)

var headerless = []struct {
	name, format string // for people, and ffmpeg's
	mark         string
	goesOn       func(file io.ReaderAt, mark int64) bool
}{
	{"MPEG-TS", "mpegts", tableStart, isTransportStream},
	{"MPEG-PS", "mpeg", packStart, isProgramStream},
}

// checkStrays refuses a file that ffmpeg reads as one format, and that holds a stream of another beyond the size that it states.
func checkStrays(ctx context.Context, p piece) error {
	file, said := p.bytes, sync.OnceValues(func() (container, error) { return probe(ctx, p) })
	block := make([]byte, 1<<20)
	for at := headedSize(file); at < file.Size() && ctx.Err() == nil; at += int64(len(block) - len(packStart)) {
		n, err := file.ReadAt(block, at)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		for _, stream := range headerless {
			for rest, found := block[:n], true; found; {
				_, rest, found = bytes.Cut(rest, []byte(stream.mark))
				if mark := at + int64(n-len(rest)-len(stream.mark)); found && stream.goesOn(file, mark) {
					if said, err := said(); err != nil {
						return err
					} else if said.format == stream.format {
						break
					}
					return fmt.Errorf("it was joined from files of different formats, and the %s near byte %d would be left out: publish each by itself", stream.name, mark)
				}
			}
		}
	}
	return ctx.Err()
}

// isTransportStream wants a table of programmes, and more packets after it.
func isTransportStream(file io.ReaderAt, at int64) bool {
	const hasAdaptation, tableHead = 0x20, "\x00\x00\xb0"
	start := startOf(io.NewSectionReader(file, at, 1<<10))
	payload := start[4:]
	if start[3]&hasAdaptation != 0 {
		payload = payload[1+int(payload[0]):]
	}
	for _, size := range packetSizes {
		if start[size] == 'G' && start[2*size] == 'G' && start[3*size] == 'G' {
			return bytes.HasPrefix(payload, []byte(tableHead))
		}
	}
	return false
}

// isProgramStream wants a chain of packs and packets, each of which ends where the next begins.
func isProgramStream(file io.ReaderAt, at int64) bool {
	const chain, pack = 4, 0xba
	for range chain {
		var head [14]byte
		_, _ = file.ReadAt(head[:], at) // past the end it is all zeros
		switch {
		case string(head[:3]) != packStart[:3] || head[3] < pack:
			return false
		case head[3] > pack:
			at += 6 + int64(binary.BigEndian.Uint16(head[4:]))
		case head[4]>>6 == 1: // MPEG-2, whose pack may have stuffing
			at += 14 + int64(head[13]&7)
		default:
			at += 12
		}
	}
	return true
}
