package fans

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// tamper has a stolen link alter a third of the parts that it passes to another, in the video or in the header.
func (h *fansHall) tamper(parent, child string, altered *atomic.Int64) {
	h.intercept(child, parent, trust.Link, func(front, back net.Conn) {
		go func() { _, _ = io.Copy(back, front); back.Close() }()
		in, rng := bufio.NewReader(back), rand.New(rand.NewPCG(*seed, uint64(altered.Load())))
		var err error
		for line := ""; line != "\r\n" && err == nil; _, _ = io.WriteString(front, line) {
			line, err = in.ReadString('\n')
		}
		for frame := []byte(nil); err == nil; {
			if frame, err = proto.ReadFramed(in, frame, proto.MaxControlFrame); err != nil {
				return
			}
			err = proto.Each(frame, func(m proto.Message) error {
				if part, is := m.(*proto.Supplied); is && len(part.Video) > 0 && rng.IntN(3) == 0 {
					victim := [][]byte{part.Video, part.Video, part.Signed}[rng.IntN(3)]
					victim[rng.IntN(len(victim))] ^= 1 << rng.IntN(8)
					altered.Add(1)
				}
				_, err := front.Write(proto.AppendFramed(nil, m))
				return err
			})
		}
	})
}

// Two links alter what they relay. Stock players check nothing, so they show what their own links let through.
func TestNightTamperingParents(t *testing.T) {
	n := begin(t, fansSetup{})
	var altered atomic.Int64
	for _, parent := range []string{"L1", "L3"} {
		for _, child := range slices.DeleteFunc(n.names('L'), func(name string) bool { return name == parent }) {
			n.tamper(parent, child, &altered)
		}
		n.fail("kill", parent, 0.3) // so that the others dial it again
		n.wait(6)
	}
	n.wait(15)
	n.fail("kill", "o0", 8)
	n.wait(10)
	if n.note("%d parts were altered", altered.Load()); altered.Load() < 10 {
		t.Error("too few for the night to mean much")
	}
	n.end()
}

// poseAs talks to a controller with a link's keys, and sends it a batch each slot.
func (h *fansHall) poseAs(link, address string, roster *proto.Roster, batch func(turn int) *proto.Batch) {
	dialer, began := tls.Dialer{Config: h.keysOf(link).ClientTLS(trust.Controller)}, time.Now()
	for turn := 0; h.wait(0.1); {
		conn, err := dialer.DialContext(h.ctx, "tcp", address)
		if err != nil {
			continue
		}
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		_, err = conn.Write(proto.AppendFramed(proto.AppendFramed(nil, &proto.Join{Version: proto.Version, Clock: time.Since(began)}), &proto.Rosters{Links: []proto.Roster{*roster}}))
		for ; err == nil && h.wait(plan.Slot.Seconds()); turn++ {
			b := batch(turn)
			b.Clock = time.Since(began)
			_, err = conn.Write(proto.AppendFramed(nil, b))
		}
		conn.Close()
	}
}

// The thief of L3 knows the numbers of fans on L0 and L1, though not their secrets. He reports for them, makes up fans on their
// links, and claims a later epoch.
func TestNightForgedReports(t *testing.T) {
	n := begin(t, fansSetup{})
	n.trouble("L3")
	n.kill("L3")
	n.stocks = slices.DeleteFunc(n.stocks, func(s *fansStock) bool { return s.link == "L3" })
	victims, madeUp := []plan.ViewerID{1, 5, 9, 13}, []plan.ViewerID{7001, 7002, 7003}
	roster := &proto.Roster{Link: 3, Joined: slices.Concat(victims, madeUp)}
	batch := func(turn int) *proto.Batch {
		b := &proto.Batch{Epoch: 1_000_000, Slot: 1, Signature: strings.Repeat("x", 64)}
		b.Links = []proto.LinkBatch{{Status: plan.Status{Link: roster.Link, BookableKbps: 10_000, DeclaredKbps: 11_000}}}
		for i, viewer := range slices.Concat(victims, madeUp) {
			r := plan.Report{Viewer: viewer, Phase: plan.Playing, MaxRung: n.ladder.Top(), Paths: []plan.Path{{Link: 0}, {Link: 1}, {Link: 3, SignalKbps: 300}}}
			if i < len(victims) {
				r.MaxRung, r.Paths[0].State, r.Paths[1].State = 0, plan.Down, plan.Corrupt
			}
			if later := time.Now().Add(time.Minute).UnixMilli(); (i+turn)%3 > 0 {
				r.Seal = proto.SealOf(r, []string{"", proto.Secret("a guess", viewer)}[turn%2], later)
			}
			b.Links[0].Reports = append(b.Links[0].Reports, r)
		}
		return b
	}
	for _, c := range n.venue.Controllers {
		n.work.Go(func() { n.poseAs("L3", c.Address, roster, batch) })
	}
	n.wait(4)
	console, seen := n.console(), 0
	n.work.Go(func() { n.wait(10); n.fail("kill", n.leader(), 3) })
	for end := n.now() + 25; n.now() < end; n.wait(0.3) {
		for _, id := range slices.Concat(victims, madeUp) {
			v, err := console.Viewer(n.ctx, fmt.Sprint(id))
			if err != nil {
				continue
			}
			victim := slices.Contains(victims, id)
			if !victim {
				seen++
			}
			for _, p := range v.Paths {
				if p.ShareKbps > 0 && (p.Link == "L3") == victim || victim && (v.Rung == 0 || p.State != "up") {
					n.breach("P81", "at %.2f s the plan has %+v", n.now(), v)
				}
			}
		}
	}
	if n.note("made-up fans were seen in %d plans", seen); seen == 0 {
		t.Error("the controllers never heard the thief")
	}
	if plans := n.records("c", "plan"); plans[len(plans)-1].Epoch > 100 {
		n.breach("P80", "the epoch is %d", plans[len(plans)-1].Epoch)
	}
	n.linksLost = 1
	n.end()
}
