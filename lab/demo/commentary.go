package demo

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/camera/side"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// voices stand in for commentators. Each is the same crowd under a tone of its own, which sounds so many times a second.
var voices = []struct {
	label, language, role string
	hertz, pulses         int
}{
	{"Home commentary (low tone)", "en", "main", 220, 1},
	{"Comentario en español (middle tone)", "es", "commentary", 440, 2},
	{"Audio description (high tone)", "en", "description", 880, 4},
}

// calls are the captions of the drawn match, one for each segment.
var calls = []string{"Red keep the ball in midfield.", "Blue press high.", "A long pass to the wing.", "[Crowd cheers]", "And back it comes."}

// commentary makes the drawn match's sound tracks and captions.
func commentary(ctx context.Context, ladder plan.Ladder) (dubs []camera.Dub, _ error) {
	for _, v := range voices {
		sound := fmt.Sprintf(`aevalsrc=0.03*random(0)+0.15*sin(2*PI*%d*t)*pow(sin(PI*%d*t)\,8):s=48000:c=stereo`, v.hertz, v.pulses)
		encoded, err := exec.CommandContext(ctx, "ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", sound,
			"-t", fmt.Sprint(clipSeconds+1), "-c:a", "aac", "-b:a", fmt.Sprint(int(side.SoundKbps(ladder)), "k"), "-f", "adts", "-").Output()
		var frames mpeg4audio.ADTSPackets
		if err == nil {
			err = frames.Unmarshal(encoded)
		}
		if err != nil {
			return nil, fmt.Errorf("making the commentary: %w", err)
		}
		part := func(at, inClip media.Position) ([]byte, error) {
			n := side.FirstFrame(media.Usual.Place(inClip, 0))
			return side.SoundPart(media.Usual.Place(at, 0), func() []byte { n++; return frames[n%len(frames)].AU })
		}
		dubs = append(dubs, camera.Dub{Side: ingest.Side{Init: side.SoundHeader, Label: v.label, Language: v.language, Role: v.role}, Part: part})
	}
	return append(dubs, camera.Dub{Side: ingest.Side{Label: "English", Language: "en", Role: "caption"}, Part: caption}), nil
}

func caption(at, inClip media.Position) ([]byte, error) {
	from := time.Duration(at.Index()) * media.PartTime
	cue := fmt.Sprintf("00:%06.3f --> 00:%06.3f\n%s\n", from.Seconds(), (from + media.PartTime).Seconds(), calls[inClip.Seq()%len(calls)])
	return []byte(cue + strings.Repeat("\n", media.PartAlign-len(cue)%media.PartAlign)), nil
}
