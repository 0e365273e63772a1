package decode

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/nut"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// ffmpeg's decoders keep their last colour tags when new parameters have none. Package tracks starts a new decoder there, but an
// ffmpeg that opens the source itself cannot be replaced. So it also writes out exactly what its decoder is given, and each picture
// gets the tags of the packet that has its stamp. While those are the ones that the source opened with, it gets what the decoder
// said then, which may come from the container (journal/bugs/T19-5-stale-colour-tags.md).

const (
	// A muxer takes no DTS that goes back, and no PTS before it. So the copy's DTS counts packets, and its PTS is ptsBase later than the
	// source's. For a packet that had no PTS, it is dtsBase later than the DTS. The two are far enough apart for stamps in Unix time.
	ptsBase, dtsBase = 1e8 * time.Second, 6e9 * time.Second
	// sameStamp is more than a stamp is rounded by in the copy, and less than the time for a picture.
	sameStamp = time.Millisecond / 2
	// maxReordered is by how many packets a picture can be out of order: 16 frames of two fields.
	maxReordered = 32
	// copyLag is for how long a picture waits for its packet. Since ffmpeg 7, the two are written by different threads.
	copyLag = 200 * time.Millisecond
)

// copyArgs names no true codec, since NUT lacks names for some. Without sync points it is of version 4, which keeps new parameters.
var copyArgs = strings.Fields(fmt.Sprintf("-c copy -copyinkf -tag:v copy -time_base 1/90000"+
	` -bsf:v setts=dts=N:pts=max(N\,if(gt(PTS*TB\,-%[1]d)\,PTS+%[1]d/TB\,DTS+%d/TB))`+
	" -strict experimental -syncpoints none -write_index 0 -map_metadata -1 -map_chapters -1 -flush_packets 1 -f nut %s",
	ptsBase/time.Second, dtsBase/time.Second, ffmpeg.Copy))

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

// retagger reads the copy.
type retagger struct {
	pipe     syscall.RawConn
	received func(bytes int)

	mu      sync.Mutex // guards the reading of the pipe, and all below
	buffer  []byte
	demuxer *nut.Demuxer // nil if the decoder's tags can be trusted
	ahead   []coded      // the packets that have given no picture yet, in their own order
	opening *tracks.Colours
	opened  *Format         // of a picture with the opening tags, from before any change
	colours *tracks.Colours // of the last picture
	changed bool            // those have been other than the opening ones
	astray  bool            // no packet had the last picture's stamp
}

// coded is what matters of a packet.
type coded struct {
	stamp       time.Duration // its PTS, or else its DTS
	hasPTS, key bool
	colours     tracks.Colours
}

// newRetagger takes ffmpeg's name for the codec.
func newRetagger(pipe *os.File, codec string, captions func(time.Duration, []byte), received func(int)) *retagger {
	r := &retagger{received: received, buffer: make([]byte, 64<<10)}
	r.pipe, _ = pipe.SyscallConn() // which fails only for a nil file
	if watch := tracks.WatchOf(codec); watch != nil {
		r.demuxer = &nut.Demuxer{Parameters: watch.Parameters, Packet: func(p nut.Packet) {
			if colours, data, known := watch.Picture(p.Bytes); known {
				if r.expect(p, colours); data != nil && captions != nil {
					captions(r.ahead[len(r.ahead)-1].stamp, data)
				}
			}
		}}
	}
	return r
}

func (r *retagger) expect(p nut.Packet, colours tracks.Colours) {
	c := coded{p.Stamp - ptsBase, true, p.Key, colours}
	if p.Stamp > dtsBase-ptsBase {
		c.stamp, c.hasPTS = p.Stamp-dtsBase, false
	}
	if r.opening == nil {
		r.opening = &colours
	}
	r.ahead = append(r.ahead[max(0, len(r.ahead)-QueuedFrames):], c)
}

// watch reads until the pipe ends, so that ffmpeg never waits for it.
func (r *retagger) watch() {
	_ = r.pipe.Read(func(fd uintptr) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.drain(fd)
	})
}

// drain reads what the pipe holds, and waits for no more.
func (r *retagger) drain(fd uintptr) (ended bool) {
	for {
		n, err := syscall.Read(int(fd), r.buffer)
		if r.received(max(0, n)); n > 0 && r.demuxer != nil {
			_, _ = r.demuxer.Write(r.buffer[:n]) // which never fails
		} else if n <= 0 && !errors.Is(err, syscall.EINTR) {
			return !errors.Is(err, syscall.EAGAIN)
		}
	}
}

// readUpTo reads the copy until it has reached a stamp.
func (r *retagger) readUpTo(fd uintptr, stamp time.Duration) {
	reached := func(c coded) bool { return c.stamp > stamp-sameStamp }
	for began := time.Now(); !r.drain(fd) && !r.astray && !slices.ContainsFunc(r.ahead, reached) && time.Since(began) < copyLag; {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(copyLag.Milliseconds())) // drain tells what came of it
	}
}

// formatOf gives the true format of the next picture.
func (r *retagger) formatOf(e entry) Format {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := e.format
	if r.demuxer == nil {
		return f
	}
	if !e.secondField { // which has no packet of its own
		_ = r.pipe.Control(func(fd uintptr) { r.readUpTo(fd, e.stamp) }) // once it is closed, no picture is wanted
		r.follow(e)
	}
	// ffmpeg 9 gives new tags also to the untagged pictures that it still holds when they come.
	changing := r.opened != nil && slices.ContainsFunc(r.ahead, func(c coded) bool { return c.colours != *r.opening })
	switch c := r.colours; {
	case c == nil:
	case *c == *r.opening && !r.changed && !changing:
		r.opened = &e.format
	case *c == *r.opening && r.opened != nil:
		f.FullRange, f.Primaries, f.Transfer, f.Matrix = r.opened.FullRange, r.opened.Primaries, r.opened.Transfer, r.opened.Matrix
	default:
		r.changed = true
		f.FullRange, f.Primaries, f.Transfer, f.Matrix = c.FullRange, primariesNames[c.Primaries], transferNames[c.Transfer], matrixNames[c.Matrix]
	}
	return f
}

// follow takes the colours of a picture's packet, and forgets the packets that can give no picture after it.
// If ffmpeg has made up the stamps, only a key frame's packet is known: it is the last one that was due to be decoded by then.
func (r *retagger) follow(e entry) {
	past := func(c coded) bool { return c.stamp < e.stamp+sameStamp }
	same := func(c coded) bool { return c.hasPTS && (c.stamp-e.stamp).Abs() < sameStamp }
	at := slices.IndexFunc(r.ahead, func(c coded) bool { return same(c) && c.key == e.key }) // a splice can give two packets one stamp
	if at < 0 {
		at = slices.IndexFunc(r.ahead, same)
	}
	if r.astray = at < 0; r.astray && e.key {
		for i, c := range r.ahead {
			if c.key && past(c) {
				at = i
			}
		}
	}
	if at >= 0 {
		r.colours = new(r.ahead[at].colours)
		r.ahead = append(slices.DeleteFunc(r.ahead[max(0, at-maxReordered):at], past), r.ahead[at+1:]...)
	}
}
