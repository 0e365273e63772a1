package camera

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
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

// keyFrames gives the offset of each in ffmpeg's MPEG-TS.
func keyFrames(b []byte) (starts []int) {
	for at := 0; at < len(b); at += plainBytes {
		if string(b[at+1:at+3]) == "\x41\x00" && b[at+3]&0x20 != 0 && b[at+5]&0x40 != 0 {
			starts = append(starts, at)
		}
	}
	return starts
}

func TestALossIsRefusedThoughAKeyFrameFollowsOrItIsLong(t *testing.T) {
	t.Parallel()
	file := fileOf(t, "ts", "-f lavfi -i testsrc2=160x90:r=30"+beeps+x264+"-sc_threshold 0 -threads 1 -t 20")
	for _, lost := range [][2]int{{2, 3}, {4, 7}, {3, 15}, {1, 19}} {
		_, length, err := published(t, edited(t, file, func(b []byte) []byte { return slices.Delete(b, keyFrames(b)[lost[0]], keyFrames(b)[lost[1]]) }))
		if err == nil || !strings.Contains(err.Error(), "has lost pictures") || !strings.Contains(err.Error(), mendHint) {
			t.Errorf("without its seconds %v, %v are published: %v", lost, length, err)
		}
	}
}

func TestJoinedMPEGTSWhoseStampsStepAheadIsPublished(t *testing.T) {
	for _, offset := range []int{3, 60} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			t.Parallel()
			const piece = flashes + beeps + x264 + "-t 2 "
			m, _, err := published(t, fileOf(t, "ts", piece, fmt.Sprint(piece, "-output_ts_offset ", offset)))
			if err != nil {
				t.Fatal(err)
			}
			if seen, heard := m.flashesAndBeeps(t); len(seen) != 2 || len(heard) != 2 {
				t.Errorf("flashes at %.3f, and beeps at %.3f", seen, heard)
			}
		})
	}
}

// It is the same file as a shorter capture.
func TestMPEGTSThatIsCutBetweenPicturesIsPublishedAtItsTrueLength(t *testing.T) {
	r, file := publishing(t), fileOf(t, "ts", flashes+x264+"-sc_threshold 0 -t 8")
	for name, c := range map[string]struct {
		keep    func([]byte) []byte
		seconds int
	}{
		"no-start": {func(b []byte) []byte { return b[keyFrames(b)[2]-2*plainBytes:] }, 6}, // with its tables
		"no-end":   {func(b []byte) []byte { return b[:keyFrames(b)[4]] }, 4},
	} {
		cut := edited(t, file, c.keep)
		listed, err := Clip{File: cut, Name: name, Progress: unheeded}.Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue)
		if err != nil || time.Duration(listed.LengthMs)*time.Millisecond != time.Duration(c.seconds)*time.Second {
			t.Fatalf("%s: it is said to last %d ms: %v", name, listed.LengthMs, err)
		}
		m, _, _ := published(t, cut)
		m.wantInStep(t, c.seconds, c.seconds/2)
	}
}
