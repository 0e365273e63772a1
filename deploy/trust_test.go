package deploy

import (
	"crypto/tls"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// grab is a greedy phone on one link. It asks for the top rung over and over, due at once, until the time is up or the
// link hangs up, and returns the bytes of video that it got. The greeting goes with the dial.
func (h *hall) grab(t *testing.T, link int, lasting time.Duration, greeting ...proto.Message) (bytes int) {
	h.mu.Lock()
	take, seq := h.fans[0].last.Ref.Take, h.fans[0].last.Ref.Seq
	h.mu.Unlock()
	dialer := websocket.Dialer{TLSClientConfig: h.phoneTLS(), Subprotocols: proto.Subprotocols(greeting...)}
	ws, _, err := dialer.Dial("wss://"+h.venue.Links[link].Public+proto.PathURL, nil)
	if err != nil {
		t.Error(err)
		return 0
	}
	defer ws.Close()
	send := func(m proto.Message) { _ = ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, m)) } // the reader notices
	top := h.venue.Ladder.Top()
	all := proto.Wish{Seq: seq - 1, Rung: top}
	for i := range all.Slices {
		all.Slices[i] = media.AllSlices
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	done := make(chan struct{})
	defer close(done)
	asking.Go(func() {
		for beat := time.Tick(plan.Slot / 2); ; {
			send(&proto.Report{Report: plan.Report{Phase: plan.Playing, MaxRung: top, BufferMs: 4000, Paths: []plan.Path{{Link: 0}, {Link: 1}, {Link: 2}}}})
			send(&proto.Subscription{Viewing: 1, Feed: "main", Take: take, Seen: math.MaxInt32, Wishes: []proto.Wish{all}})
			select {
			case <-beat:
			case <-done:
				return
			}
		}
	})
	for _ = ws.SetReadDeadline(time.Now().Add(lasting)); ; {
		_, frame, err := ws.ReadMessage()
		if err != nil {
			return bytes
		}
		_ = proto.Each(frame, func(m proto.Message) error {
			if piece, ok := m.(*proto.Piece); ok {
				bytes += len(piece.Video)
			}
			return nil
		})
	}
}

func hello(ticket string) *proto.Hello {
	return &proto.Hello{Version: proto.PhoneVersion, Ticket: ticket}
}

func (h *hall) badTickets(t *testing.T) {
	stranger, err := trust.NewAuthority(t.TempDir())
	rig.Must(t, err)
	forged, err := stranger.Ticket("0", time.Hour)
	rig.Must(t, err)
	h.secrets = append(h.secrets, forged)
	if bytes := h.grab(t, 0, time.Minute); bytes > 0 {
		t.Errorf("a phone that showed no ticket got %d bytes", bytes)
	}
	playlist := func(ticket string) int {
		status, _ := ask(h.phoneTLS(), http.MethodGet, "https://"+h.venue.Links[0].Public+"/hls/"+ticket+"/main/index.m3u8", "")
		return status
	}
	refused := playlist("none")
	if refused != http.StatusUnauthorized && refused != http.StatusForbidden || playlist(h.tickets("0")[0]) == refused {
		t.Errorf("HLS answers %d to a bad ticket, which must be a refusal that a good one does not get", refused)
	}
	for kind, ticket := range map[string]string{"forged": forged, "expired": h.tickets("--life=-1s", "0")[0]} {
		if bytes, status := h.grab(t, 0, time.Minute, hello(ticket)), playlist(ticket); bytes > 0 || status != refused {
			t.Errorf("a %s ticket got %d bytes, and %d from HLS", kind, bytes, status)
		}
	}
}

// sharedTicket has twelve connections take all that they can get on one ticket.
func (h *hall) sharedTicket(t *testing.T) {
	const lasting = 4 * plan.SegmentTime
	ticket := h.tickets("shared")[0]
	var phones sync.WaitGroup
	var bytes atomic.Int64
	for i := range 12 {
		phones.Go(func() { bytes.Add(int64(h.grab(t, i%3, lasting, hello(ticket)))) })
	}
	rig.Eventually(t, func() error {
		if s := h.status(); s.Viewers.Total != len(h.fans)+1 || s.Links[0].Phones+s.Links[1].Phones+s.Links[2].Phones != 2*len(h.fans)+12 {
			return fmt.Errorf("with %d honest fans the hall has %+v on %+v", len(h.fans), s.Viewers, s.Links)
		}
		return nil
	})
	h.wantPlaying(t, fairRung)
	phones.Wait()
	h.wantPlaying(t, fairRung)
	// Twelve viewers' shares would be a quarter of the hall.
	got, twelve := plan.RateOf(int(bytes.Load()), lasting), plan.Kbps(12*kbpsPerSeat)
	if t.Logf("together they took %d kbit/s, where a seat has %d", got, kbpsPerSeat); got == 0 || got > twelve*2/3 {
		t.Errorf("twelve phones on one ticket took %d kbit/s", got)
	}
}

// showing has a node's certificate, and trusts any server.
func (h *hall) showing(folder string) *tls.Config { return trustingAnyone(h.keys(folder)) }

func trustingAnyone(keys *trust.Keys) *tls.Config {
	config := keys.ClientTLS("")
	config.VerifyConnection, config.ServerName = nil, operator.ServerName
	return config
}

func (h *hall) stolenLink(t *testing.T) {
	c, o := h.venue.Controllers[0], h.venue.Origins[0]
	for _, door := range []struct{ what, owner, method, url, body string }{
		{"the store", "c1", http.MethodGet, "https://" + c.Peer + "/members", ""},
		{"the operator's API", node.OperatorFolder, http.MethodGet, "https://" + c.Console + "/api/v1/status", ""},
		{"declaring a feed", node.EncoderFolder, http.MethodPut, "https://" + o.Address + "/v1/feeds/other~000000000001", "{}"},
		{"publishing a segment", node.EncoderFolder, http.MethodPut, "https://" + o.Address + "/v1/feeds/other~000000000001/0/0", "video"},
		{"cutting a replay", node.OperatorFolder, http.MethodPost, "https://" + o.Address + "/v1/replays", `{"name":"goal","feed":"main","seconds":2}`},
	} {
		if status, answer := ask(h.showing("L0"), door.method, door.url, door.body); status != 0 && status != http.StatusForbidden {
			t.Errorf("%s answers a link with %d: %s", door.what, status, answer)
		}
		if status, answer := ask(h.showing(door.owner), door.method, door.url, door.body); status/100 != 2 {
			t.Errorf("%s answers %s with %d: %s", door.what, door.owner, status, answer)
		}
	}
	h.forgePlans(t)
}

// forgePlans has a link dial an impostor, who has another link's certificate, as one of its controllers.
func (h *hall) forgePlans(t *testing.T) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", h.keys("L0").ServerTLS(trust.Link))
	rig.Must(t, err)
	defer listener.Close()
	give := func(v *venue.Venue) {
		rig.Must(t, v.Save(h.path("hall", "L1", node.VenueFile)))
		h.reload(t, "L1")
	}
	misled := *h.venue
	misled.Controllers = slices.Concat(misled.Controllers, []venue.Controller{
		{Name: "impostor", Address: listener.Addr().String()}, {Name: "odd-one", Address: freeport.Address(t)},
	})
	give(&misled)
	defer give(h.venue)

	conn, err := listener.Accept()
	rig.Must(t, err)
	defer conn.Close()
	if _, err := conn.Write(proto.AppendFramed(nil, &proto.Orders{ID: plan.ID{Epoch: 99, Slot: 1}, Tables: []proto.Table{{}}})); err == nil {
		t.Error("a link shook hands with another link that posed as its controller")
	}
}

func (h *hall) strangers(t *testing.T) {
	password := h.Authority.Password()
	for _, c := range h.venue.Controllers {
		for _, call := range []string{"GET status", "GET viewers/0", "PUT links/L0/drain", "POST replays"} {
			method, path, _ := strings.Cut(call, " ")
			url := "https://" + c.Console + "/api/v1/" + path
			for _, headers := range [][]string{nil, {"Authorization", "Bearer " + h.secrets[1]}, {"Cookie", "__Host-kestrel=" + h.secrets[1]}} {
				if status, _ := ask(h.phoneTLS(), method, url, `{"drain":true}`, headers...); status != http.StatusUnauthorized {
					t.Errorf("%s with a fan's ticket, or nothing, got %d", call, status)
				}
			}
			for _, from := range [][]string{{"Sec-Fetch-Site", "cross-site"}, {"Sec-Fetch-Site", "same-site"}, {"Origin", "https://" + h.venue.Links[0].Public}} {
				status, _ := ask(h.phoneTLS(), method, url, `{"drain":true}`, append(from, "Authorization", "Bearer "+password)...)
				if want := map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[method == http.MethodGet]; status != want {
					t.Errorf("%s from %v got %d, want %d", call, from, status, want)
				}
			}
		}
		bare := &tls.Config{InsecureSkipVerify: true, ServerName: operator.ServerName}
		if status, _ := ask(bare, http.MethodGet, "https://"+c.Console+"/api/v1/status", ""); status != 0 {
			t.Errorf("asking for the operators' handshake without a certificate got %d", status)
		}
	}
	if status, _ := ask(&tls.Config{InsecureSkipVerify: true}, http.MethodPut, "https://"+h.venue.Origins[0].Address+"/v1/feeds/mine", "{}"); status != 0 {
		t.Errorf("ingest answered a stranger with %d", status)
	}
}

func (h *hall) secretsKept(t *testing.T) {
	rig.Must(t, filepath.WalkDir(h.path("hall"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() == node.DataFolder {
			return filepath.SkipDir
		}
		if info, err := entry.Info(); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is not private: %v", path, err)
		}
		text, _ := os.ReadFile(path)
		if _, key, ok := strings.Cut(string(text), "BEGIN PRIVATE KEY-----\n"); ok {
			h.secrets = append(h.secrets, key[:60])
		}
		return nil
	}))
	for _, n := range h.Nodes() {
		_, metrics := ask(nil, http.MethodGet, "http://"+n.Ops+"/metrics", "")
		said := h.log(n.Name) + metrics
		for _, secret := range h.secrets {
			if strings.Contains(said, secret[strings.LastIndex(secret, ".")+1:]) {
				t.Errorf("%s gave away %s", n.Name, secret)
			}
		}
	}
}
