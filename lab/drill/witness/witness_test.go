package witness

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"io"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The places of the entries on an honest tape, at which breaches are planted.
const (
	oldGrant = iota + 2
	newGrant
	asking
	_
	itsManifest
	itsChunk
	itsSegment
)

// honest is a phone that is granted a rung by two leaders in turn, and plays a replay of one segment.
func honest(t *testing.T) *Evidence {
	s, err := scenario.Parse([]byte(`{"name": "t", "duration_s": 20, "ladder_kbps": [8, 16], "controllers": 3, "origins": 1,
		"feeds": [{"id": "goal", "kind": "replay", "segments": 1}], "links": [{"id": "L0", "kbps": 100}],
		"viewers": [{"id": 0, "paths": {"L0": 100}}], "events": [{"at_s": 1, "do": "watch", "viewer": 0, "feed": "goal"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	first, second, ref := plan.ID{Epoch: 1, Slot: 1}, plan.ID{Epoch: 2, Slot: 2}, media.Ref{Feed: "goal", Rung: 1}
	grant := &plan.Grant{Rung: 1, Split: []plan.Share{{Kbps: 16}}}
	return &Evidence{
		scenario: s,
		phones: map[int][]entry{0: {
			{T: 0.5, Kind: hello},
			{T: 1, Kind: tap, Ref: media.Ref{Feed: "goal"}},
			{T: 1.1, Kind: granted, Plan: first, Grant: grant},
			{T: 1.6, Kind: granted, Plan: second, Grant: grant},
			{T: 1.7, Kind: request, ID: 1, Ref: ref, Pieces: 3},
			{T: 1.71, Kind: queued, ID: 1},
			{T: 1.72, Kind: manifest, ID: 1, Ref: ref, Bytes: 4000, Good: true},
			{T: 1.73, Kind: chunk, ID: 1, Ref: ref, Bytes: 4000, Good: true},
			{T: 1.74, Kind: handed, Ref: ref, Bytes: 4000, Good: true, Kept: map[plan.LinkID]int{0: 4000}},
		}},
		plans:     map[plan.ID]record.Plan{first: {T: 1, Node: "c0", Epoch: 1, Digest: "a"}, second: {T: 1.5, Node: "c1", Epoch: 2}},
		whole:     map[plan.ID]map[int]record.Grant{first: {0: {Rung: 1, SplitKbps: map[string]plan.Kbps{"L0": 16}}}},
		takeovers: []record.Takeover{{Node: "c0", Epoch: 1}, {Node: "c1", Epoch: 2, FromEpoch: 1, FromSlot: 1, FromDigest: "a"}},
		slots:     map[string][]record.Slot{"L0": {{T: 1, DeclaredKbps: 95, SentBytes: 4000}}},
	}
}

func TestAnHonestTapeBreaksNoRule(t *testing.T) {
	if f := honest(t).Check(); f.Print(io.Discard) != nil {
		t.Error(f.breaches)
	}
}

func TestEachPlantedBreachIsCaught(t *testing.T) {
	add := func(v *Evidence, e ...entry) { v.phones[0] = append(v.phones[0], e...) }
	delay := func(tape []entry) {
		for i := asking; i < len(tape); i++ {
			tape[i].T += 12
		}
	}
	for rule, plant := range map[string]func(*Evidence, []entry){
		ruleOrder: func(v *Evidence, tape []entry) { add(v, tape[oldGrant]) },
		ruleFence: func(v *Evidence, tape []entry) {
			v.phones[1] = []entry{{T: 2, Kind: hello}, {T: 2.1, Kind: granted, Plan: tape[oldGrant].Plan, Grant: tape[oldGrant].Grant}}
		},
		ruleAcked:    func(_ *Evidence, tape []entry) { tape[newGrant].T = 1.4 },
		ruleSame:     func(_ *Evidence, tape []entry) { tape[oldGrant].Grant.Split[0].Kbps++ },
		ruleCapacity: func(v *Evidence, _ []entry) { v.slots["L0"][0].DeclaredKbps = 15 },
		ruleDeclared: func(v *Evidence, _ []entry) { v.slots["L0"][0].DeclaredKbps = 101 },
		ruleCounted:  func(v *Evidence, _ []entry) { v.slots["L0"][0].SentBytes-- },
		ruleManifest: func(_ *Evidence, tape []entry) { tape[itsManifest].Bytes++ },
		ruleChunk:    func(_ *Evidence, tape []entry) { tape[itsChunk].Good = false },
		ruleAsked:    func(v *Evidence, tape []entry) { add(v, tape[itsChunk]) },
		ruleSegment:  func(_ *Evidence, tape []entry) { tape[itsSegment].Good = false },
		ruleJoined:   func(_ *Evidence, tape []entry) { tape[itsChunk].Ref.Rung = 0 },
		ruleOnce:     func(v *Evidence, tape []entry) { add(v, tape[itsSegment]) },
		ruleSurvives: func(v *Evidence, _ []entry) { v.takeovers[1].FromSlot = 0 },
		ruleLeader:   func(v *Evidence, _ []entry) { v.takeovers[1].Node = "c2" },
		ruleDated:    func(_ *Evidence, tape []entry) { tape[newGrant].Born = 1.55 },
		ruleExpiry:   func(_ *Evidence, tape []entry) { delay(tape) },
		ruleRefuses:  func(_ *Evidence, tape []entry) { delay(tape) },
		ruleStall:    func(_ *Evidence, tape []entry) { delay(tape) },
		ruleTicks:    func(v *Evidence, _ []entry) { add(v, entry{T: 9, Kind: hello}, entry{T: 9.1, Kind: tick, Good: true}) },
	} {
		v := honest(t)
		plant(v, v.phones[0])
		if f := v.Check(); len(f.breaches[rule]) == 0 || f.Print(io.Discard) == nil {
			t.Errorf("not caught: %s", rule)
		}
	}
}

func TestARunOfBytesFitsOnlyItsPlace(t *testing.T) {
	ref, seed, content := media.Ref{Feed: "main", Seq: 7, Rung: 2}, sha256.Sum256([]byte("main/7/2")), make([]byte, 20_000)
	block, _ := aes.NewCipher(seed[:16])
	cipher.NewCTR(block, seed[16:]).XORKeyStream(content, content)
	run := content[5001:]
	altered := slices.Clone(run)
	altered[len(run)-1] ^= 1
	if !filmed(ref, 5001, run) || filmed(ref, 5000, run) || filmed(ref, 5001, altered) || filmed(media.Ref{Feed: "main", Seq: 7}, 5001, run) {
		t.Error("only the true bytes, at their own offset and rung, may pass")
	}
}
