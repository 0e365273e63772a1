package locator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/net/datagram"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// listEvery is how often an access point is asked for its stations. That gives their rates, and makes up for lost events.
	listEvery = 2 * time.Second
	// answerWithin ends the connection, since nothing tells a late answer from the next.
	answerWithin = 2 * time.Second
	// leastPackets must have gone to a station between two lists for its rate to count. An idle one's is that of its last, slow, management frame.
	leastPackets = 20
)

// accessPoint is the control interface of one of hostapd's networks. It is used by one goroutine.
type accessPoint struct {
	*source
	conn          net.Conn
	cookie, radio string
	stations      map[string]*association
	buffer        [8 << 10]byte
}

type association struct {
	since, seen time.Time
	packets     int64
}

func (s *source) followHostapd(ctx context.Context) {
	a := &accessPoint{source: s, stations: map[string]*association{}}
	for more := true; more; more = sleep.For(ctx, time.Second) {
		if err := a.follow(ctx); ctx.Err() == nil {
			s.report(err)
		}
	}
}

func (a *accessPoint) follow(ctx context.Context) (err error) {
	network, dialer := "udp", net.Dialer{}
	if path.IsAbs(a.name) {
		network, dialer.LocalAddr = "unixgram", &net.UnixAddr{Net: "unixgram", Name: "@kestrel-" + rand.Text()}
	}
	conn, err := dialer.DialContext(ctx, network, a.name)
	if err != nil {
		return err
	}
	defer conn.Close()
	datagram.StampArrivals(conn.(syscall.Conn))
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if a.conn, a.cookie = conn, ""; network == "udp" {
		if a.cookie, err = a.ask("GET_COOKIE"); err != nil {
			return err
		}
		a.cookie += " "
	}
	for {
		for _, step := range []func() error{a.attach, a.list, a.listen} {
			if err := step(); err != nil {
				return err
			}
		}
	}
}

var bssidLine = regexp.MustCompile(`(?m)^bssid\[\d+\]=(.+)$`)

// attach is repeated, since hostapd drops a listener that has been slow. All networks in its status are on one radio.
func (a *accessPoint) attach() error {
	status, err := a.ask("STATUS")
	if err != nil {
		return err
	}
	var names []string
	for _, match := range bssidLine.FindAllStringSubmatch(status, -1) {
		names = append(names, match[1])
	}
	if names == nil {
		return fmt.Errorf("the status has no bssid: %.60q", status)
	}
	a.radio = a.radioAmong(names)
	_, err = a.ask("ATTACH")
	return err
}

func (a *accessPoint) listen() error {
	a.report(nil)
	if _, err := a.read(listEvery); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

func (a *accessPoint) ask(command string) (string, error) {
	_ = a.conn.SetWriteDeadline(time.Now().Add(answerWithin))
	if _, err := a.conn.Write([]byte(a.cookie + command)); err != nil {
		return "", err
	}
	return a.read(answerWithin)
}

// read acts on events, such as "<3>AP-STA-CONNECTED MAC", until something else comes.
func (a *accessPoint) read(within time.Duration) (string, error) {
	deadline := time.Now().Add(within)
	_ = a.conn.SetReadDeadline(deadline)
	for {
		n, _, arrived, err := datagram.Receive(a.conn, a.buffer[:])
		if time.Since(deadline) > time.Second { // hostapd may have dropped events, or its listener
			return "", errors.New("the locator has been paused")
		}
		text := strings.TrimSpace(string(a.buffer[:max(n, 0)]))
		if err != nil || !strings.HasPrefix(text, "<") {
			return text, err
		}
		switch words := strings.Fields(text); {
		case len(words) < 2:
		case strings.HasSuffix(words[0], ">AP-STA-CONNECTED"):
			a.stations[words[1]] = &association{since: arrived, seen: time.Now()}
			a.tell(locations.Station{MAC: words[1], Radio: a.radio, Since: arrived})
		case strings.HasSuffix(words[0], ">AP-STA-DISCONNECTED"):
			a.leave(words[1])
		}
	}
}

func (a *accessPoint) leave(mac string) {
	if known := a.stations[mac]; known != nil {
		delete(a.stations, mac)
		a.tell(locations.Station{MAC: mac, Radio: a.radio, Since: known.since, Left: true})
	}
}

func (a *accessPoint) list() error {
	began, listed := time.Now(), map[string]bool{}
	for command := "STA-FIRST"; ; {
		asked := time.Now()
		answer, err := a.ask(command)
		if err != nil {
			return err
		} else if answer == "" {
			break
		}
		mac, _, _ := strings.Cut(answer, "\n")
		if _, is := venue.ParseMAC(mac); !is || listed[mac] {
			return nil // the last one has left meanwhile, so the list is not whole
		}
		a.note(asked, mac, answer)
		command, listed[mac] = "STA-NEXT "+mac, true
	}
	for mac, known := range a.stations {
		if known.seen.Before(began) {
			a.leave(mac)
		}
	}
	return nil
}

// note dates a station no later than it joined, since an access point goes on listing one that has roamed away.
func (a *accessPoint) note(asked time.Time, mac, answer string) {
	if !strings.Contains(valueOf(answer, "flags"), "[AUTHORIZED]") {
		return
	}
	since := asked.Add(-time.Duration(number(valueOf(answer, "connected_time"))+1) * time.Second) // it is rounded down
	known := a.stations[mac]
	joined := known == nil || since.Sub(known.since) > time.Second
	if joined {
		known = &association{since: since}
		a.stations[mac] = known
	}
	station, packets := locations.Station{MAC: mac, Radio: a.radio, Since: known.since}, number(valueOf(answer, "tx_packets"))
	if !joined && packets-known.packets >= leastPackets {
		station.Kbps = soloRate(100 * number(valueOf(answer, "tx_rate_info")))
	}
	known.seen, known.packets = asked, packets
	a.tell(station)
}

// valueOf finds the first word after "key=".
func valueOf(answer, key string) string {
	_, value, _ := strings.Cut(answer, "\n"+key+"=")
	value, _, _ = strings.Cut(value, "\n")
	value, _, _ = strings.Cut(value, " ")
	return value
}

// soloRate allows for preambles, acknowledgements and contention. In ns-3 they leave 0.8 of the PHY rate on 20 MHz, and 0.6 at the top of 80 MHz.
func soloRate(phyKbps int64) plan.Kbps {
	const topOf20, topOf80, fastest = 287_000, 1_201_000, 50_000_000
	phy := float64(min(max(phyKbps, 0), fastest))
	return plan.Kbps(0.5 + phy*(0.8-0.2*min(max((phy-topOf20)/(topOf80-topOf20), 0), 1)))
}
