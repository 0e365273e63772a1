package camera

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/camera/side"
	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
)

func TestSoundThatComesLateStaysInStep(t *testing.T) {
	f := &footage{fps: frameRate, frames: [][][]byte{slices.Repeat([][]byte{{1}}, partFrames)}, parameters: [][]byte{nil}, soundID: 2, sound: [][]byte{{2}}}
	if f.ready(false) {
		t.Fatal("it did not wait for the sound")
	}
	f.frames[0] = slices.Repeat([][]byte{{1}}, partFrames+f.framesIn(soundWait))
	if !f.ready(false) {
		t.Fatal("it waits for the sound for ever")
	}
	tracks, err := f.take(0)
	if silent := bytes.Count(played(tracks), side.Silence); err != nil || silent != 9 || f.skip != 9 {
		t.Errorf("%d frames of silence, and %d to skip: %v", silent, f.skip, err)
	}
}

func FuzzCut(f *testing.F) {
	f.Add(slices.Concat(cmaftest.Header(), cmaftest.Segment{}.Bytes()))
	f.Fuzz(func(t *testing.T, stream []byte) {
		_ = cut(bytes.NewReader(stream), frameRate, func(f *footage) error { // it must neither panic nor hang
			_, err := f.take(0)
			return err
		})
	})
}
