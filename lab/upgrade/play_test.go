package upgrade

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// played is what a decoder makes of a viewing.
type played struct {
	Frames, SoundMs, Hz int
	Picture, Sound      string // digests of the decoded frames and samples
}

const sampleRate = 48000

func (h *hall) decode(input ...string) (p played, err error) {
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Minute)
	defer cancel()
	file := filepath.Join(h.t.TempDir(), "frames")
	sound, err := output(exec.CommandContext(ctx, "ffmpeg", slices.Concat([]string{"-v", "error", "-xerror"}, input,
		[]string{"-map", "0:v:0", "-fps_mode", "passthrough", "-f", "framemd5", file, "-map", "0:a:0", "-ac", "1", "-f", "s16le", "-"})...))
	if err != nil {
		return p, err
	}
	frames, err := os.ReadFile(file)
	picture := sha256.New()
	for line := range bytes.Lines(frames) {
		if line[0] != '#' {
			p.Frames++
			picture.Write(line[bytes.LastIndexByte(line, ' '):])
		}
	}
	samples, cycles, low := len(sound)/2, 0, false
	for pair := range slices.Chunk(sound, 2) {
		if level := int16(binary.LittleEndian.Uint16(pair)); level < -500 {
			low = true
		} else if level > 500 && low {
			cycles, low = cycles+1, false
		}
	}
	p.SoundMs, p.Hz = samples*1000/sampleRate, 110*int(math.Round(float64(cycles*sampleRate)/float64(samples+1)/110))
	p.Picture, p.Sound = fmt.Sprintf("%.6x", picture.Sum(nil)), fmt.Sprintf("%.6x", sha256.Sum256(sound))
	return p, err
}

// app plays a feed's first four seconds in the program that uses package viewer.
func (h *hall) app(fan int, feed string) (played, error) {
	video, err := output(exec.Command(filepath.Join(string(h.release), "app"), h.edge(), h.roots(), h.tickets[fan], feed, "20"))
	if err != nil {
		return played{}, err
	}
	file := filepath.Join(h.t.TempDir(), "video.mp4")
	if err := os.WriteFile(file, video, 0o600); err != nil {
		return played{}, err
	}
	return h.decode("-i", file)
}

// stock plays a replay's top rung in ffmpeg, straight from an edge.
func (h *hall) stock(fan int, feed string) (played, error) {
	_, ticket, _ := strings.Cut(h.tickets[fan], "~")
	return h.decode("-i", h.edge()+"/hls/"+ticket+"/"+feed+"/index.m3u8?rung=1")
}

// gateway plays a replay in ffmpeg through a gateway, which picks the rung. So only the sound is always the same.
func (h *hall) gateway(fan int, feed string) (played, error) {
	address, name := freeport.Address(h.t), fmt.Sprint("gateway-", fan)
	h.Launch(name, h.Program(), "gateway", "--ticket", h.tickets[fan], "--roots", h.roots(), "--listen", address, h.edge())
	defer h.Kill(name)
	rig.Eventually(h.t, func() error {
		if status, answer := h.call("GET", "http://"+address+"/", ""); status != 200 {
			return fmt.Errorf("the gateway answers %d: %v", status, answer)
		}
		return nil
	})
	p, err := h.decode("-i", "http://"+address+"/"+feed+"/index.m3u8")
	p.Picture = ""
	return p, err
}
