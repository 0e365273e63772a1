package ffmpeg

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnErrorInTheMiddleOfAnotherLineIsHeard(t *testing.T) {
	const log = "[showinfo @ 0x1] [info] n: 9 pts: 3 File ended prematurely\n[mov @ 0x2] [error] stream 0: partial file\n[info] all is well\n"
	if got := fmt.Sprintf("%q", readLog(strings.NewReader(log), nil)); got != `["File ended prematurely" "stream 0: partial file"]` {
		t.Error(got)
	}
}
