package origins

import (
	"flag"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/sim/mutant"
	"github.com/kestrel-fabric/kestrel/lab/sim/seeds"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	count = flag.Int("seeds", 150, "how many seeds to run; one is told as a story")
	// mutants shows that the simulation can fail; no gain was measured. It is off because it runs again for each rule. Turn it on after
	// a change to a rule or to its check (journal/simulation.md).
	mutants = flag.Bool("mutants", false, "also check that the simulation fails when a rule is taken out")
)

//suite:test full
func TestNothingIsLostBackOrMixedInAnyOrder(t *testing.T) { simulate(t, mode{}, *count) }

//suite:test full
func TestTheSameHoldsForPartsInAnyOrder(t *testing.T) { simulate(t, mode{inParts: true}, (*count+2)/3) }

func TestTheSameHoldsWithAnglesInAnyOrder(t *testing.T) {
	simulate(t, mode{angles: true}, (*count+1)/2)
}

// In this run an origin with an empty disk uses the name of a replay that has angles. Few seeds do that.
func TestAnAngleGivesUpANameThatIsUsedAgain(t *testing.T) {
	if err := run(578, mode{angles: true}, nil).broken; err != nil {
		t.Error(err)
	}
}

func TestTheSameHoldsWithBadBackupsInAnyOrder(t *testing.T) {
	simulate(t, mode{badBackups: true}, (*count+2)/3)
}

func simulate(t *testing.T, m mode, count int) {
	sum := seeds.Run(t, *first, count, func(seed uint64, story seeds.Story) (tally, error) {
		j := run(seed, m, story)
		return j.tally, j.broken
	}, func(a, b tally) tally {
		return tally{
			a.confirmed + b.confirmed, a.shortNames + b.shortNames, a.fullNames + b.fullNames, a.withdrawn + b.withdrawn,
			a.expired + b.expired, a.disks + b.disks, a.plannedDisks + b.plannedDisks,
		}
	})
	if count >= 50 && min(sum.shortNames, sum.fullNames, sum.withdrawn, sum.expired, sum.plannedDisks) < count {
		t.Error("too little happened for the checks to mean much")
	}
}

func TestASeedIsOneRun(t *testing.T) {
	for seed := range uint64(5) {
		m := mode{inParts: seed%2 == 1}
		if a, b := run(seed, m, nil), run(seed, m, nil); a.tally != b.tally || a.random.Uint64() != b.random.Uint64() {
			t.Errorf("seed %d: %+v, then %+v", seed, a.tally, b.tally)
		}
	}
}

// TestEveryMutantIsCaught takes one rule at a time out of the product's source, and runs the simulation on that.
func TestEveryMutantIsCaught(t *testing.T) {
	if !*mutants {
		t.Skip("needs -mutants, as make simulate gives")
	}
	const core = "../../../internal/core/"
	const catalog, segment = core + "catalog/", core + "media/"
	for _, m := range []struct{ name, file, rule, without, breach string }{
		{"a cut's take ignores its footage", catalog + "footage.go", "f.From.ID(), f.First, f.End", `"", 0, f.End`, "two contents"},
		{"a seq takes other bytes", catalog + "calls.go", "!t.agrees(segment) || s != nil && whole && s.Digests[ref.Rung] != segment.Digest", "false", "two contents"},
		{"a begun seq takes other parts", catalog + "calls.go", "!t.agrees(segment) || ", "", "two contents"},
		{"a name is settled alone", catalog + "peers.go", "!c.inTouch() || slices.ContainsFunc(t.savedBy, func(s saving) bool { return !s.name })", "false", "two contents"},
		{"a name is settled before the peer has saved it", catalog + "peers.go", "if saved {", "if true {", "two contents"},
		{"a name is settled despite a rival", catalog + "peers.go", "claim = media.Rivalled", "claim = media.Settled", "two contents"},
		{"a pending replay keeps the name beside a rival", segment + "take.go", "len(takes) == 1 ||", "true ||", "two contents"},
		{"a season's replays are ordered by their clocks", catalog + "calls.go", "c.lineage(d)", "media.Lineage{}", "lost"},
		{"a season's replays push out what they never knew", catalog + "order.go", "newer[0].number >= t.number", "t.number > 0", "lost"},
		{"a season's histories stay for ever", catalog + "order.go", "case isLive(t):\n\t\tcase i >= 0:", "case made.Life != l.Made.Life:\n\t\tcase i >= 0:", "unbounded"},
		{"a season's twins count twice", catalog + "order.go", "c.twinsOf(t)[0]", "t", "lost"},
		{"a season's repeats need a key", segment + "try.go", "strings.HasPrefix(request, runKey)", "false", "(listed|lost)"},
		{"a season's twins are never held", catalog + "twins.go", "return undecided &&", "return undecided && false &&", "withdrawn, and back"},
		{"a season's twins are deleted on a guess", catalog + "twins.go", "if of.Try().Exact() {", "if true {", "lost"},
		{"a season's clips have any room", catalog + "room.go", "t.size+a.Bytes() > most", "most < 0", "unbounded"},
		{"a season's lost files go unreported", catalog + "disk.go", "!t.WasWhole || len(t.sets) >= t.Length", "true", "lost, in silence"},
		{"confirmed before it is saved", catalog + "calls.go", "done = false", "done = true", "lost"},
		{"ready before it has copied", catalog + "peers.go", "s.heldBy[i] != 0 && (", "s.heldBy[i] < 0 && (", "lost"},
		{"ready before it has saved", catalog + "peers.go", "if s.state == inMemory {", "if s == nil {", "lost"},
		{"a backup's files are taken on trust", catalog + "peers.go", "seqs > 0 {", "seqs < 0 {", "lost"},
		{"a backup's bounds apply while it is alone", catalog + "expiry.go", "c.inTouch() || c.newBounds", "true", "lost"},
		{"a backup's bounds overrule newer ones", catalog + "expiry.go", "newest = newest.Newer(p.bounds)", "_ = p", "lost"},
		{"ready on a new disk", catalog + "peers.go", "if !c.complete {", "if false {", "lost"},
		{"an unread file is no reason for doubt", catalog + "disk.go", "c.unread = true, unread", "c.unread = true, nil", "(lost|two contents)"},
		{"a read error drops the seq", catalog + "disk.go", "c.lack(s, unreadable)", "c.lack(s, absent)", "(lost|stuck)"},
		{"damage is never copied again", catalog + "peers.go", "wanted := s.heldBy[from] != 0", "wanted := s.state == absent && s.heldBy[from] != 0", "(lost|stuck)"},
		{"a merge drops a withdrawal", segment + "description.go", "max(d.Removal, other.Removal)", "max(d.Removal, other.Removal&Expired)", "withdrawn, and back"},
		{"a link takes a withdrawn replay back", core + "link/directory/directory.go", "known && t.Removal == media.Expired", "known && t.Removal != media.Kept", "withdrawn, and back"},
		{"a withdrawal is confirmed before it is saved", catalog + "calls.go", "if t.write.due {", "if t == nil {", "withdrawn, and back"},
		{"links are answered before peers are heard", catalog + "news.go", "{Subscriber: to, link: link,", "{Subscriber: to,", "withdrawn, and back"},
		{"links' word of a withdrawal is ignored", catalog + "peers.go", "c.learn(now, withdrawn)", "_ = now", "withdrawn, and back"},
		{"unsaved replays have no bound", catalog + "calls.go", "&& !c.makeRoom(t, a.Bytes())", "&& false", "unbounded"},
		{"unfinished replays push others out", catalog + "order.go", "p.counts || t.whole() &&", "p.counts ||", "lost"},
		{"uploads always have room", catalog + "room.go", "len(unfinished) > limits.Replays", "false", "unbounded"},
		{"an encoder's stamp is ignored", catalog + "calls.go", "else if d.Stamps.High == 0 {", "else {", "the wrong encoder"},
		{"a new encoder's stamp has no floor", catalog + "cutoff.go", "uint64(max(1, d.Created.UnixMilli()))", "1", "the wrong encoder"},
		{"a copy that cannot be read counts", catalog + "peers.go", "s.failedAt[from] = true", "s.failedAt[from] = false", "listed"},
		{"a replay is broken though an origin is away", catalog + "broken.go", "!c.loaded || !c.inTouch()", "!c.loaded", "hidden"},
		{"a broken replay stays so", catalog + "broken.go", "t.Broken && t.playable()", "false", "hidden"},
		{"an angle expires while its lead may be hidden", catalog + "order.go", "t.IsAngle() && !known:", "t.IsAngle() && !known && false:", "lost"},
		{"an angle outlasts its lead", catalog + "order.go", "c.raise(t, media.Description{Removal: lead.Removal})", "", "unbounded"},
		{"the last word on a broken replay holds", core + "link/directory/directory.go", "desc.Broken = t.calledBroken()", "", "hidden"},
		{"a camera's first take keeps the name", segment + "take.go", "latest.Sub(newest) < OffAir && (best == nil || d.Compare(*best) > 0)", "(best == nil || newest.IsZero())", "stuck"},
		{"the log is not waited for", catalog + "log.go", "c.current || !c.log.Read() && (", "c.current || false && (", "withdrawn, and back"},
		{"the log is not waited for beside a peer that is down", catalog + "log.go", "return !p.heard })", "return false })", "withdrawn, and back"},
		{"the log is read from one controller", core + "originlog/log.go", "2*count > len(l.keepers)", "count > 0", "(withdrawn, and back|stuck, or confirmed by too few)"},
		{"the log confirms what is not saved", core + "originlog/log.go", "k.filled && k.saved > place", "k.filled && place >= 0", "(withdrawn, and back|stuck, or confirmed by too few)"},
		{"the log counts a lost disk", core + "originlog/log.go", "!lost && holds(k)", "(lost || !lost) && holds(k)", "withdrawn, and back"},
		{"the log fills a lost disk from any origin", core + "originlog/keeper.go", "r.Fills && !k.filled()", "!k.filled()", "withdrawn, and back"},
		{"the log's withdrawals are ignored", catalog + "log.go", "c.learn(now, d)", "_ = d", "withdrawn, and back"},
		{"the log's claims are ignored", catalog + "log.go", "c.claimed(id, e.Detail)", "_ = id", "lost"},
		{"the log is not needed to delete by a short name", catalog + "calls.go", "&& !c.log.Fresh(now)", "&& false", "lost"},
		{"the log is of no use to a short name", catalog + "calls.go", "&& !c.log.Fresh(now)", "&& true", "stuck"},
		{"the log's founding is ignored", catalog + "founding.go", "&& !c.log.Has(originlog.FoundingOf(c.config.Name))", "", "lost"},
		{"the log's cutoffs count as one", segment + "description.go", "after++", "after = 2", "withdrawn, and back"},
	} {
		t.Run(m.name, func(t *testing.T) {
			tests := "(Mixed|Parts)InAnyOrder"
			if strings.HasPrefix(m.name, "an angle") {
				tests = "AnglesInAnyOrder|ALeadThatNoOriginCanRead"
			} else if strings.HasPrefix(m.name, "a backup") {
				tests = "BackupsInAnyOrder"
			} else if strings.HasPrefix(m.name, "the log") {
				tests = "ControllersInAnyOrder"
			} else if strings.HasPrefix(m.name, "a season") {
				tests = "KeepToTheModel"
			}
			mutant.MustFail(t, m.file, m.rule, m.without, m.breach, tests, 3000)
		})
	}
}
