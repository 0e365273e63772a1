package attack_test

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/viewer"
)

// randomUse looks for races between calls; no gain was measured. It is off because go test should stay quick. Turn it on after a
// change to package viewer (journal/promise-checks.md).
var randomUse = flag.Bool("random", false, "run the test of random calls of the Go client, best with -race")

// Several goroutines call one viewer at once, with sense and nonsense, and close it meanwhile. It must hand on only the
// camera's bytes, and nothing once it is closed.
func TestRandomCallsOfTheViewer(t *testing.T) {
	if !*randomUse {
		t.Skip("needs -random, as make random gives")
	}
	a := phonesArena(t)
	a.phonesFilm("main", 0)
	a.phonesFilm("side", 0)
	time.Sleep(5 * time.Second)
	openFiles := func() int { e, _ := os.ReadDir("/proc/self/fd"); return len(e) }
	goroutines, files := runtime.NumGoroutine(), openFiles()
	var total atomic.Int64
	var all sync.WaitGroup
	for seat := range 4 {
		all.Go(func() {
			for round := range 25 {
				var closed atomic.Bool
				paths := []viewer.Path{
					{Address: a.Venue.Links[0].Public}, {Link: 1, Address: "127.0.0.1:1"}, {Link: 2, Address: a.Venue.Links[0].Public},
					{Link: 3, Address: "::bad"}, {Link: 4, Address: "https://" + a.Venue.Links[0].Public},
				}
				v := a.OpenFan(viewer.Config{
					Ticket: a.Ticket(100*seat + round), Paths: paths[:1], Rungs: round%5 - 1,
					OnPart: func(p *viewer.Part) {
						total.Add(1)
						if closed.Load() {
							t.Error("OnPart after Close")
						}
						if want := a.Parts(p.Ref.Seq, 0)[p.Index][p.Ref.Rung]; !bytes.Equal(want, p.AppendTo(nil)) {
							t.Errorf("wrong bytes %v %d", p.Ref, p.Index)
						}
					},
				})
				var users sync.WaitGroup
				until := time.Now().Add(rand.N(2500 * time.Millisecond))
				for range 3 {
					users.Go(func() {
						for time.Now().Before(until.Add(50 * time.Millisecond)) {
							feed := []string{"main", "side"}[rand.N(2)]
							switch rand.N(9) {
							case 0, 1:
								v.Watch(feed)
							case 2:
								cue := v.Showing()
								cue.At -= rand.N(10 * time.Second)
								cue.Speed = viewer.Speed(rand.N(5))
								v.Seek(feed, cue)
							case 3:
								v.Seek(feed, v.Pause())
							case 4:
								v.Seek(feed, viewer.Cue{Take: viewer.Take(rand.Uint64()), At: time.Duration(rand.Uint64()), In: time.Duration(rand.Uint64()), Speed: viewer.Speed(rand.N(256))})
							case 5:
								p := append([]viewer.Path{}, paths...)
								p[0].SignalKbps = viewer.Kbps(rand.N(20000) - 100)
								if rand.N(4) == 0 {
									rand.Shuffle(len(p), func(i, j int) { p[i], p[j] = p[j], p[i] })
								}
								v.Move(p[:min(5, rand.N(12))])
							default:
								s := v.Status()
								for range s.Ladder {
								}
								for range s.Grant.Split {
								}
							}
							time.Sleep(rand.N(200 * time.Millisecond))
						}
					})
				}
				time.Sleep(time.Until(until))
				users.Go(v.Close)
				v.Close()
				closed.Store(true)
				users.Wait()
			}
		})
	}
	all.Wait()
	time.Sleep(time.Second)
	t.Logf("parts %d; goroutines %d -> %d; open files %d -> %d", total.Load(), goroutines, runtime.NumGoroutine(), files, openFiles())
}
