package witness

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/lab/drill/studio"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/viewer"
)

const (
	zero = 1000.0 // the scenario's time 0, at which the phones' clocks begin too
	// The first leader's last plan is made at lastPlanS, and the second takes over at takeoverS.
	lastPlanS, takeoverS = 5.5, 12
)

// evening is 20 s that keep every promise. Two fans watch a camera over one link, and the second taps while there is no plan.
type evening struct{ *Evidence }

func newEvening() evening {
	paths := scenario.Paths{"L0": 5000}
	v := evening{&Evidence{
		scenario: &scenario.Scenario{
			DurationS: 20, Ladder: plan.Ladder{80, 140, 240}, Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}},
			Links: []scenario.Link{{ID: "L0", Kbps: 1000}}, Viewers: []scenario.Viewer{{Paths: paths}, {ID: 1, Paths: paths}},
		},
		tapes: map[int][]*entry{},
		start: record.Start{T: zero, Filming: map[string]float64{"main": zero - 0.2}},
		takeovers: []record.Takeover{
			{T: zero - 1, Node: "c0", Epoch: 1},
			{T: zero + takeoverS, Node: "c1", Epoch: 2, FromEpoch: 1, FromSlot: 11, FromDigest: "c0"},
		},
	}}
	for at := 0.0; at < 20; at += slotS {
		if id, made := planAt(at); made == at {
			node := v.takeovers[id.Epoch-1].Node
			v.plans = append(v.plans, record.Plan{T: zero + at, Node: node, Epoch: id.Epoch, Slot: id.Slot, Digest: node})
		}
		v.slots = append(v.slots, record.Slot{T: zero + at + slotS, Link: "L0", DeclaredKbps: 900, SentBytes: 20_000})
	}
	v.watch(0, 0)
	v.watch(1, 4)
	return v
}

// planAt is the newest plan at a time, and when it was made.
func planAt(at float64) (id plan.ID, made float64) {
	id = plan.ID{Epoch: 2, Slot: uint64(at / slotS)}
	if at < takeoverS {
		id = plan.ID{Epoch: 1, Slot: uint64(min(at, lastPlanS) / slotS)}
	}
	return id, float64(id.Slot) * slotS
}

func (v evening) watch(viewer, firstSeq int) {
	note := func(at float64, e entry) {
		e.T, e.Viewer = zero+at, viewer
		v.tapes[viewer] = append(v.tapes[viewer], &e)
	}
	note(-1, entry{Hello: true})
	note(float64(2*firstSeq), entry{Tap: &tap{Viewing: 1, Feed: "main"}})
	var rung plan.Rung
	for number, at := 0, media.PositionOf(firstSeq, 0); at < media.PositionOf(10, 0); number, at = number+1, at+1 {
		t, status := float64(at)/5+0.01, &proto.Status{Viewing: 1}
		if id, made := planAt(t); t < made+grantLifeS {
			grant := plan.Grant{Rung: 1, Split: []plan.Share{{Kbps: 140}}}
			status.Planned, status.Granted = true, proto.Granted{Plan: id, Born: scenario.Duration(made - 0.01), Grant: grant}
		}
		note(t, entry{Status: status})
		if at.Index() == 0 {
			rung = status.Granted.Grant.Rung
			wish := proto.Wish{Seq: at.Seq(), Rung: rung}
			copy(wish.Slices[:], slices.Repeat([]media.Slices{media.AllSlices}, media.Parts))
			note(t, entry{Subscription: &proto.Subscription{Stamp: scenario.Duration(t), Viewing: 1, Take: 1, Seen: number, Wishes: []proto.Wish{wish}}})
			v.segments = append(v.segments, record.Segment{
				Viewer: plan.ViewerID(viewer), Feed: "main", Seq: at.Seq(), Rung: rung, Parts: make([]record.PartTimes, 1),
			})
		}
		id := partID{"main", at.Seq(), rung, at.Index()}
		filmed := video{}.add(studio.Segment(v.scenario, "main", id.Seq, rung)[id.Index])
		note(t+0.01, entry{Piece: &piece{1, number + 1, id, media.AllSlices, filmed, 1}})
		note(t+0.02, entry{Handed: &handed{1, id, filmed, []kept{{0, filmed.Bytes}}, zero + t + 0.02, media.PartTime, 0, 1}})
	}
}

// next is the first entry of a kind on a viewer's tape from some time on.
func (v evening) next(viewer int, at float64, is func(*entry) bool) *entry {
	tape := v.tapes[viewer]
	return tape[slices.IndexFunc(tape, func(e *entry) bool { return e.T >= zero+at && is(e) })]
}

func (v evening) status(viewer int, at float64) *proto.Status {
	return v.next(viewer, at, func(e *entry) bool { return e.Status != nil }).Status
}

func (v evening) subscription(at float64) *proto.Subscription {
	return v.next(0, at, func(e *entry) bool { return e.Subscription != nil }).Subscription
}

func (v evening) piece(at float64) *entry {
	return v.next(0, at, func(e *entry) bool { return e.Piece != nil })
}

func (v evening) handed(viewer int, at float64) *entry {
	return v.next(viewer, at, func(e *entry) bool { return e.Handed != nil })
}

func (v evening) repeat(e *entry) {
	again := *e
	v.tapes[e.Viewer] = append(v.tapes[e.Viewer], &again)
}

// stall holds back the parts that a viewer is handed from some time on.
func (v evening) stall(viewer int, at, seconds float64) {
	for _, e := range v.tapes[viewer] {
		if e.Handed != nil && e.T >= zero+at {
			e.T += seconds
		}
	}
}

// jump leaves out a segment of the first fan's, and plays all that follows so many seconds sooner.
func (v evening) jump(seq int, sooner float64) {
	v.tapes[0] = slices.DeleteFunc(v.tapes[0], func(e *entry) bool { return e.Handed != nil && e.Handed.Part.Seq == seq })
	v.hasten(seq, sooner)
}

func (v evening) hasten(seq int, sooner float64) {
	for _, e := range v.tapes[0] {
		if e.Handed != nil && e.Handed.Part.Seq > seq {
			e.T, e.Handed.Plays = e.T-sooner, e.Handed.Plays-sooner
		}
	}
	v.scenario.DurationS -= sooner
}

// trim leaves out the last parts of a segment of the first fan's, with no stall.
func (v evening) trim(seq, parts int) {
	sooner := float64(parts) * media.PartTime.Seconds()
	v.tapes[0] = slices.DeleteFunc(v.tapes[0], func(e *entry) bool {
		return e.Handed != nil && e.Handed.Part.Seq == seq && e.Handed.Part.Index >= media.Parts-parts
	})
	v.hasten(seq, sooner)
}

// retake has all that a viewer gets from some time on be of another take, with the same bytes.
func (v evening) retake(viewer int, at float64) {
	for _, e := range v.tapes[viewer] {
		if e.Piece != nil && e.T >= zero+at {
			e.Piece.Take++
		} else if e.Handed != nil && e.T >= zero+at {
			e.Handed.Take++
		}
	}
}

// seek turns the second fan's tap into a seek of a replay.
func (v evening) seek(to time.Duration) {
	v.scenario.Feeds[0].Kind, v.scenario.Feeds[0].Segments = scenario.Replay, 10
	v.next(1, 0, func(e *entry) bool { return e.Tap != nil }).Tap.Cue = viewer.Cue{Take: 1, At: to}
}

// shrink has the link record that it shrank its shares to some sum, of the 900 kbit/s that it declares, and tell one of 140 as another.
func (v evening) shrink(sum, told plan.Kbps) {
	v.slots[6].ShrunkToKbps, v.status(0, 3.2).Granted.Grant.Split = sum, []plan.Share{{Kbps: told}}
}

// plants has, for each rule, ways to break it.
var plants = map[string][]func(evening){
	pathGoesForward: {func(v evening) { v.status(0, 3).Granted = v.status(0, 2).Granted }},
	linkGoesForward: {func(v evening) { v.status(1, 13).Granted = v.status(0, 5).Granted }},
	grantAcknowledged: {
		func(v evening) { v.status(0, 3).Granted.Plan.Slot = 13 },
		func(v evening) { v.plans[6].T += 0.1 },
	},
	grantAgreed: {
		func(v evening) { v.status(0, 3.2).Granted.Grant.Rung = 2 },
		func(v evening) {
			v.grants = []record.Grants{{Epoch: 1, Slot: 2, Grants: []record.Grant{{Rung: 1, SplitKbps: map[string]plan.Kbps{"L0": 1}}}}}
		},
		func(v evening) { // only the link whose share it is may tell less
			v.grants = []record.Grants{{Epoch: 1, Slot: 2, Grants: []record.Grant{{Rung: 1, SplitKbps: map[string]plan.Kbps{"L0": 140, "L1": 1}}}}}
		},
		func(v evening) { v.shrink(0, 139) },  // the link's record shows no shrinking
		func(v evening) { v.shrink(450, 69) }, // or less of it
	},
	planFits: {func(v evening) { // each of the two grants fits
		for i := 26; i < 32; i++ {
			v.slots[i].DeclaredKbps = 279
		}
	}},
	slotFits: {
		func(v evening) { v.slots[5].SentBytes = 60_000 },
		func(v evening) { v.slots[5].DeclaredKbps = 1001 },
		func(v evening) { v.slots[0].SentBytes, v.slots[1].SentBytes = 0, 0 },
	},
	pieceSound: {
		func(v evening) { v.piece(3).Piece.Video.CRC++ },
		func(v evening) { v.piece(3).Piece.Part = partID{} },
	},
	pieceAsked: {
		func(v evening) { v.repeat(v.piece(3)) },
		func(v evening) { v.subscription(2).Wishes[0].Slices[4]-- },
	},
	partSound: {func(v evening) { v.handed(0, 3).Handed.Video.CRC++ }},
	partCame: {
		func(v evening) { v.handed(0, 3).Handed.Kept[0].Link = 1 },
		func(v evening) { v.piece(3).Piece.Video.CRC++ },
	},
	partInTurn: {
		func(v evening) { v.repeat(v.handed(0, 2)) },
		func(v evening) { v.handed(0, 3).Handed.Part.Rung = 0 },
		func(v evening) { v.handed(0, 3).Handed.Part.Feed = "other" },
		func(v evening) { v.scenario.Feeds[0].Kind = scenario.Replay }, // the second fan does not start at seq 0
		func(v evening) { v.seek(6 * time.Second) },
	},
	takeHolds: {
		func(v evening) { v.piece(3).Piece.Take++ },
		func(v evening) { v.handed(0, 3).Handed.Take++ },
		func(v evening) { v.retake(0, 4) },
		func(v evening) { v.retake(1, 0) }, // each fan sees only one
		func(v evening) { v.retake(0, 0); v.retake(1, 0); v.seek(8 * time.Second) },
	},
	seekLands: {
		func(v evening) { v.seek(8100 * time.Millisecond) },
		func(v evening) { v.seek(6 * time.Second) },
		func(v evening) { v.seek(6 * time.Second); v.scenario.Feeds[0].Kind = scenario.Live },
		func(v evening) { v.handed(0, 3).Handed.Skip = time.Millisecond },
	},
	oneLeader: {
		func(v evening) { v.takeovers = append(v.takeovers, v.takeovers[1]) },
		func(v evening) { v.plans[3].Node = "c2" },
	},
	planSurvives: {
		func(v evening) { v.takeovers[1].FromSlot-- },
		func(v evening) { v.takeovers[1].FromDigest = "other" },
		func(v evening) { v.status(0, 6).Granted.Plan.Slot++ }, // no record has this plan
	},
	wishGranted: {
		func(v evening) { v.subscription(8).Wishes[0].Rung = 1 },
		func(v evening) { v.subscription(2).Wishes[0].Rung = 2 },
	},
	grantDated: {func(v evening) { v.status(0, 3).Granted.Born += media.PartTime }},
	linkHasPlan: {
		func(v evening) { v.status(0, 8.2).Planned = true },
		func(v evening) { v.piece(8).Piece.Part.Rung = 1 },
	},
	tapNeedsNoPlan: {func(v evening) { v.stall(1, 8, 2) }},
	noLongStall: {
		func(v evening) { v.stall(0, 12, 1.05) },
		func(v evening) { v.stall(0, 12, 0.6); v.stall(0, 14, 0.6) },
		func(v evening) { v.scenario.DurationS += 1.1 }, // nothing more comes
		func(v evening) { v.jump(6, 2) },                // the screen never stands still
		func(v evening) { v.jump(6, 1.4) },
		func(v evening) { v.trim(6, 6) },
		func(v evening) { v.trim(6, 3); v.trim(7, 3) },
	},
	recordTrue: {func(v evening) { v.segments[2].Rung++ }},
}

func TestASoundEveningTestsEveryRuleAndBreaksNone(t *testing.T) {
	f := newEvening().Check()
	var report bytes.Buffer
	if err := f.Print(&report); err != nil {
		t.Errorf("%v:\n%s", err, &report)
	}
	if tested, planted := slices.Sorted(maps.Keys(f.tested)), slices.Sorted(maps.Keys(plants)); !slices.Equal(tested, planted) {
		t.Errorf("it tests %q, and breaches are planted of %q", tested, planted)
	}
}

func TestASoundSeekBreaksNoRule(t *testing.T) {
	v := newEvening()
	v.seek(8300 * time.Millisecond)
	v.handed(1, 8).Handed.Skip, v.handed(1, 8.2).Handed.Skip = media.PartTime, media.PartTime/2
	if breaches := v.Check().breaches; len(breaches) > 0 {
		t.Error(breaches)
	}
}

// The link sent that status before its new epoch, and the tap that has the same number came after.
func TestAStatusIsDatedByItsViewingOnTheWire(t *testing.T) {
	v := newEvening()
	late := &entry{T: zero + takeoverS + 1, Viewer: 2, Status: &proto.Status{Viewing: 2, Granted: v.status(0, 5).Granted}}
	v.tapes[2] = []*entry{
		{T: zero, Viewer: 2, Hello: true},
		{T: zero + 5, Viewer: 2, Subscription: &proto.Subscription{Viewing: 2}},
		{T: zero + takeoverS + 0.9, Viewer: 2, Tap: &tap{Viewing: 2, Feed: "main"}},
		late,
	}
	if breaches := v.Check().breaches[linkGoesForward]; breaches != nil {
		t.Error(breaches)
	}
	v.tapes[2][1].T = zero + takeoverS + 0.9
	if v.Check().breaches[linkGoesForward] == nil {
		t.Error("an old epoch in answer to a late subscription goes unnoticed")
	}
}

func TestAShareThatIsShrunkAsRecordedBreaksNoRule(t *testing.T) {
	v := newEvening()
	v.shrink(450, 70)
	if breaches := v.Check().breaches; len(breaches) > 0 {
		t.Error(breaches)
	}
}

func TestEachPlantedBreachIsCaught(t *testing.T) {
	for rule, ways := range plants {
		for i, plant := range ways {
			v := newEvening()
			plant(v)
			if f := v.Check(); f.breaches[rule] == nil || f.Print(&bytes.Buffer{}) == nil {
				t.Errorf("way %d goes unnoticed: %s", i, rule)
			}
		}
	}
}

func TestOnlySteadyStallsOverASecondCount(t *testing.T) {
	for name, excused := range map[string]func(evening){
		"short":       func(v evening) { v.stall(0, 12, 0.95) },
		"far apart":   func(v evening) { v.stall(0, 12, 0.6); v.stall(0, 16, 0.6) },
		"just tapped": func(v evening) { v.stall(0, 5, 3) },
		"a jump that an earlier stall has earned": func(v evening) { v.stall(0, 5, 2); v.jump(6, 2) },
		"its link was cut": func(v evening) {
			v.scenario.Events = []scenario.Event{{AtS: 11, ForS: 1, Do: scenario.Cut, Node: "L0"}}
			v.stall(0, 12, 3)
		},
	} {
		v := newEvening()
		excused(v)
		if breaches := v.Check().breaches[noLongStall]; breaches != nil {
			t.Errorf("%s: %q", name, breaches)
		}
	}
}

func TestTheTapeHasWhatPassed(t *testing.T) {
	recorder, err := NewRecorder(t.TempDir(), 1)
	if err != nil {
		t.Fatal(err)
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	p := &phone{recorder: recorder, id: 7, keys: media.Keys{key.Public().(ed25519.PublicKey)}}
	header := media.NewDescriber(media.Header{Ref: media.Ref{Feed: "main", Take: 1, Seq: 3, Rung: 2}}).Next([]byte("abcd"))
	signed := header.Sign(key)
	frame := proto.Append(nil, &proto.Status{})
	frame = proto.Append(frame, &proto.Piece{Signed: signed, Video: []byte("abcd")})
	frame = proto.Append(frame, &proto.Piece{Signed: append(signed, 0)})
	p.hook(4)(frame)
	p.hand(&viewer.Part{Header: header, Pieces: []viewer.Piece{{Link: 4, Video: []byte("ab")}, {Link: 5, Video: []byte("cd")}}})
	p.Phone = silent{}
	p.Leave()
	p.Watch("main")
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(recorder.file.Name())
	v := &Evidence{tapes: map[int][]*entry{}}
	if err := errors.Join(err, v.readTape(bytes.NewReader(text))); err != nil {
		t.Fatal(err)
	}
	tape, id, abcd := v.tapes[7], partID{"main", 3, 2, 0}, video{}.add([]byte("abcd"))
	if len(tape) != 6 || tape[0].Status == nil || tape[4].Tap == nil || !tape[5].Tap.Cue.Live {
		t.Fatalf("the tape is %v", tape)
	}
	if good, forged := tape[1], tape[2]; good.Link != 4 || good.Piece.Take != 1 || good.Piece.Part != id || good.Piece.Video != abcd || forged.Piece.Part != (partID{}) {
		t.Errorf("the pieces are %+v and %+v", good.Piece, forged.Piece)
	}
	if h := tape[3].Handed; h.Part != id || h.Take != 1 || h.Video != abcd || !slices.Equal(h.Kept, []kept{{4, 2}, {5, 2}}) {
		t.Errorf("the part is %+v", h)
	}
}

type silent struct{ crowd.Phone }

func (silent) Leave() {}

func (silent) Seek(string, viewer.Cue) int { return 1 }
