package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/thumbnail"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Clip is a file that is to become a replay. All of it is encoded into a temporary file before any is sent, so fans never wait for the encoder.
type Clip struct {
	File, Name, Title string
	Sound             decode.Choice
	// Draft keeps it from fans until an operator approves it.
	Draft bool
	// Encoded, unless it is nil, is called before any of it is sent, and may call that off.
	Encoded func() error
	// PosterAt is about where the small picture is taken. Nil is the middle.
	PosterAt *time.Duration
	// Progress hears how much of the clip has been through a stage. Its length is zero while that is not known. Calls may come at once.
	Progress func(stage string, done, length time.Duration)
}

var notInNames = regexp.MustCompile(`[^a-z0-9]+`)

// NameAndTitleOf gives a clip those of its file. The name has the time too, since none can be used twice.
func NameAndTitleOf(file string, now time.Time) (name, title string) {
	title = strings.TrimSuffix(filepath.Base(file), filepath.Ext(file))
	name = cmp.Or(strings.Trim(notInNames.ReplaceAllString(strings.ToLower(title), "-"), "-"), "clip")
	return fmt.Sprintf("%.40s-%s", name, now.Format("060102-150405")), strings.ToValidUTF8(title[:min(len(title), venue.MaxTitleBytes)], "")
}

// Publish returns once the replay is safely on an origin's disk.
func (c Clip) Publish(ctx context.Context, client *ingest.Client, v *venue.Venue) (ingest.Listed, error) {
	if err := c.checkName(ctx, client, v); err != nil {
		return ingest.Listed{}, err
	}
	longest, while := roomFor(ctx, client, v)
	file, err := os.CreateTemp("", "kestrel-clip")
	if err != nil {
		return ingest.Listed{}, err
	}
	defer file.Close()
	s := &spool{file: file}
	if err := cmp.Or(os.Remove(file.Name()), c.encode(ctx, v, longest, s)); errors.Is(err, errNoRoom) {
		return ingest.Listed{}, fmt.Errorf("cannot encode %s: %w%s", c.File, err, while)
	} else if err != nil {
		return ingest.Listed{}, fmt.Errorf("cannot encode %s: %w", c.File, err)
	}
	if c.Encoded != nil {
		if err := c.Encoded(); err != nil {
			return ingest.Listed{}, err
		}
	}
	name, length := media.ID{Feed: c.Name, Take: ingest.NewTake()}.String(), s.length()
	feed := ingest.Feed{Name: name, Title: c.Title, Length: s.seqs(), WhenWhole: true, Unapproved: c.Draft, Inits: s.tracks.Inits, Sound: s.tracks.Sound, Picture: c.poster(s)}
	savedOn, err := client.Upload(ctx, ingest.Upload{
		Feed: feed, Seq: s.read,
		Progress: func(saved int) { c.Progress("sending", min(time.Duration(saved)*plan.SegmentTime, length), length) },
	})
	if err != nil && !refusedRoom(ctx, client, name, err) { // so that a part of it takes up no room
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
		defer cancel()
		if _, failure := client.Withdraw(ctx, name); failure == nil && ingest.Gone(c.checkName(ctx, client, v)) { // fans are not offered it either way
			err = fmt.Errorf("%w; the name %s is used up, so publish it again under another", err, c.Name)
		}
	}
	return ingest.Listed{Name: c.Name, FullName: name, Title: c.Title, LengthMs: length.Milliseconds(), SavedOn: savedOn, Unapproved: c.Draft}, err
}

// refusedRoom tells whether an upload has failed before any origin took its name, which then stays free.
func refusedRoom(ctx context.Context, client *ingest.Client, name string, failure error) bool {
	if !ingest.NotSaved(failure) {
		return false
	}
	_, err := client.Find(context.WithoutCancel(ctx), name)
	refusal, ok := errors.AsType[*ingest.Refusal](err)
	return ok && refusal.Status == http.StatusNotFound
}

// checkName finds, before any encoding, what the origins would refuse after it.
func (c Clip) checkName(ctx context.Context, client *ingest.Client, v *venue.Venue) error {
	if _, camera := v.Feed(c.Name); camera {
		return fmt.Errorf("the name %s is taken, by a camera in the venue file", c.Name)
	} else if !plan.ValidName(c.Name) {
		return fmt.Errorf("the name %q must be %s", c.Name, plan.NameRule)
	}
	rival, err := client.Find(ctx, c.Name)
	if refusal, ok := errors.AsType[*ingest.Refusal](err); ok && refusal.Status == http.StatusNotFound || rival.Draft {
		return ingest.CheckTitle(c.Title)
	}
	return cmp.Or(err, fmt.Errorf("the name %s is taken, by %s", c.Name, rival.FullName))
}

// roomFor is the longest clip that the origins have room for. It only saves encoding in vain: if they do not say, they refuse the upload.
func roomFor(ctx context.Context, client *ingest.Client, v *venue.Venue) (longest time.Duration, while string) {
	room, _ := client.Room(ctx)
	bytes := min(cmp.Or(room.Bytes, math.MaxInt), v.ReplaysMB<<20)
	return time.Duration(min(bytes/v.Window().SeqBytes(), media.MaxLength)) * plan.SegmentTime, room.While
}

func (c Clip) encode(ctx context.Context, v *venue.Venue, longest time.Duration, s *spool) error {
	return readPieces(c.File, math.MaxInt64, func(pieces []piece) error {
		said, err := c.check(ctx, pieces, longest)
		if err != nil {
			return err
		}
		err = c.transcode(ctx, v, pieces, said, longest, s)
		switch {
		case s.length() > longest:
			return tooLong(longest)
		case len(s.parts) == 0:
			return cmp.Or(err, errors.New("it has no picture"))
		}
		return cmp.Or(err, eachPiece(pieces, func(i int) error { return said[i].checkPlayed() }))
	})
}

var errNoRoom = errors.New("which is all that replays_mb has room for")

func tooLong(longest time.Duration) error {
	return fmt.Errorf("it is longer than %v, %w", longest, errNoRoom)
}

// check finds what can be refused before any encoding.
func (c Clip) check(ctx context.Context, pieces []piece, longest time.Duration) ([]container, error) {
	said := make([]container, len(pieces))
	err := eachPiece(pieces, func(i int) (err error) {
		if said[i], err = probe(ctx, pieces[i]); err != nil {
			return err
		}
		return cmp.Or(checkSize(pieces[i].bytes), checkStrays(ctx, pieces[i]))
	})
	if err != nil {
		return nil, err
	}
	length := lengthOf(said)
	if allIndexed(said) && length > longest {
		return nil, tooLong(longest)
	}
	return said, eachPiece(pieces, func(i int) error {
		before := lengthOf(said[:i])
		defer said[i].settle(pieces[i], c.Sound.Track)
		return checkWhole(ctx, pieces[i], said[i], func(done time.Duration) { c.Progress("checking", before+done, length) })
	})
}

func lengthOf(pieces []container) (length time.Duration) {
	for _, said := range pieces {
		length += said.length
	}
	return length
}

func allIndexed(pieces []container) bool {
	return !slices.ContainsFunc(pieces, func(said container) bool { return !said.indexed && !said.vouched })
}

func (c Clip) transcode(ctx context.Context, v *venue.Venue, pieces []piece, said []container, longest time.Duration, s *spool) error {
	rate, length := fps(v.FrameRate), lengthOf(said)
	in := input{indexed: allIndexed(said), decode: func(ctx context.Context, d *decode.Decoder) error {
		d.NeedsSound = true
		err := playPieces(ctx, d, pieces)
		return cmp.Or(err, d.SoundError())
	}}
	for i := range said {
		in.spans = append(in.spans, &said[i].span)
	}
	t := transcoder{fps: rate, ladder: v.Ladder, sound: c.Sound, preset: "veryfast", log: slog.Default(), frames: rate.framesIn(longest + media.PartTime)}
	return t.run(ctx, in, func(stream io.Reader) error {
		return cut(stream, rate, func(f *footage) error {
			part, err := f.take(media.Position(len(s.parts)))
			if err != nil {
				return err
			}
			f.declare(&s.tracks)
			c.Progress("encoding", s.length(), length)
			return s.add(part)
		})
	})
}

// poster is nil if it cannot be made.
func (c Clip) poster(s *spool) []byte {
	at := *cmp.Or(c.PosterAt, new(s.length()/2))
	parts, err := s.read(min(max(0, int(at.Round(plan.SegmentTime)/plan.SegmentTime)), s.seqs()-1))
	var picture []byte
	if err == nil {
		picture, err = thumbnail.Of(s.tracks.Inits[0], parts[0][0])
	}
	if err != nil {
		slog.Warn("the clip gets no poster", "why", err)
	}
	return picture
}

// spool holds an encoded clip in a file.
type spool struct {
	file   *os.File
	size   int64
	tracks ingest.Feed           // has only the tracks
	parts  [][]*io.SectionReader // by position, then track
}

func (s *spool) length() time.Duration { return time.Duration(len(s.parts)) * media.PartTime }

func (s *spool) seqs() int { return (len(s.parts) + media.Parts - 1) / media.Parts }

func (s *spool) add(part ingest.Part) error {
	var tracks []*io.SectionReader
	for _, video := range part {
		if _, err := s.file.Write(video); err != nil {
			return fmt.Errorf("%w; TMPDIR names the folder for that", err)
		}
		tracks, s.size = append(tracks, io.NewSectionReader(s.file, s.size, int64(len(video)))), s.size+int64(len(video))
	}
	s.parts = append(s.parts, tracks)
	return nil
}

// read gives a seq's parts, and an empty one after them if it ends short.
func (s *spool) read(seq int) (parts []ingest.Part, _ error) {
	for _, tracks := range s.parts[seq*media.Parts : min((seq+1)*media.Parts, len(s.parts))] {
		var part ingest.Part
		for _, section := range tracks {
			video := make([]byte, section.Size())
			if _, err := section.ReadAt(video, 0); err != nil {
				return nil, err
			}
			part = append(part, video)
		}
		parts = append(parts, part)
	}
	if len(parts) < media.Parts {
		parts = append(parts, make(ingest.Part, len(parts[0])))
	}
	return parts, nil
}
