package edge

import (
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestOnlyAPhoneThatStopsWatchingSaysGoodbye(t *testing.T) {
	t.Parallel()
	h := newHall(t)
	reset := func(ws *websocket.Conn) error { return ws.NetConn().(*tls.Conn).NetConn().Close() }
	told := 0
	for viewer, c := range []struct {
		name  string
		phase plan.Phase
		path  plan.PathState
		end   func(*websocket.Conn) error
		want  int
	}{
		{"its edge stops", plan.Playing, plan.Up, func(ws *websocket.Conn) error {
			for _, w := range h.workers {
				w.tell(func(time.Duration) { w.tick(); w.endPaths(true) })
			}
			return ws.Close()
		}, 0},
		{"it leaves", plan.Idle, plan.Down, (*websocket.Conn).Close, 1},
		{"its page is closed", plan.Playing, plan.Up, func(ws *websocket.Conn) error { return ws.WriteMessage(websocket.CloseMessage, nil) }, 1},
		{"its app is killed", plan.Playing, plan.Up, reset, 1},
		{"it gives up a path that is down", plan.Playing, plan.Down, (*websocket.Conn).Close, 0},
		{"only its hang-up gets through", plan.Playing, plan.Up, func(ws *websocket.Conn) error {
			for _, w := range h.workers {
				w.tell(func(time.Duration) { w.tick() })
			}
			time.Sleep(2 * leavesWithin)
			return reset(ws)
		}, 0},
	} {
		ws, _, err := dialer(proto.Subprotocols(h.hello(viewer))).Dial(h.url, nil)
		rig.Must(t, err)
		defer ws.Close()
		_, _, err = ws.ReadMessage()
		rig.Must(t, err)
		report := &proto.Report{Report: plan.Report{Phase: c.phase, Paths: []plan.Path{{State: c.path}}}}
		rig.Must(t, ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, report)))
		for _, w := range h.workers {
			w.tell(func(time.Duration) { w.tick() })
		}
		time.Sleep(plan.Slot)
		report.Stamp = time.Hour // so that it never seems held up
		rig.Must(t, ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, report)))
		_ = c.end(ws)
		rig.Eventually(t, func() (err error) {
			for _, w := range h.workers {
				w.tell(func(time.Duration) {
					if len(w.phones) > 0 {
						err = errors.New("the edge still has the phone")
					}
				})
			}
			return err
		})
		m, count := h.goodbyes.Since(told)
		if count-told != c.want || m != nil && m.List[0].Viewer != plan.ViewerID(viewer) {
			t.Errorf("%s: the goodbyes are %+v", c.name, m)
		}
		told = count
	}
}

func TestReportsThatAFlapLetsThroughShowNoPathThatWorks(t *testing.T) {
	var p parting
	report := func(stamp, arrival time.Duration) bool {
		p.take(arrival, &proto.Report{Stamp: stamp, Report: plan.Report{Phase: plan.Playing, Paths: []plan.Path{{State: plan.Up}}}})
		return arrival < p.until
	}
	if report(plan.Slot, plan.Slot) || !report(time.Second, time.Second) || report(2*time.Second, 5*time.Second) || report(3*time.Second, 5*time.Second) || !report(8*time.Second, 8*time.Second) {
		t.Errorf("it has %+v", p)
	}
}
