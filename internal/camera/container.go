package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// slideTime is the time for one picture beyond which they are slides.
const slideTime = time.Second / 2

// These are ffmpeg's names for formats.
var (
	timedFormats = []string{"mov", "matroska", "gif"}
	// statedFormats have their length in a header. ffmpeg guesses that of others.
	statedFormats = []string{"avi", "mxf", "flv"}
	// The stamps of streamFormats may jump, and players go on regardless.
	streamFormats = []string{"mpegts", "mpeg", "flv", "live_flv", "ogg"}
)

// container is what a file says of itself.
type container struct {
	span
	statesLength bool
	indexed      bool // it is none of the streamFormats
	// vouched says that it is a stream whose header states a length that bears its stamps out.
	vouched bool
	format  string // ffmpeg's name for it
	// Tracks are known by their indexes.
	pictureTrack string // empty if there is none
	soundTracks  []string
	ends         map[string]time.Duration // the stamp that each reaches, as far as is known
}

func probe(ctx context.Context, file piece) (container, error) {
	found, err := ffmpeg.Describe(ctx, []string{file.url}, nil)
	if ffmpeg.Failed(err) {
		return container{}, fmt.Errorf("it is damaged, or is no video: %w", err)
	} else if err != nil {
		return container{}, err
	}
	format, _, _ := strings.Cut(found.Format.Name, ",")
	said := container{
		span:   span{start: time.Duration(found.Format.Start), length: time.Duration(found.Format.Length), timesPictures: slices.Contains(timedFormats, format)},
		format: format, statesLength: slices.Contains(statedFormats, format), indexed: !slices.Contains(streamFormats, format), ends: map[string]time.Duration{},
	}
	for _, track := range found.Tracks {
		index := strconv.Itoa(track.Index)
		if format == "mov" { // ffmpeg gives the tracks of others the length of the whole
			said.ends[index] = time.Duration(track.Start + track.Length)
		}
		if track.Kind == "audio" {
			said.soundTracks = append(said.soundTracks, index)
		} else if track.Kind == "video" && track.Disposition.Cover == 0 && said.pictureTrack == "" {
			said.pictureTrack = index
			if each := time.Duration(track.MeanStep); each > slideTime && !said.timesPictures {
				said.slide = each
			}
		}
	}
	if file.splits() {
		said.pictureTrack = cmp.Or(bestPicture(found), said.pictureTrack)
	}
	if said.pictureTrack == "" && said.indexed {
		return said, errors.New("it has no picture")
	}
	if each, all := aviPictures(file.bytes); each > 0 { // ffmpeg's length is that of the longest track, which may be one that is not taken
		said.length = min(said.length, all)
	}
	return said, nil
}

// bestPicture is the index of the one that package tracks takes of MPEG-TS, or empty.
func bestPicture(found ffmpeg.Description) string {
	for _, programme := range found.Programmes {
		if pictures := slices.DeleteFunc(programme.Tracks, func(t ffmpeg.Track) bool { return t.Kind != "video" }); len(pictures) > 0 {
			return strconv.Itoa(slices.MaxFunc(pictures, func(a, b ffmpeg.Track) int {
				return cmp.Compare(tracks.Worth(a.Width, a.Height), tracks.Worth(b.Width, b.Height))
			}).Index)
		}
	}
	return ""
}

// settle follows checkWhole, which has found where each track ends. A file's length is that of its longest track. If that is one
// which is not taken, such as subtitles or chapters, the length becomes that of the picture and the sound.
func (c *container) settle(file piece, soundTrack int) {
	var taken, others time.Duration
	for track, end := range c.ends {
		if track == c.pictureTrack || slices.Index(c.soundTracks, track) == max(0, soundTrack-1) {
			taken = max(taken, end)
		} else {
			others = max(others, end)
		}
	}
	if c.timesPictures && taken > c.start && others > taken+media.PartTime/2 && others > c.length-time.Second {
		c.length = taken - c.start
	}
	stated := flvLength(file.bytes)
	if stated > c.start && c.start > 0 && (taken-stated).Abs() <= leastLoss { // it is counted from stamp 0
		c.length = stated - c.start
	}
	c.vouched = stated > 0 && taken <= c.start+stated+time.Second
}

// checkPlayed refuses a file that has turned out shorter than it says.
func (c *container) checkPlayed() error {
	if short := c.length - c.played; short > sureLoss && (c.damage != "" || c.statesLength && c.missing > sureLoss) || c.indexed && ffmpeg.CutShort(c.damage) && c.missing > leastLoss {
		return fmt.Errorf("it is damaged, and ends after %v of %v: %s", c.played, c.length.Round(10*time.Millisecond), cmp.Or(c.damage, "the rest is missing"))
	}
	return nil
}
