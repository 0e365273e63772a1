package edge

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// arrived is a socket that has some bytes, and then would block.
type arrived []byte

func (a *arrived) Read(b []byte) (int, error) {
	n := copy(b, *a)
	if *a = (*a)[n:]; n == 0 {
		return 0, unix.EAGAIN
	}
	return n, nil
}

// readAll describes what comes of a stream that arrives so many bytes at a time.
func readAll(stream []byte, atOnce int) (got string) {
	var r frameReader
	for bytes := range slices.Chunk(stream, atOnce) {
		err := r.read((*arrived)(&bytes), func(opcode byte, payload []byte) error {
			got += fmt.Sprintf("%d:%s ", opcode, payload)
			return nil
		})
		if err != nil {
			return got + "bad"
		}
	}
	return got
}

const noMask = "\x00\x00\x00\x00"

var streams = map[string]string{
	"\x81\x85\x37\xfa\x21\x3d\x7f\x9f\x4d\x51\x58":                          "1:Hello ", // from RFC 6455
	"\x02\x81" + noMask + "a\x89\x81" + noMask + "p\x80\x81" + noMask + "b": "9:p 2:ab ",
	"\x82\xfe\x01\x00" + noMask + strings.Repeat("x", 256):                  "2:" + strings.Repeat("x", 256) + " ",
	"\x82\x05Hello":                           "bad", // not masked
	"\xc2\x80" + noMask:                       "bad", // compressed
	"\x80\x80" + noMask:                       "bad", // continues nothing
	"\x02\x80" + noMask + "\x82\x80" + noMask: "bad", // interrupts a message
	"\x09\x80" + noMask:                       "bad", // a fragment of a ping
	"\x82\xfe\x20\x01" + noMask:               "bad", // too long
	"\x02\xfe\x20\x00" + noMask + strings.Repeat("x", 8<<10) + "\x80\x81" + noMask: "bad", // too long in all
}

func TestAPhonesFramesAreReadOrRefused(t *testing.T) {
	for stream, want := range streams {
		if got := readAll([]byte(stream), 1); got != want {
			t.Errorf("%.20q: got %.20q, want %.20q", stream, got, want)
		}
	}
}

func FuzzFramesReadTheSameHoweverTheyArrive(f *testing.F) {
	for stream := range streams {
		f.Add([]byte(stream), uint8(2))
	}
	f.Fuzz(func(t *testing.T, stream []byte, atOnce uint8) {
		if whole, cut := readAll(stream, len(stream)+1), readAll(stream, int(atOnce)+1); whole != cut {
			t.Errorf("at once %q, and bit by bit %q", whole, cut)
		}
	})
}
