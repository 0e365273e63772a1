package rtsp

import (
	"bufio"
	"encoding/binary"
	"io"
	"strconv"
	"strings"
)

// lines ends each line of a message's header with CRLF. The library takes nothing else, though RFC 2326 asks that LF alone is taken too.
type lines struct {
	in     *bufio.Reader
	unread *strings.Reader // of a line
	raw    int             // bytes of a body or a packet that come next
	body   int             // the length that the header has given so far
	within bool            // a header
}

func withCRLF(camera io.Reader) io.Reader {
	return &lines{in: bufio.NewReaderSize(camera, 64<<10), unread: new(strings.Reader)}
}

func (l *lines) Read(b []byte) (int, error) {
	for l.unread.Len() == 0 && l.raw == 0 {
		if err := l.next(); err != nil {
			return 0, err
		}
	}
	if l.unread.Len() > 0 {
		return l.unread.Read(b)
	}
	n, err := l.in.Read(b[:min(len(b), l.raw)])
	l.raw -= n
	return n, err
}

func (l *lines) next() error {
	if !l.within {
		head, err := l.in.Peek(4)
		switch {
		case err != nil:
			return err
		case head[0] == '$':
			l.raw = 4 + int(binary.BigEndian.Uint16(head[2:]))
			return nil
		case strings.Trim(string(head), "ABCDEFGHIJKLMNOPQRSTUVWXYZ_") != "": // no method or version, so the library skips it
			l.raw = 1
			return nil
		}
	}
	read, err := l.in.ReadSlice('\n')
	if err != nil {
		return err
	}
	line := strings.TrimRight(string(read), "\r\n")
	if name, value, _ := strings.Cut(line, ":"); strings.EqualFold(name, "Content-Length") {
		length, _ := strconv.ParseUint(strings.TrimSpace(value), 10, 31) // the library refuses nonsense
		l.body = int(length)
	}
	if l.within = line != ""; !l.within {
		l.raw, l.body = l.body, 0
	}
	l.unread.Reset(line + "\r\n")
	return nil
}
