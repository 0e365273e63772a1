// Package ffmpeg runs an ffmpeg whose input and outputs are pipes.
package ffmpeg

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// The names by which ffmpeg's arguments refer to a Process's pipes.
const (
	In    = "pipe:0"
	Out   = "pipe:1"
	Extra = "pipe:3"
	Copy  = "pipe:4"
)

const (
	// maxComplaints is how many of ffmpeg's last errors tell why it failed.
	maxComplaints = 4
	// MaxPipeBytes is the most that Linux lets any process put in a pipe.
	MaxPipeBytes = 1 << 20
)

// complaint matches a line of the log that tells of an error, without the address of whatever logged it. An error that comes in the
// middle of another thread's line has no level, so those of a file that is cut short are known by their words too.
var complaint = regexp.MustCompile(`\[(?:error|fatal|panic)\] (.+)|(` + cutShort.String() + `)`)

var cutShort = regexp.MustCompile(`File ended prematurely|partial file`)

// CutShort tells whether some Complaints say that a file ends before its headers do.
func CutShort(complaints string) bool { return cutShort.MatchString(complaints) }

// Process is a running ffmpeg. Close it when its outputs have been read.
type Process struct {
	In, Out, Extra, Copy *os.File

	kill context.CancelFunc
	done chan struct{}
	// These are set before done is closed.
	err        error
	complaints string
}

// Start runs ffmpeg until it exits or ctx ends. Unless nil, log is called with each line that it logs.
func Start(ctx context.Context, args []string, log func(line string)) (*Process, error) {
	return start(ctx, "ffmpeg", append([]string{"-nostdin", "-nostats"}, args...), log)
}

// Probe is Start for ffprobe.
func Probe(ctx context.Context, args []string, log func(line string)) (*Process, error) {
	return start(ctx, "ffprobe", args, log)
}

func start(ctx context.Context, program string, args []string, log func(line string)) (*Process, error) {
	ctx, kill := context.WithCancel(ctx)
	cmd := exec.CommandContext(ctx, program, append(strings.Fields("-hide_banner -loglevel repeat+level+info"), args...)...)
	cmd.Env = append(os.Environ(), "AV_LOG_FORCE_NOCOLOR=1", "no_proxy=127.0.0.1,"+os.Getenv("no_proxy")) // no proxy reaches our relays
	var reads, writes [5]*os.File
	for i := range reads {
		var err error
		if reads[i], writes[i], err = os.Pipe(); err != nil {
			closeAll(slices.Concat(reads[:i], writes[:i])...)
			kill()
			return nil, err
		}
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = reads[0], writes[1], writes[2], writes[3:]
	p := &Process{In: writes[0], Out: reads[1], Extra: reads[3], Copy: reads[4], kill: kill, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		defer close(p.done)
		defer reads[2].Close()
		// An orphan would keep the camera's port. The signal comes when the starting thread ends, so that thread is kept.
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		closeAll(reads[0], writes[1], writes[2], writes[3], writes[4])
		if started <- err; err != nil {
			return
		}
		p.complaints = strings.Join(readLog(reads[2], log), "; ")
		if err := cmd.Wait(); err != nil {
			p.err = cmp.Or(context.Cause(ctx), fmt.Errorf("%s: %w: %s", program, err, p.complaints))
		}
	}()
	if err := <-started; err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// tagsHead opens a list of a file's titles and other tags, which are indented further.
var tagsHead = regexp.MustCompile(`^(\[info\] +)Metadata:$`)

// readLog leaves out a file's tags. They are anybody's text, and could pass for ffmpeg's own words.
func readLog(stderr io.Reader, log func(string)) (complaints []string) {
	var tagIndent string
	for lines := bufio.NewReader(stderr); ; {
		bytes, _, err := lines.ReadLine() // which gives a long line in pieces
		if err != nil {
			return complaints
		}
		line := string(bytes)
		if tagIndent != "" && (strings.HasPrefix(line, tagIndent) || !strings.HasPrefix(line, "[")) {
			continue
		}
		tagIndent = ""
		if m := tagsHead.FindStringSubmatch(line); m != nil {
			tagIndent = m[1] + " "
		}
		if log != nil {
			log(line)
		}
		if m := complaint.FindStringSubmatch(line); m != nil && !slices.Contains(complaints, m[1]+m[2]) {
			complaints = append(complaints[max(0, len(complaints)+1-maxComplaints):], m[1]+m[2])
		}
	}
}

// Done is closed when Wait would return.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits until ffmpeg has exited and its log has been read. The error has what it complained of.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Complaints is ffmpeg's last errors, once Wait has returned. It may have gone on after them.
func (p *Process) Complaints() string { return p.complaints }

// Close ends ffmpeg if it still runs, and closes the pipes.
func (p *Process) Close() {
	p.kill()
	closeAll(p.In, p.Out, p.Extra, p.Copy)
	<-p.done
}

func closeAll(pipes ...*os.File) {
	for _, pipe := range pipes {
		_ = pipe.Close() // it may be closed already
	}
}

// FrameRateOption is the name of the option that says whether frames are repeated and dropped. ffmpeg 5.1 renamed it.
var FrameRateOption = sync.OnceValue(func() string {
	if help, err := exec.Command("ffmpeg", "-h", "long").Output(); err == nil && !strings.Contains(string(help), "-fps_mode") {
		return "-vsync"
	}
	return "-fps_mode"
})

// Failed tells whether an error of Wait is ffmpeg's own, and not the reason for which it was stopped.
func Failed(err error) bool {
	_, failed := errors.AsType[*exec.ExitError](err)
	return failed
}

// Fit lets a pipe hold so many bytes, but at least a page and at most MaxPipeBytes.
func Fit(pipe *os.File, bytes int) {
	if raw, err := pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, min(bytes, MaxPipeBytes)) }) // any size works
	}
}
