package demo

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	clipSeconds = 10
	// mostFileSeconds is how much of a user's file is encoded.
	mostFileSeconds = 120
)

// clips encodes each source once and keeps it, since encoding as it plays would take all of a small machine.
type clips struct {
	dir    string
	ladder plan.Ladder
	say    io.Writer
}

// keep returns the folder of a clip, which it has encode fill unless an earlier run has.
func (c clips) keep(what, identity string, encode func(dir string) error) (string, error) {
	dir := filepath.Join(c.dir, fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, identity, c.ladder))))
	if camera.Encoded(dir) {
		return dir, nil
	}
	fmt.Fprintf(c.say, "Encoding %s at %d bitrates. This is done only once.\n", what, len(c.ladder))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	return dir, encode(dir)
}

func (c clips) pattern(ctx context.Context) (string, error) {
	return c.keep("the test card", camera.Pattern, func(dir string) error {
		return camera.Encode(ctx, camera.Pattern, clipSeconds, c.ladder, dir)
	})
}

func (c clips) file(ctx context.Context, path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	said, err := exec.CommandContext(ctx, "ffprobe", "-v", "error", "-show_entries", "format=duration", "-of", "csv=p=0", "file:"+path).Output()
	if err != nil {
		return "", fmt.Errorf("ffmpeg cannot read %s as a video: %w", path, err)
	}
	length, _ := strconv.ParseFloat(strings.TrimSpace(string(said)), 64) // some formats do not say
	seconds := clipSeconds
	if length > 0 {
		seconds = max(2, int(min(length, mostFileSeconds))/2*2)
	}
	what := fmt.Sprintf("the first %d s of %s", seconds, info.Name())
	return c.keep(what, fmt.Sprint(info.Name(), info.Size(), info.ModTime().UnixNano()), func(dir string) error {
		return camera.Encode(ctx, path, seconds, c.ladder, dir)
	})
}

func (c clips) match(ctx context.Context, v view) (string, error) {
	return c.keep("the match "+strings.ToLower(v.title), v.graph(), func(dir string) error {
		own, err := os.MkdirTemp(dir, "drawing") // another run may be filling the same folder
		if err != nil {
			return err
		}
		defer os.RemoveAll(own)
		drawn := filepath.Join(own, "match.mkv")
		said, err := exec.CommandContext(ctx, "ffmpeg", "-nostdin", "-v", "error", "-y", "-filter_complex", v.graph(),
			"-t", strconv.Itoa(clipSeconds), "-c:v", "libx264", "-preset", "ultrafast", "-crf", "18", drawn).CombinedOutput()
		if err != nil {
			return fmt.Errorf("drawing the match: %w: %s", err, said)
		}
		return camera.Encode(ctx, drawn, clipSeconds, c.ladder, dir)
	})
}
