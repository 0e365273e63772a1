package relay

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

var (
	key     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	ref     = media.Ref{Feed: "main", Seq: 3}
	content = bytes.Repeat([]byte("kestrel"), 10)
)

func keys() []ed25519.PublicKey { return []ed25519.PublicKey{key.Public().(ed25519.PublicKey)} }

// delivery is the answer to a fetch: a manifest of content as the given ref, and then the given bytes.
func delivery(id int, as media.Ref, key ed25519.PrivateKey, sent []byte) []byte {
	m := media.Describe(as, content)
	return append(proto.AppendFramed(proto.AppendFramed(nil, &proto.Found{ID: id, Signed: m.Sign(key)}), &proto.Stretch{ID: id, Bytes: len(sent)}), sent...)
}

func honest(w io.Writer, id int) { w.Write(delivery(id, ref, key, content)) }

// busy pulses for a time, and then delivers.
func busy(d time.Duration) func(io.Writer, int) {
	return func(w io.Writer, id int) {
		for start := time.Now(); time.Since(start) < d; time.Sleep(busyPulse) {
			w.Write(proto.AppendFramed(nil, &proto.Pulse{}))
		}
		honest(w, id)
	}
}

// scripted is a connected peer whose far side answers each fetch as told.
func scripted(t *testing.T, answer func(w io.Writer, id int)) *Peer {
	near, far := net.Pipe()
	p, ended := &Peer{}, make(chan struct{})
	t.Cleanup(func() { <-ended })
	go p.use(t.Context(), newSession(near, bufio.NewReader(near), keys, 0)) //nolint:errcheck // it ends with the test
	go func() {
		defer close(ended)
		for in := bufio.NewReader(far); readFrame(in, func(m proto.Message) error {
			if fetch, ok := m.(*proto.Fetch); ok {
				answer(far, fetch.ID)
			}
			return nil
		}) == nil; {
		}
	}()
	synctest.Wait()
	return p
}

func TestAPeerThatFailsCostsLittleAndIsNotAskedFirstAgain(t *testing.T) {
	otherKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	for name, c := range map[string]struct {
		answer func(io.Writer, int)
		within time.Duration
	}{
		"silent":           {func(io.Writer, int) {}, 50 * time.Millisecond},
		"silent midway":    {func(w io.Writer, id int) { w.Write(delivery(id, ref, key, content[:9])) }, 50 * time.Millisecond},
		"slow":             {busy(time.Second), 270 * time.Millisecond},
		"altered bytes":    {func(w io.Writer, id int) { w.Write(delivery(id, ref, key, bytes.ToUpper(content))) }, 0},
		"too many bytes":   {func(w io.Writer, id int) { w.Write(delivery(id, ref, key, slices.Concat(content, content))) }, 0},
		"another segment":  {func(w io.Writer, id int) { w.Write(delivery(id, media.Ref{Feed: "main"}, key, content)) }, 0},
		"forged signature": {func(w io.Writer, id int) { w.Write(delivery(id, ref, otherKey, content)) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				peers := []*Peer{scripted(t, c.answer), scripted(t, honest)}
				for _, within := range []time.Duration{c.within, 0} {
					start := time.Now()
					whole, from, err := Fetch(t.Context(), media.Want{Ref: ref, Bytes: len(content)}, peers)
					if err != nil || from != peers[1] || !bytes.Equal(whole.Bytes, content) || time.Since(start) > within {
						t.Fatalf("after %v, want at most %v: %v", time.Since(start), within, err)
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}

func TestBytesThatAreSignedButNotTheAnnouncedOnesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		want := media.Want{Ref: ref, Bytes: len(content), Digest: media.Digest{1}}
		if _, _, err := Fetch(t.Context(), want, []*Peer{scripted(t, honest)}); !errors.Is(err, errAltered) {
			t.Errorf("got %v", err)
		}
	})
}

func TestABusyPeerIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := []*Peer{scripted(t, busy(200*time.Millisecond)), scripted(t, honest)}
		if _, from, err := Fetch(t.Context(), media.Want{Ref: ref, Bytes: len(content)}, peers); from != peers[0] {
			t.Errorf("it turned to the next: %v", err)
		}
	})
}

func TestAPeerThatIsAlwaysLateIsGivenLongerUntilItIsQuickAgain(t *testing.T) {
	p, now := patience{least: leastPatience}, time.Unix(100, 0)
	for _, step := range []struct{ pass, silence, want time.Duration }{
		{0, busyPulse, leastPatience},
		{0, 5 * time.Second, leastPatience},
		{0, 100 * time.Millisecond, 200 * time.Millisecond},
		{5 * time.Second, 0, 100 * time.Millisecond},
		{0, 900 * time.Millisecond, mostPatience},
		{time.Minute, 0, leastPatience},
	} {
		now = now.Add(step.pass)
		if p.observe(step.silence, now); p.at(now) != step.want {
			t.Errorf("after %+v it is %v", step, p.at(now))
		}
	}
}

func fetchFrom(t *testing.T, peers ...*Peer) (from int, took time.Duration) {
	t.Helper()
	start := time.Now()
	_, peer, err := Fetch(t.Context(), media.Want{Ref: ref, Bytes: len(content)}, peers)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Index(peers, peer), time.Since(start)
}

func TestAPeerEarnsPatienceByBeingLateOnlyIfTheNextIsLateToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late := func(w io.Writer, id int) { time.Sleep(95 * time.Millisecond); honest(w, id) }
		first, second, quick := scripted(t, late), scripted(t, late), scripted(t, honest)
		fetchFrom(t, first)
		fetchFrom(t, second)
		if fetchFrom(t, first, second); second.session.Load().lastID != 1 {
			t.Error("it asked a second peer that is as late as the first")
		}
		if from, took := fetchFrom(t, first, quick); from != 1 || took > 50*time.Millisecond {
			t.Errorf("peer %d answered after %v", from, took)
		}
	})
}

// tiring is a peer that pulses well and takes 200 ms over a segment. It tells of its state as a Server does.
func tiring(t *testing.T, tired *atomic.Bool) *Peer {
	c := &client{server: &Server{Tired: tired.Load}}
	return scripted(t, func(w io.Writer, id int) {
		if frames, _, _ := c.next(); len(frames) > 0 {
			w.Write(frames)
		}
		busy(200*time.Millisecond)(w, id)
	})
}

func TestATiredPeerIsAskedOnlyIfNoOtherWillDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var is atomic.Bool
		is.Store(true)
		weary, other, quick, dead := tiring(t, &is), tiring(t, &is), scripted(t, honest), &Peer{}
		if from, took := fetchFrom(t, weary, quick); from != 1 || took > 10*time.Millisecond {
			t.Errorf("as it tired, peer %d answered after %v", from, took)
		}
		time.Sleep(300 * time.Millisecond)
		if fetchFrom(t, weary, quick); weary.session.Load().lastID != 1 {
			t.Error("it was asked though tired")
		}
		fetchFrom(t, other)
		if from, _ := fetchFrom(t, dead, weary, other); from != 1 || other.session.Load().lastID != 1 {
			t.Errorf("with all tired, peer %d answered, and the last was asked %d times", from, other.session.Load().lastID)
		}
		is.Store(false)
		fetchFrom(t, weary)
		if from, _ := fetchFrom(t, weary, other); from != 0 || weary.standing() != sound {
			t.Errorf("once it has rested, peer %d answered, and its standing is %d", from, weary.standing())
		}
	})
}

func TestAFetchEndsWhenNobodyHasTheSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		missing := func(w io.Writer, id int) { w.Write(proto.AppendFramed(nil, &proto.Missing{ID: id})) }
		if _, _, err := Fetch(t.Context(), media.Want{Ref: ref, Bytes: 1}, []*Peer{scripted(t, missing), {}}); !errors.Is(err, ErrMissing) {
			t.Errorf("got %v", err)
		}
	})
}

func TestNewsThatWaitedInASocketKeepsItsAge(t *testing.T) {
	zero := time.Unix(100, 0)
	clock := remoteClock{zero: zero.Add(30 * time.Millisecond), set: zero}
	clock.observe(time.Second, zero.Add(time.Second+time.Millisecond))
	clock.observe(2*time.Second, zero.Add(7*time.Second)) // read after a pause of 5 s
	if off := clock.zero.Sub(zero); off < 0 || off > 3*time.Millisecond {
		t.Errorf("the remote clock is placed %v off", off)
	}
}

// Whatever a peer sends, a fetch ends, and only ever with the signed bytes.
func FuzzFetch(f *testing.F) {
	f.Add(delivery(1, ref, key, content))
	f.Add(proto.AppendFramed(nil, &proto.Missing{ID: 1}))
	f.Fuzz(func(t *testing.T, sent []byte) {
		synctest.Test(t, func(t *testing.T) {
			peer := scripted(t, func(w io.Writer, _ int) { w.Write(sent) })
			if whole, _, err := Fetch(context.Background(), media.Want{Ref: ref, Bytes: 1}, []*Peer{peer}); err == nil && !bytes.Equal(whole.Bytes, content) {
				t.Errorf("accepted %q", whole.Bytes)
			}
		})
	})
}
