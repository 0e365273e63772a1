package camera

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// transitTime bounds how long a prompt picture takes from the camera through ffmpeg.
const transitTime = 500 * time.Millisecond

// maxBacklog bounds how old the pictures are with which a source begins.
const maxBacklog = time.Minute

// sender numbers a feed's parts and puts them to the origins, in order.
type sender struct {
	next  media.Position // that the next part is in
	feed  ingest.Feed
	parts []ingest.Part // of the segment that is being filmed
	dater dater
	audit audit
	out   outbox
	meter *meter
	began time.Time     // the earliest at which the first picture of those parts can have been filmed
	last  ingest.Parcel // the newest that was posted
	ahead time.Duration // see outages.later
	// stated is what the source says of the next part, and skew how far the origins' clock is ahead of ours.
	stated timeline.Stated
	skew   time.Duration
	// flushing says that the source has ended. What ffmpeg held of it then comes early, which proves nothing of its dates.
	flushing bool
}

// parter has a feed's next part.
type parter interface {
	// take makes it into the next one of a position: that of each rung, and then of each side track.
	take(media.Position) (ingest.Part, error)
	// declare gives a feed the tracks of the part that was taken last.
	declare(*ingest.Feed)
}

// outbox is an ingest.Lanes.
type outbox interface {
	Post(ingest.Parcel)
	Close()
}

// startSender begins a new take. Only the sender that has numbered, dated and doubted a take's parts knows how to go on with it.
// It outlasts ctx, until stop has sent what it holds.
func startSender(ctx context.Context, client *ingest.Client, feed ingest.Feed) *sender {
	return senderTo(ctx, client, feed, newTake(context.WithoutCancel(ctx), client, feed.Name))
}

func senderTo(ctx context.Context, client *ingest.Client, feed ingest.Feed, out outbox) *sender {
	return &sender{next: media.PositionOf(firstSeq(ctx, client, feed.Name), 0), feed: feed, out: out}
}

func newTake(ctx context.Context, client *ingest.Client, feed string) outbox {
	client.EndTake(feed)
	return client.NewLanes(ctx)
}

// seqZero is the date from which cameras count. Seqs last for 68 years from it.
var seqZero = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// firstSeq tries to number on from the feed's last take, which keeps stock players' playlists moving forward. The clock
// does that even if the origins have lost everything, and the origins even if the clock has gone back. Nothing else
// rests on it: each sender has a new take, which may start at any seq.
func firstSeq(ctx context.Context, client *ingest.Client, name string) int {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	feeds, _ := client.Feeds(ctx) // with no origin up, the clock must do
	seq := int(max(0, time.Since(seqZero)/plan.SegmentTime))
	for _, f := range feeds {
		if f.Name == name && len(f.Seqs) > 0 {
			seq = max(seq, slices.Max(f.Seqs)+2) // past one that is only begun
		}
	}
	return seq
}

// send makes footage the feed's next part. All of its position had been filmed by a given time, or will be. It never waits.
func (s *sender) send(f parter, filmed time.Time) error {
	part, err := f.take(s.next)
	if err != nil {
		return err
	}
	f.declare(&s.feed)
	if s.meter.part(s.feed, part); len(s.parts) == 0 {
		s.feed.Signal = s.meter.signal()
	}
	s.feed.Revised = false
	per, next := media.Cadence(s.feed.Parts).PerPosition(), s.next
	if len(s.parts)%per == 0 {
		s.date(filmed)
	}
	if (len(s.parts)+1)%per == 0 {
		next++
	}
	s.post(part, next)
	return nil
}

// date is for the first part of a position.
func (s *sender) date(filmed time.Time) {
	by := media.InstantOf(filmed.Add(s.skew))
	if s.flushing {
		by = min(max(by, s.dater.dates.FilmedAt(media.Position(0).Until(s.next)).Add(media.PartTime)), by.Add(transitTime))
	}
	arrived, wasMoving := by, s.dater.moving
	if s.dater.stated = 0; !s.stated.Filmed.IsZero() { // neither its route nor the encoder matters then
		began := media.InstantOf(s.stated.Filmed)
		by, s.dater.stated = began.Add(media.PartTime+s.stated.Late), began.Add(s.next.Until(0))
		s.dater.starved, s.audit.baseline = false, baseline{}
	}
	if s.dater.see(s.next, by); len(s.parts) == 0 {
		s.began = filmed.Add(s.dater.filmed(s.next.Seq()).Sub(arrived) - transitTime)
		if !s.dater.steady {
			s.began = s.began.Add(-maxBacklog)
		}
	}
	s.audit.baseline.followClock(filmed, s.skew)
	wasBehind := s.audit.behind()
	news := s.audit.see(s.next, by, s.dater.dates, s.dater.gains || s.dater.starved || s.dater.backlog)
	if wasMoving && s.dater.backlog {
		s.audit.backlogFrom(media.PositionOf(s.dater.first, 0))
		news = true
	}
	if len(s.parts) == 0 || news && !s.dater.moving {
		s.review()
	}
	if s.audit.behind() && !wasBehind {
		slog.Warn("the camera comes later than it did, so its capture times are in doubt: if that lasts, check its route and restart it", "feed", s.feed.Name)
	}
	if !s.dater.punctual {
		s.feed.FinalAt = s.dater.finalAt
	}
}

// review brings the feed's dates and doubts up to date.
func (s *sender) review() {
	doubts := s.audit.review(s.dater.dates)
	if moved := s.audit.corrections(s.dater.dates); moved != nil {
		s.dater.dates = s.dater.dates.Merge(moved)
		doubts = s.audit.review(s.dater.dates)
	}
	s.feed.Revised = doubts.Revision != s.feed.Doubts.Revision || !slices.Equal(s.feed.Dates, s.dater.dates)
	s.feed.Dates, s.feed.Doubts = s.dater.dates, doubts
}

// sendLive is send for a source whose newest picture had been filmed by a given time. The part may be older, having waited for its sound.
// What has come meanwhile tells by how much, with each outage at its true length and not its filler's.
func (s *sender) sendLive(f *footage, filmed time.Time) error {
	_, frames := f.nextFrames()
	return s.send(f, filmed.Add(f.timeOf(f.partFrames()-frames)-max(0, f.timeOf(f.held()-frames)+s.ahead)))
}

// endShort ends the segment that is being filmed, if there is one, so that the next part can have a key frame.
func (s *sender) endShort() {
	s.doubtProvisional()
	s.dater.drop()
	s.audit.source, s.audit.baseline = s.audit.source+1, baseline{}
	s.endSegment()
}

// pause is endShort for a source that stays, and whose next seq was filmed so much later than its number says. If it has returned late, that is only the least.
func (s *sender) pause(later time.Duration, late bool) {
	s.doubtProvisional()
	if s.dater.shift(later); late {
		s.dater.doubt()
	}
	s.audit.skipped += later
	s.endSegment()
}

// doubtProvisional is for a source's first date, if that is about to be cut short. One that follows a late return has its stamps to go by.
func (s *sender) doubtProvisional() {
	if s.dater.moving && s.dater.doubted == 0 && !s.dater.exact() {
		s.audit.doubtFrom(media.PositionOf(s.dater.first, 0))
	}
}

func (s *sender) endSegment() {
	if s.review(); len(s.parts) > 0 {
		s.post(make(ingest.Part, len(s.parts[0])), media.PositionOf(s.next.Seq()+1, 0))
	} else if s.feed.Revised { // no part is left to take that to the origins
		s.last.Feed, s.last.Feed.Began, s.last.Sent = s.feed, s.began, 0
		s.out.Post(s.last)
	}
}

func (s *sender) post(part ingest.Part, next media.Position) {
	s.last = ingest.Parcel{Feed: s.feed, Seq: s.next.Seq(), Parts: append(s.parts, part), Sent: len(s.parts)}
	s.last.Feed.Began = s.began
	if s.feed.FinalAt > s.last.Seq && len(part[0]) == 0 { // dates go with a seq's first part, and the last of a source may have moved one
		s.last.Sent = 0
	}
	if s.next, s.parts = next, s.last.Parts; next.Seq() > s.last.Seq {
		s.parts = nil
	}
	s.out.Post(s.last)
}

// place is where a part would be that has some index in the segment which is being filmed.
func (s *sender) place(c media.Cadence, index int) media.Place {
	return media.Place{Cadence: c, Number: c.At(s.next.Seq(), index)}
}

func (s *sender) stop() { s.out.Close() }
