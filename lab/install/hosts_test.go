package install

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var (
	// work runs the playbook on booted hosts; no gain was measured. It is off because that needs root and built packages. Turn it on by
	// make test-install, after a change to deploy (journal/installing.md).
	work    = flag.String("work", "", "the folder with the hosts' Debian and the packages; tools/test-install gives it")
	cgroups = flag.String("cgroups", "", "control groups, with spaces between them, under which each host gets its own")
)

const bridge = "venue"

// run runs a command that must succeed, and returns what it printed.
func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v: %s", program, args, err, out)
	}
	return strings.TrimSpace(string(out))
}

func write(t *testing.T, path, text string) {
	t.Helper()
	rig.Must(t, os.MkdirAll(filepath.Dir(path), 0o755))
	rig.Must(t, os.WriteFile(path, []byte(text), 0o644))
}

// network is a switch with test hosts on it. The test is on it too, as the operator's machine and as the fans.
type network struct {
	t     *testing.T
	dir   string
	hosts map[string]*host
}

func newNetwork(t *testing.T, dir string) *network {
	n := &network{t: t, dir: dir, hosts: map[string]*host{}}
	rig.Must(t, syscall.Mount("tmpfs", "/run", "tmpfs", 0, "")) // for systemd-nspawn's locks, and ssh's sockets
	run(t, "ip", "link", "set", "lo", "up")
	// A bridge with no address of its own takes one of its ports', and changes it as they come and go.
	run(t, "ip", "link", "add", bridge, "address", "02:00:00:00:00:01", "up", "type", "bridge")
	run(t, "ip", "address", "add", "10.91.0.1/24", "dev", bridge)
	run(t, "ip", "address", "replace", "10.78.0.1/16", "dev", "lo") // all of them, for phoneAddress
	t.Cleanup(func() { run(t, "ip", "link", "delete", bridge) })

	run(t, "ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", filepath.Join(dir, "key"))
	write(t, filepath.Join(dir, "known_hosts"), "* "+run(t, "cat", filepath.Join(*work, "debian/etc/ssh/ssh_host_ed25519_key.pub")))
	write(t, n.sshConfig(), fmt.Sprintf("User admin\nIdentityFile %[1]s/key\nUserKnownHostsFile %[1]s/known_hosts\n", dir))
	return n
}

// phoneAddress is the test's own address as one seat on one shared link, whose subnet has 20 bits.
func phoneAddress(link plan.LinkID, seat int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 78, byte(link)<<4 | byte(seat/250), byte(1 + seat%250)})
}

func (n *network) sshConfig() string { return filepath.Join(n.dir, "ssh_config") }

// host is a container that has booted a fresh Debian, with systemd and sshd and nothing of Kestrel.
type host struct {
	*network
	name, address string
	log           *os.File
	nspawn        *exec.Cmd
	init          string // the process id of its systemd
}

func (n *network) add(name string) *host {
	log, err := os.Create(filepath.Join(n.dir, name+".log"))
	rig.Must(n.t, err)
	n.t.Cleanup(func() { log.Close() })
	h := &host{network: n, name: name, address: fmt.Sprint("10.91.0.", 10+len(n.hosts)), log: log}
	n.hosts[name] = h
	h.boot()
	n.t.Cleanup(h.destroy)
	return h
}

func (h *host) at(port int) string { return fmt.Sprint(h.address, ":", port) }

func (h *host) disk(path string) string { return filepath.Join(*work, "run/hosts", h.name, path) }

func (h *host) boot() {
	for _, folder := range []string{"upper", "work", "root"} {
		rig.Must(h.t, os.MkdirAll(h.disk(folder), 0o755))
	}
	layers := fmt.Sprintf("lowerdir=%s/debian,upperdir=%s,workdir=%s", *work, h.disk("upper"), h.disk("work"))
	rig.Must(h.t, syscall.Mount("overlay", h.disk("root"), "overlay", 0, layers))
	write(h.t, h.disk("root/etc/hostname"), h.name)
	write(h.t, h.disk("root/etc/hosts"), "127.0.0.1 localhost "+h.name)
	write(h.t, h.disk("root/etc/systemd/network/10-venue.network"), "[Match]\nName=host0\n[Network]\nLinkLocalAddressing=no\nGateway=10.91.0.1\nAddress="+h.address+"/24\n")
	write(h.t, h.disk("root/home/admin/.ssh/authorized_keys"), run(h.t, "cat", filepath.Join(h.dir, "key.pub")))

	join := ""
	for parent := range strings.FieldsSeq(*cgroups) {
		own, err := os.MkdirTemp(parent, h.name+"-")
		rig.Must(h.t, err)
		join += fmt.Sprintf("echo $$ >'%s/cgroup.procs' && ", own)
	}
	h.nspawn = exec.Command("sh", "-c", join+`exec "$@"`, "sh", "systemd-nspawn", "--boot", "--directory", h.disk("root"), "--machine", h.name,
		"--network-bridge", bridge, "--register=no", "--keep-unit", "--console=passive", "--link-journal=no", "--resolv-conf=off", "--quiet")
	h.nspawn.Stderr = h.log
	rig.Must(h.t, h.nspawn.Start())
	rig.Eventually(h.t, func() error {
		if out, err := exec.Command("ssh", "-F", h.sshConfig(), "-o", "ConnectTimeout=1", h.address, "true").CombinedOutput(); err != nil {
			return fmt.Errorf("%s has not booted: %s", h.name, out)
		}
		return nil
	})
	h.init = run(h.t, "cat", fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", h.nspawn.Process.Pid))
}

// destroy cuts the power and throws the disk away. It keeps the log.
func (h *host) destroy() {
	fmt.Fprintln(h.log, h.shell("journalctl --no-pager --output short-precise --unit 'kestrel*' || true"))
	run(h.t, "ip", "link", "delete", h.cable())
	run(h.t, "sh", "-c", "kill -KILL "+h.init)
	_ = h.nspawn.Wait() // it fails, as its container was killed
	rig.Must(h.t, syscall.Unmount(h.disk("root"), syscall.MNT_DETACH))
	rig.Must(h.t, os.RemoveAll(h.disk("")))
}

// shell runs a script as root, also while the host is off the network.
func (h *host) shell(script string) string {
	h.t.Helper()
	return run(h.t, "nsenter", "--all", "--target", h.init, "/bin/sh", "-c", script)
}

func (h *host) cable() string { return "vb-" + h.name }

// unplug has the switch drop all of the host's packets, so that nobody is told of it.
func (h *host) unplug() { run(h.t, "ip", "link", "set", h.cable(), "nomaster") }

func (h *host) plug() { run(h.t, "ip", "link", "set", h.cable(), "master", bridge) }
