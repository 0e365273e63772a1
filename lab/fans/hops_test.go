package fans

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// hopWire is that of every hop: a gate that carries one node's connections to another.
var hopWire = rig.Wire{Packet: 1460, ReadBuffer: 32 << 10}

func (h *fansHall) between(dialling, dialled []string) (hops []*rig.Gate) {
	for _, a := range dialling {
		for _, b := range dialled {
			if e := h.hops[[2]string{a, b}]; e != nil {
				hops = append(hops, e)
			}
		}
	}
	return hops
}

// cut stops all that passes between some nodes and others that they dial, and returns what mends it.
func (h *fansHall) cut(dialling, dialled []string) (mend func()) {
	set := func(to func(*rig.Gate)) {
		for _, e := range h.between(dialling, dialled) {
			to(e)
		}
	}
	set((*rig.Gate).Shut)
	return func() { set((*rig.Gate).Open) }
}

// narrow has all that some nodes fetch from others share one wire of a given rate.
func (h *fansHall) narrow(dialling, dialled []string, kbps plan.Kbps) (mend func()) {
	set := func(line *rig.Line) {
		for _, e := range h.between(dialling, dialled) {
			e.Narrow(line)
		}
	}
	const step = 4 << 10
	set(&rig.Line{Bytes: rate.NewLimiter(rate.Limit(kbps.Bytes(time.Second)), max(step, kbps.Bytes(10*time.Millisecond))), Step: step})
	return func() { set(nil) }
}

// originKbps waits for so many seconds, and tells the rate at which the origins sent to the links meanwhile.
func (h *fansHall) originKbps(seconds float64) plan.Kbps {
	sum := func() (bytes int) {
		for _, e := range h.between(h.names('L'), h.names('o')) {
			bytes += e.Carried()
		}
		return bytes
	}
	before := sum()
	h.wait(seconds)
	return plan.Kbps(float64(sum()-before) / 125 / seconds)
}

// intercept opens the TLS of the connections that a link makes to another node from now on, with the keys of both. Pass is given
// the side of the link, and that of the other.
func (h *fansHall) intercept(link, other string, role trust.Role, pass func(front, back net.Conn)) {
	hop, address := h.hops[[2]string{link, other}], freeport.Address(h.t)
	behind, asLink := hop.Behind(), h.keysOf(link).ClientTLS(role)
	listener, err := tls.Listen("tcp", address, h.keysOf(other).ServerTLS(trust.Link))
	rig.Must(h.t, err)
	rig.Serve(h.ctx, listener, func(front net.Conn) {
		if back, err := tls.Dial("tcp", behind, asLink); err == nil {
			defer back.Close()
			pass(front, back)
		}
	})
	hop.Divert(address)
}

// interceptPhones returns an address at which phones reach a link through the test. Greet gives the subprotocols to offer the link
// in place of the phone's. Pass is given the side of the phone, and that of the link.
func (h *fansHall) interceptPhones(link string, greet func(offered []string) []string, pass func(front, back *websocket.Conn)) (address string) {
	address, behind := freeport.Address(h.t), strings.Replace(h.url(link), "https", "wss", 1)+proto.PathURL
	listener, err := tls.Listen("tcp", address, h.keysOf(link).PhoneTLS())
	rig.Must(h.t, err)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		back, _, err := (&websocket.Dialer{TLSClientConfig: h.phoneTLS(), Subprotocols: greet(websocket.Subprotocols(r))}).Dial(behind, nil)
		if err != nil {
			return
		}
		defer back.Close()
		if front, err := (&websocket.Upgrader{Subprotocols: []string{proto.Subprotocol}}).Upgrade(w, r, nil); err == nil {
			defer front.Close()
			pass(front, back)
		}
	})}
	context.AfterFunc(h.ctx, func() { server.Close() })
	go func() { _ = server.Serve(listener) }()
	return address
}
