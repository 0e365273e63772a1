package fans

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// hwsim tries the locator against a real hostapd; no gain was measured. It is off because the test takes over the machine's network. Only
// make hwsim should turn it on, after a change to a source of the locator (journal/locator.md).
var hwsim = flag.Bool("hwsim", false, "this is the guest of tools/hwsim, whose network the test may change")

const (
	hwsimAccessPoint = `interface=wlan%d
channel=%d
bridge=br0
ctrl_interface=/tmp/hostapd
ssid=hall
hw_mode=g
ieee80211n=1
wmm_enabled=1
wpa=2
rsn_pairwise=CCMP
wpa_passphrase=kestrelhall
wpa_key_mgmt=%s
mobility_domain=a1b2
ft_psk_generate_local=1
acct_server_addr=127.0.0.1
acct_server_shared_secret=%s
nas_identifier=ap%[1]d
`
	hwsimPhone = `ctrl_interface=/tmp/supplicant
p2p_disabled=1
freq_list=2412 2437
network={
ssid="hall"
psk="kestrelhall"
key_mgmt=%s
}
`
)

func TestAPhonePlaysThroughRoamsBetweenRealAccessPoints(t *testing.T) {
	if !*hwsim {
		t.Skip("make hwsim runs it")
	}
	// The phone's radio is in this process's network namespace, so that its packets cross the air.
	pid := shell(t, `brctl addbr br0; ip link set br0 address 02:aa:00:00:00:01 up; ip addr add 192.0.2.1/24 dev br0
		printf '#!/bin/sh\nip addr add $ip/24 dev wlan2\n' >/tmp/bound; chmod +x /tmp/bound
		unshare -n sleep 999 >/dev/null 2>&1 &
		while [ $(readlink /proc/$!/ns/net) = $(readlink /proc/self/ns/net) ]; do sleep 0.1; done
		iw phy phy2 set netns $!; echo $!`)
	t.Run("radius", func(t *testing.T) { roamOnAir(t, pid, "WPA-PSK", venue.Locator{RadiusPort: 1813}) })
	t.Run("hostapd with 802.11r", func(t *testing.T) {
		roamOnAir(t, pid, "FT-PSK", venue.Locator{Hostapd: []string{"/tmp/hostapd/wlan0", "/tmp/hostapd/wlan1"}})
	})
}

func shell(t *testing.T, script string) string {
	t.Helper()
	out, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
	return strings.TrimSpace(string(out))
}

func roamOnAir(t *testing.T, pid, keys string, sources venue.Locator) {
	sources.Leases = []string{t.TempDir() + "/leases"}
	h := fansOpen(t, fansSetup{edges: 2, links: 2, linkKbps: 100_000, ladder: plan.Ladder{100, 200}, edit: func(v *venue.Venue) {
		v.WiFi = venue.WiFi{Subnets: []string{"192.0.2.0/24"}, Locator: sources}
		for i := range 2 {
			v.Links[i].Subnets, v.Links[i].Air, v.Links[i].Aliases = nil, 0.8, []string{fmt.Sprintf("02:00:00:00:%02d:00", i)}
			v.Edges[i].Public = "192.0.2.1" + venue.PortOf(v.Edges[i].Public)
		}
	}})
	h.Launch("locator", h.Program(), "locator", "--dir", h.path(node.LocatorFolder))
	h.Launch("dnsmasq", "dnsmasq", "-d", "--port=0", "--no-ping", "--dhcp-range=192.0.2.50,192.0.2.60", "--dhcp-leasefile="+sources.Leases[0])
	defer func() {
		if t.Failed() {
			t.Log(h.Log("locator"), h.Log("dnsmasq"), h.Log("ap0"), h.Log("ap1"), h.Log("e0"), h.Log("c0"))
		}
	}()
	secret, err := os.ReadFile(h.path(node.LocatorFolder, node.RadiusSecretFile))
	rig.Must(t, err)
	launch := func(name string, settings []byte, command ...string) {
		rig.Must(t, os.WriteFile(h.path(name), settings, 0o600))
		h.Launch(name, append(command, h.path(name))...)
	}
	for i := range 2 {
		launch(fmt.Sprint("ap", i), fmt.Appendf(nil, hwsimAccessPoint, i, 1+5*i, keys, secret), "hostapd")
	}
	shell(t, "until iw wlan0 info | grep ssid && iw wlan1 info | grep ssid; do sleep 0.2; done")
	launch("supplicant", fmt.Appendf(nil, hwsimPhone, keys), "nsenter", "-n", "-t", pid, "--", "wpa_supplicant", "-i", "wlan2", "-c")
	onPhone := "nsenter -n -t " + pid + " -- "
	cli := onPhone + "wpa_cli -p /tmp/supplicant -i wlan2 "
	shell(t, "until "+cli+"status | grep COMPLETED; do sleep 0.5; done;"+onPhone+"ip addr flush dev wlan2;"+onPhone+"udhcpc -qn -i wlan2 -s /tmp/bound")
	radio := strings.Count(shell(t, cli+"status"), "bssid=02:00:00:00:01:00")

	fan := h.phoneIn("/proc/" + pid + "/ns/net")
	defer func() { t.Logf("the phone: %+v", fan.Status()) }()
	h.film("main")
	h.wait(5)
	fan.tap("main")
	h.awaitGrants("at first", map[string]plan.Kbps{fmt.Sprint("L", radio): 200})
	h.wait(3)
	from := h.now()
	for range 2 {
		radio = 1 - radio
		began := h.now()
		shell(t, fmt.Sprintf("%sroam 02:00:00:00:%02d:00 | grep OK", cli, radio))
		h.awaitGrants("after a roam", map[string]plan.Kbps{fmt.Sprint("L", radio): 200})
		t.Logf("the records show its grant on L%d alone after %.1f s", radio, h.now()-began)
		h.wait(4)
	}
	h.wantNoStall([]*fansPhone{fan}, from)
	h.verdict()
}

// phoneIn opens one whose sockets are in a network namespace.
func (h *fansHall) phoneIn(namespace string) *fansPhone {
	file, err := os.Open(namespace)
	rig.Must(h.t, err)
	_, ticket, _ := h.newFan()
	p := &fansPhone{h: h, name: "phone", links: []string{"L0"}}
	config := viewer.Config{Ticket: ticket, ManifestKeys: h.keys, OnPart: p.onPart, Paths: []viewer.Path{{}}}
	for _, e := range h.venue.Edges {
		config.Edges = append(config.Edges, viewer.Edge{ID: e.ID, Address: e.Public})
	}
	config.DialContext = func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		done := make(chan struct{})
		go func() {
			runtime.LockOSThread() // the thread ends with the goroutine, and so would the nodes that it has started
			if err = unix.Setns(int(file.Fd()), unix.CLONE_NEWNET); err == nil {
				conn, err = new(net.Dialer).DialContext(ctx, network, address)
			}
			close(done)
			<-h.ctx.Done()
		}()
		<-done
		return conn, err
	}
	p.Viewer = h.OpenFan(config)
	h.phones = append(h.phones, p)
	return p
}
