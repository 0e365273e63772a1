package attack_test

import (
	"context"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var slow = flag.Bool("slow", false, "run the tests, which take over a minute, as make faults does")

// cutReplays makes replays of a camera's whole window.
func (a *arena) cutReplays(camera string, count int) (replays []ingest.Status) {
	operator := a.client(node.OperatorFolder)
	for i := range count {
		_, err := operator.Cut(a.t.Context(), ingest.Cut{Name: fmt.Sprint("goal-", i), Feed: camera, Seconds: a.venue.WindowSeconds})
		rig.Must(a.t, err)
	}
	all, err := operator.Feeds(a.t.Context())
	rig.Must(a.t, err)
	for _, feed := range all {
		if feed.Length > 0 {
			replays = append(replays, feed)
		}
	}
	return replays
}

// leaf is a phone that leafs through the replays. It asks for no pieces, only ever at its granted rung, and keeps under the
// limit on messages. It stops when ctx ends.
func (a *arena) leaf(ctx context.Context, seat int, replays []ingest.Status) {
	hello := &proto.Hello{Version: proto.Version, Ticket: proto.Shown(a.ticket(seat))}
	dialer := websocket.Dialer{TLSClientConfig: a.phoneTLS(), Subprotocols: proto.Subprotocols(hello)}
	ws, _, err := dialer.Dial("wss://"+a.venue.Links[0].Public+proto.PathURL, nil)
	rig.Must(a.t, err)
	var granted atomic.Int64
	go func() {
		for _, frame, err := ws.ReadMessage(); err == nil; _, frame, err = ws.ReadMessage() {
			_ = proto.Each(frame, func(m proto.Message) error {
				if m, ok := m.(*proto.Granted); ok {
					granted.Store(int64(m.Grant.Rung))
				}
				return nil
			})
		}
	}()
	go func() {
		defer ws.Close()
		for turn := seat; ; turn++ {
			replay, rung := replays[turn%len(replays)], plan.Rung(granted.Load())
			report := plan.Report{Phase: plan.Playing, MaxRung: a.venue.Ladder.Top(), Held: rung, BufferMs: 4000, Paths: []plan.Path{{}}}
			frame := proto.Append(proto.Append(nil, &proto.Report{Report: report}), &proto.Watch{Viewing: turn, Feed: replay.FullName})
			for seq := range replay.Length - 1 {
				frame = proto.Append(frame, &proto.Request{ID: seq, Take: media.ParseID(replay.FullName).Take, Seq: seq, Rung: rung})
			}
			if ws.WriteMessage(websocket.BinaryMessage, frame) != nil || !sleep.For(ctx, 400*time.Millisecond) {
				return
			}
		}
	}()
}

// A viewer may make a link fetch two segments a second. A request has the link fetch the next segment too, so that
// needs a limit as well, even for a request that is refused.
func TestOnePhoneCannotMakeALinkFetchMoreThanItMay(t *testing.T) {
	if !*slow {
		t.Skip("needs -slow, as make faults gives")
	}
	const while = 20 * time.Second
	a := newArena(t)
	a.limitBackhaul(500_000)
	a.open()
	a.film("main")
	replays := a.cutReplays("main", 6)
	fans := a.seat(15, "main")
	time.Sleep(12 * time.Second)
	measure := func() (viewing, plan.Kbps) {
		before := a.metric("o0", "kestrel_origin_sent_bytes_total") + a.metric("o1", "kestrel_origin_sent_bytes_total")
		played := fans.watch(while)
		after := a.metric("o0", "kestrel_origin_sent_bytes_total") + a.metric("o1", "kestrel_origin_sent_bytes_total")
		return played, plan.RateOf(int(after-before), while)
	}
	calm, calmKbps := measure()
	a.leaf(t.Context(), 1000, replays)
	time.Sleep(4 * time.Second)
	attacked, attackedKbps := measure()
	t.Logf("without the phone: the origins send %d kbit/s, and fans play %v", calmKbps, calm)
	t.Logf("with it:           the origins send %d kbit/s, and fans play %v", attackedKbps, attacked)

	// Two segments a second, each with the one after it, are eight times the top bitrate. This allows nearly twice that.
	if allowed := 15 * a.venue.Ladder[a.venue.Ladder.Top()]; attackedKbps > calmKbps+allowed {
		t.Errorf("one phone makes the origins send %d kbit/s more", attackedKbps-calmKbps)
	}
	if attacked.longStalls > 0 || attacked.kbps < calm.kbps*3/4 {
		t.Error("one phone spoils the others' video")
	}
}
