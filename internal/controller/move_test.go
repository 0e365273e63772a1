package controller_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// These halls have one machine, so only beside an outside etcd do they have witnesses: the controllers.

func (h *hall) confirmDrainAndRevocation() {
	confirmDrain(h, "L1", true)
	client := newOperator(h)
	h.await("the revocation is confirmed", func() bool { return client.Revoke(h.t.Context(), 7, true) == nil })
	h.awaitPlans()
	h.awaitPlans()
}

func (h *hall) wantDrainAndRevocation() {
	h.t.Helper()
	client := newOperator(h)
	h.await("the revocations can be read", func() bool {
		all, err := client.Revocations(h.t.Context())
		if err == nil && len(all.List) != 1 {
			h.t.Fatalf("the revocations are %+v", all)
		}
		return err == nil
	})
	h.awaitReady(h.names()...)
	newConsoleAPI(h).wantDrains(h.names(), "L1")
}

func (h *hall) stop(names ...string) {
	h.signal(syscall.SIGTERM, names...)
	h.must(h.Wait(names...))
}

// The links forget their plans, so that only the controllers know the epoch. c2 misses the first drain and revocation, and starts first.
func TestAMoveToAnotherStoreKeepsDrainsRevocationsAndTheEpoch(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	h.stop("c2")
	h.confirmDrainAndRevocation()
	running := h.names("c2")
	for _, move := range []func(){h.useExternalEtcd, func() { h.venue.Etcd.Prefix = "/hall/" }, func() { h.venue.Etcd = venue.Default().Etcd }} {
		epoch := h.newestTakeover().Epoch
		h.stop(running...)
		h.forgetPlans()
		for i := range h.links {
			h.restartLink(i)
		}
		move()
		running = h.names()
		for _, name := range running {
			h.SaveVenue(name, h.venue)
		}
		h.start("c2")
		h.wantNoPlans(3 * time.Second)
		h.start(h.names("c2")...)
		h.wantDrainAndRevocation()
		h.awaitPlans()
		h.wantEpochsAbove(epoch)
	}
}

func TestANewPrefixMakesNoSecondLeader(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t))
	h.useExternalEtcd()
	h.open().confirmDrainAndRevocation()
	h.venue.Etcd.Prefix = "/hall/"
	for _, name := range h.names() {
		if h.stop(name); name == "c2" {
			h.pause("c0", "c1")
			h.forgetPlans()
			h.signal(syscall.SIGCONT, "c0", "c1")
		}
		h.SaveVenue(name, h.venue)
		if h.start(name); name != "c2" {
			h.awaitWaiting(name, "restart every controller")
		}
		h.awaitPlans()
	}
	h.wantDrainAndRevocation()
}

func TestAnOutsideEtcdThatIsReplacedGetsTheDrainsAndRevocationsBack(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t))
	h.useExternalEtcd()
	h.open().confirmDrainAndRevocation()
	h.stop(h.names()...)
	h.forgetPlans()
	h.loseEtcd()
	h.start(h.names()...)
	h.wantDrainAndRevocation()
}

func TestADeadControllerHoldsUpOnlyARealMoveAndOnlyUntilAnOperatorsWord(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t))
	h.useExternalEtcd()
	h.open().confirmDrainAndRevocation()
	h.kill("c2")
	restart := func() {
		h.stop("c0", "c1")
		h.forgetPlans()
		for _, name := range h.names("c2") {
			h.SaveVenue(name, h.venue)
			h.start(name)
		}
	}
	h.venue.Etcd.Endpoints = h.venue.Etcd.Endpoints[1:]
	restart()
	h.awaitPlans()

	h.venue.Etcd.Prefix = "/hall/"
	restart()
	h.resume("c0")
	h.awaitReady("c0", "c1")
	h.awaitPlans()
	newConsoleAPI(h).wantDrains(h.names("c2"), "L1")

	h.stop("c1")
	h.SaveVenue("c2", h.venue)
	h.start("c2")
	h.awaitReady("c2") // the move is over
}

func TestACleanMoveReportsNoLoss(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t))
	h.open().confirmDrainAndRevocation()
	h.stop(h.names()...)
	h.forgetPlans()
	h.useExternalEtcd()
	for _, name := range h.names() {
		h.SaveVenue(name, h.venue)
	}
	if h.open().wantDrainAndRevocation(); h.logged(lossLine) > 0 {
		t.Error("a loss was reported")
	}
}

func TestAMoveToAUsedStoreIsRefusedWithStepsThatWork(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"etcd.prefix", "data/etcd"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			h := newHall(t, 3, 3, 30, withConsoles(t))
			h.useExternalEtcd()
			used, own := h.venue.Etcd, venue.Default().Etcd
			if step == "data/etcd" {
				used, own = own, used
			}
			use := func(etcd venue.Etcd) *hall {
				h.stop(h.names(h.absent()...)...)
				h.venue.Etcd = etcd
				h.forgetPlans()
				for _, name := range h.names() {
					h.SaveVenue(name, h.venue)
				}
				return h
			}
			remove := func(file string) {
				for _, name := range h.names() {
					h.must(os.RemoveAll(filepath.Join(h.dataDir(name), file)))
				}
			}
			client := newOperator(use(used).open())
			for _, on := range []bool{true, false} {
				confirmDrain(h, "L1", on)
				h.await("the call is confirmed", func() bool { return client.Revoke(t.Context(), 7, on) == nil })
			}
			confirmDrain(h, "L2", true)
			use(own)
			for _, file := range []string{"records.json.gz", "votes.0", "votes.1"} { // as another venue's
				remove(file)
			}
			h.open().confirmDrainAndRevocation()

			use(used).start(h.names()...)
			for _, name := range h.names() {
				h.awaitWaiting(name, step)
			}
			if step == "data/etcd" {
				use(used)
				remove("etcd")
			} else {
				used.Prefix = "/hall/"
				use(used)
			}
			h.open().wantDrainAndRevocation()
		})
	}
}

func TestAControllerWithAnEmptyDiskWaitsForAMove(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t))
	h.open().confirmDrainAndRevocation()
	move := func(edit func()) {
		h.stop(h.names()...)
		h.forgetPlans()
		h.wipe("c0")
		edit()
		for _, name := range h.names() {
			h.SaveVenue(name, h.venue)
		}
	}
	move(h.useExternalEtcd)
	h.start("c0")
	h.awaitWaiting("c0", "kestrel resume")
	h.start("c1", "c2")
	h.wantDrainAndRevocation()

	outside := h.venue.Etcd
	move(func() { h.venue.Etcd = venue.Default().Etcd })
	mend := h.makeUnreadable("c2", "records.json.gz") // which holds up the move, and not the replicas
	h.start(h.names()...)
	h.awaitWaiting("c0", "the move to")
	mend()
	h.wantDrainAndRevocation()

	move(func() { h.venue.Etcd = outside })
	h.start("c0")
	h.awaitWaiting("c0", "kestrel resume")
	h.start("c1", "c2")
	h.wantDrainAndRevocation()
}

func TestAForeignCopyHoldsUpOnlyItsOwnController(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t))
	h.useExternalEtcd()
	h.open().confirmDrainAndRevocation()
	h.stop(h.names()...)
	var packed bytes.Buffer
	packer, path := gzip.NewWriter(&packed), filepath.Join(h.dataDir("c2"), "records.json.gz")
	fmt.Fprint(packer, `{"Store": "another", "Epoch": 9000, "Records": {"history": {"version": 1, "value": "foreign"}, "drain/1": {"version": 8}}}`)
	h.must(packer.Close())
	h.must(os.WriteFile(path, packed.Bytes(), 0o600))
	h.start("c2")
	h.awaitWaiting("c2", "the move to")
	h.start("c0", "c1")
	h.awaitWaiting("c2", "used before")
	h.awaitReady("c0", "c1")
	h.stop("c2")
	h.must(os.Remove(path))
	h.start("c2")
	h.wantDrainAndRevocation()
}

// c2 is off while the others move, and then starts alone with its old file.
func TestAStoreThatWasLeftConfirmsNoOldDrains(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t))
	h.useExternalEtcd()
	confirmDrain(h.open(), "L2", true)
	h.stop(h.names()...)
	h.forgetPlans()
	h.venue.Etcd.Prefix = "/hall/"
	for _, name := range h.names("c2") {
		h.SaveVenue(name, h.venue)
		h.start(name)
	}
	h.resume("c0")
	h.confirmDrainAndRevocation()
	h.stop("c0", "c1")
	h.forgetPlans()

	h.start("c2")
	h.awaitReady("c2")
	api := newConsoleAPI(h)
	if s, _ := api.status("c2"); len(s.drains) > 0 {
		t.Errorf("its status gives the drains %v", s.drains)
	}
	for _, path := range []string{"links/L1/drain", "revocations"} {
		if status, body := api.dial("c2").send(consoleCall{method: http.MethodGet, path: path}); status != http.StatusNonAuthoritativeInfo || !bytes.Contains(body, []byte("not yet confirmed")) {
			t.Errorf("%s is answered with %d %s", path, status, body)
		}
	}
	storeDrain(h, "L0", true)

	h.stop("c2")
	h.forgetPlans()
	h.SaveVenue("c2", h.venue)
	h.open().awaitConfirmed()
	api.wantDrains(h.names(), "L0", "L1", "L2")
}

// loseEtcd has the outside cluster begin again, empty.
func (h *hall) loseEtcd() {
	for _, member := range []string{"etcd0", "etcd1", "etcd2"} {
		h.kill(member)
		h.must(os.RemoveAll(filepath.Join(h.dir, member)))
	}
	h.startEtcd()
}

// The controllers' own copies are put back too, as if they had not followed the write yet.
func TestAnOutsideEtcdLosesNoWriteOfItsLastMoment(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t))
	h.useExternalEtcd()
	h.open().awaitPlans()
	before := map[string][]byte{}
	for _, name := range h.names() {
		path := filepath.Join(h.dataDir(name), "records.json.gz")
		h.await(name+" has a copy", func() bool { before[path], _ = os.ReadFile(path); return before[path] != nil })
	}
	h.confirmDrainAndRevocation()
	h.kill(h.names()...)
	h.forgetPlans()
	for path, text := range before {
		h.must(os.WriteFile(path, text, 0o600))
	}
	h.loseEtcd()
	h.start("c1", "c2")
	h.awaitReady("c1", "c2")
	newConsoleAPI(h).wantDrains(h.names("c0"), "L1")
	h.start("c0")
	h.wantDrainAndRevocation()
}

// The venue has moved away and comes back, so that store has been led, and has old records.
func TestTwoEmptyControllersWaitForTheThird(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t))
	h.useExternalEtcd()
	h.open().awaitPlans()
	use := func(prefix string) {
		h.stop(h.names()...)
		h.forgetPlans()
		h.venue.Etcd.Prefix = prefix
		for _, name := range h.names() {
			h.SaveVenue(name, h.venue)
		}
	}
	first := h.venue.Etcd.Prefix
	use("/hall/")
	h.open().confirmDrainAndRevocation()
	use(first)
	h.wipe("c0", "c1")
	h.start("c0", "c1")
	h.wantNoPlans(3 * time.Second)
	h.awaitWaiting("c0", "kestrel resume")
	h.awaitWaiting("c1", "kestrel resume")
	h.start("c2")
	h.wantDrainAndRevocation()
}
