package deploy

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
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
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// securitySupply opens the connection by which a link fetches from an origin or from another link.
func securitySupply(address string, config *tls.Config) (net.Conn, *bufio.Reader, error) {
	conn, err := tls.DialWithDialer(securityDialer(0), "tcp", address, config)
	if err != nil {
		return nil, nil, err
	}
	_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
	_, _ = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: kestrel\r\nConnection: Upgrade\r\nUpgrade: kestrel-supply/%d\r\n\r\n", relay.URL, proto.Version)
	in := bufio.NewReader(conn)
	response, err := http.ReadResponse(in, nil)
	if err == nil && response.StatusCode != http.StatusSwitchingProtocols {
		err = fmt.Errorf("%s answers %s", address, response.Status)
	}
	if err != nil {
		conn.Close()
		return nil, nil, err
	}
	return conn, in, conn.SetDeadline(time.Time{})
}

// securityAskOverAndOver asks for the same part as fast as it is heard. It leaves the answers to its first 500,000 fetches
// unread for a moment, which is within what a node will queue for it.
func securityAskOverAndOver(ctx context.Context, address string, config *tls.Config, fetch *proto.Fetch, asked *atomic.Int64) {
	const batch = 1000
	fetches := bytes.Repeat(proto.AppendFramed(nil, fetch), batch)
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		conn, in, err := securitySupply(address, config)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		_, err = conn.Write(proto.AppendFramed(nil, fetch))
		time.Sleep(500 * time.Millisecond) // so that a link has the part
		for sent := 0; err == nil; sent += batch {
			if sent == 500_000 {
				go func() { _, _ = io.Copy(io.Discard, in) }()
			}
			_, err = conn.Write(fetches)
			asked.Add(batch)
		}
		stop()
		conn.Close()
	}
}

// A stolen link may worsen service only for the phones that reach it. Here it asks the others, over its one connection to
// each, for the last part of a replay. That part has no bytes, as in any replay whose end is marked inside a segment.
//
//suite:test takes=50s
func TestAStolenLinkCannotStallFansWhoDoNotReachIt(t *testing.T) {
	for _, victims := range []string{"origins", "links"} {
		t.Run("by asking the "+victims, func(t *testing.T) {
			h := securityHall(t, func(v *venue.Venue) { v.Ladder = plan.Ladder{800, 1400} })
			securityServe(h, "c0", "o0", "o1", "L0", "L1")
			h.film()
			operator := h.ClientOf(h.venue, node.OperatorFolder)
			defer operator.Close()
			feeds, err := operator.Feeds(t.Context())
			rig.Must(t, err)
			_, err = operator.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: feeds[0].FullName, FirstSeq: new(0), Parts: 15})
			rig.Must(t, err)
			feeds, err = operator.Feeds(t.Context())
			rig.Must(t, err)
			replay := feeds[slices.IndexFunc(feeds, func(f ingest.Status) bool { return f.Length > 0 })]
			fetch := &proto.Fetch{Ref: media.ParseID(replay.FullName).Ref(1, 0), From: media.Parts - 1}

			fan := h.seat(h.tickets("1")[0], 0, 1)
			h.wantPlaying(t, 0)
			time.Sleep(4 * time.Second)
			h.mu.Lock()
			fan.stalls = nil
			h.mu.Unlock()

			addresses := []string{h.venue.Origins[0].Address, h.venue.Origins[1].Address}
			if victims == "links" {
				addresses = []string{h.venue.Links[0].Address, h.venue.Links[1].Address}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			var thief sync.WaitGroup
			var asked atomic.Int64
			for _, address := range addresses {
				thief.Go(func() { securityAskOverAndOver(ctx, address, h.showing("L2"), fetch, &asked) })
			}
			thief.Wait()

			h.mu.Lock()
			defer h.mu.Unlock()
			stalls := append(fan.stalls, time.Since(fan.last.Plays)-fan.last.PlayTime)
			if t.Logf("the thief sent %d fetches, and the stalls were %v", asked.Load(), stalls); slices.Max(stalls) > time.Second {
				t.Errorf("a fan on two honest links stalled for %v", slices.Max(stalls))
			}
		})
	}
}
