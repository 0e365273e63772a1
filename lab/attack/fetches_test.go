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

// slow adds the long tests; no gain was measured. It is off because go test should stay quick. Turn it on before a change lands
// (journal/test-time.md).
var slow = flag.Bool("slow", false, "also run the tests that take over a minute, as make test-full does")

// cutReplays makes replays of a camera's whole window.
func (a *arena) cutReplays(camera string, count int) (replays []ingest.Status) {
	operator := a.ClientOf(a.Venue, node.OperatorFolder)
	for i := range count {
		_, err := operator.Cut(a.t.Context(), ingest.Cut{Name: fmt.Sprint("goal-", i), Feed: camera, Seconds: a.Venue.WindowSeconds})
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

// leaf is a phone that leafs through the replays. It asks for one slice of as many segments as it may, only ever at its
// granted rung, and keeps under the limit on messages. It stops when ctx ends.
func (a *arena) leaf(ctx context.Context, seat int, replays []ingest.Status) {
	hello := &proto.Hello{Version: proto.PhoneVersion, Ticket: proto.Shown(a.Ticket(seat), plan.EdgeID(a.Venue.Links[0].ID))}
	dialer := websocket.Dialer{TLSClientConfig: a.PhoneTLS(), Subprotocols: proto.Subprotocols(hello)}
	ws, _, err := dialer.Dial("wss://"+a.Venue.Links[0].Public+proto.PathURL, nil)
	rig.Must(a.t, err)
	var granted atomic.Int64
	go func() {
		for _, frame, err := ws.ReadMessage(); err == nil; _, frame, err = ws.ReadMessage() {
			_ = proto.Each(frame, func(m proto.Message) error {
				if m, ok := m.(*proto.Status); ok {
					granted.Store(int64(m.Granted.Grant.Rung))
				}
				return nil
			})
		}
	}()
	go func() {
		defer ws.Close()
		for turn := seat; ; turn++ {
			replay, rung := replays[turn%len(replays)], plan.Rung(granted.Load())
			report := plan.Report{Phase: plan.Playing, MaxRung: a.Venue.Ladder.Top(), Held: rung, BufferMs: 4000, Paths: []plan.Path{{}}}
			wants := &proto.Subscription{Viewing: turn, Feed: replay.FullName, Take: media.ParseID(replay.FullName).Take, PartTime: media.PartTime}
			for i := range proto.MaxWishes {
				seq := (turn/len(replays)*proto.MaxWishes + i) % replay.Length
				wants.Wishes = append(wants.Wishes, proto.Wish{Seq: seq, Rung: rung, Slices: proto.PartSlices{1}})
			}
			frame := proto.Append(proto.Append(nil, &proto.Report{Report: report}), wants)
			if ws.WriteMessage(websocket.BinaryMessage, frame) != nil || !sleep.For(ctx, 400*time.Millisecond) {
				return
			}
		}
	}()
}

// A viewer may make a link fetch two segments a second. That holds however little of them it wishes for.
func TestOnePhoneCannotMakeALinkFetchMoreThanItMay(t *testing.T) {
	if !*slow {
		t.Skip("needs -slow, as make test-full gives")
	}
	const while = 20 * time.Second
	a := newArena(t)
	a.limitBackhaul(500_000)
	a.Open()
	a.film("main")
	replays := a.cutReplays("main", 6)
	fans := a.seat(15, "main")
	time.Sleep(12 * time.Second)
	measure := func() (viewing, plan.Kbps) {
		before := a.Metric("o0", "kestrel_origin_sent_bytes_total") + a.Metric("o1", "kestrel_origin_sent_bytes_total")
		played := fans.watch(while)
		after := a.Metric("o0", "kestrel_origin_sent_bytes_total") + a.Metric("o1", "kestrel_origin_sent_bytes_total")
		return played, plan.RateOf(int(after-before), while)
	}
	calm, calmKbps := measure()
	a.leaf(t.Context(), 1000, replays)
	time.Sleep(4 * time.Second)
	attacked, attackedKbps := measure()
	t.Logf("without the phone: the origins send %d kbit/s, and fans play %v", calmKbps, calm)
	t.Logf("with it:           the origins send %d kbit/s, and fans play %v", attackedKbps, attacked)

	top := a.Venue.Ladder[a.Venue.Ladder.Top()]
	if calm.segments < 15*int(while/plan.SegmentTime)*3/4 || calmKbps < top/2 || attackedKbps < calmKbps+top/2 {
		t.Fatal("too little was played or fetched for the test to mean much")
	}
	// Two segments a second are four times the top bitrate. A viewer may also have saved up 6 s of that.
	if most := 4 * top * plan.Kbps((while + proto.MostBuffer).Seconds()) / plan.Kbps(while.Seconds()); attackedKbps > calmKbps+most {
		t.Errorf("one phone makes the origins send %d kbit/s more", attackedKbps-calmKbps)
	}
	if attacked.longStalls > 0 || attacked.kbps < calm.kbps*3/4 {
		t.Error("one phone spoils the others' video")
	}
}
