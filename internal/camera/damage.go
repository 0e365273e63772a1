package camera

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// leastLoss is how long a clip must lack its pictures to be refused.
const leastLoss = time.Second

// still is a time of over leastLoss in which a clip gave no picture. That may be as it was made.
type still struct {
	from, to time.Duration
	// leading says that it comes before the first picture. A decoder complains there of any clip that was cut between key frames.
	leading bool
}

// begin notes the stamp of a clip's first picture.
func (s *span) begin(stamp time.Duration) {
	if s.lastPicture = stamp; stamp-s.start > leastLoss {
		s.stills = append(s.stills, still{from: s.start, to: stamp, leading: true})
	}
}

// reach notes the stamp of a clip's next picture, or its end.
func (s *span) reach(stamp time.Duration) {
	if stamp-s.lastPicture > leastLoss {
		s.stills = append(s.stills, still{from: s.lastPicture, to: stamp})
	}
	s.lastPicture = max(s.lastPicture, stamp)
}

// The flags of a picture that an edit list leaves out.
var discardedWords = regexp.MustCompile(`F=0x[4-7]\b`)

// checkStills refuses a file in which one is a loss. Sound may have hidden that, since zeros are good PCM. It is a loss if the file stores
// pictures for it that are zeros or that the decoder has complained of, or if the container itself is damaged and goes on after it.
func checkStills(ctx context.Context, file string, stills []still, damage string) error {
	if len(stills) == 0 {
		return nil
	}
	var broken string
	p, err := ffmpeg.Start(ctx, []string{"-copyts", "-i", "file:" + file, "-map", "0:V:0", "-c", "copy", "-copyinkf", "-f", "framecrc", ffmpeg.Out}, func(line string) {
		if m := brokenWords.FindStringSubmatch(line); m != nil {
			broken = m[1]
		}
	})
	if err != nil {
		return err
	}
	defer p.Close()
	var ticks, perSecond, pts, other float64
	var last time.Duration
	firstLost := map[int]time.Duration{}
	for lines := bufio.NewScanner(p.Out); lines.Scan(); {
		var sum uint32
		if _, err := fmt.Sscanf(lines.Text(), "#tb 0: %f/%f", &ticks, &perSecond); err == nil || discardedWords.MatchString(lines.Text()) {
			continue
		} else if _, err := fmt.Sscanf(lines.Text(), "0, %f, %f, %f, %f, 0x%x", &other, &pts, &other, &other, &sum); err != nil || perSecond == 0 {
			continue
		}
		stamp := time.Duration(pts * ticks / perSecond * float64(time.Second))
		i, _ := slices.BinarySearchFunc(stills, stamp+time.Millisecond, func(s still, at time.Duration) int { return cmp.Compare(s.to, at) })
		if last = max(last, stamp); i == len(stills) || stamp < stills[i].from+time.Millisecond || (damage == "" || stills[i].leading) && sum != 0 {
			continue
		}
		if firstLost[i] = cmp.Or(firstLost[i], stamp); stamp-firstLost[i] > leastLoss {
			return stills[i].lost(cmp.Or(damage, "they are zeros"))
		}
	}
	_ = p.Wait() // what it has read is all that is known
	if broken != "" && stills[0].to < last+time.Millisecond {
		return stills[0].lost(broken)
	}
	return ctx.Err()
}

// Matroska has no list of its pictures, so only its demuxer can tell that some are gone.
var brokenWords = regexp.MustCompile(`^\[matroska[^]]*\] \[error\] (.*)`)

func (s still) lost(why string) error {
	return fmt.Errorf("it is damaged, and has no pictures from %v to %v: %s", s.from.Round(media.PartTime), s.to.Round(media.PartTime), why)
}
