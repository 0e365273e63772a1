package edge_test

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/edge"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// linksHall is real origins and real links, with a controller that grants what the test says.
type linksHall struct {
	*rig.Rig
	t       testing.TB
	encoder *ingest.Client
	client  *http.Client
	links   []*node.Node

	mu       sync.Mutex
	rung     plan.Rung // that viewers 1 to linksViewers are granted
	stopped  bool      // no more plans are sent
	slot     uint64
	lastPlan time.Time
}

const linksViewers = 8

func linksOpenHall(t testing.TB, links int, rung plan.Rung) *linksHall {
	h := &linksHall{Rig: rig.New(t, links, nil), t: t, rung: rung}
	h.encoder = h.Client(node.EncoderFolder)
	h.client = &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	t.Cleanup(h.client.CloseIdleConnections)
	listener, err := tls.Listen("tcp", h.Venue.Controllers[0].Address, h.Keys("c0").ServerTLS(trust.Link))
	rig.Must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go h.control(conn)
		}
	}()
	h.StartOrigins()
	for i := range links {
		h.links = append(h.links, h.Start(fmt.Sprint("L", i), edge.Run))
	}
	return h
}

// control answers each of a link's batches with a plan.
func (h *linksHall) control(conn net.Conn) {
	defer conn.Close()
	_ = proto.ReadControl(conn, func(m proto.Message) error {
		var answer proto.Message = &proto.Heard{}
		switch m := m.(type) {
		case *proto.Join:
			answer = &proto.Fence{Epoch: 1}
		case *proto.Batch:
			peer, _ := trust.PeerOf(conn.(*tls.Conn).ConnectionState())
			if table := h.plan(plan.LinkID(peer.Edge), m.Clock); table != nil {
				answer = table
			}
		}
		_, err := conn.Write(proto.AppendFramed(nil, answer))
		return err
	})
}

func (h *linksHall) plan(on plan.LinkID, born time.Duration) *proto.Orders {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.stopped {
		return nil
	}
	h.slot, h.lastPlan = h.slot+1, time.Now()
	table := &proto.Orders{ID: plan.ID{Epoch: 1, Slot: h.slot}, Born: born, Tables: []proto.Table{{Link: on}}}
	for id := range plan.ViewerID(linksViewers) {
		table.Tables[0].Grants = append(table.Tables[0].Grants, plan.Grant{Viewer: id + 1, Rung: h.rung, Base: h.rung, Split: []plan.Share{{Link: on, Kbps: h.Venue.Ladder[h.rung]}}})
	}
	return table
}

// stopPlans returns when the last plan was sent.
func (h *linksHall) stopPlans() time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stopped = true
	return h.lastPlan
}

func (h *linksHall) ticket(viewer int) string {
	ticket, err := h.Authority.Ticket(strconv.Itoa(viewer), time.Hour)
	rig.Must(h.t, err)
	secret, _ := proto.SplitTicket(ticket)
	return ticket[len(secret):]
}

// feed declares a switchable take, which is a camera's if it has no length.
func (h *linksHall) feed(id media.ID, length int) ingest.Feed {
	return ingest.Feed{Name: id.String(), Length: length, Inits: slices.Repeat([][]byte{cmaf.MarkSwitchable(cmaftest.Header())}, len(h.Venue.Ladder))}
}

// part is a well-formed part of its rung's nominal size, whose bytes no other part has.
func (h *linksHall) part(ref media.Ref, index int) []byte {
	at := media.Position(0).Until(media.PositionOf(ref.Seq, index))
	chunk := cmaftest.Segment{Start: at.Seconds() + 1e-6, Frames: 6, NoKeyFrame: index > 0, Fill: byte(ref.Rung)}.Bytes()
	size := (h.Venue.Ladder[ref.Rung].Bytes(media.PartTime)/media.PartAlign + 1) * media.PartAlign
	free := append(binary.BigEndian.AppendUint32(nil, uint32(size-len(chunk))), "free"...)
	for len(chunk)+len(free) < size {
		free = fmt.Appendf(free, "%v/%d/%d ", ref, index, len(free))
	}
	return slices.Concat(chunk, free)[:size]
}

// film puts a seq's parts from one index up to another.
func (h *linksHall) film(feed ingest.Feed, seq, from, to int) error {
	parts := make([]ingest.Part, to)
	for index := range parts {
		for rung := range plan.Rung(len(h.Venue.Ladder)) {
			parts[index] = append(parts[index], h.part(media.ParseID(feed.Name).Ref(seq, rung), index))
		}
	}
	return h.encoder.PutParts(h.t.Context(), feed, seq, parts, from)
}

// get asks a link for a file under /hls/TICKET/, and follows any redirect.
func (h *linksHall) get(link int, ticket, file string) (status int, body []byte, err error) {
	response, err := h.client.Get(fmt.Sprintf("https://%s/hls/%s/%s", h.Venue.Links[link].Public, ticket, file))
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

// await waits until a link answers a request with 200.
func (h *linksHall) await(link int, ticket, file string) {
	h.t.Helper()
	rig.Eventually(h.t, func() error {
		if status, body, err := h.get(link, ticket, file); status != http.StatusOK {
			time.Sleep(100 * time.Millisecond)
			return fmt.Errorf("%s: %d %s %w", file, status, body, err)
		}
		return nil
	})
}
