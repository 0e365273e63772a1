package fans

import (
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Controllers and origins lose their disks, and the edges restart. Only a controller's backup is restored, by the manual's own commands.
//
//suite:test cores=1.3
func TestTheReportsAndTheirEventOutlastARestore(t *testing.T) {
	h, fans := fansOpenOnEdges(t)
	manual, err := os.ReadFile("../../docs/operating.md")
	rig.Must(t, err)
	run := func(command string) {
		line := regexp.MustCompile(command + "[^`\n]*").FindString(string(manual))
		h.shell(strings.NewReplacer("/var/lib/kestrel/controller", "c0", "~", h.path()).Replace(line))
	}
	h.within(20, "P68", "the fans are counted", h.says("24 fans watched", "report"))
	for _, p := range fans {
		p.tap("")
	}
	h.mustRun("revoke", "901")
	h.mustRun("drain", "e2")
	h.mustRun("new-event", "Final")
	h.within(20, "P68", "the new event has a report", h.says("Final", "report"))
	h.within(30, "P68", "both are saved", func() bool { files, _ := os.ReadDir(h.path("c0/data/reports")); return len(files) >= 2 })
	h.wait(2)
	h.end(syscall.SIGTERM, h.names('c')...)
	run("cd /var/lib/kestrel/controller")
	h.kill(append(h.names('o'), "e0", "e1", "e2")...)
	lost := append(h.names('c'), h.names('o')...)
	lost = append(lost, "e0")
	for _, name := range lost {
		h.Wipe(name)
	}
	h.start(lost...)
	h.AwaitReady(h.names('c')...)
	h.mustRun("revoke", "902")
	h.end(syscall.SIGTERM, "c0")
	run("tar -xf controller.tar")
	h.start("c0")
	operator := h.Operator()
	h.within(30, "P237", "the drain and both revocations stand", func() bool {
		all, _ := operator.Revocations(h.ctx)
		status, _ := operator.Status(h.ctx)
		return len(all.List) == 2 && len(status.Edges) == 3 && status.Edges[2].Drain != nil && *status.Edges[2].Drain
	})
	h.within(30, "P68", "the night before is back", h.says("24 fans watched", "report", "--back=1"))
	h.within(30, "P229", "the origins are in the reports' event", func() bool {
		_, err := os.Stat(h.path("o0/data/newest.event"))
		return err == nil
	})
}
