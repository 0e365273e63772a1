package controller_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// consoleLine is one connection to a console. A call that is sent on it long after it was opened looks just like one that the network has held up.
type consoleLine struct {
	net.Conn
	answers *bufio.Reader
}

// dial is nil if the controller does not answer.
func (a consoleAPI) dial(name string) *consoleLine {
	c, _ := a.h.venue.Controller(name)
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: a.http.Timeout}, "tcp", c.Console, a.http.Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		return nil
	}
	a.h.t.Cleanup(func() { conn.Close() })
	return &consoleLine{conn, bufio.NewReader(conn)}
}

type consoleCall struct{ method, path, body string }

// send follows no redirect. The status is 0 if no answer came.
func (l *consoleLine) send(call consoleCall) (status int, body []byte) {
	request, _ := http.NewRequest(call.method, "https://console/api/v1/"+call.path, strings.NewReader(call.body))
	if l == nil || l.SetDeadline(time.Now().Add(5*time.Second)) != nil || request.Write(l) != nil {
		return 0, nil
	}
	response, err := http.ReadResponse(l.answers, request)
	if err != nil {
		l.Close()
		return 0, nil
	}
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body)
	return response.StatusCode, body
}

// toggle is a link's drain, such as L1, or a viewer's revocation, such as 7.
type toggle string

func (g toggle) isDrain() bool { return g[0] == 'L' }

func (g toggle) set(on bool, query string) consoleCall {
	switch {
	case g.isDrain():
		return consoleCall{http.MethodPut, fmt.Sprintf("links/%s/drain%s", g, query), fmt.Sprintf(`{"drain": %v}`, on)}
	case on:
		return consoleCall{http.MethodPut, "revocations/" + string(g) + query, ""}
	}
	return consoleCall{http.MethodDelete, "revocations/" + string(g) + query, ""}
}

// read also gives the query that names the version.
func (g toggle) read(l *consoleLine) (on bool, query string, ok bool) {
	call := consoleCall{method: http.MethodGet, path: "revocations"}
	if g.isDrain() {
		call.path = g.set(true, "").path
	}
	var answer struct {
		proto.Revocations
		Drain bool
	}
	status, body := l.send(call)
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	listed := slices.ContainsFunc(answer.List, func(r proto.Revocation) bool { return fmt.Sprint(uint64(r.Viewer)) == string(g) })
	return answer.Drain || listed, fmt.Sprint("?version=", answer.Version), ok
}

func TestALateCallAboutARevocationChangesNothing(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	api := newConsoleAPI(h)
	const thief = toggle("7")
	for _, want := range []bool{true, false, false} { // the last changes nothing, and must still end the tries before it
		var used *consoleLine
		var version string
		h.await("c0 answers", func() (ok bool) {
			used = api.dial("c0")
			_, version, ok = thief.read(used)
			return ok
		})
		unused := api.dial("c0")
		h.await("a plain call is confirmed", func() bool {
			status, _ := api.dial("c1").send(thief.set(want, ""))
			return status == http.StatusNoContent
		})
		unused.send(thief.set(!want, ""))
		used.send(thief.set(!want, ""))
		api.dial("c0").send(thief.set(!want, version))
		h.await("c2 answers", func() bool {
			got, _, ok := thief.read(api.dial("c2"))
			if ok && got != want {
				t.Fatalf("revoked=%v was confirmed, and a call from before that has undone it", want)
			}
			return ok
		})
	}
}

// Each drain and each revocation has one operator, so the model is one bool: the last that was confirmed. Some tries are held up, and
// arrive after later calls. The controllers meet the faults of TestRandomFaults meanwhile, and it takes the same flags.
//
//suite:test cores=4 takes=120s -test.parallel=1
func TestDrainsHoldWithRevocationsAndLateTries(t *testing.T) {
	t.Parallel()
	for name, machines := range map[string]layout{"witnesses": ownMachines, "three": threeServers[:3], "none": {{"c0", "c1", "c2", "o0"}}} {
		for seed := *firstSeed; seed < *firstSeed+*halls; seed++ {
			t.Run(fmt.Sprint(name, "/seed-", seed), func(t *testing.T) {
				t.Parallel()
				s := newSiege(machines.hall(t, 3, 30), seed, 3)
				var operators []*lateOperator
				var operating sync.WaitGroup
				ctx, stop := context.WithCancel(t.Context())
				defer operating.Wait()
				defer stop()
				for i, g := range []toggle{"L1", "L2", "7", "8", "9"} {
					o := &lateOperator{api: newConsoleAPI(s.hall), toggle: g, random: rand.New(rand.NewPCG(seed, uint64(200+i)))}
					operators = append(operators, o)
					operating.Go(func() {
						for sleep.For(ctx, time.Duration(o.random.Int64N(int64(200*time.Millisecond)))) && !t.Failed() {
							o.step()
						}
					})
				}
				for round := 1; round <= *rounds && !t.Failed(); round++ {
					s.keepAMajority()
					s.check()
				}
				stop()
				operating.Wait()
				for _, o := range operators {
					s.await("every try has arrived", func() bool { return t.Failed() || o.finish() })
					t.Logf("%s: %d calls confirmed, %d late tries answered, %d reads judged", o.toggle, o.confirmed, o.late, o.judged)
				}
			})
		}
	}
}

// lateOperator turns one toggle on and off.
type lateOperator struct {
	toggle
	api    consoleAPI
	random *rand.Rand

	// want is the model. While pending, no try of it has been confirmed, and either value is right.
	want, pending bool
	held          []func() (status int)

	confirmed, late, judged int
}

// step reads at one controller, and then makes a try there, or holds one up, or lets an earlier one arrive.
func (o *lateOperator) step() {
	line, version, ok := o.check()
	if !ok {
		return
	}
	if !o.pending && len(o.held) > 0 && o.random.IntN(2) == 0 {
		o.arrive(o.random.IntN(len(o.held)))
		line.Close()
		return
	}
	if !o.pending {
		o.want, o.pending = o.want == (o.random.IntN(5) == 0), true
	}
	call := o.set(o.want, []string{"", version}[o.random.IntN(2)])
	try := func() int { defer line.Close(); status, _ := line.send(call); return status }
	if o.random.IntN(3) == 0 {
		o.held = append(o.held, try)
	} else if try() == http.StatusNoContent && o.random.IntN(8) > 0 { // or else the answer is lost
		o.pending = false
		o.confirmed++
	}
}

func (o *lateOperator) arrive(i int) {
	if o.held[i]() != 0 {
		o.late++
	}
	o.held = slices.Delete(o.held, i, i+1)
}

// check holds one controller's answer against the model.
func (o *lateOperator) check() (line *consoleLine, version string, ok bool) {
	names := o.api.h.names()
	name := names[o.random.IntN(len(names))]
	line = o.api.dial(name)
	got, version, ok := o.read(line)
	if ok && !o.pending {
		if o.judged++; got != o.want {
			o.api.h.t.Errorf("%s says %v of %s, but %v was confirmed last", name, got, o.toggle, o.want)
		}
	} else if !ok && line != nil {
		line.Close()
	}
	return line, version, ok
}

// finish tells whether enough has happened, every try has arrived, and the outcome has been judged.
func (o *lateOperator) finish() bool {
	if o.pending || o.confirmed < 4 || o.late < 2 {
		o.step()
		return false
	}
	if len(o.held) > 0 {
		o.arrive(0)
	}
	_, _, ok := o.check()
	return ok && len(o.held) == 0
}
