package decode

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// ffmpeg's decoders keep their last colour tags when new parameters have none. Package tracks starts a new decoder there, but an
// ffmpeg that opens the source itself cannot be replaced. So it also writes a copy of the coded pictures, and from the first change
// in that copy on, its tags overrule the decoder's. Until then the decoder's stand, since they may come from the container.

const (
	// A muxer takes no stamps that go back. So the copy's DTS counts pictures, and its PTS is ahead of that by the stamp, modulo stampCycle.
	stampCycle = time.Minute
	tickRate   = 90_000
	// sameStamp is more than a stamp is rounded by in the copy, and less than the time for a picture.
	sameStamp = 2 * time.Millisecond
	// maxDecoding is how many pictures a decoder may be behind the copy: 16 for its threads, 16 for their order, and its queues.
	// A change that no picture's stamp has matched by then came with one that was damaged or had no stamp.
	maxDecoding = 64
)

// ffmpeg's names for the numbers of ITU-T H.273.
var (
	primariesNames = map[uint8]string{
		1: "bt709", 4: "bt470m", 5: "bt470bg", 6: "smpte170m", 7: "smpte240m", 8: "film", 9: "bt2020", 10: "smpte428", 11: "smpte431", 12: "smpte432", 22: "ebu3213",
	}
	transferNames = map[uint8]string{
		1: "bt709", 4: "bt470m", 5: "bt470bg", 6: "smpte170m", 7: "smpte240m", 8: "linear", 9: "log100", 10: "log316", 11: "iec61966-2-4",
		12: "bt1361e", 13: "iec61966-2-1", 14: "bt2020-10", 15: "bt2020-12", 16: "smpte2084", 17: "smpte428", 18: hlg,
	}
	matrixNames = map[uint8]string{
		1: "bt709", 4: "fcc", 5: "bt470bg", 6: "smpte170m", 7: "smpte240m", 8: "ycgco", 9: "bt2020nc", 10: "bt2020c", 11: "smpte2085",
		12: "chroma-derived-nc", 13: "chroma-derived-c", 14: "ictcp", 15: "ipt-c2",
	}
)

// copyArgs writes MPEG-TS, which takes any codec. It fails at a damaged picture of an MP4, so there tee lets the decoding go on without
// it. tee needs the picture's size at once, so it is used only if the container states that.
func (d *Decoder) copyArgs() []string {
	to := "-flush_packets 1 -mpegts_copyts 1 -f mpegts " + ffmpeg.Copy
	if d.container.Width > 0 {
		to = "-f tee [f=mpegts:flush_packets=1:mpegts_copyts=1:onfail=ignore]" + ffmpeg.Copy + "|[f=null]-"
	}
	return strings.Fields(fmt.Sprintf("-map 0:V:0 -c copy -time_base 1/%d -bsf:v setts=dts=N:pts=N+abs(PTS-floor(PTS*TB/%[2]v)*%[2]v/TB) %s",
		tickRate, stampCycle.Seconds(), to))
}

// retagger reads the copy.
type retagger struct {
	pipe syscall.RawConn

	mu      sync.Mutex // guards the reading of the pipe, and all below
	buffer  []byte
	finder  tracks.ColourChanges
	ahead   []change        // those that the decoded pictures have not reached
	colours *tracks.Colours // of the last that they have, or nil
	decoded int             // how many pictures have been
	size    Size            // of the last
}

type change struct {
	stamp time.Duration // modulo stampCycle
	to    tracks.Colours
	sure  bool
	due   int // the count of decoded pictures at which it holds in any case
}

func newRetagger(pipe *os.File) *retagger {
	r := &retagger{buffer: make([]byte, 64<<10)}
	r.pipe, _ = pipe.SyscallConn() // which fails only for a nil file
	r.finder.Found = func(pts, dts int64, to tracks.Colours, sure bool) {
		const stampMask = 1<<33 - 1
		r.ahead = append(r.ahead, change{time.Duration((pts-dts)&stampMask) * time.Second / tickRate, to, sure, r.decoded + maxDecoding})
	}
	return r
}

// watch reads until the pipe ends, so that ffmpeg never waits for it.
func (r *retagger) watch() { _ = r.pipe.Read(r.drain) }

// drain reads what the pipe holds, and waits for no more.
func (r *retagger) drain(fd uintptr) (ended bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for {
		n, err := syscall.Read(int(fd), r.buffer)
		if n > 0 {
			_, _ = r.finder.Write(r.buffer[:n]) // which never fails
		} else if !errors.Is(err, syscall.EINTR) {
			return !errors.Is(err, syscall.EAGAIN)
		}
	}
}

// formatOf gives the true format of the next picture. Its copy was written before it, and so is read first.
func (r *retagger) formatOf(e entry, container Format) Format {
	_ = r.pipe.Control(func(fd uintptr) { r.drain(fd) }) // once it is closed, no picture is wanted
	r.mu.Lock()
	defer r.mu.Unlock()
	r.decoded++
	for i, c := range r.ahead {
		if past := ((e.stamp+sameStamp-c.stamp)%stampCycle + stampCycle) % stampCycle; past <= 2*sameStamp || r.decoded >= c.due {
			r.colours, r.ahead = &c.to, r.ahead[i+1:]
			if !c.sure && e.format.Size == r.size { // so the decoder knows best
				r.colours = nil
			}
			break
		}
	}
	r.size = e.format.Size
	f := e.format.orTagsOf(container)
	if c := r.colours; c != nil {
		f.FullRange, f.Primaries, f.Transfer, f.Matrix = c.FullRange, primariesNames[c.Primaries], transferNames[c.Transfer], matrixNames[c.Matrix]
	}
	return f
}
