package decode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
)

// One ffmpeg decodes all of a source that package tracks does not take, or copies its pictures if they are passed through. Its filters are fixed when it starts, and which ones the source needs
// shows only then. So it may be started again: for other filters at the first picture, and with no sound if it fails before any.
// No frame is passed on twice.

// soundPictures is for how many pictures a stream is kept, in case its first sound makes ffmpeg fail.
const soundPictures = 300

var errUntreated = errors.New("it needs other filters")

// opening is what has been learnt of a source by opening it.
type opening struct {
	url string
	treatment
	joined    int                    // how many mono tracks are taken as one
	alone     bool                   // it has no picture
	uncarried bool                   // its pictures are passed through, and MPEG-TS cannot carry its sound
	mute      bool                   // its sound cannot be decoded
	container func() (stated, error) // asks at most once
	passed    int                    // how many pictures, since it was last begun
}

// whole decodes a source to its end. input ends with its URL, and each call of stdin gives that from the start.
func (d *Decoder) whole(ctx context.Context, input []string, stdin func() io.Reader) error {
	if len(d.Others) > 0 && !d.Passes {
		d.unsplit.Do(func() {
			d.log.Warn("only MPEG-TS, FLV and RTSP can have several sounds, so silence stands in for all but the first")
		})
	}
	url := input[len(input)-1]
	o := cmp.Or(d.openings[url], &opening{url: url, treatment: treatment{prompt: d.Live()}})
	for d.openings[url], o.passed = o, 0; ; {
		var a *attempt
		err := d.probing(func(probe []string) error {
			a = &attempt{Decoder: d, opening: o}
			return a.run(ctx, slices.Concat(probe, input), stdin())
		})
		switch {
		case errors.Is(err, errUntreated):
			continue
		case o.alone:
			return err
		case ffmpeg.Failed(err) && d.SoundAlone && a.lacksPicture:
			o.alone = true
			continue
		case !ffmpeg.Failed(err) || d.NeedsSound || !a.hasSound || a.heard || o.passed >= soundPictures && !rereadable(url):
			return err
		}
		o.mute, o.joined = true, 0
		d.log.Warn("cannot decode the camera's sound, so silence stands in") // ffmpeg's words may hold the URL's password
	}
}

// attempt is one run of that ffmpeg.
type attempt struct {
	*Decoder
	*opening
	hasSound, lacksPicture bool

	mu      sync.Mutex // guards all below
	heard   bool
	treated bool    // the first picture has shown that the filters are right
	held    []Frame // the sound from before that
}

func (a *attempt) run(ctx context.Context, input []string, stdin io.Reader) error {
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	// ffmpeg refuses an output with no track. So that of the sound also gets an empty one.
	track := "-map 1 -c:v copy"
	decodes := !a.mute && (!a.Passes || a.uncarried)
	if decodes {
		track = fmt.Sprintf("-map 0:%s? %s", a.Rendition.sound(a.Choice), track)
	}
	output := slices.Concat(a.pictureArgs(a.Decoder), a.Choice.soundArgs(track, a.joined, a.prompt))
	if !slices.Contains(input, "lavfi") { // whose pictures ffmpeg draws itself, so that a copy would be large and tell nothing
		output = slices.Concat(output, []string{"-map", "0:" + a.Rendition.picture()}, copyArgs)
	}
	if a.pictured.Store(!a.alone); a.alone {
		output = a.Choice.soundArgs(track, a.joined, a.prompt)
	} else if a.Passes {
		output = append(a.Choice.soundArgs(track, a.joined, a.prompt), remuxArgs(!a.uncarried)...)
	}
	hasCentre := sync.OnceValue(func() bool { return a.reopens(a.url) && a.askCentre(ctx, input) })
	inputs := slices.Concat(a.stampArgs(), a.inputArgs(), input, strings.Fields("-f rawvideo -s 2x2 -i "+os.DevNull))
	p, err := a.start(running, inputs, output, a.treatment, a.mixer(hasCentre, func(sound Frame) { a.hear(running, sound) }), func(p *process, opened frameLog) func(entry, Frame) {
		a.hasSound = decodes && len(opened.soundTracks) >= max(1, a.Choice.Track)
		switch a.lacksPicture = a.hasSound && !opened.pictured; {
		case !a.alone && !a.Passes:
		case decodes && a.startsJoining(opened), a.Passes && a.startsDecoding(opened):
			stop(errUntreated)
		default:
			a.release(running)
			if a.rewinder.forget(); a.Passes {
				a.readCopy(running, p, stop)
			}
		}
		if a.container == nil && opened.container != "" {
			a.container = sync.OnceValues(func() (stated, error) { return a.askContainer(ctx, a.url, opened.container) })
		}
		return a.seer(running, p, opened, func() { stop(errUntreated) })
	})
	if err != nil {
		return err
	}
	_, _ = io.Copy(p.In, stdin) // if it fails, ffmpeg tells why
	err = p.finish()
	a.Damage = p.Complaints()
	return cmp.Or(context.Cause(running), err)
}

func (a *attempt) hear(ctx context.Context, sound Frame) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.heard = true; a.treated {
		send(ctx, a.Sound, sound)
	} else {
		a.held = append(a.held, sound)
	}
}

// startsJoining tells whether the source has turned out to keep its channels as mono tracks.
func (a *attempt) startsJoining(opened frameLog) bool {
	joins := a.Choice.joins(opened.soundTracks)
	if a.mute || a.joined > 0 || slices.Contains(playlists, opened.container) { // whose tracks are those of all its variants
		return false
	}
	if a.joined = joins; joins == 2 && len(a.Choice.Channels) == 0 {
		a.log.Info("the first two mono tracks of sound are taken as left and right: sound_channels picks others")
	} else if joins == 1 && len(a.Choice.Channels) == 0 && a.Choice.Track <= 1 && len(opened.soundTracks) > 1 && opened.soundTracks[1].mono {
		a.log.Warn("only the first mono track of sound is taken: if the second is its right channel, give sound_channels 1,2")
	}
	return joins > 1
}

// release passes on the sound that is held, and tells whether any has come.
func (a *attempt) release(ctx context.Context) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, sound := range a.held {
		send(ctx, a.Sound, sound)
	}
	a.treated, a.held = true, nil
	return a.heard
}

// seer gives what takes each picture. That corrects the colour tags and the stamp that the log has.
func (a *attempt) seer(ctx context.Context, p *process, opened frameLog, startAgain func()) func(entry, Frame) {
	tags := newRetagger(p.Copy, opened.codec, a.Captions, a.Received)
	p.passing.Go(tags.watch)
	discarded := opened.codec != "h264" && slices.Contains(taggedContainers, opened.container) && a.reopens(a.url)
	var said stated
	var count int
	var madeUp bool
	return func(e entry, picture Frame) {
		discarded = discarded && e.format.untagged() // they stand only for the opening pictures
		if count++; count == 1 {
			said = a.stated(opened, discarded)
			if needed := a.with(opened, e.format, said, rereadable(a.url) || a.url == ffmpeg.In); needed != a.treatment {
				a.treatment = needed
				startAgain()
			}
			if a.startsJoining(opened) {
				startAgain()
			}
		}
		if ctx.Err() != nil {
			return
		}
		if discarded {
			e.format = e.format.orTagsOf(said.Format)
		}
		if a.release(ctx) || !a.hasSound || count >= soundPictures {
			a.rewinder.forget()
		}
		if count == 1 {
			said.delay = min(said.delay, max(0, e.stamp))
		}
		picture.Format, picture.Stamp, picture.Mute = tags.formatOf(e), e.stamp-said.delay, !a.hasSound
		picture.SoundTrails = a.hasSound && a.fetched && opened.container == "mov"
		madeUp = count == 1 && e.stamp == 0 && opened.container == "rtsp" || madeUp && e.secondField // ffmpeg loses the first one's stamp, however late that is
		if a.retagged = a.retagged || tags.changed; count > a.passed && !madeUp {
			a.passed = count
			send(ctx, a.Pictures, picture)
		}
	}
}

// stated asks the container if it may know more than the pictures do. A server is spared a second reader for H.264.
func (a *attempt) stated(opened frameLog, needsTags bool) stated {
	spared := opened.codec == "h264" && opened.container != avi && strings.Contains(a.url, "://")
	if !needsTags && (spared || !slices.Contains(statingContainers, opened.container) || !a.reopens(a.url)) {
		return stated{}
	}
	said, err := a.container()
	if err != nil && needsTags { // whose words may hold the URL's password
		a.log.Warn("the source's pictures have no colour tags, and it cannot be opened again for its container's, so they are taken for SDR")
	}
	return said
}
