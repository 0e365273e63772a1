package stock

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/linktest"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// stockBench is a link with one stock player, which is viewer 0.
type stockBench struct {
	*link.Link
	players *Players
	t       *testing.T
	now     time.Duration
	path    *Conn
}

var settings = link.Settings{Kbps: 100_000, BookPercent: 98}

func newStockBench(t *testing.T, grants ...plan.Grant) *stockBench {
	l := link.New(0, link.Config{Ladder: plan.Ladder{800, 1400, 2400, 4000}, Store: linktest.OneCamera{}, Governor: overload.New(0)}, settings)
	if grants != nil {
		l.Follow(0, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Tables: []proto.Table{{Grants: grants}}})
	}
	b := &stockBench{Link: l, players: New(0), t: t}
	b.path = b.connect()
	return b
}

func (b *stockBench) connect() *Conn { return b.players.Open(b.now, b.Link, 0, nil) }

func (b *stockBench) restart() { b.Link, b.players = link.New(b.now, b.Config, settings), New(b.now) }

func (b *stockBench) Batch(now time.Duration) proto.LinkBatch {
	b.players.Report(now, b.Link)
	return b.Link.Batch(now)
}

func (b *stockBench) Standing(now time.Duration, id plan.ViewerID) Standing {
	return b.players.Standing(now, b.Link, id)
}

func wholeSegment(seq int, rung plan.Rung, said Hints) Download {
	return Download{Ref: media.Ref{Feed: "main", Take: 1, Seq: seq, Rung: rung}, Count: media.Parts, Said: said}
}

// download gives a request 100 ms, and returns how soon it was due.
func (b *stockBench) download(d Download) time.Duration {
	if _, err := b.path.Download(b.now, d); err != nil {
		b.t.Fatal(err)
	}
	due, video := b.path.due-b.now, 0
	for end := b.now + 100*time.Millisecond; b.now < end; b.now += link.TickEvery {
		for _, p := range b.Polls(b.now) {
			b.Polled(b.now, p, pathrate.Reading{})
		}
		for _, send := range b.tick(b.now).Sends {
			for _, m := range send.Messages {
				video += len(m.(*proto.Piece).Video) // a stock player is sent nothing else
			}
		}
	}
	if video != 1000*d.Count {
		b.t.Errorf("%+v brought %d bytes", d, video)
	}
	return due
}

func TestTheLinkReportsForAPlayerUntilItHasGone(t *testing.T) {
	b := newStockBench(t, plan.Grant{Rung: 2, Split: []plan.Share{{Kbps: 2400}}})
	b.download(wholeSegment(0, 2, Hints{Buffer: 1500 * time.Millisecond, HasBuffer: true, TopKbps: 2400, Starved: true}))
	b.Closed(b.path.Path)
	var reports []plan.Report
	for ; b.now < time.Minute; b.now += plan.Slot {
		b.tick(b.now)
		batch := b.Batch(b.now)
		if reports = append(reports, batch.Reports...); len(b.Roster()) != len(batch.Reports) {
			t.Errorf("at %v it has %d reports, and the roster %v", b.now, len(batch.Reports), b.Roster())
		}
	}
	want := plan.Report{Phase: plan.Playing, MaxRung: 2, Held: 2, BufferMs: 3400, WaitedMs: 500, Paths: []plan.Path{{}}}
	if len(reports) != int(reportFor/plan.Slot) || !reflect.DeepEqual(reports[0], want) || reports[1].WaitedMs != 0 || b.Knows(0) {
		t.Errorf("reported %+v", reports)
	}
}

type oneReplay struct{ linktest.OneCamera }

func (oneReplay) Feed(string) proto.Feed { return proto.Feed{Take: 1, Kind: media.Replay} }

// A full link serves each request just as it is due.
func TestAFullLinkFeedsALivePlayerAsFastAsItPlays(t *testing.T) {
	b := newStockBench(t)
	for seq := range 5 {
		if due := b.download(wholeSegment(seq, 0, Hints{})); due >= plan.SegmentTime || seq > 1 && due < margin {
			t.Errorf("with %d segments in hand, the next is due in %v", seq, due)
		}
	}
}

func TestTheDeadlineFollowsTheBufferWhetherOrNotThePlayerTellsIt(t *testing.T) {
	for want, store := range map[string]link.Store{
		"[0s 900ms 2.8s 4.7s 4.9s 0s 1.2s 900ms]": oneReplay{},
		"[0s 900ms 1.8s 1.8s 1.8s 0s 1.2s 900ms]": linktest.OneCamera{},
	} {
		b := newStockBench(t)
		b.Store = store
		b.Set(link.Settings{Kbps: settings.Kbps, LiveDelay: 2 * time.Second})
		var dues []time.Duration
		for _, said := range []Hints{{}, {}, {}, {}, {}, {Buffer: 300 * time.Millisecond, HasBuffer: true}} {
			dues = append(dues, b.download(wholeSegment(0, 0, said)))
		}
		for index := range 2 {
			dues = append(dues, b.download(Download{Ref: media.Ref{Feed: "main", Take: 1, Seq: 1}, First: index, Count: 1}))
		}
		if got := fmt.Sprint(dues); got != want {
			t.Errorf("the deadlines of %T were %s, want %s", store, got, want)
		}
	}
}

func TestWhyADownloadIsRefused(t *testing.T) {
	for _, c := range []struct {
		bench *stockBench
		Download
		want error
	}{
		{newStockBench(t), wholeSegment(0, 1, Hints{}), ErrNoPlan},
		{newStockBench(t), wholeSegment(10, 0, Hints{}), ErrNoSegment},
		{newStockBench(t, plan.Grant{Waiting: true}), wholeSegment(0, 0, Hints{}), ErrWaiting},
	} {
		if _, err := c.bench.path.Download(0, c.Download); !errors.Is(err, c.want) || len(c.bench.tick(link.TickEvery).Sends) > 0 {
			t.Errorf("got %v, want %v and nothing sent", err, c.want)
		}
	}
}

// A player that is refused a segment's first part may go on to ask for its others.
func TestWithNoPlanAPlayerOnlyFinishesTheSegmentThatItIsIn(t *testing.T) {
	b := newStockBench(t, plan.Grant{Rung: 2, Split: []plan.Share{{Kbps: 2400}}})
	part := func(seq int, rung plan.Rung, index int) Download {
		d := wholeSegment(seq, rung, Hints{})
		d.First, d.Count = index, 1
		return d
	}
	b.download(part(3, 2, 0))
	b.now = plan.GrantLife
	for _, d := range []Download{part(4, 2, 0), part(4, 2, 1), part(3, 1, 1), part(3, 2, 0)} {
		if _, err := b.path.Download(b.now, d); !errors.Is(err, ErrNoPlan) {
			t.Errorf("part %d of %v: got %v", d.First, d.Ref, err)
		}
	}
	b.download(part(3, 2, 1))
	b.download(part(4, 0, 0))
	b.download(part(4, 0, 1))
}

func TestALedPlayerBeginsEachSegmentAtItsGrantAndFinishesItAtThatRung(t *testing.T) {
	b, slot := newStockBench(t, plan.Grant{Viewer: 1}), uint64(1)
	const none = -1
	for _, step := range []struct {
		grant      plan.Rung // of a plan that comes first, if any
		after      time.Duration
		seq, index int
		want       string
	}{
		{none, 0, 0, 0, "0 <nil>"}, // the plan has not heard of it
		{3, 0, 0, 1, "0 <nil>"},
		{none, 0, 1, 0, "3 <nil>"},
		{1, 0, 2, 0, "1 <nil>"},
		{none, 0, 1, 9, "3 <nil>"},
		{none, 0, 1, 0, "3 <nil>"},
		{none, 0, 5, 1, "0 " + ErrNotBegun.Error()}, // it was begun elsewhere
		{none, plan.GrantLife, 2, 1, "1 <nil>"},
		{none, 0, 3, 0, "0 <nil>"},
		{none, 0, 2, 0, "0 <nil>"},
		{none, 0, 2, 1, "0 <nil>"},
	} {
		if b.now += step.after; step.grant != none {
			slot++
			grants := []plan.Grant{{Rung: step.grant, Split: []plan.Share{{Kbps: b.Ladder[step.grant]}}}}
			b.Follow(b.now, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: slot}, Tables: []proto.Table{{Grants: grants}}})
		}
		d := wholeSegment(step.seq, 0, Hints{})
		d.First, d.Count, d.Led, d.Player = step.index, 1, true, 1
		rung, err := b.path.Download(b.now, d)
		if got := fmt.Sprint(rung, " ", err); got != step.want || err == nil && b.path.Rung() != rung {
			t.Errorf("%+v: got %s, and a wish for rung %d", step, got, b.path.Rung())
		}
	}
	if reports := b.Batch(b.now).Reports; reports[0].MaxRung != b.Ladder.Top() {
		t.Errorf("reported %+v", reports)
	}
}

// One player begins a segment at rung 2. The plan expires, and another on the same ticket begins it at the lowest.
func TestNoOtherPlayerOfATicketChangesTheRungOfALedPlayersSegment(t *testing.T) {
	for _, c := range []struct {
		one, other Download
		want       string
	}{
		{Download{Led: true, Player: 1}, Download{Led: true, Player: 2}, "2 <nil>"},
		{Download{Led: true, Player: 1}, Download{Led: true}, "2 <nil>"},
		{Download{Led: true}, Download{}, "2 <nil>"},
		{Download{Led: true}, Download{Led: true}, "0 no such segment"}, // they cannot be told apart
	} {
		b := newStockBench(t, plan.Grant{Rung: 2, Split: []plan.Share{{Kbps: 2400}}})
		c.one.Ref, c.one.Count = wholeSegment(3, 0, Hints{}).Ref, 1
		c.other.Ref, c.other.Count = c.one.Ref, 1
		b.download(c.one)
		b.now = plan.GrantLife
		b.download(c.other)
		c.one.First = 1
		if rung, err := b.path.Download(b.now, c.one); fmt.Sprint(rung, " ", err) != c.want {
			t.Errorf("%+v: got rung %d and %v", c, rung, err)
		}
	}
}

// Two players with no name share a ticket. One begins seq 3 at rung 2, as soon as it is filmed, and the other begins it later.
func TestALinkThatMayHaveForgottenAnUnnamedPlayersRungRefusesItsParts(t *testing.T) {
	const filmed = 3 * plan.SegmentTime
	for name, c := range map[string]struct {
		restarts bool
		pause    time.Duration
	}{"it restarts": {true, time.Second}, "both pause": {false, 5 * time.Second}, "both pause for long": {false, 25 * time.Second}} {
		b := newStockBench(t)
		part := func(seq, index int) string {
			d := wholeSegment(seq, 0, Hints{})
			d.First, d.Count, d.Led = index, 1, true
			p := b.connect()
			defer b.Closed(p.Path)
			rung, err := p.Download(b.now, d)
			return fmt.Sprint(rung, " ", err)
		}
		b.now = filmed + media.PartTime
		b.Follow(b.now, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Born: b.now, Tables: []proto.Table{{Grants: []plan.Grant{{Rung: 2, Split: []plan.Share{{Kbps: 2400}}}}}}})
		if b.Closed(b.path.Path); part(3, 0) != "2 <nil>" || part(3, 1) != "2 <nil>" {
			t.Fatalf("%s: the first player did not get its granted rung", name)
		}
		for until := b.now + c.pause; b.now < until; b.now += media.PartTime {
			b.tick(b.now)
		}
		if c.restarts {
			b.restart()
		}
		if other, one := part(3, 0), part(3, 2); other != "0 <nil>" || one != "0 no such segment" {
			t.Errorf("%s: the second player got part 0 at rung %s, and the first got part 2 at rung %s", name, other, one)
		}
		if c.restarts && part(4, 0)+part(4, 1) != "0 <nil>0 <nil>" {
			t.Error("parts that were filmed after the restart were refused")
		}
	}
}

func TestALinkTellsHowFarBehindTheCameraItsPhonesPlay(t *testing.T) {
	b := newStockBench(t)
	b.download(wholeSegment(0, 0, Hints{}))
	const phonesClock = time.Hour
	for id := range plan.ViewerID(21) {
		plays := phonesClock + 2*plan.SegmentTime + time.Duration(id)*100*time.Millisecond
		stamp := phonesClock + b.now
		b.Open(b.now, 1+id, &proto.Hello{Stamp: stamp}, nil,
			&proto.Subscription{Stamp: stamp, Feed: "main", Take: 1, Wishes: []proto.Wish{{Seq: 1, Plays: plays}}})
	}
	if got := b.Batch(b.now).Status.Behind; got != (plan.Behind{Phones: 21, MedianMs: 3000, P95Ms: 3900}) {
		t.Errorf("got %+v", got)
	}
}

// twoContents is a store that has the first parts of one content, until it is told to have all of another.
type twoContents struct {
	linktest.OneCamera
	second *bool
}

func (s twoContents) Parts(_ time.Duration, ref media.Ref) (parts []*media.Part, fetched bool) {
	describer, count, video := media.NewDescriber(media.Header{Ref: ref}), media.Parts/2, make([]byte, media.PartAlign)
	if *s.second {
		count, video[0] = media.Parts, 1
	}
	for range count {
		parts = append(parts, &media.Part{Header: describer.Next(video), Video: video})
	}
	return parts, true
}

func TestAStockPlayersResponseIsNeverFinishedFromAnotherContent(t *testing.T) {
	b, second := newStockBench(t), false
	b.Store = twoContents{second: &second}
	d := wholeSegment(0, 0, Hints{})
	if _, err := b.path.Download(0, d); err != nil {
		t.Fatal(err)
	}
	b.tick(link.TickEvery)
	second = true
	b.Grown(link.TickEvery, d.Ref)
	if b.tick(2 * link.TickEvery); !b.path.Closed() {
		t.Error("the response goes on")
	}
}

// ask has a player ask for one part on a new connection, and tells whether any of it is sent.
func (b *stockBench) ask(d Download, index int) (sent bool) {
	d.First, d.Count = index, 1
	p := b.connect()
	defer b.Closed(p.Path)
	if _, err := p.Download(b.now, d); err != nil {
		return false
	}
	for end := b.now + 100*time.Millisecond; b.now < end; b.now += link.TickEvery {
		for _, p := range b.Polls(b.now) {
			b.Polled(b.now, p, pathrate.Reading{})
		}
		sent = len(b.tick(b.now).Sends) > 0 || sent
	}
	return sent
}

func TestAStockPlayerIsNeverSentPartsOfTwoContents(t *testing.T) {
	for _, d := range []Download{{}, {Led: true, Player: 1}} {
		d.Ref = media.Ref{Feed: "main", Take: 1}
		b, second := newStockBench(t), false
		b.Store = twoContents{second: &second}
		if !b.ask(d, 0) || !b.ask(d, 1) || !b.ask(d, 1) || !b.ask(d, 2) {
			t.Fatalf("%+v is refused the first content", d)
		}
		second = true
		for _, index := range []int{3, 2, 5} {
			if b.ask(d, index) {
				t.Errorf("%+v is sent part %d of another content", d, index)
			}
		}
		if _, err := b.path.Download(b.now, wholeSegment(0, 0, Hints{})); err != nil || len(b.tick(b.now).Sends) == 0 {
			t.Errorf("it cannot have the other content whole: %v", err)
		}
		other := newStockBench(t)
		if other.Store = b.Store; other.ask(d, 3) {
			t.Errorf("%+v is sent the rest by another link, which cannot know what the player has", d)
		}
	}
}

// Two players with no name share a ticket. One has part 0 when the link restarts, or lets the ticket go, and the other then begins another content.
func TestALinkThatMayHaveForgottenAnUnnamedPlayersContentRefusesItsParts(t *testing.T) {
	for _, pause := range []time.Duration{0, 5 * time.Second, 25 * time.Second} {
		b, second, d := newStockBench(t), false, Download{Ref: media.Ref{Feed: "main", Take: 1}}
		b.Store = twoContents{second: &second}
		if !b.ask(d, 0) {
			t.Fatal("the first player could not begin")
		}
		for until := b.now + pause; b.now < until; b.now += media.PartTime {
			b.Closed(b.path.Path)
			b.tick(b.now)
		}
		if second = true; pause == 0 {
			b.restart()
		}
		if b.ask(d, 0); b.ask(d, 1) {
			t.Errorf("after a pause of %v the first player is sent part 1 of another content", pause)
		}
	}
}

func TestADrainingLinkFinishesAPlayersSegmentAndSendsItOnForTheNext(t *testing.T) {
	b, slot := newStockBench(t, plan.Grant{Split: []plan.Share{{Kbps: 800}}}), uint64(1)
	drain := func(on bool) {
		slot++
		table := &proto.Orders{ID: plan.ID{Epoch: 1, Slot: slot}, Born: b.now, Tables: []proto.Table{{Drain: on, Grants: []plan.Grant{{Waiting: on}}}}}
		b.Follow(b.now, table)
	}
	part := func(seq, index int) Download {
		return Download{Ref: media.Ref{Feed: "main", Take: 1, Seq: seq}, First: index, Count: 1, Player: 1, Movable: true}
	}
	refused := func(d Download, want error) {
		t.Helper()
		if _, err := b.path.Download(b.now, d); !errors.Is(err, want) {
			t.Errorf("%+v: got %v, want %v", d, err, want)
		}
	}
	b.download(part(0, 0))
	drain(true)
	b.download(part(0, 1))
	during := b.Standing(b.now, 0)
	refused(part(1, 0), ErrElsewhere)
	if after := b.Standing(b.now, 0); !during.Downloading || after.Downloading {
		t.Errorf("it stood at %+v in mid-segment, and at %+v once it was sent on", during, after)
	}
	drain(false)
	refused(part(1, 1), ErrElsewhere)
	returned := part(1, 1)
	returned.Movable = false
	refused(returned, ErrNoSegment)
	b.download(part(2, 0))
}

// A player of a replay asks for one segment until it has it, and for an earlier one again when the fan seeks back.
func TestAWholeSegmentIsSentOnForJustAsLongAsTheLinkDrains(t *testing.T) {
	b := newStockBench(t, plan.Grant{})
	for slot, step := range []struct {
		drain bool
		seq   int
		want  error
	}{{false, 0, nil}, {true, 0, ErrElsewhere}, {true, 1, ErrElsewhere}, {false, 1, nil}, {false, 0, nil}} {
		table := &proto.Orders{ID: plan.ID{Epoch: 1, Slot: uint64(2 + slot)}, Tables: []proto.Table{{Drain: step.drain, Grants: []plan.Grant{{Waiting: step.drain}}}}}
		b.Follow(0, table)
		d := wholeSegment(step.seq, 0, Hints{})
		d.Player, d.Movable = 1, true
		if _, err := b.path.Download(0, d); !errors.Is(err, step.want) {
			t.Errorf("%+v: got %v", step, err)
		}
	}
}

func TestALinkKnowsItsSparesForAsLongAsItsPlanIsFresh(t *testing.T) {
	b := newStockBench(t, plan.Grant{})
	b.Follow(0, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: 2}, Tables: []proto.Table{{Drain: true, Spares: []plan.LinkID{3}}}})
	if fresh, stale := b.Standing(0, 0).Spares, b.Standing(plan.GrantLife+1, 0).Spares; len(fresh) != 1 || stale != nil {
		t.Errorf("it knows of %v, and of %v once the plan has expired", fresh, stale)
	}
}

func (b *stockBench) tick(now time.Duration) link.Work {
	return b.Advance(now, b.Governor.Woke(now))
}

func TestAPlayersTallyHasWhatItWasSentOfEachFeed(t *testing.T) {
	b := newStockBench(t, plan.Grant{Rung: 2, Split: []plan.Share{{Kbps: 2400}}})
	other := Download{Ref: media.Ref{Feed: "side", Take: 1, Rung: 1}, Count: 1, GoesOn: true}
	for _, d := range []Download{wholeSegment(0, 0, Hints{}), wholeSegment(1, 2, Hints{}), other} {
		b.download(d)
	}
	var told []plan.Tally
	for ; b.now < time.Minute; b.now += plan.Slot {
		told = append(told, b.Batch(b.now).Tallies...)
	}
	want := []plan.Viewing{
		{Feed: plan.KeyOf("main"), Ended: true, WaitedMs: 4, StartMs: 4, PlayedMs: []int{2000, 0, 2000, 0}},
		{Feed: plan.KeyOf("side"), Ended: true, Sought: true, PlayedMs: []int{0, 200, 0, 0}},
	}
	if len(told) != 2 || told[0].Viewings[1].Ended || told[0].Session != told[1].Session || !reflect.DeepEqual(told[1].Viewings, want) {
		t.Errorf("it told %+v", told)
	}
}

func TestTwoScreensOnOneTicketAreTwoViewings(t *testing.T) {
	b := newStockBench(t)
	var last plan.Tally
	for round := range 20 {
		for _, feed := range []string{"main", "side"} {
			if feed == "main" || round < 10 {
				b.download(Download{Ref: media.Ref{Feed: feed, Take: 1}, Count: media.Parts})
			}
		}
		b.now += plan.SegmentTime
		for _, told := range b.Batch(b.now).Tallies {
			last = told
		}
	}
	if v := last.Viewings; last.First != 0 || len(v) != 2 || v[0].Ended || !v[1].Ended || v[1].PlayedMs[0] != 20_000 {
		t.Errorf("it told %+v", last)
	}
}

func TestAScreenThatReturnsRevivesNoViewingThatHasEnded(t *testing.T) {
	b := newStockBench(t)
	var last plan.Tally
	for round := range 20 {
		for _, feed := range []string{"main", "side"} {
			if feed == "main" || round < 5 || round > 15 {
				b.download(Download{Ref: media.Ref{Feed: feed, Take: 1}, Count: media.Parts, GoesOn: round > 0})
			}
		}
		b.now += plan.SegmentTime
		for _, told := range b.Batch(b.now).Tallies {
			last = told
		}
	}
	if v := last.Viewings; len(v) != 3 || !v[1].Ended || v[2].Ended || !v[2].Sought {
		t.Errorf("it told %+v", last)
	}
}

func TestAPlayerThatFollowsAHandoverIsNotRefusedBeforeThePlanHearsOfIt(t *testing.T) {
	d := wholeSegment(0, 0, Hints{})
	d.HandedOver = true
	if _, err := newStockBench(t, plan.Grant{Waiting: true}).path.Download(0, d); err != nil {
		t.Error(err)
	}
}

type heavyCamera struct{ linktest.OneCamera }

func (c heavyCamera) Parts(now time.Duration, ref media.Ref) ([]*media.Part, bool) {
	parts, _ := c.OneCamera.Parts(now, ref)
	video := make([]byte, 100_000)
	for _, part := range parts {
		part.Bytes, part.Video = len(video), video
	}
	return parts, true
}

func TestTheLastSenderFinishesAStockPlayersSegmentAsFastAsItPlays(t *testing.T) {
	b := newStockBench(t)
	b.Store = heavyCamera{}
	b.Link = link.New(0, b.Config, link.Settings{Kbps: 25_000, BookPercent: 98, Shared: true, Edges: 3})
	hear := func(sender plan.EdgeID, grants ...plan.Grant) {
		var loans []plan.Share
		if s := b.Batch(b.now).Status; s.Guest && sender != 0 { // as the leader lends on a link with room
			loans = []plan.Share{{Kbps: s.NeedKbps}}
		}
		b.Follow(b.now, &proto.Orders{
			ID: plan.ID{Epoch: 1, Slot: uint64(b.now / plan.Slot)}, Born: b.now, Loans: loans,
			Senders: plan.Senders{{Edge: sender, Backup: 2}}, Tables: []proto.Table{{Grants: grants}},
		})
	}
	b.now += plan.Slot
	hear(0, plan.Grant{Rung: 3, Split: []plan.Share{{Kbps: 4000}}})
	if _, err := b.connect().Download(b.now, wholeSegment(0, 3, Hints{})); err != nil {
		t.Fatal(err)
	}
	b.now += plan.Slot
	video := 0
	for end, planAt := b.now+plan.SegmentTime, b.now; b.now < end; b.now += link.TickEvery {
		if b.now >= planAt {
			planAt += plan.Slot
			hear(1)
		}
		for _, p := range b.Polls(b.now) {
			b.Polled(b.now, p, pathrate.Reading{})
		}
		for _, send := range b.tick(b.now).Sends {
			for _, m := range send.Messages {
				video += len(m.(*proto.Piece).Video)
			}
		}
	}
	if video != 1_000_000 {
		t.Errorf("in a segment's time it sent %d bytes of a million", video)
	}
}

func TestAControllerHearsWhetherATallysPlayerHasAName(t *testing.T) {
	for _, player := range []Player{0, 77} {
		b, d := newStockBench(t), wholeSegment(0, 0, Hints{})
		d.Player = player
		b.download(d)
		b.now += proto.TallyEvery
		sent := &proto.Batch{Links: []proto.LinkBatch{{Tallies: []plan.Tally{{}}}, b.Batch(b.now)}}
		var heard *proto.Batch
		err := proto.ReadControl(bytes.NewReader(proto.AppendFramed(nil, sent)), func(m proto.Message) error {
			heard = m.(*proto.Batch)
			return nil
		})
		if heard == nil || heard.Links[0].Tallies[0].Nameless || heard.Links[1].Tallies[0].Nameless != (player == 0) {
			t.Errorf("of player %d it hears %+v: %v", player, heard, err)
		}
	}
}

func TestANamelessPlayerThatIsALittleLateKeepsItsViewing(t *testing.T) {
	b := newStockBench(t)
	for seq := range 2 {
		b.now += reportFor
		b.download(wholeSegment(seq, 0, Hints{}))
	}
	if told := b.Batch(b.now).Tallies; len(told) != 1 || len(told[0].Viewings) != 1 {
		t.Errorf("it is told as %+v", told)
	}
}

// unevenReplay lacks rung 2 in seq 1.
type unevenReplay struct{ oneReplay }

func (unevenReplay) Missing(_ media.ID, seq int) media.Tracks { return media.Tracks(seq%2) << 2 }

func TestAPlayerThatTakesAnyRungGetsTheNextLowerWhereItsOwnIsMissing(t *testing.T) {
	b := newStockBench(t, plan.Grant{Rung: 3, Split: []plan.Share{{Kbps: 4000}}})
	b.Store = unevenReplay{}
	for seq, want := range []plan.Rung{2, 1, 2} {
		d := wholeSegment(seq, 2, Hints{})
		d.TakesLower = true
		if rung, err := b.path.Download(b.now, d); rung != want || err != nil {
			t.Errorf("seq %d comes at rung %d, want %d: %v", seq, rung, want, err)
		}
	}
	if rung, _ := b.path.Download(b.now, wholeSegment(1, 2, Hints{})); rung == 1 {
		t.Error("any other player is given a rung that its init segment may not fit")
	}
}
