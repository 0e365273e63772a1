package witness

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var drain = register.Record{Version: 1, Value: "drained"}

func ask(t *testing.T, p *Panel, offers register.Offers) []map[string]register.Held {
	return slices.Collect(maps.Values(maps.Collect(p.Client(nil).Ask(t.Context(), offers))))
}

func TestAWitnessAnswersOnlyWithWhatIsOnItsDisk(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	message := must(json.Marshal(register.Offers{"drain/1": {Copy: register.Copy{Record: drain}}}))
	ask := func(w *Witness, body []byte) *httptest.ResponseRecorder {
		answer := httptest.NewRecorder()
		w.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, path, bytes.NewReader(body)))
		return answer
	}
	holds := func(w *Witness) bool {
		return bytes.Equal(ask(w, []byte("{}")).Body.Bytes(), stateOf(register.Copies{"drain/1": {Record: drain}}).text)
	}

	w := Open(dir)
	if ask(w, message).Code != http.StatusInsufficientStorage || holds(w) {
		t.Error("it gives a copy that it could not write")
	}
	if os.Mkdir(dir, 0o700) != nil || ask(w, message).Code != http.StatusOK || !holds(Open(dir)) {
		t.Error("a copy does not outlast a restart")
	}
	if os.Truncate(w.disk.path(w.disk.writes+1), headBytes+1) != nil || !holds(Open(dir)) {
		t.Error("a write that is cut short loses the copy before it")
	}
	if os.Truncate(w.disk.path(w.disk.writes), 30) != nil || ask(Open(dir), message).Code != http.StatusOK || !holds(Open(dir)) {
		t.Error("a damaged file is not replaced")
	}
}

// panelOf has one witness that runs, as o0.
func panelOf(t *testing.T, w http.Handler, dir string) *Panel {
	server := httptest.NewUnstartedServer(w)
	t.Cleanup(server.Close)
	v := venue.Default()
	for name, host := range map[string]string{"c0": "127.0.0.2", "c1": "127.0.0.3", "c2": "127.0.0.4"} {
		v.Controllers = append(v.Controllers, venue.Controller{Name: name, Address: host + ":1", Peer: host + venue.PortOf(freeport.Address(t))})
	}
	v.Origins, v.Links = []venue.Origin{{Name: "o0", Address: server.Listener.Addr().String()}}, []venue.Link{{Name: "L0", Kbps: 100_000, Public: "unused:1"}}
	must(node.Init(v, dir))
	server.Listener = tls.NewListener(server.Listener, must(node.Open(filepath.Join(dir, "o0"), "")).Keys.ServerTLS(trust.Controller))
	server.Start()
	panel := NewPanel(must(node.Open(filepath.Join(dir, "c0"), "")))
	t.Cleanup(panel.Close)
	return panel
}

func TestAWitnessThatCannotWriteCountsAsFailingThoughItAnswers(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	panel := panelOf(t, Open(dir), t.TempDir())
	for _, writable := range []bool{false, false, true} {
		if writable && os.Mkdir(dir, 0o700) != nil {
			t.Fatal("no folder")
		}
		answers := ask(t, panel, nil)
		if failure := panel.Failures()["o0"]; len(answers) != 1 || (failure == nil) != writable {
			t.Errorf("with a disk that is writable (%v), a read gets %d answers, and the failure is %v", writable, len(answers), failure)
		}
	}
}

func TestACopyNeedsNoMoreRoomOnTheDisk(t *testing.T) {
	w := Open(t.TempDir())
	if err := w.take(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	before := []os.FileInfo{must(os.Stat(w.disk.path(0))), must(os.Stat(w.disk.path(1)))}
	// No file may now grow, as on a full disk.
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit) != nil || syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: uint64(before[0].Size()), Max: limit.Max}) != nil {
		t.Fatal("cannot limit the files' size")
	}
	var err error
	for link := range 20 {
		err = errors.Join(err, w.take(t.Context(), register.Offers{fmt.Sprint("drain/", link): {Copy: register.Copy{Record: drain}}}))
	}
	if err = errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)); err != nil {
		t.Fatal(err)
	}
	for i, file := range before {
		if !os.SameFile(file, must(os.Stat(w.disk.path(uint64(i))))) {
			t.Errorf("%s is a new file", file.Name())
		}
	}
}

func TestAWitnessCannotInventOrAlterARecord(t *testing.T) {
	panel := panelOf(t, Open(t.TempDir()), t.TempDir())
	client := panel.Client(nil)

	sent := register.Offers{}
	for key, alter := range map[string]func(*register.Copy){
		"genuine":     func(*register.Copy) {},
		"round":       func(c *register.Copy) { c.Round++ },
		"version":     func(c *register.Copy) { c.Version++ },
		"value":       func(c *register.Copy) { c.Value = "" },
		"date":        func(c *register.Copy) { c.AtMs++ },
		"another key": func(c *register.Copy) { c.Signature = client.Sign("genuine", c.Record) },
		"unsigned":    func(c *register.Copy) { c.Signature = "" },
	} {
		c := register.Copy{Record: drain, Signature: client.Sign(key, drain)}
		alter(&c)
		sent[key] = register.Offer{Copy: c}
	}
	for _, offers := range []register.Offers{sent, nil} { // the second answer has no content
		for key := range sent {
			if got := ask(t, panel, offers)[0][key].Record; key == "genuine" && got != drain || key != "genuine" && got != (register.Record{}) {
				t.Errorf("%s: the controller believes %+v (%v)", key, got, panel.Failures())
			}
		}
	}
}

// Releases before v0.6.0 wrote this. The second key has only a promise.
func TestAWitnessOfAnEarlierReleaseKeepsItsCopies(t *testing.T) {
	data := t.TempDir()
	panel := panelOf(t, Open(data), t.TempDir())
	signature := base64.StdEncoding.EncodeToString(panel.node.Keys.SignProposal("1700000000000 1 7 drain/1drained"))
	proposal := fmt.Sprintf(`{"round":1700000000000,"version":1,"value":"drained","signature":%q}`, signature)
	if err := newDisk(data, "votes", 0).write(fmt.Appendf(nil, `{"drain/1":{"promised":%s,"accepted":%[1]s},"drain/2":{"promised":%[1]s}}`, proposal)); err != nil {
		t.Fatal(err)
	}
	if got := ask(t, panel, nil)[0]; !maps.Equal(got, map[string]register.Held{"drain/1": {Record: drain, Digest: drain.Digest(), Proposed: true}}) {
		t.Errorf("it has %+v", got)
	}
}

func TestACopyIsMissedOnceItsRootsAreDropped(t *testing.T) {
	dir := t.TempDir()
	panel := panelOf(t, Open(t.TempDir()), dir)
	message := register.Offers{"drain/1": {Copy: register.Copy{Record: drain, Signature: panel.Client(nil).Sign("drain/1", drain)}}}
	for _, change := range []trust.Changes{{}, {Roots: true}, {DropOldRoots: true}} {
		v := panel.node.Venue()
		err := trust.Change(filepath.Join(dir, node.AuthorityFolder), change, node.BrowserHosts(v), func() error { must(node.Init(v, dir)); return nil })
		if err = errors.Join(err, panel.node.Reload()); err != nil {
			t.Fatal(err)
		}
		if answers := ask(t, panel, message); len(answers) != 1 || (answers[0]["drain/1"].Record != drain) != change.DropOldRoots {
			t.Errorf("after %+v the controller believes %+v (%v)", change, answers, panel.Failures())
		}
	}
}

func TestAWitnessKeepsTheNewestPlanThatIsSigned(t *testing.T) {
	data, dir := t.TempDir(), t.TempDir()
	w := Open(data)
	panel := panelOf(t, w, dir)
	keep := func(slot uint64) uint64 {
		id := plan.ID{Epoch: 1, Slot: slot}
		return panel.KeepPlan(t.Context(), id, panel.node.Keys.SignPlan(id)).Slot
	}
	newest := func() uint64 {
		w.plans = Open(data).plans // as after a restart
		return panel.NewestPlans(t.Context())["o0"].Slot
	}
	if len(panel.NewestPlans(t.Context())) > 0 || keep(9) != 9 || keep(8) != 9 || newest() != 9 {
		t.Fatalf("after plans 9 and 8 the witness has %d", newest())
	}

	panel.KeepPlan(t.Context(), plan.ID{Epoch: 1, Slot: 99}, "forged")
	if newest() != 0 || keep(10) != 10 || newest() != 10 {
		t.Fatalf("after a forgery and plan 10 the witness has %d", newest())
	}

	for _, change := range []trust.Changes{{Roots: true}, {DropOldRoots: true}} {
		v := panel.node.Venue()
		err := trust.Change(filepath.Join(dir, node.AuthorityFolder), change, node.BrowserHosts(v), func() error { must(node.Init(v, dir)); return nil })
		if err = errors.Join(err, panel.node.Reload()); err != nil {
			t.Fatal(err)
		}
	}
	if newest() != 0 || keep(1) != 1 {
		t.Errorf("a plan that was signed under dropped roots stays: %d", newest())
	}
}

func TestAWitnessThatAnswersLateIsHeardAtTheNextPlan(t *testing.T) {
	dir := t.TempDir()
	panel := panelOf(t, Open(t.TempDir()), dir)
	ahead, own := plan.ID{Epoch: 7, Slot: 26}, plan.ID{Epoch: 2, Slot: 1}
	panel.KeepPlan(t.Context(), ahead, panel.node.Keys.SignPlan(ahead))
	panel = NewPanel(panel.node)
	t.Cleanup(panel.Close)
	over, end := context.WithCancel(t.Context())
	end()
	for began := time.Now(); panel.KeepPlan(over, own, panel.node.Keys.SignPlan(own)) != ahead; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("a leader that never waits for it never hears of its plan")
		}
	}
}

func TestAWitnessWhoseDiskTurnsBadShowsBeforeItIsNeeded(t *testing.T) {
	for name, call := range map[string]func(*Panel){
		"a poll": func(p *Panel) { p.Poll(t.Context()) },
		"a plan and a read": func(p *Panel) {
			p.KeepPlan(t.Context(), plan.ID{Epoch: 1}, "")
			ask(t, p, nil)
		},
	} {
		dir := t.TempDir()
		panel := panelOf(t, Open(dir), t.TempDir())
		if panel.Poll(t.Context()); panel.Failures()["o0"] != nil || os.RemoveAll(dir) != nil {
			t.Fatal("it was not well at first")
		}
		if call(panel); panel.Failures()["o0"] == nil {
			t.Errorf("after %s it is still taken for well", name)
		}
	}
}

func TestAStrainedWitnessGetsEveryOfferButOnlyTheReadsThatNeedIt(t *testing.T) {
	var calls atomic.Int64
	w := Open(t.TempDir())
	panel := panelOf(t, http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		answer.Header().Set(StrainedHeader, "1")
		w.ServeHTTP(answer, r)
	}), t.TempDir())
	if first, needed := ask(t, panel, nil), ask(t, panel, nil); len(first) != 1 || len(needed) != 1 || calls.Load() != 2 {
		t.Fatalf("with no other witness, two reads get %d and %d answers by %d calls", len(first), len(needed), calls.Load())
	}
	over, cancel := context.WithCancel(t.Context())
	cancel() // as if the others had answered
	for _, offers := range []register.Offers{nil, nil, nil, {"drain/1": {Copy: register.Copy{Record: drain}}}} {
		for range panel.Client(nil).Ask(over, offers) {
			continue
		}
	}
	for began := time.Now(); calls.Load() < 3 && time.Since(began) < askTime; time.Sleep(graceTime) {
		continue
	}
	if time.Sleep(2 * graceTime); calls.Load() != 3 {
		t.Errorf("three reads that did not need it, and an offer, took %d calls", calls.Load()-2)
	}
}
