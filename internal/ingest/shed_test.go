package ingest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The standard ladder at a tenth of its rates, so that the tests copy few bytes. It has 2,760 kbit/s in all.
var smallLadder = plan.Ladder{80, 140, 240, 400, 700, 1200}

// bottleneck is shared evenly by the calls that are crossing it.
type bottleneck struct {
	turn chan struct{}
	kbps atomic.Int64
	// callBytes is what a call costs by itself.
	callBytes int
}

func newBottleneck(callBytes int) *bottleneck {
	b := &bottleneck{turn: make(chan struct{}, 1), callBytes: callBytes}
	b.kbps.Store(1e6)
	return b
}

func (b *bottleneck) cross(r *http.Request) error {
	for left := int(r.ContentLength) + b.callBytes; left > 0 && r.Context().Err() == nil; left -= 1500 {
		b.turn <- struct{}{}
		time.Sleep(time.Duration(min(left, 1500)) * 8 * time.Millisecond / time.Duration(b.kbps.Load()))
		<-b.turn
	}
	return r.Context().Err()
}

// hall has cameras, and origins that note when they got each part.
type hall struct {
	t         *testing.T
	began     time.Time
	ladder    plan.Ladder   // as the clients know it
	ways      []*bottleneck // by origin
	roundTrip time.Duration
	unwatched string
	tired     atomic.Bool

	mu       sync.Mutex
	came     map[stored][]time.Duration
	calls    []string // of replays
	declared int
}

type stored struct {
	origin, seq int
	feed        string
	rung        media.Track
}

func (h *hall) RoundTrip(r *http.Request) (*http.Response, error) {
	origin, _ := strconv.Atoi(r.URL.Port())
	time.Sleep(h.roundTrip)
	if err := h.ways[origin].cross(r); err != nil {
		return nil, err
	}
	w := httptest.NewRecorder()
	h.serve(w, r, origin)
	return w.Result(), nil
}

func (h *hall) serve(w http.ResponseWriter, r *http.Request, origin int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	path, query := strings.Split(r.URL.Path, "/"), r.URL.Query()
	if !query.Has("part") {
		h.declared++
		_ = json.NewEncoder(w).Encode(map[string]bool{"short": h.tired.Load(), "saved": true})
		return
	}
	_, _ = io.Copy(io.Discard, r.Body)
	feed, tracks := media.ParseID(path[3]).Feed, strings.Split(cmp.Or(query.Get("tracks"), "0,1,2,3,4,5"), ",")
	if h.tired.Load() {
		w.Header().Set(TiredHeader, "1")
	}
	if feed == "clip" {
		h.calls = append(h.calls, path[4]+":"+query.Get("tracks"))
		return
	}
	seq, _ := strconv.Atoi(path[4])
	first, _ := strconv.Atoi(query.Get("part"))
	for _, name := range tracks {
		rung, _ := media.ParseTrack(name)
		key := stored{origin, seq, feed, rung}
		if len(h.came[key]) < first {
			w.WriteHeader(http.StatusPreconditionFailed)
			return
		}
		for len(h.came[key]) < first+(strings.Count(query.Get("sizes"), ",")+1)/len(tracks) {
			h.came[key] = append(h.came[key], time.Since(h.began))
		}
	}
	if feed != h.unwatched {
		w.Header().Set(WatchedHeader, "0,1")
	}
}

func newHall(t *testing.T, ways ...*bottleneck) *hall {
	was := runtime.GOMAXPROCS(1) // the race detector can crash when two threads fire a bubble's timers at once
	t.Cleanup(func() { runtime.GOMAXPROCS(was) })
	return &hall{t: t, began: time.Now(), ladder: smallLadder, ways: ways, came: map[stored][]time.Duration{}}
}

func (h *hall) client() *Client {
	v := &venue.Venue{Ladder: h.ladder, WindowSeconds: 60, WindowMB: 1024}
	for i := range h.ways {
		v.Origins = append(v.Origins, venue.Origin{Name: fmt.Sprint("o", i), Address: fmt.Sprint("origin:", i)})
	}
	c := New(v, nil)
	c.http.Transport = h
	return c
}

// film plays some cameras, named by their numbers, for so many seqs. Edit may change each part.
func (h *hall) film(cameras, seqs int, edit func(seq, index int, part Part)) {
	var filming sync.WaitGroup
	for camera := range cameras {
		filming.Go(func() {
			c := h.client()
			defer c.Close()
			out := c.NewLanes(h.t.Context())
			defer out.Close()
			for seq := range seqs {
				var parts []Part
				for index := range media.Parts {
					part := make(Part, len(smallLadder))
					for rung, kbps := range smallLadder {
						part[rung] = make([]byte, kbps.Bytes(media.PartTime))
					}
					if edit != nil {
						edit(seq, index, part)
					}
					time.Sleep(time.Until(h.began.Add(filmedAt(seq, index))))
					parts = append(parts, part)
					out.Post(Parcel{Feed: Feed{Name: fmt.Sprint(camera)}, Seq: seq, Parts: parts, Sent: index})
				}
			}
			time.Sleep(time.Second)
		})
	}
	filming.Wait()
}

func filmedAt(seq, index int) time.Duration {
	return time.Duration(seq*media.Parts+index+1) * media.PartTime
}

// squeeze narrows some ways between two times.
func (h *hall) squeeze(from, to time.Duration, kbps int64, tires bool, ways ...*bottleneck) {
	set := func(kbps int64, tired bool) {
		h.tired.Store(tired)
		for _, way := range ways {
			way.kbps.Store(kbps)
		}
	}
	time.AfterFunc(from, func() { set(kbps, tires) })
	time.AfterFunc(to, func() { set(1e6, false) })
}

// lateness is how long after its filming the latest part of a segment came to the origin that had it first.
func (h *hall) lateness(camera, seq int, rung media.Track) time.Duration {
	best := time.Hour
	for origin := range h.ways {
		if came := h.came[stored{origin, seq, fmt.Sprint(camera), rung}]; len(came) == media.Parts {
			var worst time.Duration
			for index, at := range came {
				worst = max(worst, at-filmedAt(seq, index))
			}
			best = min(best, worst)
		}
	}
	return best
}

// tops has, for each of some seqs, the highest rung that fans could play live.
func (h *hall) tops(camera, from, to int) (tops []int) {
	for seq := from; seq < to; seq++ {
		top := 0
		for top < len(smallLadder)-1 && h.lateness(camera, seq, media.Track(top+1)) < time.Second {
			top++
		}
		tops = append(tops, top)
	}
	return tops
}

func (h *hall) wantAll(cameras, seqs int) {
	h.t.Helper()
	for camera := range cameras {
		for n := range seqs * len(smallLadder) * len(h.ways) {
			key := stored{n % len(h.ways), n / len(h.ways) % seqs, fmt.Sprint(camera), media.Track(n / len(h.ways) / seqs)}
			if len(h.came[key]) != media.Parts {
				h.t.Fatalf("%+v has %d parts", key, len(h.came[key]))
			}
		}
	}
}

// A squeeze lasts from seq 5 to seq 20.
func TestWhateverIsShortTheBaseIsOnTimeAndTheShedRungsAreFilledInLater(t *testing.T) {
	for name, test := range map[string]struct {
		cameras, callBytes int
		kbps               int64
		shared, tires      bool
		leastTop           int
	}{
		"both origins' ports have 60%":  {cameras: 6, kbps: 10_000, leastTop: 3},
		"both origins' ports have 15%":  {cameras: 6, kbps: 2500, leastTop: 1},
		"processors that pay for calls": {cameras: 6, kbps: 4000, callBytes: 12_000, tires: true, leastTop: 1},
		"an uplink has 50%":             {cameras: 1, kbps: 2800, shared: true, leastTop: 3},
		"an uplink has 10%":             {cameras: 1, kbps: 550, shared: true, leastTop: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const seqs = 38
				ways := []*bottleneck{newBottleneck(test.callBytes), newBottleneck(test.callBytes)}
				if test.shared {
					ways[1] = ways[0]
				}
				h := newHall(t, ways...)
				h.squeeze(5*plan.SegmentTime, 20*plan.SegmentTime, test.kbps, test.tires, ways...)
				h.film(test.cameras, seqs, nil)
				settled := media.PartTime
				if test.tires { // a part waits for the next, and all cameras' calls come at once
					settled = 4 * media.PartTime
				}
				for camera := range test.cameras {
					for seq := range seqs {
						if late := h.lateness(camera, seq, 0); late > time.Second || late > settled && seq > 6 {
							t.Errorf("camera %d: the base of seq %d was %v late", camera, seq, late)
						}
					}
					tops, changes := h.tops(camera, 10, 20), 0
					for i := range tops[1:] {
						if tops[i+1] < tops[i] {
							changes++
						}
					}
					if slices.Min(tops) < test.leastTop || changes > 1 || slices.Min(h.tops(camera, 24, seqs)) < len(smallLadder)-1 {
						t.Errorf("camera %d had the top rungs %v", camera, h.tops(camera, 0, seqs))
					}
				}
				h.wantAll(test.cameras, seqs)
			})
		})
	}
}

func TestAnUnwatchedCameraGivesWayFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHall(t, newBottleneck(0))
		h.unwatched = "0"
		h.squeeze(2*plan.SegmentTime, 15*plan.SegmentTime, 900, false, h.ways...)
		h.film(4, 15, nil)
		for camera := range 4 {
			if tops := h.tops(camera, 7, 14); camera == 0 && slices.Max(tops) > 0 || camera > 0 && slices.Min(tops) < 1 {
				t.Errorf("camera %d had the top rungs %v", camera, tops)
			}
		}
	})
}

func TestNothingIsShedForAFarOriginATightUplinkOrAPause(t *testing.T) {
	for name, arrange := range map[string]func(*hall){
		"a round trip of 120 ms": func(h *hall) { h.roundTrip = 120 * time.Millisecond },
		"an uplink with a quarter to spare": func(h *hall) {
			h.ways[1] = h.ways[0]
			h.ways[0].kbps.Store(2 * 2760 * 5 / 4)
		},
		"a pause of 0.7 s": func(h *hall) {
			for _, way := range h.ways {
				time.AfterFunc(5300*time.Millisecond, func() {
					way.turn <- struct{}{}
					time.Sleep(700 * time.Millisecond)
					<-way.turn
				})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newHall(t, newBottleneck(0), newBottleneck(0))
				arrange(h)
				h.film(1, 10, nil)
				if tops := h.tops(0, 0, 10); slices.Min(tops) < len(smallLadder)-1 {
					t.Errorf("the top rungs were %v", tops)
				}
				h.wantAll(1, 10)
			})
		})
	}
}

func TestAClientThatKnowsNoLadderSendsEveryRung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHall(t, newBottleneck(0), newBottleneck(0))
		h.ladder = nil
		h.film(1, 3, nil)
		h.wantAll(1, 3)
	})
}

func TestARungThatDropsOutIsNotSentAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHall(t, newBottleneck(0))
		h.film(1, 4, func(seq, index int, part Part) {
			if seq == 1 && index >= 4 || seq == 2 {
				part[2] = nil
			}
		})
		for seq, want := range []int{10, 4, 0, 10} {
			if got := len(h.came[stored{0, seq, "0", 2}]); got != want || h.lateness(0, seq, 3) > media.PartTime {
				t.Errorf("seq %d has %d parts of rung 2, and rung 3 was %v late", seq, got, h.lateness(0, seq, 3))
			}
		}
	})
}

func TestAReplayThatFansMayBeWatchingGoesToAShortOriginLowestRungsFirst(t *testing.T) {
	for _, test := range []struct {
		short, whenWhole bool
		want             string
	}{
		{want: "0: 1:"},
		{short: true, whenWhole: true, want: "0: 1:"},
		{short: true, want: "0:0,1 1:0,1 0:2 1:2 0:3 1:3"},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := newHall(t, newBottleneck(0))
			h.tired.Store(test.short)
			c, some := h.client(), []byte{1}
			defer c.Close()
			_, err := c.Upload(t.Context(), Upload{
				Feed: Feed{Name: media.ID{Feed: "clip", Take: 1}.String(), Length: 2, WhenWhole: test.whenWhole},
				Seq:  func(int) ([]Part, error) { return []Part{{some, some, some, some}}, nil }, Progress: func(int) {},
			})
			if got := strings.Join(h.calls, " "); err != nil || got != test.want {
				t.Errorf("%+v: the calls were %q, and the error %v", test, got, err)
			}
		})
	}
}

// stopShort films behind one uplink of some rate for two origins, and stops. It returns how long that took, and what was logged as lost.
func stopShort(t *testing.T, kbps int64, seqs int) (h *hall, took time.Duration, lost map[string]bool) {
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewJSONHandler(&log, &slog.HandlerOptions{Level: slog.LevelError})))
	uplink := newBottleneck(0)
	uplink.kbps.Store(kbps)
	h = newHall(t, uplink, uplink)
	h.film(1, seqs, nil)
	lost = map[string]bool{}
	for lines := json.NewDecoder(&log); lines.More(); {
		var line struct {
			Seq   int
			Rungs string
		}
		if err := lines.Decode(&line); err != nil {
			t.Fatal(err)
		}
		for rung := range strings.SplitSeq(line.Rungs, ",") {
			lost[fmt.Sprint(line.Seq, "/", rung)] = true
		}
	}
	return h, time.Since(h.began) - filmedAt(seqs, 0) - time.Second, lost
}

func TestAnEncoderThatStopsSendsWhatItHoldsAndLogsJustWhatIsLost(t *testing.T) {
	const seqs = 10
	for kbps, losesSome := range map[int64]bool{2200: false, 700: true} { // the first has no time to send each rung to both origins
		synctest.Test(t, func(t *testing.T) {
			h, took, lost := stopShort(t, kbps, seqs)
			if took > StopTime || len(lost) > 0 != losesSome {
				t.Errorf("at %d kbit/s it stopped in %v, and lost %v", kbps, took, lost)
			}
			for n := range seqs * len(smallLadder) {
				seq, rung := n%seqs, n/seqs
				missing := h.lateness(0, seq, media.Track(rung)) == time.Hour
				if missing != lost[fmt.Sprint(seq, "/", rung)] || missing && rung < 3 {
					t.Errorf("at %d kbit/s, rung %d of seq %d is missing: %v. Logged: %v", kbps, rung, seq, missing, lost)
				}
			}
		})
	}
}

func TestAnEncoderDoesNotWaitToStopForOriginsThatTakeNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHall(t, newBottleneck(0))
		h.roundTrip = 7 * time.Second
		c := h.client()
		defer c.Close()
		out := c.NewLanes(t.Context())
		out.Post(Parcel{Feed: Feed{Name: "0"}, Parts: []Part{slices.Repeat(Part{{1}}, len(smallLadder))}})
		if out.Close(); time.Since(h.began) > stopSilence {
			t.Errorf("it took %v", time.Since(h.began))
		}
	})
}

func TestATiredOriginIsSparedOnlyDeclarationsThatSayNothingNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHall(t, newBottleneck(0))
		c, feed, seq := h.client(), Feed{Name: "0"}, 0
		defer c.Close()
		want := func(seqs, declarations int) {
			t.Helper()
			h.declared = 0
			for range seqs {
				if seq++; c.PutParts(t.Context(), feed, seq, []Part{make(Part, len(smallLadder))}, 0) != nil {
					t.Fatal("a part was refused")
				}
				time.Sleep(plan.SegmentTime)
			}
			if h.declared != declarations {
				t.Errorf("%d seqs up to %d had %d declarations, want %d", seqs, seq, h.declared, declarations)
			}
		}
		want(3, 3)
		h.tired.Store(true)
		want(4, 2)
		feed.Dates = media.Dates{{Seq: seq, Filmed: 1}}
		want(2, 1)
		want(6, 2)
	})
}

// tiredHall has six cameras on two origins that pay for each call, and have so little time that the base alone nearly fills them.
func tiredHall(t *testing.T, kbps int64, from time.Duration) *hall {
	h := newHall(t, newBottleneck(12_000), newBottleneck(12_000))
	h.squeeze(from, time.Hour, kbps, true, h.ways...)
	return h
}

func TestOnlyOneOfTwoTiredOriginsIsSentASeqAsItIsFilmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := tiredHall(t, 2000, 2*plan.SegmentTime)
		h.film(6, 12, nil)
		twice := 0
		for camera := range 6 {
			for seq := 5; seq < 12; seq++ {
				var calls []int
				for origin := range h.ways {
					came := h.came[stored{origin, seq, fmt.Sprint(camera), 0}]
					if len(came) < media.Parts || came[media.Parts-1] > filmedAt(seq, media.Parts-1)+plan.SegmentTime {
						t.Fatalf("camera %d: seq %d came to o%d at %v", camera, seq, origin, came)
					}
					calls = append(calls, len(slices.Compact(slices.Clone(came))))
				}
				if slices.Min(calls) > 1 {
					twice++
				}
				if late := h.lateness(camera, seq, 0); late > plan.SegmentTime {
					t.Errorf("camera %d: seq %d took %v calls, and was %v late", camera, seq, calls, late)
				}
			}
		}
		if twice > 6*7/2 {
			t.Errorf("%d of 42 seqs went to both origins as they were filmed", twice)
		}
	})
}

func TestAnOriginThatIsSparedTakesOverFromOneThatHangs(t *testing.T) {
	for hung := range 2 {
		synctest.Test(t, func(t *testing.T) {
			h := tiredHall(t, 2000, 2*plan.SegmentTime)
			time.AfterFunc(filmedAt(6, 2), func() {
				h.ways[hung].turn <- struct{}{}
				time.Sleep(3 * plan.SegmentTime)
				<-h.ways[hung].turn
			})
			h.film(6, 12, nil)
			for camera := range 6 {
				for seq := 6; seq < 10; seq++ {
					came := h.came[stored{1 - hung, seq, fmt.Sprint(camera), 0}]
					if len(came) < media.Parts || came[2] > filmedAt(seq, 2)+3*partTime {
						t.Errorf("camera %d: with o%d hung, seq %d came to the other at %v", camera, hung, seq, came)
					}
				}
			}
		})
	}
}

func TestASegmentThatFansHaveBegunToPlayIsFinishedHoweverLateTheBaseIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := tiredHall(t, 1500, filmedAt(3, 5))
		h.film(6, 8, nil)
		for camera := range 6 {
			if base, first := h.lateness(camera, 3, 0), h.lateness(camera, 3, 1); first > base+plan.SegmentTime {
				t.Errorf("camera %d: its base was %v late, and its rung 1 %v", camera, base, first)
			}
		}
	})
}

func TestAReplayLeavesATiredAndSlowOriginTimeForItsCameras(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const call = 300 * time.Millisecond // and as much for its declaration
		h := newHall(t, newBottleneck(0))
		h.roundTrip = call
		h.tired.Store(true)
		c, some := h.client(), []byte{1}
		defer c.Close()
		var mu sync.Mutex
		var begun []time.Duration
		_, err := c.Upload(t.Context(), Upload{Feed: Feed{Name: media.ID{Feed: "clip", Take: 1}.String(), Length: 4}, Progress: func(int) {}, Seq: func(int) ([]Part, error) {
			mu.Lock()
			defer mu.Unlock()
			begun = append(begun, time.Since(h.began))
			return []Part{{some, some, some}}, nil
		}})
		if got := strings.Join(h.calls, " "); err != nil || got != "0:0 1:0,1 2:0,1 3:0,1 0:1 0:2 1:2 2:2 3:2" {
			t.Fatalf("the calls were %q: %v", got, err)
		}
		if begun[1] > time.Second || begun[3]-begun[2] < time.Second || begun[3]-begun[2] >= plan.SegmentTime || begun[6]-begun[5] < (restShare+1)*2*call {
			t.Errorf("the four seqs, and then their other rungs, began at %v", begun)
		}
	})
}

// The calls that are under way when a shortage begins go first, and the origin has next to no time left to catch up with.
func TestTheBaseIsOnTimeWhenOriginsSuddenlyHaveTimeForLittleElse(t *testing.T) {
	if knownbug.MayFail(t, "N-origins-11", "late") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		h := tiredHall(t, 2200, filmedAt(3, 5)+time.Millisecond)
		h.film(6, 8, nil)
		for n := range 6 * 8 {
			if late := h.lateness(n%6, n/6, 0); late > time.Second {
				t.Errorf("camera %d: the base of seq %d was %v late", n%6, n/6, late)
			}
		}
	})
}
