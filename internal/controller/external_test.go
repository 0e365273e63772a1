package controller_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// etcdProgram tests a venue's own version of etcd; no gain was measured. It is off because that must be installed first. Turn it on
// before you use that version (journal/controller-restarts.md is about the embedded one).
var etcdProgram = flag.String("etcd", "", "an etcd to test against, in place of the one in this module")

// startEtcd runs a stock etcd cluster of three processes, which wants a client certificate.
func (h *hall) startEtcd() {
	config := h.venue.Etcd
	var peers []string
	for i := range config.Endpoints {
		peers = append(peers, fmt.Sprintf("etcd%d=http://%s", i, freeport.Address(h.t)))
	}
	for i, endpoint := range config.Endpoints {
		name, peer, _ := strings.Cut(peers[i], "=")
		command := []string{os.Args[0], "etcd"}
		if *etcdProgram != "" {
			command = []string{*etcdProgram}
		}
		h.Launch(name, append(command, "--name", name, "--data-dir", filepath.Join(h.dir, name),
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", strings.Join(peers, ","),
			"--listen-client-urls", endpoint, "--advertise-client-urls", endpoint,
			"--client-cert-auth", "--trusted-ca-file", config.CA, "--cert-file", config.Cert, "--key-file", config.Key)...)
	}
}

func (h *hall) useExternalEtcd() {
	keys, err := node.Open(filepath.Join(h.dir, "c0"), "")
	h.must(err)
	etcd := &h.venue.Etcd
	etcd.Cert, etcd.Key, etcd.CA, err = keys.Keys.StoreFiles(h.t.TempDir())
	h.must(err)
	for range 3 {
		etcd.Endpoints = append(etcd.Endpoints, "https://"+freeport.Address(h.t))
	}
	for _, name := range h.names() {
		h.must(h.venue.Save(filepath.Join(h.dir, name, node.VenueFile)))
	}
	h.startEtcd()
}

func TestAnExistingEtcdCluster(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30)
	h.useExternalEtcd()
	h.open()

	h.signal(syscall.SIGSTOP, "etcd0") // the one that every controller tries first
	h.awaitPlans()
	killed := h.leader()
	h.kill(killed)
	h.wipe(killed)
	h.awaitPlans()
	h.start(killed)
	h.awaitReady(killed)

	h.kill("etcd1")
	h.awaitWaiting(killed, "etcd")
	h.signal(syscall.SIGCONT, "etcd0")
	h.awaitPlans()
}
