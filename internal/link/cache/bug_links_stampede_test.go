package cache_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// linksWire stands for an origin's wire. All that the origin sends through it shares one rate, at which connections take turns.
// It returns the address to dial.
func linksWire(t *testing.T, behind string, limit *rate.Limiter) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	// With loopback's own packets and buffers, the kernel would hold many seconds of video.
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1448)
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8<<10)
		})
	}}
	pass := func(front net.Conn) {
		defer front.Close()
		back, err := dialer.Dial("tcp", behind)
		if err != nil {
			return
		}
		defer back.Close()
		go func() {
			defer back.Close()
			_, _ = io.Copy(back, front)
		}()
		for buffer := make([]byte, 4<<10); ; {
			n, err := back.Read(buffer)
			if err != nil || limit.WaitN(t.Context(), n) != nil {
				return
			}
			if _, err := front.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	go func() {
		for {
			front, err := listener.Accept()
			if err != nil {
				return
			}
			go pass(front)
		}
	}()
	return listener.Addr().String()
}

// Each origin's wire carries six times what the tree asks of it, as a gigabit does in the full hall. For 4 s both carry only half of
// what is asked, which leaves a backlog that they could clear in under a second. The links must then be well again (promise 5).
func TestBugLinksRecoverAfterTheOriginsHaveFallenBehind(t *testing.T) {
	if knownbug.MayFail(t, "H1") {
		return
	}
	const (
		links, cameras          = 40, 2
		sagAt, sagFor, playsFor = 8 * time.Second, 4 * time.Second, 36 * time.Second
		liveDelay               = 2500 * time.Millisecond
	)
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	r := rig.New(t, links, func(v *venue.Venue) { v.Ladder = plan.Ladder{400, 700, 1200, 2000} })
	var oneCopy int // in bytes a second. The origins send two, so each sends one.
	for _, kbps := range r.Venue.Ladder {
		oneCopy += cameras * kbps.Bytes(time.Second)
	}
	o0, o1 := r.StartOrigins()
	encoder := r.Client(node.EncoderFolder)
	var wires []*rate.Limiter
	for i, o := range []*node.Node{o0, o1} {
		wires = append(wires, rate.NewLimiter(rate.Limit(6*oneCopy), 32<<10))
		r.Venue.Origins[i].Address = linksWire(t, o.Venue().Origins[i].Address, wires[i])
	}
	var all []rig.Link
	for i := range links {
		all = append(all, r.StartLink(i, nil))
	}
	for _, l := range all {
		rig.Eventually(t, l.Connected)
	}

	ctx, stop := context.WithCancel(t.Context())
	var filming sync.WaitGroup
	defer filming.Wait()
	defer stop()
	began, ids := time.Now(), []media.ID(nil)
	for i := range cameras {
		id := media.ID{Feed: fmt.Sprint("camera", i), Take: 1}
		ids = append(ids, id)
		filming.Go(func() {
			for seq := 0; ctx.Err() == nil; seq++ {
				parts := r.Parts(seq, byte(i))
				for index := 0; index < media.Parts && sleep.For(ctx, time.Until(began.Add(media.Position(0).Until(media.PositionOf(seq, index+1))))); index++ {
					_ = encoder.PutParts(ctx, ingest.Feed{Name: id.String()}, seq, parts[:index+1], index) // the next makes up for it
				}
			}
		})
	}

	// Each link has fans on every camera and rung. They wish for the segment that is playing and for those that are being filmed.
	var story strings.Builder
	var lateShare float64
	looked, late, sent := 0, 0, 0
	for at := media.PartTime; at <= playsFor; at += media.PartTime {
		time.Sleep(time.Until(began.Add(at)))
		for _, wire := range wires {
			if at == sagAt {
				wire.SetLimit(rate.Limit(oneCopy / 2))
			} else if at == sagAt+sagFor {
				wire.SetLimit(rate.Limit(6 * oneCopy))
			}
		}
		playing := media.Position(max(0, at-liveDelay) / media.PartTime)
		for _, l := range all {
			for _, id := range ids {
				for rung := range plan.Rung(len(r.Venue.Ladder)) {
					for seq := playing.Seq(); seq <= int((at+time.Second)/plan.SegmentTime); seq++ {
						parts, _ := l.Await(ctx, id.Ref(seq, rung), 0)
						if seq == playing.Seq() && at > liveDelay {
							if looked++; len(parts) <= playing.Index() {
								late++
							}
						}
					}
				}
			}
		}
		if at%(4*time.Second) == 0 {
			before := sent
			sent = rig.Metric(t, o0, "kestrel_origin_sent_bytes_total", "") + rig.Metric(t, o1, "kestrel_origin_sent_bytes_total", "")
			lateShare, looked, late = float64(late)/float64(looked), 0, 0
			fmt.Fprintf(&story, "\nto %3v: the origins sent %4.1f copies, and %3.0f%% of parts were not there to play", at, float64(sent-before)/float64(4*oneCopy), 100*lateShare)
			if at == sagAt && lateShare > 0.01 {
				t.Skip("this machine does not keep up, even before the fault", story.String())
			}
		}
	}
	t.Log(story.String())
	if lateShare > 0.01 {
		t.Errorf("over %v after the origins' wires were well again, %.0f%% of parts still come too late to play", playsFor-sagAt-sagFor-4*time.Second, 100*lateShare)
	}
}
