package witness

import (
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// A machine is restored with all its nodes, so it must count once, however many names and addresses the venue file gives it. Two witnesses
// are on one machine if the venue file says so, if two names lead to one address, or if they give one identity.
//
// The identity is the kernel's boot id and the machine's addresses. The boot id alone would join containers, which are restored apart,
// and virtual machines that were cloned with their memory. Each loopback address counts as a machine, as in a trial on one computer.

const machineHeader = "Kestrel-Machine"

// bootID is empty if the system does not tell.
var bootID = sync.OnceValue(func() string {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	return string(boot)
})

// machineOf is the identity of the machine that has been called, or empty.
func machineOf(r *http.Request) string {
	called, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if called == nil || called.IP.IsLoopback() {
		return ""
	}
	identity.Lock()
	defer identity.Unlock()
	if identity.text == "" || time.Since(identity.readAt) > identityTime {
		identity.text, identity.readAt = readIdentity(), time.Now()
	}
	return identity.text
}

// identityTime is for how long the identity is kept. To read the addresses takes longer than all the rest of a call.
const identityTime = 5 * time.Second

var identity struct {
	sync.Mutex
	text   string
	readAt time.Time
}

func readIdentity() string {
	interfaces, err := net.InterfaceAddrs()
	if err != nil || bootID() == "" {
		return ""
	}
	var addresses []string
	for _, address := range interfaces {
		addresses = append(addresses, address.String())
	}
	slices.Sort(addresses)
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, bootID(), addresses)))
}

// machines names each witness's by the first witness that is known to be on it.
func (p *Panel) machines(remotes []*remote) (all register.Machines) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, r := range remotes {
		all = append(all, r.Node)
		if first := slices.IndexFunc(remotes[:i], r.sharesMachine); first >= 0 {
			all[i] = all[first]
		}
	}
	return all
}

func (r *remote) sharesMachine(o *remote) bool {
	sameAddress := r.host != "" && r.host == o.host && r.hostName() != o.hostName()
	return r.Machine == o.Machine || sameAddress || r.last.machine != "" && r.last.machine == o.last.machine
}

func (r *remote) hostName() string {
	host, _, _ := net.SplitHostPort(r.Address)
	return strings.ToLower(host)
}

// Twins finds the witnesses that are on an earlier one's machine under another host name, and names that one.
func (p *Panel) Twins() map[string]string {
	twins, remotes := map[string]string{}, p.current()
	for i, machine := range p.machines(remotes) {
		if first := remotes[slices.IndexFunc(remotes, func(r *remote) bool { return r.Node == machine })]; first.Machine != remotes[i].Machine {
			twins[remotes[i].Node] = machine
		}
	}
	return twins
}
