package fans

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// judgeCanStop asks of every node, as the playbook does, and wants leave for just those that are named.
func (n *night) judgeCanStop(state, without string, spared ...string) {
	for _, name := range slices.Concat(n.names('c'), n.names('o'), n.names('L')) {
		arguments := []string{"can-stop", name}
		if without != "" {
			arguments = append(arguments, "--without", without)
		}
		if said, err := n.command(node.OperatorFolder, arguments...); name != without && (err == nil) != slices.Contains(spared, name) {
			n.breach("P74", "at %.2f s, %s, kestrel %v gives %v: %s", n.now(), state, arguments, err, said)
		}
	}
}

// Nodes of each kind fail in each way, and the operator asks which others can be stopped. Then all restart in turn, each as soon as it may.
func TestNightCanStop(t *testing.T) {
	n := smallNight(t, fansSetup{links: 2})
	all := slices.Concat(n.names('c'), n.names('o'), n.names('L'))
	n.judgeCanStop("with all well", "", all...)
	for _, how := range []string{"kill", "pause"} {
		for _, kind := range []byte("coL") {
			lost := n.names(kind)[n.rng.IntN(len(n.names(kind)))]
			state, over := fmt.Sprint("after a ", how, " of ", lost), n.trouble(lost)
			mend := func() { n.signal(syscall.SIGCONT, lost) }
			if n.signal(syscall.SIGSTOP, lost); how == "kill" {
				n.kill(lost)
				mend = func() { n.start(lost) }
			}
			n.wait(4) // the status is a second old, and a node is missed after two more
			n.judgeCanStop(state, lost, slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name[0] == kind })...)
			n.judgeCanStop(state, "", lost)
			mend()
			over()
			n.AwaitReady(lost)
			n.wait(2)
		}
	}
	mend := n.cut([]string{"o1"}, []string{"o0"})
	n.kill("o1")
	rig.Must(t, n.cutReplay("main", "goal", 20))
	n.start("o1")
	n.work.Go(func() { n.wait(8); mend() })
	refused := 0
	for end := n.now() + 14; n.now() < end; n.wait(0.1) {
		_, err := n.command(node.OperatorFolder, "can-stop", "o0")
		if sole := len(n.savedReplays(1)) == 0; sole && err == nil {
			n.breach("P74", "at %.2f s o0 may stop, though it has the only copy of a replay", n.now())
		} else if sole {
			refused++
		}
	}
	if n.note("o0 was asked for %d times while it had the only copy", refused); refused == 0 {
		t.Error("that is too few for the night to mean much")
	}
	from := n.now()
	for _, name := range all {
		n.within(20, "P74", name+" may stop", func() bool {
			_, err := n.command(node.OperatorFolder, "can-stop", name)
			return err == nil
		})
		n.fail("restart", name, 0)
	}
	n.wait(5)
	if longest, who := fansLongestStall(n.live, from, n.now()); longest > 1 {
		n.breach("P71", "%s", who)
	}
	if n.fetchReplay("L0", "goal") == "" {
		n.breach("P74", "the replay is gone")
	}
	n.end()
}

// countRestore changes the counter in a file that stands for a hypervisor's page.
func (h *fansHall) countRestore(controller string, counter uint64) {
	page := make([]byte, 4096)
	copy(page, "VCLK")
	binary.LittleEndian.PutUint64(page[24:], 1<<8)
	binary.LittleEndian.PutUint64(page[104:], counter)
	rig.Must(h.t, os.MkdirAll(h.path("dev-"+controller, "shm"), 0o700))
	file, err := os.OpenFile(h.path("dev-"+controller, "vmclock0"), os.O_WRONLY|os.O_CREATE, 0o600)
	rig.Must(h.t, err)
	defer file.Close()
	_, err = file.Write(page)
	rig.Must(h.t, err)
}

// startCounted starts a controller in a mount namespace of its own, in which that file is /dev/vmclock0.
func (h *fansHall) startCounted(name string) {
	const script = `d=$1 && shift && mount --bind /dev/shm "$d/shm" && touch "$d/null" && mount --bind /dev/null "$d/null" && mount --rbind "$d" /dev && exec "$@"`
	h.launch(name, "unshare", "--mount", "sh", "-c", script, "sh", h.path("dev-"+name), h.bin, "controller", "--dir", h.path(name), "--records", h.path("records"))
}

// The hypervisor counts a restore of each controller's machine. Then it does so with one of the three dead, under a running controller and
// under one that is down. No memory or disk is really put back.
func TestNightCountedRestores(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root, for mount namespaces")
	}
	n, counter := smallNight(t, fansSetup{links: 2}), uint64(1)
	restore := func(name string, running bool) {
		if !running {
			n.kill(name)
		}
		counter++
		n.countRestore(name, counter)
		n.within(2, "P138", name+" has ended", func() bool { return !running || n.Gone(name) })
		n.Kill(name)
		n.startCounted(name)
	}
	for _, name := range n.names('c') {
		restore(name, false)
		n.within(15, "P138", name+" has joined", n.ready(name))
		if !strings.Contains(n.Log(name), "the hypervisor will say") {
			t.Fatal(n.Log(name))
		}
	}
	for _, name := range append(n.names('c'), "") {
		if n.wait(2); name == "" {
			name = n.leader()
		}
		restore(name, true)
		n.within(15, "P138", name+" has joined", n.ready(name))
	}
	for _, running := range []bool{true, false} {
		names, over := n.names('c'), n.trouble("controllers")
		n.rng.Shuffle(3, func(i, j int) { names[i], names[j] = names[j], names[i] })
		n.kill(names[0])
		n.wait(3)
		n.kill(names[1])
		n.startCounted(names[1])
		n.within(15, "P97", "plans have resumed after a mere crash", n.ready(names[1], names[2], "L0"))
		restore(names[1], running)
		from := n.now()
		n.wait(8)
		if plans := n.records("c", "plan"); plans[len(plans)-1].T > from {
			n.breach("P138", "%s was restored at %.2f s with %s dead, and plans went on", names[1], from, names[0])
		}
		n.startCounted(names[0])
		n.within(15, "P138", "plans have resumed", n.ready(append(names, "L0")...))
		over()
	}
	n.end()
}
