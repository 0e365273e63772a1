package thumbnail

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// Nothing has checked a frame's bits, and on damaged ones the decoder can panic, or loop for ever. A goroutine cannot be
// stopped, so the decoder runs in a second process of this program, which the kernel ends if it takes too long.

const (
	// processName is what tells that process to decode, and not to run main.
	processName = "kestrel-thumbnail"
	// mostSeconds is of processor time, so a busy machine loses no picture. The lowest rung's takes a fiftieth of it.
	mostSeconds = 1
)

type job struct{ Init, FirstPart []byte }

// Of makes a JPEG of a segment's first picture, at the best quality that fits in media.MaxPictureBytes.
func Of(init, firstPart []byte) ([]byte, error) {
	text, err := json.Marshal(job{init, firstPart})
	if err != nil {
		return nil, err
	}
	var said bytes.Buffer
	picture, err := (&exec.Cmd{Path: "/proc/self/exe", Args: []string{processName}, Stdin: bytes.NewReader(text), Stderr: &said}).Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %.200s", err, &said)
	}
	return picture, nil
}

func init() {
	if len(os.Args) != 1 || os.Args[0] != processName {
		return
	}
	if err := work(); err != nil {
		fmt.Fprint(os.Stderr, err)
		os.Exit(1)
	}
	syscall.Exit(0) // os.Exit would wait a second for the race detector, where there is one
}

func work() error {
	if err := syscall.Setrlimit(syscall.RLIMIT_CPU, &syscall.Rlimit{Cur: mostSeconds, Max: mostSeconds}); err != nil {
		return err
	}
	var j job
	if err := json.NewDecoder(os.Stdin).Decode(&j); err != nil {
		return err
	}
	picture, err := draw(j.Init, j.FirstPart)
	if err == nil {
		_, err = os.Stdout.Write(picture)
	}
	return err
}
