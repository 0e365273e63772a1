package store

import (
	"archive/zip"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// deaf carries out calls and, while told to, loses their answers.
type deaf struct {
	backend
	on bool
}

func (d *deaf) call(ctx context.Context, f func(context.Context, clientv3.KV) error) error {
	if err := d.backend.call(ctx, f); err != nil || !d.on {
		return err
	}
	return context.DeadlineExceeded
}

func (d *deaf) member() *member {
	m, _ := d.backend.(*replica).current()
	return m
}

// linkless is a controller that hears no links.
type linkless struct{}

func (linkless) Links() rejoin.Links                        { return rejoin.Links{} }
func (linkless) Testimony(context.Context) rejoin.Testimony { return rejoin.Testimony{} }
func (linkless) NoteLoss(string)                            {}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// openStore founds a cluster of one real replica.
func openStore(t *testing.T) (*Store, *deaf, disk) { return openStoreOn(t, fstest.MapFS{}) }

// openStoreOn starts one on a data folder that has these files.
func openStoreOn(t *testing.T, files fs.FS) (*Store, *deaf, disk) {
	dir, v := t.TempDir(), venue.Default()
	v.Controllers = []venue.Controller{{Name: "c0", Address: "unused:1", Peer: "unused:2"}}
	v.Origins, v.Links = []venue.Origin{{Name: "o0", Address: "unused:3"}}, []venue.Link{{Name: "L0", Public: "unused:4"}}
	must(node.Init(v, dir))
	n := must(node.Open(filepath.Join(dir, "c0"), ""))
	if err := os.CopyFS(n.DataDir, files); err != nil {
		t.Fatal(err)
	}
	etcd := Embedded(n.DataDir, peer.New(n), linkless{}).etcd
	var running sync.WaitGroup
	running.Go(func() { _ = etcd.run(t.Context()) })
	t.Cleanup(running.Wait)
	for began := time.Now(); etcd.waiting() != nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal(etcd.waiting())
		}
	}
	d := &deaf{backend: etcd}
	return newStore(d, embeddedPrefix), d, disk(n.DataDir)
}

func claim(t *testing.T, s *Store) (*Reign, plan.Epoch) {
	must(s.Epoch(t.Context()))
	state, _ := s.State()
	next := state.Head
	next.Epoch++
	return must(s.Claim(t.Context(), leadership.Step{Over: state.Head, Head: next})), next.Epoch
}

// makePlan differs from its neighbours in a few grants.
func makePlan(epoch plan.Epoch, slot uint64, viewers int) plan.Plan {
	p := plan.Plan{ID: plan.ID{Epoch: epoch, Slot: slot}, Grants: make([]plan.Grant, viewers)}
	for i := range p.Grants {
		p.Grants[i] = plan.Grant{Viewer: plan.ViewerID(i) << 40, Split: []plan.Share{{Link: 600, Kbps: 400}, {Link: 601, Kbps: 400}}}
	}
	p.Grants[int(slot)%viewers].Rung = 1
	return p
}

func commit(t *testing.T, r *Reign, p plan.Plan) (Receipt, error) {
	return r.Commit(t.Context(), leadership.Head{Epoch: p.ID.Epoch, Plan: p.ID}, p)
}

func TestOnlyTheNewestEpochAndSlotAreWritten(t *testing.T) {
	s, etcd, disk := openStore(t)
	old, _ := claim(t, s)
	receipt := must(commit(t, old, makePlan(1, 2, 5)))
	if _, err := commit(t, old, makePlan(1, 1, 5)); !errors.Is(err, ErrRefused) {
		t.Errorf("a commit that was overtaken: %v", err)
	}
	if _, err := s.Claim(t.Context(), leadership.Step{Over: leadership.Head{Epoch: 1}, Head: leadership.Head{Epoch: 2}}); !errors.Is(err, ErrRefused) {
		t.Errorf("a claim over a head that has moved on: %v", err)
	}
	reign, _ := claim(t, s)
	if got := Digest(reign.Last()); got != receipt.Digest {
		t.Errorf("the new leader finds %s, want %s", got, receipt.Digest)
	}
	if _, err := commit(t, old, makePlan(1, 3, 5)); !errors.Is(err, ErrRefused) {
		t.Errorf("a deposed leader's commit: %v", err)
	}
	must(commit(t, reign, makePlan(2, 3, 5)))
	if got := must(etcd.member().summary()).Plan; got != (plan.ID{Epoch: 2, Slot: 3}) {
		t.Errorf("the log ends at plan %v", got)
	}
	if disk.isNew() {
		t.Error("the founding mark outlived the founding")
	}
}

func TestPlansSurviveCommitsOfUnknownOutcome(t *testing.T) {
	s, answers, _ := openStore(t)
	reign, epoch := claim(t, s)
	small := 0
	for slot := uint64(1); slot <= 60; slot++ {
		p := makePlan(epoch, slot, 200)
		answers.on = slot%4 == 1
		if receipt, err := commit(t, reign, p); err == nil && receipt.Bytes < 100 {
			small++
		}
		answers.on = false
		if got := must(s.Plan(t.Context())); !reflect.DeepEqual(got, p) {
			t.Fatalf("slot %d reads back wrongly", slot)
		}
		keys := must(s.transact(t.Context(), nil, clientv3.OpGet(s.planPrefix(), clientv3.WithPrefix(), clientv3.WithCountOnly())))
		if n := keys.results[0].GetResponseRange().Count; n > 2*maxChanges {
			t.Fatalf("%d records are kept", n)
		}
	}
	if small < 35 {
		t.Errorf("only %d of 45 acknowledged commits were of changes", small)
	}
}

// Some restatements are late or go unanswered, as do some commits, and some reigns end just after one.
func TestRestatementsSpareCommitsTheWholePlan(t *testing.T) {
	s, answers, _ := openStore(t)
	reign, epoch := claim(t, s)
	late, wholes := func() {}, 0
	for slot := uint64(1); slot <= 300; slot++ {
		p, calm := makePlan(epoch, slot, 200), slot <= 60
		answers.on = !calm && slot%7 == 0
		receipt, err := commit(t, reign, p)
		if calm && receipt.Bytes > 100 {
			wholes++
		}
		answers.on = !calm && slot%5 == 0
		late()
		if late = func() {}; err == nil && !calm && slot%3 == 0 {
			late = reign.Restatement()
		} else if err == nil {
			reign.Restatement()()
		}
		if answers.on = false; !reflect.DeepEqual(must(s.Plan(t.Context())), p) {
			t.Fatalf("slot %d reads back wrongly", slot)
		}
		keys := must(s.transact(t.Context(), nil, clientv3.OpGet(s.planPrefix(), clientv3.WithPrefix(), clientv3.WithCountOnly())))
		if n := keys.results[0].GetResponseRange().Count; n > 2*maxChanges {
			t.Fatalf("%d records are kept", n)
		}
		if !calm && slot%31 == 0 {
			reign, epoch = claim(t, s)
		}
	}
	if wholes != 1 {
		t.Errorf("%d of 60 calm commits were of a whole plan, want only the first", wholes)
	}
}

func TestAMemberThatStopsEndsItsCalls(t *testing.T) {
	_, etcd, _ := openStore(t)
	m, began, ended := etcd.member(), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		_ = m.use(t.Context(), func(ctx context.Context) error { close(began); <-ctx.Done(); return nil })
	}()
	<-began
	m.fence.fenced.Store(true)
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("a call that waits for a leader keeps the member from stopping")
	}
}

func TestAPlanLargerThanARequest(t *testing.T) {
	s, _, _ := openStore(t)
	reign, epoch := claim(t, s)
	receipt := must(commit(t, reign, makePlan(epoch, 1, 140_000)))
	if next, _ := claim(t, s); receipt.Bytes < 2*partBytes || Digest(next.Last()) != receipt.Digest {
		t.Errorf("a plan of %d bytes reads back as %d grants", receipt.Bytes, len(next.Last().Grants))
	}
}

// The folder was written by that version. It had links 1 and 2 drained, 130 plans made, and then link 3 drained in place of link 2.
func TestTheStoreOfVersion030IsRead(t *testing.T) {
	files := must(zip.OpenReader("testdata/v0.3.0.zip"))
	defer files.Close()
	s, etcd, _ := openStoreOn(t, files)
	if got := must(s.Drains(t.Context())); !reflect.DeepEqual(got, map[Target]bool{OfLink(1): true, OfLink(3): true}) {
		t.Errorf("the drains are %v", got)
	}
	reign, epoch := claim(t, s)
	if !reflect.DeepEqual(reign.Last(), makePlan(1, 130, 5)) || epoch != 2 {
		t.Errorf("epoch %d finds %+v", epoch, reign.Last())
	}
	drain := must(s.Drain(t.Context(), OfLink(1)))
	drain.On = false
	if err := s.SetDrain(t.Context(), OfLink(1), drain); err != nil || must(s.Drain(t.Context(), OfLink(1))).On {
		t.Errorf("undoing a drain: %v", err)
	}
	if err := pair.write(t.TempDir(), must(etcd.member().image()), 0, "lineage"); err != nil {
		t.Errorf("it has not gained a checksum: %v", err)
	}
}

func TestACampaignMovesRaftsLead(t *testing.T) {
	dir, v := t.TempDir(), venue.Default()
	for _, name := range []string{"c0", "c1", "c2"} {
		v.Controllers = append(v.Controllers, venue.Controller{Name: name, Address: "unused-" + name + ":1", Peer: freeport.Address(t)})
	}
	v.Origins, v.Links = []venue.Origin{{Name: "o0", Address: "unused:3"}}, []venue.Link{{Name: "L0", Public: "unused:4"}}
	must(node.Init(v, dir))
	var stores []*Store
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, c := range v.Controllers {
		n := must(node.Open(filepath.Join(dir, c.Name), ""))
		peers := peer.New(n)
		s := Embedded(n.DataDir, peers, linkless{})
		running.Go(func() { _ = peers.Serve(t.Context()) })
		running.Go(func() { _ = s.Run(t.Context()) })
		stores = append(stores, s)
	}
	for i, s := range stores {
		for began := time.Now(); s.WonTerm() == 0; time.Sleep(100 * time.Millisecond) {
			if s.Campaign(t.Context()); time.Since(began) > time.Minute {
				t.Fatalf("c%d's replica did not get the lead", i)
			}
		}
	}
}

func FuzzParseHead(f *testing.F) {
	f.Add([]byte(formatHead(leadership.Head{Epoch: 3, Leader: "c1", Plan: plan.ID{Epoch: 2, Slot: 9}, Links: 60, Vacant: true})))
	f.Add([]byte(formatHead(leadership.Head{Epoch: 3, Tired: true})))
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, err := parseHead(b); err == nil && formatHead(h) != string(b) {
			t.Errorf("%q comes back as %q, so no claim could match it", b, formatHead(h))
		}
	})
}

func TestOnlyTheLeadersPulseIsSeen(t *testing.T) {
	s, _, _ := openStore(t)
	claim(t, s)
	reign, epoch := claim(t, s)
	must(commit(t, reign, makePlan(epoch, 9, 5)))
	for from, want := range map[plan.Epoch]error{epoch - 1: ErrRefused, epoch: nil, epoch + 1: ErrRefused} {
		before, _ := s.State()
		err := s.Pulse(t.Context(), from)
		if after, _ := s.State(); !errors.Is(err, want) || (after.Pulse != before.Pulse) != (want == nil) {
			t.Errorf("in epoch %d, a pulse of %d: %v, from %d to %d", epoch, from, err, before.Pulse, after.Pulse)
		}
	}
}

// That version wrote wishes/LINK with each drain, and state/drain/LINK while the link was drained.
func TestTheDrainsOfVersion040KeepTheirVersions(t *testing.T) {
	s, _, _ := openStore(t)
	for _, key := range []string{"wishes/1", "wishes/1", "wishes/1", "state/drain/1", "wishes/2", "wishes/2"} {
		must(s.transact(t.Context(), nil, clientv3.OpPut(s.prefix+key, "")))
	}
	for link, old := range map[plan.LinkID]Drain{1: {true, 3}, 2: {false, 2}} {
		if got := must(s.Drain(t.Context(), OfLink(link))); got != old {
			t.Errorf("link %d has %+v, want %+v", link, got, old)
		}
		late, next := s.SetDrain(t.Context(), OfLink(link), Drain{!old.On, old.Version - 1}), s.SetDrain(t.Context(), OfLink(link), Drain{!old.On, old.Version})
		state, _ := s.State()
		if !errors.Is(late, ErrOvertaken) || next != nil || state.Draining[link] == old.On {
			t.Errorf("link %d: a late try gives %v, the next drain %v, and the drains are %v", link, late, next, state.Draining)
		}
	}
}

func TestWhatAnEarlierReleaseWroteOverRecordsIsMigrated(t *testing.T) {
	s, _, _ := openStore(t)
	for link, drain := range []bool{false, true, true} {
		if err := s.SetDrain(t.Context(), OfLink(plan.LinkID(link)), Drain{On: drain}); err != nil {
			t.Fatal(err)
		}
	}
	// v0.4.0 drains link 0 and repeats the drain of link 2, and v0.3.0 undoes that of link 1.
	for _, key := range []string{"state/drain/0", "wishes/0", "wishes/2"} {
		must(s.transact(t.Context(), nil, clientv3.OpPut(s.prefix+key, "")))
	}
	must(s.transact(t.Context(), nil, clientv3.OpDelete(s.prefix+"state/drain/1")))
	s = newStore(s.etcd, s.prefix) // as at the upgrade
	for range 2 {
		for link, want := range []Drain{{true, 2}, {false, 2}, {true, 2}} {
			if got := must(s.Drain(t.Context(), OfLink(plan.LinkID(link)))); got != want {
				t.Errorf("link %d has %+v, want %+v", link, got, want)
			}
		}
	}
}
