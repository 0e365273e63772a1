package camera

import (
	"slices"
	"strings"
	"testing"
)

// It loses a multiple of 16 of the pictures' packets, up to the start of a picture that is no key frame.
func TestALossThatLeavesThePicturesCounterInStepIsRefused(t *testing.T) {
	t.Parallel()
	_, length, err := published(t, edited(t, fileOf(t, "ts", moving+x264+"-threads 1"), func(b []byte) []byte {
		var starts []int
		for at := 0; at < len(b); at += plainBytes {
			if string(b[at+1:at+3]) == "\x41\x00" {
				starts = append(starts, at)
			}
		}
		for _, from := range starts[65:85] {
			for _, to := range starts[125:145] {
				if (b[from+3]-b[to+3])&0x0f == 0 {
					return slices.Delete(b, from, to)
				}
			}
		}
		t.Fatal("no two pictures have the same count")
		return nil
	}))
	if err == nil || !strings.Contains(err.Error(), "has lost pictures") {
		t.Errorf("%v are published: %v", length, err)
	}
}
