package demo_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Each player has its own idea of what to report as rebuffering, so none is asked. The camera numbers its frames, each player
// gets a screen of its own, and the numbers are read off that.
//
// A number is a band across the picture: a magenta cell at each end, and between them a white or black cell for each bit.
const (
	frameRate   = 30
	loopSeconds = 14
	loopFrames  = loopSeconds * frameRate
	numberBits  = 9
	bandCells   = numberBits + 2

	screenWidth, screenHeight = 1024, 600
	lookEvery                 = 10 * time.Millisecond
)

// numberedFootage returns a file of the test card, with grain so that every rung has its full bitrate.
func numberedFootage(t *testing.T) string {
	file := filepath.Join(t.TempDir(), "numbered.mkv")
	graph := fmt.Sprintf("color=s=%[1]dx1:r=%[2]d,format=gbrp,"+
		"geq=r='if(mod(X,W-1),%[3]s,255)':g='if(mod(X,W-1),%[3]s,0)':b='if(mod(X,W-1),%[3]s,255)',scale=1280:108:flags=neighbor[band];"+
		"testsrc2=1280x720:%[2]d,hue=s=0.3,noise=c0s=7:c0f=t[card];[card][band]overlay=0:144;sine=220",
		bandCells, frameRate, "255*mod(floor(N/pow(2,X-1)),2)")
	run(t, "ffmpeg -nostdin -v error -filter_complex %s -t %d -c:v libx264 -preset ultrafast -crf 18 -c:a aac %s", graph, loopSeconds, file)
	return file
}

// screen is a virtual X display.
type screen struct {
	display string
	pixels  []byte // shared with the server: blue, green, red and a spare byte
}

func openScreen(t *testing.T) *screen {
	dir := t.TempDir()
	server := exec.Command("Xvfb", "-displayfd", "1", "-nolisten", "tcp", "-noreset", "-nocursor", "-fbdir", dir,
		"-screen", "0", fmt.Sprintf("%dx%dx24", screenWidth, screenHeight))
	out, err := server.StdoutPipe()
	rig.Must(t, err)
	rig.Must(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(syscall.SIGTERM) // so that it removes its socket
		_ = server.Wait()
	})
	number, err := bufio.NewReader(out).ReadString('\n')
	rig.Must(t, err)
	file, err := os.Open(filepath.Join(dir, "Xvfb_screen0"))
	rig.Must(t, err)
	defer file.Close()
	var header [20]uint32 // of an XWD file
	rig.Must(t, binary.Read(file, binary.BigEndian, &header))
	const bytesPerColour = 12
	start := int(header[0] + header[19]*bytesPerColour)
	mapped, err := syscall.Mmap(int(file.Fd()), 0, start+4*screenWidth*screenHeight, syscall.PROT_READ, syscall.MAP_SHARED)
	rig.Must(t, err)
	t.Cleanup(func() { _ = syscall.Munmap(mapped) })
	return &screen{":" + strings.TrimSpace(number), mapped[start:]}
}

func (s *screen) save(file string) error {
	shot := image.NewRGBA(image.Rect(0, 0, screenWidth, screenHeight))
	for i := 0; i < len(shot.Pix); i += 4 {
		copy(shot.Pix[i:], []byte{s.pixels[i+2], s.pixels[i+1], s.pixels[i], 255})
	}
	var encoded bytes.Buffer
	return errors.Join(png.Encode(&encoded, shot), os.WriteFile(file, encoded.Bytes(), 0o644))
}

// frame is the number on the screen. Three rows must agree on it, since one may be read while it is drawn.
func (s *screen) frame() (number int, ok bool) {
	agreed := 0
	for y := 0; y < screenHeight && agreed < 3; y += 4 {
		read, found := numberIn(s.pixels[4*screenWidth*y:][:4*screenWidth])
		if !found || read != number {
			agreed = 0
		}
		if found {
			number, agreed = read, agreed+1
		}
	}
	return number, agreed == 3
}

func numberIn(row []byte) (number int, ok bool) {
	magenta := func(x int) bool { return row[4*x] > 160 && row[4*x+1] < 90 && row[4*x+2] > 160 }
	left, right := 0, screenWidth-1
	for left < right && !magenta(left) {
		left++
	}
	for left < right && !magenta(right) {
		right--
	}
	if right-left < 10*bandCells {
		return 0, false
	}
	for bit := range numberBits {
		x := left + (right-left)*(2*bit+3)/(2*bandCells)
		if darkest := min(row[4*x], row[4*x+1], row[4*x+2]); darkest > 180 {
			number |= 1 << bit
		} else if max(row[4*x], row[4*x+1], row[4*x+2]) > 75 {
			return 0, false
		}
	}
	return number, number < loopFrames
}

// showing is what a screen showed, once its picture had moved for a second.
type showing struct {
	start   time.Duration // until the first picture of that second; 0 if there was none
	longest time.Duration // that a picture stood still, or could not be read
	// breaks has each time that the picture stood still for longer than a rebuffering, or jumped by more.
	breaks []string
	losses []loss // one for each of the breaks
}

// loss is when a picture broke, and the longer of the time that it stood and that by which it then went on.
type loss struct {
	at     time.Time
	length time.Duration
}

// rebuffering is nine frames. Less than that is what a busy machine does to any player.
const rebuffering = 300 * time.Millisecond

// watch looks on for so long after the start, for which it has only so much patience.
func (s *screen) watch(ctx context.Context, patience, length time.Duration) (seen showing) {
	opened := time.Now()
	var last int
	var lastAt, movingSince time.Duration
	for end := patience; ctx.Err() == nil; time.Sleep(lookEvery) {
		now := time.Since(opened)
		number, ok := s.frame()
		if over := now >= end; !over && (!ok || number == last) {
			continue
		} else if !ok {
			number = last
		}
		still, jump := now-lastAt, time.Duration((number-last+loopFrames)%loopFrames)*time.Second/frameRate
		broken := max(still, jump) > rebuffering
		switch {
		case seen.start > 0:
			if seen.longest = max(seen.longest, still); broken {
				seen.breaks = append(seen.breaks, fmt.Sprintf("at %.1f s it stood for %.2f s and went on by %.2f s", lastAt.Seconds(), still.Seconds(), jump.Seconds()))
				seen.losses = append(seen.losses, loss{opened.Add(lastAt), max(still, jump)})
			}
		case broken || lastAt == 0:
			movingSince = now
		case now-movingSince >= time.Second:
			seen.start, end = movingSince, movingSince+length
		}
		if last, lastAt = number, now; now >= end {
			break
		}
	}
	return seen
}
