package cache_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var linksCamera = ingest.Feed{Name: "main~000000000001"}

// linksListed waits until a link has heard of a seq.
func linksListed(t *testing.T, l rig.Link, feed string, seq int) {
	t.Helper()
	rig.Eventually(t, func() error {
		if !slices.ContainsFunc(l.Listing(feed).Entries, func(e media.Entry) bool { return e.Seq == seq }) {
			return fmt.Errorf("%s does not list %s/%d", l.Node.Name, feed, seq)
		}
		return nil
	})
}

// A relaying link that answers its probes, and sends a part every 0.4 or 0.9 s, is slower than the video plays. The origins are well,
// so the link below must go round it, or every fan there stalls (promise 5).
func TestASlowParentThatAnswersItsProbesIsLeft(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(every.String(), func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 2, nil)
			r.StartOrigins()
			key := r.Keys("o0").ManifestKey()
			var asked atomic.Bool
			r.Launch("L1", func(ctx context.Context, n *node.Node) error {
				self, _ := n.Venue().Link(n.Name)
				listener, err := relay.Port(n.Keys.ServerTLS(trust.Link)).Listen(self.Address)
				if err != nil {
					return err
				}
				trickle := func(conn *relay.Conn, f *proto.Fetch) {
					var videos [][]byte
					for _, part := range r.Parts(f.Ref.Seq, 0) {
						videos = append(videos, part[f.Ref.Rung])
					}
					for _, part := range media.SignParts(key, media.Header{Ref: f.Ref}, nil, videos).Parts[f.From:] {
						if sleep.For(ctx, every) {
							conn.Supply(part)
						}
					}
				}
				return relay.Serve(ctx, listener, &relay.Server{Accept: func(conn *relay.Conn) (func(proto.Message), func()) {
					return func(m proto.Message) {
						switch m := m.(type) {
						case *proto.Probe:
							conn.Send(&proto.Working{})
						case *proto.Fetch:
							asked.Store(true)
							go trickle(conn, m)
						}
					}, func() {}
				}})
			})
			l, encoder := r.StartLink(0, nil), r.Client(node.EncoderFolder)
			rig.Eventually(t, l.Connected)
			time.Sleep(plan.Slot) // a link sends no probe in its first 200 ms
			for seq := range 2 {  // one of the two has the slow link for its parent
				rig.Must(t, encoder.PutParts(t.Context(), linksCamera, seq, r.Parts(seq, 0), 0))
				linksListed(t, l, "main", seq)
				began, waited := time.Now(), time.Duration(0)
				for index := range media.Parts {
					_, err := l.Await(t.Context(), media.Ref{Feed: "main", Take: 1, Seq: seq}, index+1)
					rig.Must(t, err)
					waited = max(waited, time.Since(began)-time.Duration(index)*media.PartTime)
				}
				if waited > 1500*time.Millisecond {
					t.Errorf("seq %d took %.1f s, so a fan who tapped it waited %.1f s in all", seq, time.Since(began).Seconds(), waited.Seconds())
				}
			}
			if !asked.Load() {
				t.Error("the parent was never asked")
			}
		})
	}
}

// linksFlood connects with a link's keys, and asks a node again and again for one part that has no bytes. It reads all that it is sent,
// and keeps within the 128 MB that may be queued for it.
func linksFlood(ctx context.Context, r *rig.Rig, address string, role trust.Role, ref media.Ref) {
	const open = 600_000
	var asking sync.WaitGroup
	defer asking.Wait()
	(&relay.Peer{Address: address, TLS: r.Keys("L1").ClientTLS(role), Lost: func() {}, Connected: func(conn *relay.Conn) func(proto.Message) error {
		var answered atomic.Int64
		asking.Go(func() {
			for asked, began := int64(0), time.Now(); sleep.For(ctx, time.Millisecond) && time.Since(began) < time.Minute; {
				for ; asked < answered.Load()+open && !conn.Busy(); asked++ {
					conn.Send(&proto.Fetch{Ref: ref, From: media.Parts - 1})
				}
			}
		})
		began := time.Now()
		return func(proto.Message) error {
			answered.Add(1)
			sleep.For(ctx, time.Until(began.Add(2*time.Second))) // so that a queue forms
			return nil
		}
	}}).Run(ctx)
}

// The threat model lets a stolen link worsen service only for the phones that reach it, and for the links below it. This one is nobody's
// parent, and makes no node send more than a few Mbit/s.
func TestAStolenLinksFetchesHoldUpNobodyElse(t *testing.T) {
	for _, victim := range []string{"the origins", "another link"} {
		t.Run(victim, func(t *testing.T) {
			r := rig.New(t, 2, nil)
			r.StartOrigins()
			l, encoder := r.StartLink(0, nil), r.Client(node.EncoderFolder)
			// Like most that are cut, this replay ends inside its segment.
			short := append(r.Parts(0, 0)[:4], make(ingest.Part, len(r.Venue.Ladder)))
			rig.Must(t, encoder.PutParts(t.Context(), ingest.Feed{Name: "goal~000000000002", Length: 1}, 0, short, 0))
			linksListed(t, l, "goal", 0)
			goal := media.Ref{Feed: "goal", Take: 2}

			ctx, stop := context.WithCancel(t.Context())
			var thief sync.WaitGroup
			defer thief.Wait()
			defer stop()
			if victim == "the origins" {
				for _, o := range r.Venue.Origins {
					thief.Go(func() { linksFlood(ctx, r, o.Address, trust.Origin, goal) })
				}
			} else {
				thief.Go(func() { linksFlood(ctx, r, r.Venue.Links[0].Address, trust.Link, goal) })
			}
			// Every tick of a link calls its cache several times, with the link's own lock held.
			var held atomic.Int64
			thief.Go(func() {
				for sleep.For(ctx, 4*time.Millisecond) {
					began := time.Now()
					if l.Feed("main"); time.Since(began) > 32*time.Millisecond {
						held.Add(int64(time.Since(began)))
					}
				}
			})

			const seqs = 5
			began, latest := time.Now(), time.Duration(0)
			for at := range media.PositionOf(seqs, 0) {
				filmed := began.Add(media.Position(0).Until(at))
				time.Sleep(time.Until(filmed))
				_ = encoder.PutParts(t.Context(), linksCamera, at.Seq(), r.Parts(at.Seq(), 0)[:at.Index()+1], at.Index()) // the next makes up for it
				within, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				for ref := (media.Ref{Feed: "main", Take: 1, Seq: at.Seq()}); within.Err() == nil; time.Sleep(time.Millisecond) {
					if _, err := l.Await(within, ref, at.Index()+1); err == nil {
						break
					}
				}
				cancel()
				if latest = max(latest, time.Since(filmed)); latest > 2*plan.SegmentTime {
					break
				}
			}
			took, locked := time.Since(began), time.Duration(held.Load())
			if latest > time.Second || locked > took/5 {
				t.Errorf("live parts reached the link up to %.1f s after they were filmed, and its tick was locked out for %.1f s of %.1f",
					latest.Seconds(), locked.Seconds(), took.Seconds())
			}
		})
	}
}

// A link fetches "nothing on a guess", and a ticket can have only two segments a second fetched. A stolen link needs no more than
// 30 bytes to have any other link fetch any segment, so it can load the origins with every link's wire, and flush every cache.
func TestALinkFetchesNothingForALinkThatIsNotBelowIt(t *testing.T) {
	t.Parallel()
	const seqs = 16
	r := rig.New(t, 24, nil) // L8 fetches for L9 to L15 alone
	r.StartOrigins()
	l, encoder := r.StartLink(8, nil), r.Client(node.EncoderFolder)
	for seq := range seqs {
		rig.Must(t, encoder.Put(t.Context(), ingest.Feed{Name: "goal~000000000002", Length: seqs}, seq, r.Rungs(seq, 0)))
		linksListed(t, l, "goal", seq)
	}
	ctx, hangUp := context.WithTimeout(t.Context(), 2*time.Second)
	defer hangUp()
	(&relay.Peer{Address: r.Venue.Links[8].Address, TLS: r.Keys("L23").ClientTLS(trust.Link), Lost: func() {}, Connected: func(conn *relay.Conn) func(proto.Message) error {
		for seq := range seqs {
			for rung := range plan.Rung(len(r.Venue.Ladder)) {
				conn.Send(&proto.Fetch{Ref: media.Ref{Feed: "goal", Take: 2, Seq: seq, Rung: rung}, From: media.Parts - 1})
			}
		}
		return func(proto.Message) error { return nil }
	}}).Run(ctx)
	all := seqs * len(slices.Concat(r.Rungs(0, 0)...))
	if fetched := rig.Metric(t, l.Node, "kestrel_cache_fetched_bytes_total", ""); fetched > all/2 {
		t.Errorf("with no phone and no link below it asking, the link fetched %d bytes of a replay of %d", fetched, all)
	}
}

// cache_mb bounds the video that a link holds. But a part keeps alive the whole frame that it came in, of up to 32 MB, and a
// frame may have messages of unknown kinds in it. So a stolen link can fill the memory of the links below it.
func TestAParentCannotMakeALinkHoldMoreThanItCounts(t *testing.T) {
	const seqs, padding = 16, 2 << 20
	r := rig.New(t, 2, nil)
	r.StartOrigins()
	key, pad := r.Keys("o0").ManifestKey(), slices.Concat([]byte{255}, binary.AppendUvarint(nil, padding), make([]byte, padding))
	serve := func(conn net.Conn) {
		defer conn.Close()
		in := bufio.NewReader(conn)
		if _, err := http.ReadRequest(in); err != nil {
			return
		}
		fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
		_ = proto.ReadControl(in, func(m proto.Message) (err error) {
			f, ok := m.(*proto.Fetch)
			if !ok {
				_, err = conn.Write(proto.AppendFramed(nil, &proto.Working{}))
				return err
			}
			var videos [][]byte
			for _, part := range r.Parts(f.Ref.Seq, 0) {
				videos = append(videos, part[f.Ref.Rung])
			}
			for _, part := range media.SignParts(key, media.Header{Ref: f.Ref, Length: seqs}, nil, videos).Parts[f.From:] {
				frame := proto.Append(nil, &proto.Supplied{Signed: part.Signed, Video: part.Video})
				_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame)+len(pad))), frame...))
				_, err = conn.Write(pad)
			}
			return err
		})
	}
	r.Launch("L1", func(ctx context.Context, n *node.Node) error {
		self, _ := n.Venue().Link(n.Name)
		listener, err := tls.Listen("tcp", self.Address, n.Keys.ServerTLS(trust.Link))
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
		return nil
	})
	l, encoder := r.StartLink(0, nil), r.Client(node.EncoderFolder)
	for seq := range seqs {
		rig.Must(t, encoder.PutParts(t.Context(), ingest.Feed{Name: "goal~000000000002", Length: seqs}, seq, r.Parts(seq, 0), 0))
		linksListed(t, l, "goal", seq)
	}
	rig.Eventually(t, l.Connected)
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before := heap()
	for seq := range seqs {
		_, err := l.Video(t.Context(), media.Ref{Feed: "goal", Take: 2, Seq: seq})
		rig.Must(t, err)
	}
	if grown, counted := heap()-before, rig.Metric(t, l.Node, "kestrel_cache_bytes", ""); grown > counted+16<<20 {
		t.Errorf("the link counts %d kB of video, and holds %d MB more than it did", counted>>10, grown>>20)
	}
}
